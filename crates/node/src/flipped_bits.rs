//! Tests that flip bits in a node, where no test from outside could aim at them.

use std::path::Path;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Result;
use stratum_base::{Corrupt, NodeId, Partition, lock};
use stratum_control::{FaultKind, Report, Setup, Start, Task};
use stratum_graph::testing::InMemoryGraph;
use stratum_graph::{Labels, Meta};
use stratum_job::Job;
use stratum_kernels::random::Stream;
use stratum_model::{Model, shard};
use stratum_plan::{Counts, Exchanging, Flow, Layout, Plan, Routine, Stash};
use stratum_wire::{Credentials, Listener};

use crate::cell::{Cell, Memory};
use crate::collective::Replicas;
use crate::generation::{Generation, Reporter};
use crate::handoff::OutgoingMatrix;
use crate::mesh::Mesh;
use crate::pool::Matrix;
use crate::steps::{Run, Steps};
use crate::timeline::Timeline;
use crate::workers::Workers;

/// A node that holds all of a graph and a model.
fn lone_cell(folder: &Path, kind: &str, stash: Stash) -> Result<(Cell, Memory)> {
    cell_for(folder, &format!("kind = '{kind}'"), stash)
}

/// The same, for a job that has these lines under `[model]`.
fn cell_for(folder: &Path, lines: &str, stash: Stash) -> Result<(Cell, Memory)> {
    cell_on(folder, &InMemoryGraph::awkward(0), (lines, Model::for_job), stash)
}

pub(crate) type ModelMaker = fn(&Job, &Meta) -> Result<Model>;

/// The same on any graph, with the model that is made of those lines.
pub(crate) fn cell_on(
    folder: &Path,
    graph: &InMemoryGraph,
    (lines, model): (&str, ModelMaker),
    stash: Stash,
) -> Result<(Cell, Memory)> {
    let dataset = graph.import(&folder.join("dataset"))?;
    let meta = dataset.meta().clone();
    let text = format!("dataset = 'd'\nrun = 'r'\n[model]\nnum_layers = 3\n{lines}");
    let job = Job::parse(&text, "job")?;
    let (model, flow) = (model(&job, &meta)?, Flow { local_edges: meta.edges, ..Flow::default() });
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
        parked: Vec::new(),
        delta_coding: false,
        uncoded_eighths: 0,
        wider_window_bytes: 0,
        racks: Default::default(),
        crossing: Vec::new(),
        cells: vec![stratum_plan::Cell { machine: 0, threads: 1 }],
        unsaved_epochs: stratum_plan::MOST_UNSAVED_EPOCHS,
    };
    let state = shard::initial_state(&model, &job)?;
    let (cell, mut memory) = Cell::load(Setup {
        rebalances: false,
        node: NodeId(0),
        plan,
        model,
        optimizer: job.optimizer,
        training: job.training,
        dataset: folder.join("dataset"),
        meta,
        likeness: Some(stratum_graph::Likeness::of(&dataset)?),
        stamp: None,
        outbox: folder.into(),
        credentials: folder.into(),
        tls: false,
        listen: [127, 0, 0, 1].into(),
        ports: None,
    })?;
    memory.state = state;
    if memory.decoder.is_none() {
        memory.objective.add_masses(&cell.part.rows(0), &mut memory.sums.tally)?;
        memory.objective.set_masses(&memory.sums.tally);
    }
    Ok((cell, memory))
}

/// Listeners for so many nodes, and the start of a generation that links them.
pub(crate) fn listening(folder: &Path, nodes: usize) -> Result<(Vec<Arc<Listener>>, Start)> {
    let credentials = Credentials::create(&folder.join("credentials"))?;
    let listen = |_| Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).map(Arc::new);
    let listeners = (0..nodes).map(listen).collect::<Result<Vec<_>, _>>()?;
    let (peers, (shards, also_saves)) =
        (listeners.iter().map(|it| it.local_addr()).collect(), Default::default());
    Ok((listeners, Start { generation: 1, peers, epoch: 0, shards, task: Task::Train, also_saves }))
}

/// Runs the first batch, and changes the first `bits` of the `victim` among its exchanges' inputs as it is about to be read.
fn run_flipping(
    cell: &Cell,
    memory: &mut Memory,
    generation: &Generation,
    victim: usize,
    bits: impl Fn(u32) -> u32,
) -> Result<()> {
    let mesh = &Mesh::alone();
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
    assert!(cell.verify_all(&memory).unwrap_err().is::<Corrupt>());
    cell.verify_all(&memory)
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
    let folder = tempfile::tempdir()?;
    let (cell, _) = lone_cell(folder.path(), "gcnii", Stash::Keep)?;
    let reports = Arc::new(Mutex::new(Vec::new()));
    let generation = Generation::new(1, Reporter(reports.clone()));
    cell.verify_arithmetic(&generation)?;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            round_down(true);
            assert!(cell.verify_arithmetic(&generation).is_err());
        });
    });
    let report = serde_json::from_slice(&lock(&reports))?;
    assert!(matches!(report, Report::Fault { kind: FaultKind::Corrupt, .. }));
    Ok(())
}

/// Runs a batch again and again, while another thread flips one bit of what the worker has in hand at some moment.
/// Returns how many flips were caught, and how many changed the gradient unseen.
fn flips_in_hand(job: &str, stash: Stash, flips: u32) -> Result<[u32; 2]> {
    let folder = tempfile::tempdir()?;
    let (cell, mut memory) = cell_for(folder.path(), job, stash)?;
    let all = Vec::from_iter(
        cell.workers.each().flat_map(|it| [&it.scratch[..], &it.tile_buffers].map(addresses).concat()),
    );
    Ok(flips_at(all, &format!("{job:?} {stash:?}"), (&cell, &mut memory), flips))
}

fn addresses(words: &[f32]) -> Vec<usize> {
    words.iter().map(|word| word as *const f32 as usize).collect()
}

/// The sums of the first batch's gradient, unless it fails.
fn gradient(cell: &Cell, memory: &mut Memory) -> Option<Vec<u8>> {
    let generation = Generation::new(1, Reporter(Arc::new(Mutex::new(std::io::sink()))));
    cell.workers.each().for_each(|mut it| it.has_sums = false);
    memory.sums.clear_gradients();
    let outcome = run_flipping(cell, memory, &generation, usize::MAX, |bits| bits);
    let _ = cell.verify_all(memory);
    let params = Vec::from_iter(cell.setup.model.replicated_of(0..cell.setup.model.layers()).map(|it| it.0));
    let sums = params
        .into_iter()
        .flat_map(|param| bytemuck::cast_slice(memory.sums.gradients(|it| it == param).remove(0)).to_vec());
    outcome.is_ok().then(|| sums.collect())
}

/// The same for those of `all` these words that a batch uses.
fn flips_at(all: Vec<usize>, name: &str, (cell, memory): (&Cell, &mut Memory), flips: u32) -> [u32; 2] {
    // SAFETY: the buffers outlive the threads. The race is the fault that is being made.
    let word = |address: usize| unsafe { AtomicU32::from_ptr(address as *mut u32) };
    let (began, right) = (Instant::now(), gradient(cell, memory).expect("nothing has flipped"));
    let (length, used) =
        (began.elapsed(), Vec::from_iter(all.into_iter().filter(|&at| word(at).load(Relaxed) != 0)));
    let [mut caught, mut unseen] = [0; 2];
    for flip in 0..flips {
        let draw = |what| f64::from(Stream::new(flip.into()).bits(what)) / 2f64.powi(32);
        let found = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(length.mul_f64(draw(0)));
                word(used[(draw(1) * used.len() as f64) as usize]).fetch_xor(1 << 22, Relaxed);
            });
            gradient(cell, memory)
        });
        caught += u32::from(found.is_none());
        unseen += u32::from(found.is_some_and(|found| found != right));
    }
    eprintln!("{name}: of {flips} flips, {caught} were caught and {unseen} passed unseen");
    [caught, unseen]
}

#[test]
fn no_bit_that_flips_in_a_threads_hands_changes_the_gradient_unseen() -> Result<()> {
    let mut caught = 0;
    for (kind, stash, precision) in [
        ("gcn", Stash::Keep, "float32"),
        ("sage", Stash::Recompute, "float32"),
        ("gcnii", Stash::Spill, "float32"),
        ("gcnii", Stash::Keep, "int8"),
        ("gcnii", Stash::Keep, "int16"),
    ] {
        let job = format!("kind = '{kind}'\ndropout = 0.2\n[training]\nprecision = '{precision}'");
        let [more, unseen] = flips_in_hand(&job, stash, 400)?;
        assert_eq!(unseen, 0, "{job}");
        caught += more;
    }
    assert!(caught > 0, "no flip hit anything");
    Ok(())
}

#[test]
fn no_bit_that_flips_at_an_umpire_changes_the_gradient_unseen() -> Result<()> {
    for precision in ["float32", "int8"] {
        let (job, folder) =
            (format!("kind = 'gcn'\n[training]\nprecision = '{precision}'"), tempfile::tempdir()?);
        let (mut cell, mut memory) = cell_for(folder.path(), &job, Stash::Keep)?;
        let right = gradient(&cell, &mut memory);
        cell.workers.exchanging.umpired_exponents = usize::MAX;
        assert!(right.is_some() && gradient(&cell, &mut memory) == right);

        let (table, lists) = memory.scales.umpires.buffers();
        let all = addresses(bytemuck::pod_align_to(table).1);
        // The first two words of a list say where its rows are.
        for (word, bit) in [(0, 0), (1, 1), (1, 30), (2, 0), (9, 2), (lists.count() - 1, 20)] {
            let flip =
                |memory: &mut Memory| *memory.scales.umpires.buffers().1.nth(word).unwrap() ^= 1 << bit;
            flip(&mut memory);
            assert!(gradient(&cell, &mut memory).is_none(), "{job} {word} {bit}");
            flip(&mut memory);
        }
        let [caught, unseen] = flips_at(all, &job, (&cell, &mut memory), 400);
        assert!(caught > 0 && unseen == 0, "{job}");
    }
    Ok(())
}

#[test]
fn no_bit_that_flips_in_a_total_before_it_has_become_a_row_changes_the_gradient_unseen() -> Result<()> {
    let mut caught = 0;
    for (width, precision) in [(256, "int8"), (100, "int8"), (100, "float32"), (100, "int16")] {
        let job = format!("kind = 'gcn'\nhidden_channels = {width}\n[training]\nprecision = '{precision}'");
        let folder = tempfile::tempdir()?;
        let (cell, mut memory) = cell_for(folder.path(), &job, Stash::Keep)?;
        let mut all = addresses(bytemuck::cast_slice(&lock(&cell.workers.pages)));
        all.extend(cell.workers.each().flat_map(|it| addresses(bytemuck::cast_slice(&it.buffers.wide))));
        let [more, unseen] = flips_at(all, &job, (&cell, &mut memory), 400);
        assert_eq!(unseen, 0, "{job}");
        caught += more;
    }
    assert!(caught > 0, "no flip hit anything");
    Ok(())
}

#[test]
fn no_bit_that_flips_in_a_band_or_in_a_share_that_is_set_aside_changes_the_gradient_unseen() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let edges = (0..400)
        .flat_map(|to| (0..if to % 4 == 0 { 70 } else { 3 }).map(move |step| ((to + 3 * step) % 400, to)));
    let graph = InMemoryGraph::with_edges(400, edges.collect(), 5, Labels::Classes(3), 0);
    let lines = "kind = 'gcnii'\nhidden_channels = 128";
    let (mut cell, mut memory) = cell_on(folder.path(), &graph, (lines, Model::for_job), Stash::Keep)?;
    assert!(cell.layout.exchanging.band_chunks > 1);
    let exchanging = Exchanging { band_chunks: 1, ..cell.layout.exchanging };
    cell.workers = Workers::new(&Layout { exchanging, share_words: 0, ..cell.layout.clone() }, 1)?;
    let plain = gradient(&cell, &mut memory);
    cell.workers = Workers::new(&Layout { share_words: 8 * 128 * 128, ..cell.layout.clone() }, 1)?;
    assert!(plain.is_some() && gradient(&cell, &mut memory) == plain);
    let shares = Vec::from_iter(cell.workers.each().flat_map(|it| addresses(&it.shares.room)));
    let bands = addresses(bytemuck::cast_slice(&lock(&cell.workers.pages)));
    for (name, words) in [("shares", shares), ("bands", bands)] {
        let [caught, unseen] = flips_at(words, name, (&cell, &mut memory), 400);
        assert!(caught > 0 && unseen == 0, "{name}");
    }
    Ok(())
}

/// Makes this thread's processor round wrongly, or rightly again.
#[cfg(target_arch = "x86_64")]
fn round_down(wrongly: bool) {
    let control: u32 = if wrongly { 0x3f80 } else { 0x1f80 };
    // SAFETY: this changes only how floats are rounded, on a thread that ends with its test.
    unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &control) };
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_processor_that_errs_for_a_whole_batch_and_then_recovers_is_caught() {
    let folder = tempfile::tempdir().unwrap();
    let (cell, mut memory) = lone_cell(folder.path(), "gcn", Stash::Keep).unwrap();
    let generation = Generation::new(1, Reporter(Arc::new(Mutex::new(std::io::sink()))));
    round_down(true);
    let outcome = run_flipping(&cell, &mut memory, &generation, usize::MAX, |bits| bits);
    round_down(false);
    assert!(outcome.and_then(|()| cell.verify_arithmetic(&generation)).is_err(), "the batch passed");
}
