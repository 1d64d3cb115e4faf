//! What a thread needs to take a tile through a pass.
//!
//! It runs all of the instructions on one *strip* of the tile's rows before the next, so that its scratch
//! stays in cache. The few instructions that concern the whole tile keep their work in a *tile buffer* meanwhile.

use stratum_kernels::{binned, quantized};
use stratum_model::{Model, OpNode};

use crate::budget::DISK_BLOCK_BYTES;
use crate::program::{Instruction, Routine, Step, Work};

/// A strip has about this many words of its widest value.
const STRIP_WORDS: usize = 16 << 10;

/// With fewer rows, a product would spend too long reading its weights. A strip must also be whole groups of
/// the rows that an 8-bit gradient rounds together, or the bits would depend on the pass.
const LEAST_STRIP_ROWS: usize = quantized::GROUP_ROWS;

/// The binned sums of a smaller parameter stay in cache from one tile to the next.
const LEAST_SHARE_WORDS: usize = 16 << 10;

/// Shares are read side by side. A power of two apart, they would compete for a few places in the cache.
const SHARE_PADDING_WORDS: usize = 17 * binned::BLOCK_SUMS;

/// The room for a tile's share of a node's gradient, if it may be set aside to be binned with later ones.
pub(crate) fn share_words(node: &OpNode, model: &Model) -> usize {
    let entries = node
        .op
        .gradient_of()
        .filter(|_| !node.uneven)
        .map(|p| node.entries(model.parameters[p.0].entries()).len());
    entries
        .filter(|&it| it >= LEAST_SHARE_WORDS && it.is_multiple_of(binned::BLOCK_SUMS))
        .map_or(0, |it| it + SHARE_PADDING_WORDS)
}

/// The sizes of a pass's buffers.
pub struct Room {
    /// Rows in a strip.
    pub strip_rows: usize,
    /// Words for each of [`Step::scratch`], so that the next starts on a cache line.
    pub scratch: Vec<usize>,
    /// Words of each instruction's tile buffer, so that the next starts where direct I/O needs it to.
    pub tile_buffers: Vec<usize>,
    /// Words for each instruction's share of a gradient, if that may be set aside.
    pub shares: Vec<usize>,
}

impl Room {
    /// The room for one of a routine's steps.
    pub fn for_step(routine: &Routine, step: &Step, model: &Model, tile_rows: usize) -> Self {
        let width = |place| routine.width(step, place);
        let widest = step.instructions.iter().flat_map(Instruction::places).map(width).max().unwrap_or(1);
        let strip_rows = (STRIP_WORDS / widest.next_power_of_two()).max(LEAST_STRIP_ROWS).min(tile_rows);
        let tile_buffer = |instruction: &Instruction| match &instruction.work {
            Work::Compute(node) => node
                .with_inner()
                .filter_map(|it| it.op.gradient_of())
                .map(|p| node.entries(model.parameters[p.0].entries()).len())
                .sum(),
            Work::Measure(gauge) => gauge.sums(),
            Work::Emit { .. } | Work::Mean(_) => 0,
            _ => tile_rows * instruction.places().map(width).sum::<usize>(),
        };
        let share =
            |it: &Instruction| if let Work::Compute(node) = &it.work { share_words(node, model) } else { 0 };
        Self {
            strip_rows,
            shares: step.instructions.iter().map(share).collect(),
            scratch: step.scratch.iter().map(|width| (strip_rows * width).next_multiple_of(16)).collect(),
            tile_buffers: step
                .instructions
                .iter()
                .map(|it| tile_buffer(it).next_multiple_of(DISK_BLOCK_BYTES / 4))
                .collect(),
        }
    }
}
