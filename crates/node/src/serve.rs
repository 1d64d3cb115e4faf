//! A node's life: load once, then work one generation after another as the agent orders.

use std::io::{self, BufRead, Write};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use stratum_base::lock;
use stratum_plan::STACK_BYTES;
use stratum_wire::{Credentials, Listener, Security};

use crate::cell::{Cell, Memory};
use crate::control::{Order, Report, Setup, Start};
use crate::generation::{Generation, Reporter};
use crate::mesh::Door;
use crate::stage;

const HEARTBEAT: Duration = Duration::from_millis(500);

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
    serve(io::BufReader::new(io::stdin()), io::stdout(), || std::process::exit(0))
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
    thread("heartbeat").spawn(move || beat(&beats, &watched))?;

    let mut line = String::new();
    orders.read_line(&mut line)?;
    let setup: Setup = serde_json::from_str(&line).context("the first line is not a setup")?;
    let (starts, started) = mpsc::channel();
    let replies = reporter.clone();
    thread("orders").spawn(move || {
        let orders = orders.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
        orders.chain([Order::Halt]).for_each(|order| obey(order, &current, &replies, &starts));
        orphaned();
    })?;

    let (mut door, (cell, mut memory)) = load(setup).inspect_err(|error| reporter.fault(None, error))?;
    reporter.send(&Report::Ready(door.listener.local_addr()));
    // Links stay open after the task is done, until the next start, as peers may still be reading them.
    let mut mesh = None;
    for (start, generation) in started {
        // The budget has room for one set of links.
        drop(mesh.take());
        let outcome =
            door.connect(&cell.setup.plan, cell.setup.node, &start, &generation).and_then(|links| {
                stage::work(&cell, &mut memory, mesh.insert(Arc::new(links)), &generation, &start)
            });
        outcome.unwrap_or_else(|error| generation.fail(&error));
    }
    Ok(())
}

fn load(setup: Setup) -> Result<(Door, (Cell, Memory))> {
    let security = Security { credentials: Credentials::load(&setup.credentials)?, tls: setup.tls };
    let listener = match &setup.ports {
        Some(ports) => Listener::bind_within(setup.listen, ports.start..=ports.end - 1, security.clone())?,
        None => Listener::bind((setup.listen, 0).into(), security.clone())?,
    };
    Ok((Door { listener, security, answered: Default::default() }, Cell::load(setup)?))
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
    current.take().inspect(|generation| generation.end());
    if let Order::Start(start) = order {
        let generation = current.insert(Arc::new(Generation::new(start.generation, reporter.clone())));
        generation.saved.raise(start.epoch);
        // This fails only if loading did, and that has been reported.
        starts.send((start, generation.clone())).ok();
    }
}

fn beat(reporter: &Reporter, current: &Weak<Current>) {
    while let Some(generation) = current.upgrade().map(|current| lock(&current).clone()) {
        reporter.send(&Report::Heartbeat);
        generation.inspect(|generation| generation.check_links());
        std::thread::sleep(HEARTBEAT);
    }
}
