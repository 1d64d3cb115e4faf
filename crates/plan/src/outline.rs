//! All that a budget reads of a program.
//!
//! A program grows with its layers, and the planner asks for its budget under many layouts. So it is read only once.

use std::collections::BTreeSet;

use stratum_graph::Meta;
use stratum_kernels::binned;
use stratum_kernels::neighbours::SWEEP_COLUMNS;
use stratum_model::rounding::Gauge;
use stratum_model::{Model, Op, OpNode, Packed};

use crate::budget::MirrorWidths;
use crate::fetching::BatchSize;
use crate::parking::Parked;
use crate::program::{Held, Program, Routine, Step};
use crate::room::{Room, share_words};

/// The sizes of a program that depend on no partition. Each number is the greatest of any step, unless it says otherwise.
#[derive(Debug)]
pub struct Outline {
    pub(crate) held: Held,
    /// [`Program::spilled`].
    pub(crate) spilled: Vec<usize>,
    /// [`Program::parked`].
    pub parked: Parked,
    /// In so many matrices.
    pub parked_matrices: usize,
    pub(crate) mirror_widths: MirrorWidths,
    /// A copy of the whole program.
    pub(crate) bytes: u64,
    /// For all that it measures.
    pub(crate) rounding_blocks: usize,

    pub(crate) widest_exchange: usize,
    pub(crate) has_rounded_exchange: bool,
    pub(crate) delta_width: Option<usize>,
    pub(crate) scales_a_row: usize,
    pub(crate) told_words: usize,
    /// Whether some exchange may sum its own terms in bands.
    pub(crate) is_banded: bool,
    /// Each width of what exchanges read beside their rows.
    pub(crate) peak_and_mask_words: BTreeSet<usize>,

    pub(crate) scratch_words: usize,
    pub(crate) tile_buffer_words: usize,
    pub(crate) packed_words: usize,
    pub(crate) pass_blocks: usize,
    /// A step's instructions and strips.
    pub(crate) notes: usize,
    /// Each size of a step's shares of gradients.
    pub(crate) share_words: BTreeSet<usize>,
    pub(crate) widest_mean: usize,
    /// Of all means together.
    pub(crate) mean_words: usize,

    /// Each width of the rows that are fetched for messages.
    pub(crate) fetched_words: BTreeSet<usize>,
    /// [`BatchSize::bytes`].
    pub(crate) batch_bytes: u64,
    /// The scratch of a formula, if it has any.
    pub(crate) formula_words: Option<usize>,
    pub(crate) widest_messages_gradient: usize,
}

impl Outline {
    /// Reads a program of `model`.
    pub fn of(program: &Program, model: &Model, meta: &Meta) -> Self {
        let (routines, backward) = (|| program.routines().into_iter(), &program.backward);
        let steps = || routines().flat_map(|routine| &routine.steps);
        let (nodes, exchanges) =
            (|| steps().flat_map(Step::nodes), || routines().flat_map(Routine::exchanges));
        let means = Vec::from_iter(routines().flat_map(Routine::mean_widths));

        let rooms = routines().flat_map(|routine| {
            routine.steps.iter().map(move |step| Room::for_step(routine, step, model, meta.tile_rows))
        });
        let (scratch_words, tile_buffer_words) = rooms.fold((0, 0), |(scratch, tile_buffers), room| {
            (
                room.scratch.iter().sum::<usize>().max(scratch),
                room.tile_buffers.iter().sum::<usize>().max(tile_buffers),
            )
        });
        let entries = |node: &OpNode| {
            node.op.gradient_of().map_or(0, |p| node.entries(model.parameters[p.0].entries()).len())
        };
        let blocks = |step: &Step| {
            step.nodes().map(entries).chain(step.gauges().map(Gauge::sums)).map(binned::blocks_for).sum()
        };
        let masked =
            exchanges().filter(|node| matches!((&node.op, node.inputs.len()), (Op::Aggregate(_), 2)));
        Self {
            held: program.held(),
            spilled: program.spilled.clone(),
            parked: program.parked(),
            parked_matrices: program.forward.parks.len(),
            mirror_widths: MirrorWidths::of(meta, program),
            bytes: program.bytes(),
            rounding_blocks: program.rounding.blocks(),

            widest_exchange: exchanges().map(|it| it.width).max().unwrap_or(1),
            has_rounded_exchange: exchanges().any(|it| it.types.result.is_rounded()),
            delta_width: routines().filter_map(Routine::delta_width).max(),
            scales_a_row: exchanges().map(OpNode::scales_a_row).max().unwrap_or(1),
            told_words: most(routines().flat_map(Routine::told_words)),
            is_banded: exchanges().any(|it| it.width > SWEEP_COLUMNS && !it.types.operand.is_rounded()),
            peak_and_mask_words: masked.map(|node| node.width.div_ceil(32)).chain([1]).collect(),

            scratch_words,
            tile_buffer_words,
            packed_words: most(steps().map(|step| Packed::words_for(model, step.nodes()))),
            pass_blocks: most(steps().map(blocks)),
            notes: most(steps().map(|step| step.instructions.len() + step.scratch.len())),
            share_words: steps().map(|step| step.nodes().map(|it| share_words(it, model)).sum()).collect(),
            widest_mean: most(means.iter().copied()),
            mean_words: means.iter().sum(),

            fetched_words: backward.steps.iter().filter_map(|step| backward.fetched_words(step)).collect(),
            batch_bytes: nodes().filter_map(BatchSize::bytes).max().unwrap_or(0),
            formula_words: nodes().filter_map(|node| Some(node.op.formula()?.scratch_words())).max(),
            widest_messages_gradient: most(
                nodes().filter(|node| matches!(node.op, Op::MessagesGradient(_))).map(|node| node.width),
            ),
        }
    }
}

fn most(sizes: impl Iterator<Item = usize>) -> usize {
    sizes.max().unwrap_or(0)
}
