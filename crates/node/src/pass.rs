//! A pass: row-wise instructions, run from first to last on one block of rows while it is in cache.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_kernels::binned;
use stratum_model::rows::{self, Context, Rows};
use stratum_plan::{Instruction, Layout, Step, Work};

use crate::block::{Block, Held};
use crate::collective::{Replicas, split};
use crate::crew::{Bench, Crew, Post, Queue};
use crate::part::Part;
use crate::spill::{Spill, SpilledTile};
use crate::sums::Sums;

/// A file of predictions being written.
pub(crate) struct Prediction {
    pub file: File,
    pub embedding: bool,
}

impl Prediction {
    fn write(&self, first_row: usize, rows: &Rows, values: &[f32]) -> io::Result<()> {
        let mut records = Vec::with_capacity(values.len() + rows.vertices.len());
        for (vertex, row) in rows.vertices.iter().zip(values.chunks(values.len() / rows.vertices.len())) {
            records.push(vertex.original_id);
            records.extend_from_slice(bytemuck::cast_slice(row));
        }
        let record_bytes = 4 * records.len() / rows.vertices.len();
        self.file.write_all_at(bytemuck::cast_slice(&records), (first_row * record_bytes) as u64)
    }
}

/// A block's rows of some matrices, each with its slot and width.
pub(crate) type Lent<'a> = Vec<(usize, usize, Held<'a>)>;

/// One pass over a partition's rows. Any worker may take any block, once.
pub(crate) struct Pass<'a> {
    pub part: &'a Part,
    pub step: &'a Step,
    pub context: Context<'a>,
    pub spill: &'a Spill,
    pub prediction: Option<&'a Prediction>,
    /// How many blocks of sums each instruction adds to.
    pub sum_blocks: Vec<usize>,
    /// What each block holds.
    pub lent: Vec<Mutex<Lent<'a>>>,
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
            .for_each(|(lent, held)| lock(lent).push((slot, width, held)));
    }

    /// Runs some blocks on all workers.
    pub fn run(&self, Replicas { crew, generation, .. }: Replicas, blocks: Range<usize>) -> Result<()> {
        let (threads, blocks) = (blocks.len(), Queue::new(blocks));
        crew.workers
            .run(generation, threads, |bench| blocks.drain(generation, |block| self.run_block(bench, block)))
    }

    /// Runs one block. Its sums stay on the bench until [`Pass::collect`].
    pub fn run_block(&self, bench: &mut Bench, index: usize) -> Result<()> {
        let Bench { post, scratch, tile_sum, blocks, has_sums } = bench;
        let mut sums = split(blocks, self.sum_blocks.iter().copied());
        if !std::mem::replace(has_sums, true) {
            sums.iter_mut().for_each(|sums| binned::clear(sums));
        }
        let (step, rows) = (self.step, self.part.rows(index));
        let scratch =
            split(scratch, step.scratch.iter().map(|&w| Layout::scratch_tile_words(self.part.tile_rows, w)));
        let slots = std::mem::take(&mut *lock(&self.lent[index]));
        let mut block = Block { index, count: rows.vertices.len(), slots, scratch, step };
        block.check()?;
        for (instruction, sums) in step.instructions.iter().zip(sums) {
            match instruction.output {
                Some(place) => {
                    block.write(place, |block, out| self.produce(instruction, block, &rows, out, post))?
                }
                None => self.consume(instruction, &block, &rows, sums, tile_sum, post)?,
            }
        }
        block.seal();
        Ok(())
    }

    /// Adds every worker's sums to the stage's.
    pub fn collect(&self, crew: &Crew, sums: &mut Sums) {
        for mut bench in crew.workers.tools() {
            if std::mem::take(&mut bench.has_sums) {
                let own = split(&mut bench.blocks, self.sum_blocks.iter().copied());
                let added = self.step.instructions.iter().zip(own).filter(|(_, own)| !own.is_empty());
                added.for_each(|(instruction, own)| sums.merge(&instruction.work, own));
            }
        }
    }

    fn spilled(&self, value: usize, block: &Block) -> SpilledTile {
        SpilledTile { batch: self.context.batch.unwrap_or(0), value, block: block.index }
    }

    fn produce(
        &self,
        instruction: &Instruction,
        block: &Block,
        rows: &Rows,
        out: &mut [f32],
        post: &mut Post,
    ) -> Result<()> {
        let inputs: Vec<&[f32]> = instruction.inputs.iter().map(|&place| block.read(place)).collect();
        match &instruction.work {
            Work::Compute(node) => rows::compute(node, out, &inputs, rows, &self.context),
            &Work::Unspill(value) => self.spill.read(self.spilled(value, block), out, post),
            other => unreachable!("{other:?} has no result"),
        }
    }

    fn consume(
        &self,
        instruction: &Instruction,
        block: &Block,
        rows: &Rows,
        sums: &mut [binned::Block],
        tile_sum: &mut [f32],
        post: &mut Post,
    ) -> Result<()> {
        let Context { weights, objective, batch, .. } = self.context;
        let inputs: Vec<&[f32]> = instruction.inputs.iter().map(|&place| block.read(place)).collect();
        match (&instruction.work, self.prediction) {
            (&Work::Spill(value), _) => self.spill.write(self.spilled(value, block), inputs[0], post)?,
            // Only a vertex's owner counts it.
            _ if block.index >= self.part.tiles.len() => {}
            (Work::Compute(node), _) => {
                let entries = node.op.gradient_of().map_or(0, |param| weights[param].len());
                rows::add_gradient(&node.op, sums, &mut tile_sum[..entries], &inputs, block.count);
            }
            (Work::Loss, _) => objective.add_loss(inputs[0], rows, batch.unwrap_or(0), sums)?,
            (Work::Score, _) => objective.add_scores(inputs[0], rows, sums)?,
            (&Work::Emit { embedding }, Some(wanted)) if wanted.embedding == embedding => {
                wanted.write(block.index * self.part.tile_rows, rows, inputs[0])?;
            }
            (Work::Emit { .. } | Work::Unspill(_), _) => {}
        }
        Ok(())
    }
}
