//! A pass: row-wise instructions, run from first to last on one tile while it is in cache.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::slice::ChunksMut;
use std::sync::Mutex;

use anyhow::Result;
use stratum_kernels::Pages;
use stratum_kernels::binned::{self, Block};
use stratum_model::rows::{self, Context, Rows};
use stratum_model::{Model, Param};
use stratum_plan::{Instruction, Layout, Place, Routine, Step, Work};

use crate::collective::{Replicas, split};
use crate::crew::{Bench, Post, Queue};
use crate::generation::lock;
use crate::part::Part;
use crate::pool::Matrix;
use crate::stash::{SavedTile, Stash};

/// A stage's sums over its owned vertices.
pub(crate) struct Sums {
    /// The loss, the scores or the batches' masses.
    pub tally: Pages<Block>,
    /// Every parameter's gradient, end to end.
    pub gradients: Pages<Block>,
    /// Where each parameter's is, by [`Param`].
    ranges: Vec<Range<usize>>,
}

impl Sums {
    pub fn new(model: &Model, layers: Range<usize>, layout: &Layout) -> io::Result<Self> {
        let (mut ranges, mut end) = (vec![0..0; model.parameters.len()], 0);
        for (param, parameter) in model.parameters_of(layers) {
            ranges[param.0] = end..end + binned::blocks_for(parameter.entries());
            end = ranges[param.0].end;
        }
        Ok(Self { tally: Pages::new(layout.tally_blocks)?, gradients: Pages::new(end)?, ranges })
    }

    pub fn gradient(&mut self, param: Param) -> &mut [Block] {
        &mut self.gradients[self.ranges[param.0].clone()]
    }

    /// The sums that some work adds to, if any.
    fn target(&mut self, work: &Work) -> &mut [Block] {
        match work {
            Work::Compute(node) => node.op.gradient_of().map_or(&mut [], |param| self.gradient(param)),
            Work::Loss => &mut self.tally[..1],
            Work::Score => &mut self.tally,
            _ => &mut [],
        }
    }
}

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

/// One pass over all of a partition's rows.
pub(crate) struct Pass<'a> {
    pub part: &'a Part,
    pub routine: &'a Routine,
    pub step: &'a Step,
    pub context: Context<'a>,
    pub stash: &'a Stash,
    pub prediction: Option<&'a Prediction>,
}

/// One block's rows of each slot and scratch tile.
struct Tile<'t> {
    block: usize,
    slots: Vec<&'t mut [f32]>,
    scratch: Vec<&'t mut [f32]>,
}

impl<'t> Tile<'t> {
    fn place(&mut self, place: Place) -> &mut &'t mut [f32] {
        match place {
            Place::Slot(slot) => &mut self.slots[slot],
            Place::Scratch(tile) => &mut self.scratch[tile],
        }
    }

    fn read(&self, place: Place) -> &[f32] {
        match place {
            Place::Slot(slot) => self.slots[slot],
            Place::Scratch(tile) => self.scratch[tile],
        }
    }
}

impl Pass<'_> {
    /// Each thread takes tiles as it becomes free, and adds its own sums to `sums` at the end.
    pub fn run(&self, replicas: Replicas, slots: &mut [Option<Matrix>], sums: &mut Sums) -> Result<()> {
        let (part, instructions) = (self.part, &self.step.instructions);
        let sum_blocks: Vec<usize> = instructions.iter().map(|each| sums.target(&each.work).len()).collect();
        let mut chunks: Vec<Option<ChunksMut<f32>>> = (slots.iter_mut().zip(&self.routine.slots))
            .map(|(matrix, width)| Some(matrix.as_mut()?.rows.chunks_mut(part.tile_rows * width)))
            .collect();
        let next = |chunks: &mut Option<_>| chunks.as_mut().and_then(ChunksMut::next).unwrap_or_default();
        let blocks =
            Queue::new((0..part.blocks()).map(|block| (block, chunks.iter_mut().map(next).collect())));
        let sums = Mutex::new(sums);

        replicas.crew.workers.run(
            replicas.generation,
            part.blocks(),
            |Bench { post, scratch, tile_sum, blocks: own }| {
                let mut own = split(own, sum_blocks.iter().copied());
                own.iter_mut().for_each(|own| binned::clear(own));
                blocks.drain(replicas.generation, |(block, slots)| {
                    let words = self
                        .step
                        .scratch
                        .iter()
                        .map(|&width| Layout::scratch_tile_words(part.tile_rows, width));
                    let mut tile = Tile { block, slots, scratch: split(scratch, words) };
                    let rows = part.rows(block);
                    let places = tile.slots.iter_mut().zip(&self.routine.slots);
                    for (place, width) in places.chain(tile.scratch.iter_mut().zip(&self.step.scratch)) {
                        *place =
                            std::mem::take(place).get_mut(..rows.vertices.len() * width).unwrap_or_default();
                    }
                    let mut each = instructions.iter().zip(&mut own);
                    each.try_for_each(|(instruction, sums)| {
                        self.execute(instruction, &mut tile, &rows, sums, tile_sum, post)
                    })
                })?;
                let mut sums = lock(&sums);
                instructions
                    .iter()
                    .zip(own)
                    .for_each(|(each, own)| binned::merge(sums.target(&each.work), own));
                Ok(())
            },
        )
    }

    fn execute(
        &self,
        instruction: &Instruction,
        tile: &mut Tile,
        rows: &Rows,
        sums: &mut [Block],
        tile_sum: &mut [f32],
        post: &mut Post,
    ) -> Result<()> {
        let Context { weights, objective, batch, .. } = self.context;
        let (block, batch) = (tile.block, batch.unwrap_or(0));
        let out = instruction.output.map(|place| std::mem::take(tile.place(place))).unwrap_or_default();
        let inputs: Vec<&[f32]> = instruction.inputs.iter().map(|&place| tile.read(place)).collect();
        match &instruction.work {
            Work::Compute(node) if node.width > 0 => rows::compute(node, out, &inputs, rows, &self.context)?,
            &Work::Save(value) => self.stash.save(SavedTile { batch, value, block }, inputs[0], post)?,
            &Work::Restore(value) => match inputs[..] {
                [kept] => self.stash.check(SavedTile { batch, value, block }, kept)?,
                _ => self.stash.read(SavedTile { batch, value, block }, out, post)?,
            },
            // Only a vertex's owner counts it.
            _ if block >= self.part.tiles.len() => {}
            Work::Compute(node) => {
                let entries = node.op.gradient_of().map_or(0, |param| weights[param].len());
                rows::add_gradient(&node.op, sums, &mut tile_sum[..entries], &inputs, rows.vertices.len());
            }
            Work::Loss => objective.add_loss(inputs[0], rows, batch, sums)?,
            Work::Score => objective.add_scores(inputs[0], rows, sums)?,
            &Work::Emit { embedding } => {
                if let Some(prediction) = self.prediction.filter(|wanted| wanted.embedding == embedding) {
                    prediction.write(block * self.part.tile_rows, rows, inputs[0])?;
                }
            }
        }
        if let Some(place) = instruction.output {
            *tile.place(place) = out;
        }
        Ok(())
    }
}
