//! Tests that flip bits in a node, where no test from outside could aim at them.

use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use stratum_base::{Corrupt, NodeId, Partition, lock};
use stratum_graph::testing;
use stratum_job::Job;
use stratum_model::{Model, shard};
use stratum_plan::{Counts, Flow, Plan, Routine, Stash};

use crate::cell::{Cell, Memory};
use crate::collective::Replicas;
use crate::control::{FaultKind, Report, Setup};
use crate::generation::{Generation, Reporter};
use crate::handoff::OutgoingMatrix;
use crate::mesh::Mesh;
use crate::pool::Matrix;
use crate::steps::{Run, Steps};
use crate::timeline::Timeline;

/// A node that holds all of a graph and a model.
fn lone_cell(folder: &Path, kind: &str, stash: Stash) -> Result<(Cell, Memory)> {
    let meta = testing::awkward(&folder.join("dataset"), 0).meta().clone();
    let text = format!("dataset = 'd'\nrun = 'r'\n[model]\nkind = '{kind}'\nnum_layers = 3");
    let job = Job::parse(&text, "job")?;
    let (model, flow) = (Model::for_job(&job, &meta)?, Flow { local_edges: meta.edges, ..Flow::default() });
    let plan = Plan {
        owners: vec![Partition(0); meta.tiles() as usize],
        hub_degree: u64::MAX,
        hubs: 0,
        listed: Default::default(),
        largest_tile_edges: meta.edges,
        counts: vec![Counts {
            tiles: meta.tiles().into(),
            forward: flow,
            backward: flow,
            ..Counts::default()
        }],
        layers: Vec::from_iter(std::iter::once(0..model.layers())),
        stash: vec![stash; model.layers()],
        delta_coding: false,
        cells: vec![stratum_plan::Cell { machine: 0, threads: 1 }],
        unsaved_epochs: stratum_plan::MOST_UNSAVED_EPOCHS,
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

/// Runs the first batch, and changes the first `bits` of the `victim` among its exchanges' inputs as it is about to be read.
fn run_flipping(
    cell: &Cell,
    memory: &mut Memory,
    generation: &Generation,
    victim: usize,
    bits: impl Fn(u32) -> u32,
) -> Result<()> {
    let mesh = &Mesh { me: Partition(0), replicas: vec![None], previous: None, next: None };
    let (replicas, mut stash) = (Replicas { mesh, workers: &cell.workers, generation }, Vec::new());
    let mut numbers = 0..;
    for whole in [&cell.program.forward, &cell.program.backward] {
        let mut slots: Vec<Option<Matrix>> = whole.slots.iter().map(|_| None).collect();
        whole.from_stash.iter().zip(stash).for_each(|(&slot, matrix)| slots[slot] = matrix);
        let victim = exchanges_inputs(whole).find(|_| numbers.next() == Some(victim));
        let (before, after) = whole.steps.split_at(victim.map_or(0, |(step, _)| step));
        for (steps, victim) in [(before, None), (after, victim)] {
            if let Some(matrix) = victim.and_then(|(_, slot)| slots[slot].as_mut()) {
                matrix.rows[0] = f32::from_bits(bits(matrix.rows[0].to_bits()));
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
                run_flipping(&cell, &mut memory, &generation, victim, |bits| bits ^ 1)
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

#[test]
fn an_overflow_that_a_flipped_bit_caused_is_traced_to_it() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (cell, mut memory) = lone_cell(folder.path(), "gcn", Stash::Keep)?;
    let reports = Arc::new(Mutex::new(Vec::new()));
    let generation = Generation::new(1, Reporter(reports.clone()));
    // The second input of an exchange is its rows' peaks.
    generation
        .fail(&run_flipping(&cell, &mut memory, &generation, 1, |_| f32::INFINITY.to_bits()).unwrap_err());
    let report = serde_json::from_slice(&lock(&reports))?;
    assert!(matches!(report, Report::Fault { kind: FaultKind::Corrupt, .. }));

    // Another node may fail first, and leave an exchange's input here unchecked.
    let mut matrix = cell.pool.take(stratum_plan::Shape::whole(1)).expect("it is free");
    matrix.sides().iter_mut().for_each(|side| side.fill_and_seal(1, |_, row| row.fill(1.0)));
    (matrix.rows[0], matrix.unchecked) = (f32::INFINITY, true);
    drop(matrix);
    assert!(cell.verify_after_failure(&memory).unwrap_err().is::<Corrupt>());
    cell.verify_after_failure(&memory)
}

#[test]
fn a_sender_finds_its_own_flipped_rows_and_withholds_their_seals() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (cell, _) = lone_cell(folder.path(), "gcn", Stash::Keep)?;
    let shape = *cell.layout.matrices.keys().next().expect("there are matrices");
    let mut matrix = cell.pool.take(shape).expect("it is free");
    matrix.sides().iter_mut().for_each(|side| side.fill_and_seal(shape.width, |_, row| row.fill(1.0)));
    let (seals, mut leaving) = (matrix.seals.clone(), OutgoingMatrix::plain(matrix));
    leaving.carry(|_| Ok(()))?;

    leaving.matrix.rows[0] = 1.0f32.next_up();
    let error = leaving.carry(|frame| {
        assert_ne!(frame, bytemuck::cast_slice::<_, u8>(&seals));
        Ok(())
    });
    assert!(error.unwrap_err().is::<Corrupt>());
    Ok(())
}

#[test]
fn a_flipped_seed_is_caught_before_its_epoch_is_acknowledged() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (mut cell, memory) = lone_cell(folder.path(), "gcnii", Stash::Keep)?;
    cell.verify_constants(&memory)?;
    cell.setup.training.seed ^= 1;
    assert!(cell.verify_constants(&memory).unwrap_err().is::<Corrupt>());
    Ok(())
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_thread_that_begins_to_round_wrongly_is_caught_before_its_epoch_is_acknowledged() -> Result<()> {
    const ROUND_DOWN: u32 = 0x3f80;
    let folder = tempfile::tempdir()?;
    let (cell, _) = lone_cell(folder.path(), "gcnii", Stash::Keep)?;
    let reports = Arc::new(Mutex::new(Vec::new()));
    let generation = Generation::new(1, Reporter(reports.clone()));
    cell.verify_arithmetic(&generation)?;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: this changes only how floats are rounded, on a thread that ends here.
            unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &ROUND_DOWN) };
            assert!(cell.verify_arithmetic(&generation).is_err());
        });
    });
    let report = serde_json::from_slice(&lock(&reports))?;
    assert!(matches!(report, Report::Fault { kind: FaultKind::Corrupt, .. }));
    Ok(())
}
