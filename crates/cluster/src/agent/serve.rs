//! An agent's answers to queries.

use std::fs::File;
use std::io::{self, Cursor, ErrorKind, Read};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use stratum_planner::Hardware;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::Store;

use super::home::Home;
use crate::disk::Folder;
use crate::net::{Answer, Query, bytes_answer, json_answer};
use crate::process::lock;

/// Enough that the round trip between two requests hardly counts.
const FILLER_BYTES: u64 = 16 << 20;

/// A new connection runs at as little as half of the link's rate, and a plan is priced by the slowest link.
const WARMING: Duration = Duration::from_millis(500);
const MEASURING: Duration = Duration::from_secs(1);

pub fn answer(home: &Home, query: Query) -> io::Result<Answer> {
    match query {
        Query::Assignment => json_answer(&home.assignment()),
        Query::Roster => json_answer(&*lock(&home.roster)),
        Query::View => json_answer(&*lock(&home.view)),
        Query::Epoch(Wanted::FreshShard(generation, epoch, stage)) => {
            file(&home.outbox.shard_path(generation, epoch, stage))
        }
        Query::Predictions(node) => file(&home.outbox.predictions_path(node)),
        Query::Tiles(request) => bytes_answer(super::tiles::answer(home, &request)),
        Query::Trace => file(&home.outbox.trace_path()),
        Query::Hardware(neighbour) => json_answer(&measure(home, neighbour)?),
        Query::Filler(bytes) => Ok(Box::new(io::repeat(0).take(bytes))),
        query => answer_from_store(&home.store, query),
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

fn measure(home: &Home, neighbour: Option<SocketAddr>) -> io::Result<Hardware> {
    let mut hardware = Hardware::probe(&home.dir).map_err(io::Error::other)?;
    // If the neighbour fails, the planner's guess stands.
    if let Some(Ok(rate)) = neighbour.map(|address| link_bytes_per_second(home, address)) {
        hardware.link_bytes_per_second = rate;
    }
    Ok(hardware)
}

/// Every machine pulls from its neighbour for the same time, so links are measured while busy both ways.
fn link_bytes_per_second(home: &Home, neighbour: SocketAddr) -> io::Result<f64> {
    let pull_for = |time| {
        let (started, mut bytes) = (Instant::now(), 0);
        while started.elapsed() < time {
            home.client.stream(neighbour, &Query::Filler(FILLER_BYTES), &mut io::sink())?;
            bytes += FILLER_BYTES;
        }
        Ok(bytes as f64 / started.elapsed().as_secs_f64())
    };
    pull_for(WARMING).and_then(|_| pull_for(MEASURING))
}
