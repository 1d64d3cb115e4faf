//! A node's life: load, and then work one generation after another as the agent orders.

use std::io::{self, BufRead, Write};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use stratum_base::timeouts::{HEARTBEAT, POLL};
use stratum_base::{lock, progress};
use stratum_control::{Order, Report, SELECTION_FILE, Setup, Start};
use stratum_model::shard::Selection;
use stratum_plan::{AmendmentId, STACK_BYTES};
use stratum_wire::{Credentials, Listener};

use crate::cell::{Cell, Memory};
use crate::generation::{Generation, Reporter};
use crate::mesh::Mesh;
use crate::stage::{self, Outset};

type Current = Mutex<Option<Arc<Generation>>>;

/// Runs this process as a node, on its stdin and stdout.
pub fn main() -> Result<()> {
    // Each of glibc's arenas maps 64 MB, and a moving threshold keeps freed arrays. The cap counts both.
    // SAFETY: no other thread exists yet.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
    // A thread that unwound would leave the others waiting for it.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("node {panic}");
        std::process::abort()
    }));
    progress::watched(|| serve(io::BufReader::new(io::stdin()), io::stdout(), || std::process::exit(0)))
}

/// Obeys the lines of `orders` until they end. Then it calls `orphaned` at once, even while loading.
pub fn serve(
    mut orders: impl BufRead + Send + 'static,
    reports: impl Write + Send + 'static,
    orphaned: fn(),
) -> Result<()> {
    let (reporter, current) = (Reporter(Arc::new(Mutex::new(reports))), Arc::new(Current::default()));
    let thread = |name: &str| std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
    let (beats, watched) = (reporter.clone(), Arc::downgrade(&current));
    let (rolls, called) = mpsc::channel();
    thread("heartbeat").spawn(move || send_heartbeats(&beats, &watched, &called))?;

    let mut line = String::new();
    orders.read_line(&mut line)?;
    let setup: Setup = serde_json::from_str(&line).context("the first line is not a setup")?;
    drop(line);
    let ((starts, started), (plans, planned)) = (mpsc::channel(), mpsc::channel());
    let replies = reporter.clone();
    thread("orders").spawn(move || {
        let orders = orders.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
        orders.chain([Order::Halt]).for_each(|order| match order {
            Order::Roll(caller, count) => drop(rolls.send((caller, count))),
            Order::Plan(plan) => drop(plans.send(*plan)),
            order => obey(order, &current, &replies, &starts),
        });
        orphaned();
    })?;

    let (listener, mut loaded) = load(setup).inspect_err(|error| reporter.fault(None, error))?;
    let (cell, memory) = &loaded;
    if !cell.setup.model.tables().is_empty() {
        let states = [&memory.state, &memory.mirror_rows.state];
        Selection::write(&cell.setup.outbox.join(SELECTION_FILE), &cell.setup.model, states)
            .inspect_err(|error| reporter.fault(None, error))?;
    }
    reporter.send(&Report::Ready(listener.local_addr()));
    let amended = |(cell, memory): (Cell, Memory), amendment| {
        if cell.amendment == amendment {
            return Ok((cell, memory));
        }
        let ask = || {
            reporter.send(&Report::WantsPlan(amendment));
            planned.recv().context("the agent has gone")
        };
        cell.amended(memory, amendment, ask).inspect_err(|error| reporter.fault(None, error))
    };
    for (start, generation) in started {
        let opened = Mesh::open(&loaded.0, &listener, &start, &generation);
        let Ok((mesh, links)) = opened.inspect_err(|error| generation.fail(error)) else { continue };
        let mesh = Arc::new(mesh);
        // Its links give signs of life meanwhile.
        loaded = amended(loaded, AmendmentId::NONE)?;
        mesh.wait_until_connected();
        let mut outcome = begin(&mut loaded, &mesh, &generation, &start);
        while let Ok(Some(outset)) = outcome {
            loaded = amended(loaded, outset.amendment)?;
            let (cell, memory) = &mut loaded;
            let swapped = cell.swap_edges(&mesh, &generation);
            outcome = swapped.and_then(|()| stage::work(cell, memory, &mesh, &generation, (&start, outset)));
        }
        outcome.inspect_err(|error| generation.fail(error)).ok();
        // Peers may still be reading when the task is done, so the links stay open until the generation ends.
        links.join().expect("a panic ends the process");
    }
    Ok(())
}

/// Begins a generation's work, once its links are made.
fn begin(
    (cell, memory): &mut (Cell, Memory),
    mesh: &Arc<Mesh>,
    generation: &Arc<Generation>,
    start: &Start,
) -> Result<Option<Outset>> {
    generation.check()?;
    cell.swap_edges(mesh, generation)?;
    mesh.widen_windows(cell);
    stage::load_weights(cell, memory, start)?;
    generation.reporter.send(&Report::Running { generation: generation.number });
    stage::work(cell, memory, mesh, generation, (start, Outset::of(start)))
}

fn load(setup: Setup) -> Result<(Arc<Listener>, (Cell, Memory))> {
    // Only speed depends on it, and a container may forbid it.
    crate::numa::place(&setup.plan, setup.node).ok();
    let credentials = Credentials::load(&setup.credentials)?;
    let listener = match &setup.ports {
        Some(ports) => Listener::bind_within(setup.listen, ports.start..=ports.end - 1, credentials)?,
        None => Listener::bind((setup.listen, 0).into(), credentials)?,
    };
    Ok((Arc::new(listener), Cell::load(setup)?))
}

fn obey(
    order: Order,
    current: &Current,
    reporter: &Reporter,
    starts: &mpsc::Sender<(Start, Arc<Generation>)>,
) {
    let mut current = lock(current);
    if let Order::Saved(epoch) = order {
        return current.iter().for_each(|generation| generation.saved.raise(epoch));
    }
    if let Order::Offer(number, amendment) = order {
        return current.iter().filter(|it| it.number == number).for_each(|it| *lock(&it.offered) = amendment);
    }
    current.take().inspect(|generation| generation.end());
    if let Order::Start(start) = order {
        let generation = current.insert(Arc::new(Generation::new(start.generation, reporter.clone())));
        generation.saved.raise(start.epoch);
        // This fails only if loading did, and that has been reported.
        starts.send((start, generation.clone())).ok();
    }
}

/// Also answers the roll calls. Every node says each on all its links, so no answer comes while one of those is cut.
fn send_heartbeats(reporter: &Reporter, current: &Weak<Current>, rolls: &mpsc::Receiver<(u64, u64)>) {
    let (mut due, mut callers, mut bytes) = (Instant::now(), 0, 0);
    let (mut roll, mut answered) = ((0, 0), (0, 0));
    while let Some(generation) = current.upgrade().map(|current| lock(&current).clone()) {
        let mark = (u128::from(roll.0) << 64 | u128::from(roll.1)).to_le_bytes();
        generation.iter().for_each(|generation| generation.say(mark));
        if answered != roll && generation.iter().all(|generation| generation.hears(mark)) {
            answered = roll;
            reporter.send(&Report::Present(roll.0, roll.1));
        }
        // A run is paused while a peer is unheard, so its return is worth looking for often.
        let is_waiting = generation.as_ref().is_some_and(|generation| generation.report_unheard());
        if Instant::now() >= due {
            due = Instant::now() + HEARTBEAT;
            let (callers_before, bytes_before) = (callers, bytes);
            (callers, bytes) = generation.map_or((0, 0), |it| it.traffic());
            let (has_exchanged, was_greeted) = (bytes > bytes_before, callers > callers_before);
            reporter.send(&Report::Heartbeat { pace: progress::look(), has_exchanged, was_greeted });
        }
        let rest = match () {
            _ if answered != roll => Duration::ZERO,
            _ if is_waiting => POLL,
            _ => due.saturating_duration_since(Instant::now()),
        };
        roll = rolls.recv_timeout(rest).into_iter().chain(rolls.try_iter()).last().unwrap_or(roll);
    }
}
