//! An agent's answers to queries.

use std::fs::File;
use std::io::{self, Cursor, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use stratum_base::lock;
use stratum_planner::{Hardware, link_bytes_towards};
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::Store;

use super::context::AgentContext;
use crate::disk::Folder;
use crate::net::{Answer, Directory, Query, bytes_answer, json_answer};

/// Enough that the round trip between two requests hardly counts.
const FILLER_BYTES: u64 = 4 << 20;

/// When a link is timed. A new connection is slow, and a plan is priced by the slowest link.
const MEASURED: Range<Duration> = Duration::from_millis(400)..Duration::from_millis(1400);

pub fn answer(context: &AgentContext, query: Query) -> io::Result<Answer> {
    match query {
        Query::Assignment => json_answer(&context.assignment()),
        Query::Roster => json_answer(&*lock(&context.roster)),
        Query::Heartbeat => json_answer(&*lock(&context.heartbeat)),
        Query::Directory => {
            let assignment = context.assignment().map_or(Default::default(), |assignment| assignment.spec.id);
            let etcd = context.etcd.state().endpoints();
            json_answer(&Directory { assignment, etcd, roster: lock(&context.roster).clone() })
        }
        Query::Epoch(Wanted::FreshShard(generation, epoch, node, offset)) => {
            Ok(Box::new(Cursor::new(context.outbox.piece_of_shard(generation, epoch, node, offset)?)))
        }
        Query::Predictions(node) => file(&context.outbox.predictions_path(node)),
        Query::Tiles(request) => bytes_answer(super::tiles::answer(context, &request)),
        Query::Trace => file(&context.outbox.trace_path()),
        Query::Hardware(neighbours) => json_answer(&measure(context, &neighbours)?),
        Query::Filler(bytes) => Ok(Box::new(io::repeat(0).take(bytes))),
        query => answer_from_store(&context.store, query),
    }
}

/// The answers that need only a store, and so can also be had from an emulated machine that is not running.
pub fn answer_from_store(store: &Store<Folder>, query: Query) -> io::Result<Answer> {
    match query {
        Query::Contents(checked) => json_answer(&store.survey(checked)),
        Query::Epochs => json_answer(&store.epochs()),
        Query::Epoch(wanted) => Ok(Box::new(Cursor::new(wanted.read(store)?))),
        _ => Err(ErrorKind::Unsupported.into()),
    }
}

fn file(path: &Path) -> io::Result<Answer> {
    Ok(Box::new(File::open(path)?))
}

fn measure(context: &AgentContext, neighbours: &[SocketAddr]) -> io::Result<Hardware> {
    let mut hardware = Hardware::probe(&context.store.0.root).map_err(io::Error::other)?;
    // A plan charges for the whole cache, of which a run that resumes has much already.
    hardware.disk_bytes += context.tile_cache.disk_bytes();
    // If there are no neighbours or one fails, the planner's guess stands.
    if let Some(rate) = link_bytes_per_second(context, neighbours).ok().filter(|&rate| rate > 0.0) {
        hardware.link_bytes_per_second = rate;
    }
    Ok(hardware)
}

/// All machines pull from several others for the same time, so links are busy both ways as in an exchange.
///
/// A run may be using the link too. So where the kernel counts its bytes, the rate is that of its slower way.
fn link_bytes_per_second(context: &AgentContext, neighbours: &[SocketAddr]) -> io::Result<f64> {
    let (started, Some(&first)) = (Instant::now(), neighbours.first()) else { return Ok(0.0) };
    let pull = |&neighbour: &SocketAddr| {
        let mut meter = Meter { started, bytes: 0 };
        loop {
            match context.client.stream(neighbour, &Query::Filler(FILLER_BYTES), &mut meter) {
                _ if started.elapsed() >= MEASURED.end => return Ok(meter.bytes as u64),
                outcome => outcome?,
            }
        }
    };
    std::thread::scope(|scope| {
        let pulls: Vec<_> = neighbours.iter().map(|neighbour| scope.spawn(|| pull(neighbour))).collect();
        let [before, after] = [MEASURED.start, MEASURED.end].map(|moment| {
            std::thread::sleep(moment.saturating_sub(started.elapsed()));
            link_bytes_towards(first).map(|bytes| (bytes, started.elapsed()))
        });
        let pulled = pulls.into_iter().map(|pull| pull.join().expect("a panic ends the process"));
        let pulled = pulled.sum::<io::Result<u64>>()? as f64 / (MEASURED.end - MEASURED.start).as_secs_f64();
        Ok(before.zip(after).map_or(pulled, |((before, start), (after, end))| {
            let [received, sent] = [0, 1].map(|way| after[way].saturating_sub(before[way]));
            received.min(sent) as f64 / (end - start).as_secs_f64()
        }))
    })
}

/// Counts the bytes that arrive within [`MEASURED`], and takes none after.
struct Meter {
    started: Instant,
    bytes: usize,
}

impl Write for Meter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if MEASURED.contains(&self.started.elapsed()) {
            self.bytes += bytes.len();
        }
        if self.started.elapsed() < MEASURED.end { Ok(bytes.len()) } else { Err(ErrorKind::TimedOut.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
