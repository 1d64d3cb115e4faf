//! A pass: row-wise instructions, run from first to last on one strip of rows while it is in cache.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use stratum_base::{lock, progress};
use stratum_control::record_digest;
use stratum_kernels::{Lookahead, TileSum, binned, checksum};
use stratum_model::means::{self, Means};
use stratum_model::rounding::Gauge;
use stratum_model::rows::{self, Context, Rows};
use stratum_model::twice::{alike_twice, digest, twice};
use stratum_model::{Op, Type};
use stratum_plan::{Instruction, PREDICTED_WORDS, Room, Step, Work};

use crate::block::{Block, BlockRef, Held};
use crate::collective::{Replicas, add_twice, split};
use crate::fusing::{Chain, Operand, Task};
use crate::part::Part;
use crate::seals::ensure_intact;
use crate::sorting::Sorter;
use crate::spill::{Spill, SpilledTile};
use crate::sums::{Sums, merge_threads};
use crate::workers::Workspace;

/// A smaller matrix may still be in a cache when it is next read.
const LEAST_STREAMED_WORDS: usize = 2 << 20;

/// The most consecutive blocks that a thread takes at once, and the fewest such runs that there are for each thread.
const LONGEST_RUN: usize = 4;
const LEAST_RUNS: usize = 16;

/// A file of predictions being written.
pub(crate) struct Prediction {
    /// None on the stages that do not hold the wanted rows.
    pub file: Option<File>,
    pub embedding: bool,
    /// Of the rows so far, as they were in memory. They may wait long on a disk.
    pub digest: AtomicU64,
}

impl Prediction {
    fn write(&self, first_row: usize, rows: &Rows, values: &[f32]) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let (width, mut words) = (values.len() / rows.vertices.len(), Vec::with_capacity(PREDICTED_WORDS));
        let mut offset = (4 * first_row * (1 + width)) as u64;
        let mut flush = |words: &mut Vec<u32>| {
            file.write_all_at(bytemuck::cast_slice(words), offset)?;
            offset += 4 * words.len() as u64;
            words.clear();
            io::Result::Ok(())
        };
        for (vertex, row) in rows.vertices.iter().zip(values.chunks(width)) {
            self.digest
                .fetch_add(record_digest(vertex.original_id, bytemuck::cast_slice(row)), Ordering::Relaxed);
            let row = bytemuck::cast_slice(row).chunks(PREDICTED_WORDS);
            for piece in std::iter::once(&[vertex.original_id][..]).chain(row) {
                if words.len() + piece.len() > PREDICTED_WORDS {
                    flush(&mut words)?;
                }
                words.extend_from_slice(piece);
            }
        }
        flush(&mut words)
    }

    /// Ends the file with the digest.
    pub fn finish(self) -> io::Result<()> {
        let Some(file) = self.file else { return Ok(()) };
        file.write_all_at(&self.digest.into_inner().to_le_bytes(), file.metadata()?.len())
    }
}

/// Runs a [`Task::Round`].
fn round(instruction: &Instruction, block: &mut Block) -> Result<()> {
    let (output, count) = (instruction.output.expect("it has a result"), block.strip.len());
    let Work::Compute(node) = &instruction.work else { unreachable!("it rounds") };
    let (bits, mut found) = (node.types.converted_bits(), [0; 2]);
    block.write(output, |block, out| {
        let x = block.peek(instruction.inputs[0]);
        let [written, of_rows, of_factors] =
            alike_twice("a strip's rounding", |_| match instruction.inputs.get(1) {
                None => {
                    let [written, read] = bits.quantize_checked(out, x, x.len() / count);
                    [written, read, 0]
                }
                Some(&factors) => bits.rescale(out, x, block.peek(factors)),
            })?;
        found = [of_rows, of_factors];
        Ok(written)
    })?;
    instruction.inputs.iter().zip(found).try_for_each(|(&place, found)| block.verify(place, found))
}

/// What one instruction keeps while a block's strips go by.
struct TileState<'a> {
    instruction: &'a Instruction,
    tile_buffer: &'a mut [f32],
    sums: &'a mut [binned::Block],
    /// Where its share of those is [set aside](crate::shares), unless this is empty.
    aside: &'a mut [f32],
    /// How much of the tile buffer is filled, and the checksum that this must have, unless it was read from the disk.
    words: usize,
    checksum: u32,
}

/// Consecutive blocks in one thread's hands.
struct BlockRun {
    /// The block after the last.
    end: usize,
    /// The next strip's rows.
    lookahead: Lookahead,
    /// Whether all of the strip in hand was asked for.
    is_warm: bool,
}

/// One pass over a partition's rows. Any thread may take any block, once.
pub(crate) struct Pass<'a> {
    pub part: &'a Part,
    pub step: &'a Step,
    pub context: Context<'a>,
    pub means: &'a Means,
    pub room: Room,
    /// What owned rows go through, and what mirrors do.
    pub tasks: &'a [Vec<Task>; 2],
    pub spill: &'a Spill,
    pub sorter: &'a Sorter,
    pub prediction: Option<&'a Prediction>,
    /// How many blocks of sums each instruction adds to.
    pub sum_blocks: Vec<usize>,
    /// What each block holds.
    pub lent: Vec<Mutex<Vec<BlockRef<'a>>>>,
}

impl<'a> Pass<'a> {
    /// Gives the pass a matrix, block by block.
    pub fn lend(
        &self,
        slot: usize,
        width: usize,
        blocks: impl Iterator<Item = Held<'a>>,
        first_block: usize,
    ) {
        self.lent[first_block..]
            .iter()
            .zip(blocks)
            .for_each(|(lent, held)| lock(lent).push(BlockRef::new(slot, width, held)));
    }

    /// Runs some blocks on all threads.
    pub fn run(&self, Replicas { workers, generation, .. }: Replicas, blocks: Range<usize>) -> Result<()> {
        let length = (blocks.len() / (LEAST_RUNS * workers.threads())).clamp(1, LONGEST_RUN);
        workers.share(generation, blocks.clone().step_by(length), |workspace, first| {
            self.run_blocks(workspace, first..blocks.end.min(first + length))
        })
    }

    /// Runs consecutive blocks. Their sums stay in the workspace until [`Pass::collect`].
    pub fn run_blocks(&self, workspace: &mut Workspace, mut blocks: Range<usize>) -> Result<()> {
        let mut run = BlockRun { end: blocks.end, lookahead: Lookahead::default(), is_warm: false };
        blocks.try_for_each(|index| self.run_block(workspace, index, &mut run))
    }

    /// The multiply-adds that a row takes in an instruction, if that serves a [`Lookahead`].
    fn multiply_adds(&self, instruction: &Instruction) -> usize {
        let Work::Compute(node) = &instruction.work else { return 0 };
        match (&node.op, node.types.operand) {
            (&(Op::MatMul { weight, .. } | Op::MatrixGradient { weight, .. }), Type::Float32) => {
                node.entries(self.context.weights[weight].len()).len()
            }
            _ => 0,
        }
    }

    fn run_block(&self, workspace: &mut Workspace, index: usize, run: &mut BlockRun) -> Result<()> {
        let Workspace { scratch, tile_buffers, blocks, has_sums, shares, .. } = workspace;
        let mut sums = self.sums_in(blocks);
        if !std::mem::replace(has_sums, true) {
            sums.iter_mut().for_each(|sums| binned::clear(sums));
            shares.clear();
        }
        let (step, room, rows) = (self.step, &self.room, self.part.rows(index));
        let mut states: Vec<_> = (step.instructions.iter())
            .zip(split(tile_buffers, room.tile_buffers.iter().copied()))
            .zip(sums)
            .zip(shares.next(&room.shares))
            .map(|(((instruction, tile_buffer), sums), aside)| TileState {
                instruction,
                tile_buffer,
                sums,
                aside,
                words: 0,
                checksum: 0,
            })
            .collect();
        let is_mirrors = index >= self.part.tiles.len();
        let runs = |state: &TileState| !is_mirrors || state.instruction.on_mirrors;
        let (refs, scratch) =
            (std::mem::take(&mut *lock(&self.lent[index])), split(scratch, room.scratch.iter().copied()));
        let mut block = Block::new(index, refs, scratch, step);

        states.iter_mut().filter(|state| runs(state)).try_for_each(|state| self.open(state, index))?;
        let multiply_adds: usize =
            states.iter().filter(|it| runs(it)).map(|it| self.multiply_adds(it.instruction)).sum();
        let known_rows = if index + 1 < run.end { usize::MAX } else { rows.vertices.len() };
        for first in (0..rows.vertices.len()).step_by(room.strip_rows) {
            let strip = first..rows.vertices.len().min(first + room.strip_rows);
            let rows = rows.strip(strip.clone());
            block.open_strip(strip);
            let upcoming = block.upcoming(known_rows.min(block.strip.end + room.strip_rows));
            run.lookahead.spread(upcoming, multiply_adds * block.strip.len());
            progress::note();
            for task in &self.tasks[usize::from(is_mirrors)] {
                let state = match task {
                    Task::Alone(at) => &mut states[*at],
                    Task::Round(at) => {
                        round(&step.instructions[*at], &mut block)?;
                        continue;
                    }
                    Task::Chain(chain) => {
                        self.run_chain(chain, &mut block, &rows)?;
                        continue;
                    }
                };
                if !(run.is_warm && matches!(state.instruction.work, Work::Compute(_))) {
                    state.instruction.inputs.iter().for_each(|&place| block.fetch(place));
                }
                let lookahead = &mut run.lookahead;
                match state.instruction.output {
                    Some(place) => {
                        block.write(place, |it, out| self.produce(state, it, &rows, out, lookahead))?
                    }
                    None => self.consume(state, &block, &rows, lookahead)?,
                }
            }
            block.close_strip()?;
            run.is_warm = run.lookahead.is_done();
        }
        block.close()?;
        let mut set_aside = None;
        for state in states.into_iter().filter(runs) {
            if state.aside.is_empty() {
                self.close(state, index, &rows)?;
            } else {
                set_aside = Some(state.checksum.wrapping_add(set_aside.unwrap_or(0)));
            }
        }
        set_aside.map_or(Ok(()), |checksum| shares.push(&room.shares, checksum, self.sums_in(blocks)))
    }

    /// Each instruction's part of a thread's sums.
    fn sums_in<'b>(&self, blocks: &'b mut [binned::Block]) -> Vec<&'b mut [binned::Block]> {
        split(blocks, self.sum_blocks.iter().copied())
    }

    /// Adds every thread's sums to the stage's.
    pub fn collect(&self, replicas: Replicas, sums: &mut Sums) -> Result<()> {
        let Replicas { workers, generation, .. } = replicas;
        if workers.each().any(|it| it.has_sums && !it.shares.is_empty()) {
            workers.run(
                generation,
                workers.threads(),
                |Workspace { blocks, has_sums, shares, .. }| {
                    if *has_sums { shares.bin(&self.room.shares, self.sums_in(blocks)) } else { Ok(()) }
                },
            )?;
        }
        merge_threads(replicas, self.sum_blocks.iter().sum())?;
        for mut workspace in replicas.workers.each() {
            if std::mem::take(&mut workspace.has_sums) {
                let own = self.sums_in(&mut workspace.blocks);
                let mut added = self.step.instructions.iter().zip(own).filter(|(_, own)| !own.is_empty());
                added.try_for_each(|(instruction, own)| {
                    sums.merge(&instruction.work, self.context.batch, own)
                })?;
            }
        }
        Ok(())
    }

    fn spilled(&self, value: usize, block: usize) -> SpilledTile {
        SpilledTile { batch: self.context.batch.unwrap_or(0), value, block }
    }

    /// Readies a tile buffer for a block's first strip.
    fn open(&self, state: &mut TileState, block: usize) -> Result<()> {
        match &state.instruction.work {
            &Work::Unspill(value) => self.spill.read(self.spilled(value, block), state.tile_buffer)?,
            Work::Measure(gauge) => state.words = gauge.sums(),
            _ => {}
        }
        state.tile_buffer[..state.words].fill(0.0);
        Ok(())
    }

    fn run_chain(&self, chain: &Chain, block: &mut Block, rows: &Rows) -> Result<()> {
        let vertices = if chain.operands.contains(&Operand::OriginalIds) { rows.vertices } else { &[] };
        let original_ids = || vertices.iter().map(|vertex| vertex.original_id);
        let ids = Vec::from_iter(original_ids());
        let streams = self.part.used_rows() * chain.columns >= LEAST_STREAMED_WORDS;
        block.run_chain(chain, streams, |operand| match operand {
            Operand::Weights(param) => &self.context.weights[param],
            Operand::OriginalIds => bytemuck::cast_slice(&ids),
            Operand::None | Operand::Place(_) => &[],
        })?;
        ensure_intact(original_ids().eq(ids), "a strip's ids")
    }

    fn produce(
        &self,
        TileState { instruction, tile_buffer, words, .. }: &mut TileState,
        block: &Block,
        rows: &Rows,
        out: &mut [f32],
        lookahead: &mut Lookahead,
    ) -> Result<u32> {
        if let Work::Compute(node) = &instruction.work {
            let inputs = Vec::from_iter(instruction.inputs.iter().map(|&place| block.read(place)));
            return rows::compute_sealed(node, out, &inputs, rows, &self.context, lookahead);
        }
        if let Work::Mean(mean) = &instruction.work {
            let mean = &self.means[mean];
            out.chunks_exact_mut(mean.len()).for_each(|row| row.copy_from_slice(mean));
            return Ok(checksum::words(mean).wrapping_mul((out.len() / mean.len()) as u32));
        }
        let unspilled = &tile_buffer[*words..][..out.len()];
        out.copy_from_slice(unspilled);
        *words += out.len();
        Ok(checksum::words(unspilled))
    }

    fn consume(
        &self,
        state: &mut TileState,
        block: &Block,
        rows: &Rows,
        lookahead: &mut Lookahead,
    ) -> Result<()> {
        let TileState { instruction, tile_buffer, sums, aside, words, checksum } = state;
        let inputs = Vec::from_iter(instruction.inputs.iter().map(|&place| block.read(place)));
        match &instruction.work {
            Work::Compute(node) => {
                let param = node.op.gradient_of().expect("only a gradient has no rows");
                let entries = node.entries(self.context.weights[param].len()).len();
                let tile = TileSum {
                    words: &mut tile_buffer[..entries],
                    sums,
                    aside: aside.get_mut(..entries).unwrap_or_default(),
                    is_apart: node.uneven,
                    is_first: block.strip.start == 0,
                    is_last: block.strip.end == self.part.rows(block.index).vertices.len(),
                };
                *checksum =
                    checksum.wrapping_add(rows::add_strip(node, tile, &inputs, block.strip.len(), lookahead));
            }
            Work::Measure(gauge) => {
                let sums = &mut tile_buffer[..*words];
                *checksum = checksum.wrapping_sub(checksum::words(sums));
                gauge.add_rows(sums, inputs[0]);
                *checksum = checksum.wrapping_add(checksum::words(sums));
            }
            &Work::Emit { embedding } => {
                if let Some(wanted) = self.prediction.filter(|wanted| wanted.embedding == embedding) {
                    wanted.write(block.index * self.part.tile_rows + block.strip.start, rows, inputs[0])?;
                }
            }
            _ => {
                tile_buffer[*words..][..inputs[0].len()].copy_from_slice(inputs[0]);
                *words += inputs[0].len();
                *checksum = checksum.wrapping_add(block.checksum(instruction.inputs[0]));
            }
        }
        Ok(())
    }

    /// Does what needs a whole block.
    fn close(
        &self,
        TileState { instruction, tile_buffer, sums, words, checksum, .. }: TileState,
        block: usize,
        rows: &Rows,
    ) -> Result<()> {
        let Context { objective, batch, .. } = self.context;
        match instruction.work {
            Work::Spill(value) => self.spill.write(self.spilled(value, block), tile_buffer)?,
            Work::Measure(_) => Gauge::add_tile(sums, &tile_buffer[..words]),
            // A graph that is only predicted on may have labels of another kind than the model's.
            Work::Loss | Work::Score if self.prediction.is_some() => {}
            Work::Loss => add_twice(sums, |own| {
                objective.add_loss(&tile_buffer[..words], rows, batch.unwrap_or(0), own)
            })?,
            Work::Score => {
                let outputs = &tile_buffer[..words];
                add_twice(&mut sums[..objective.score_blocks()], |own| {
                    objective.add_scores(outputs, rows, own)
                })?;
                twice("a tile's held-out scores", |is_last| {
                    let mut made = 0;
                    objective.add_keys(self.sorter.curves, outputs, rows, |keys| {
                        if is_last {
                            self.sorter.add(keys);
                        }
                        made = digest(made, keys);
                    })?;
                    Ok(made)
                })?;
            }
            Work::Sum(_) => means::add_tile(sums, &tile_buffer[..words])?,
            Work::Unspill(value) => return self.spill.verify(self.spilled(value, block), tile_buffer),
            Work::Compute(_) | Work::Emit { .. } | Work::Mean(_) | Work::ScorePairs => {}
        }
        ensure_intact(checksum::words(&tile_buffer[..words]) == checksum, "a tile in a thread's hands")
    }
}
