//! An agent's answers to queries.

use std::fs::File;
use std::io::{self, Cursor, ErrorKind, Read};
use std::path::Path;

use stratum_base::lock;
use stratum_base::progress::watched;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::Store;

use super::context::AgentContext;
use crate::disk::Folder;
use crate::net::{Answer, Directory, Query, bytes_answer, json_answer};

pub fn answer(context: &AgentContext, query: Query) -> io::Result<Answer> {
    match query {
        Query::Assignment => json_answer(&context.assignment()),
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
        Query::Hardware(neighbours) => json_answer(&watched(|| super::probe::measure(context, &neighbours))?),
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
