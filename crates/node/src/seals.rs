//! Checksums on the blocks of a matrix, which catch a bit that flips while activations wait.
//!
//! Whatever writes a block seals it, and the next pass that reads it checks, on this node or after a
//! hand-off. An exchange reads rows in no order, so it cannot check as it goes. Its inputs are checked when
//! their memory is next written, which must fetch them anyway, and at the latest when the routine ends.

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_kernels::checksum::{self, Seal};
use stratum_kernels::scaled;

/// How many rows ahead one that will be written over is asked for.
const ROWS_AHEAD: usize = 2;

pub(crate) fn seal_of(checksum: u32) -> Seal {
    1 << 32 | Seal::from(checksum)
}

pub(crate) fn check(noted: Seal, checksum: impl FnOnce() -> u32) -> Result<()> {
    let intact = noted == 0 || noted == seal_of(checksum());
    ensure!(intact, Corrupt("activations or their gradients changed in memory while they waited".into()));
    Ok(())
}

/// Consecutive blocks of a matrix, up to their last used row, with their seals.
pub(crate) struct Blocks<'a> {
    pub rows: &'a mut [f32],
    pub seals: &'a mut [Seal],
    pub block_words: usize,
}

impl<'a> Blocks<'a> {
    pub fn reborrow(&mut self) -> Blocks<'_> {
        Blocks { rows: self.rows, seals: self.seals, block_words: self.block_words }
    }

    /// Cuts them into runs of `count`.
    pub fn runs(self, count: usize) -> impl ExactSizeIterator<Item = Self> {
        let Self { rows, seals, block_words } = self;
        let runs = rows.chunks_mut(count * block_words).zip(seals.chunks_mut(count));
        runs.map(move |(rows, seals)| Self { rows, seals, block_words })
    }

    /// Checks what they hold, which is then free to be written over.
    pub fn unseal(&mut self) -> Result<()> {
        let mut blocks = self.rows.chunks(self.block_words).zip(&mut *self.seals);
        blocks.try_for_each(|(rows, seal)| check(std::mem::take(seal), || checksum::words(rows)))
    }

    /// Does the same a row at a time, giving each to `write` with its number. A row is fetched a few rows early,
    /// so that waiting for it overlaps whatever `write` waits for.
    pub fn overwrite(&mut self, width: usize, mut write: impl FnMut(usize, &mut [f32])) -> Result<()> {
        let blocks = self.rows.chunks_mut(self.block_words).zip(&mut *self.seals);
        for ((rows, seal), first) in blocks.zip((0..).step_by(self.block_words / width)) {
            let (noted, mut found) = (std::mem::take(seal), 0u32);
            for (at, row) in (first..).zip(rows.chunks_exact_mut(width)) {
                scaled::fetch(row, ROWS_AHEAD, width);
                found = found.wrapping_add(if noted == 0 { 0 } else { checksum::words(row) });
                write(at, row);
            }
            check(noted, || found)?;
        }
        Ok(())
    }

    pub fn seal(&mut self) {
        let blocks = self.rows.chunks(self.block_words).zip(&mut *self.seals);
        blocks.for_each(|(rows, seal)| *seal = seal_of(checksum::words(rows)));
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Arc, Mutex};

    use stratum_base::{NodeId, Partition, lock};
    use stratum_graph::testing;
    use stratum_job::Job;
    use stratum_model::{Model, shard};
    use stratum_plan::{Counts, Flow, Plan, Routine, Stash};

    use super::*;
    use crate::cell::{Cell, Memory};
    use crate::collective::Replicas;
    use crate::control::{FaultKind, Report, Setup};
    use crate::generation::{Generation, Reporter};
    use crate::mesh::Mesh;
    use crate::pool::Matrix;
    use crate::steps::{Run, Steps};
    use crate::timeline::Timeline;

    /// A node that holds all of a graph and a model.
    fn lone_cell(folder: &Path, kind: &str, stash: Stash) -> Result<(Cell, Memory)> {
        let meta = testing::awkward(&folder.join("dataset"), 0).meta().clone();
        let text = format!("dataset = 'd'\nrun = 'r'\n[model]\nkind = '{kind}'\nnum_layers = 3");
        let job = Job::parse(&text, "job")?;
        let (model, flow) =
            (Model::for_job(&job, &meta)?, Flow { local_edges: meta.edges, ..Flow::default() });
        let plan = Plan {
            owners: vec![Partition(0); meta.tiles() as usize],
            hub_degree: u64::MAX,
            hubs: 0,
            largest_tile_edges: meta.edges,
            counts: vec![Counts {
                tiles: meta.tiles().into(),
                forward: flow,
                backward: flow,
                ..Counts::default()
            }],
            layers: Vec::from_iter(std::iter::once(0..model.layers())),
            stash: vec![stash; model.layers()],
            cells: vec![stratum_plan::Cell { machine: 0, threads: 1 }],
        };
        let state = shard::initial_state(&model, &job)?;
        let (cell, mut memory) = Cell::load(Setup {
            node: NodeId(0),
            plan,
            model,
            optimizer: job.optimizer,
            training: job.training,
            dataset: folder.join("dataset"),
            fingerprint: meta.fingerprint,
            outbox: folder.into(),
            credentials: folder.into(),
            tls: false,
            listen: [127, 0, 0, 1].into(),
            ports: None,
        })?;
        memory.state = state;
        memory.objective.add_masses(&cell.part.rows(0), &mut memory.sums.tally)?;
        memory.objective.set_masses(&memory.sums.tally);
        Ok((cell, memory))
    }

    /// Runs the first batch, and flips a bit of the `victim` among its exchanges' inputs as it is about to be read.
    fn run_flipping(cell: &Cell, memory: &mut Memory, generation: &Generation, victim: usize) -> Result<()> {
        let mesh = &Mesh { me: Partition(0), replicas: vec![None], previous: None, next: None };
        let (replicas, mut stash) = (Replicas { mesh, crew: &cell.crew, generation }, Vec::new());
        let mut numbers = 0..;
        for whole in [&cell.program.forward, &cell.program.backward] {
            let mut slots: Vec<Option<Matrix>> = whole.slots.iter().map(|_| None).collect();
            whole.from_stash.iter().zip(stash).for_each(|(&slot, matrix)| slots[slot] = matrix);
            let victim = exchanges_inputs(whole).find(|_| numbers.next() == Some(victim));
            let (before, after) = whole.steps.split_at(victim.map_or(0, |(step, _)| step));
            for (steps, victim) in [(before, None), (after, victim)] {
                if let Some(matrix) = victim.and_then(|(_, slot)| slots[slot].as_mut()) {
                    matrix.rows[0] = f32::from_bits(matrix.rows[0].to_bits() ^ 1);
                }
                let routine = &Routine { steps: steps.to_vec(), ..whole.clone() };
                let run = Run { routine, name: "", version: 0, batch: Some(0), epoch: 1, prediction: None };
                Steps { cell, replicas, run }.take(&mut slots, memory, &Timeline::new(false))?;
            }
            stash = whole.to_stash.iter().map(|&slot| slots[slot].take()).collect();
        }
        Ok(())
    }

    /// Each one's step and slot.
    fn exchanges_inputs(routine: &Routine) -> impl Iterator<Item = (usize, usize)> {
        let exchanges = routine.steps.iter().enumerate().filter(|(_, step)| step.exchange().is_some());
        exchanges.flat_map(|(at, step)| step.read().map(move |slot| (at, slot)))
    }

    #[test]
    fn a_bit_flipped_in_any_input_of_any_exchange_is_caught_within_its_batch() -> Result<()> {
        for kind in ["gcn", "sage", "gcnii"] {
            for stash in [Stash::Keep, Stash::Recompute, Stash::Spill] {
                let folder = tempfile::tempdir()?;
                let (cell, mut memory) = lone_cell(folder.path(), kind, stash)?;
                let inputs = [&cell.program.forward, &cell.program.backward].map(exchanges_inputs);
                let count = inputs.into_iter().flatten().count();
                // The last run flips nothing, and must find nothing left over from those that failed.
                for victim in 0..=count {
                    let reports = Arc::new(Mutex::new(Vec::new()));
                    let generation = Generation::new(1, Reporter(reports.clone()));
                    run_flipping(&cell, &mut memory, &generation, victim)
                        .unwrap_or_else(|e| generation.fail(&e));
                    let fault = match serde_json::from_slice(&lock(&reports)) {
                        Ok(Report::Fault { kind, .. }) => Some(kind),
                        _ => None,
                    };
                    assert_eq!(
                        fault,
                        (victim < count).then_some(FaultKind::Corrupt),
                        "{kind} {stash:?} {victim}"
                    );
                }
            }
        }
        Ok(())
    }
}
