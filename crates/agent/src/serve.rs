//! An agent's answers to queries.

use std::fs::File;
use std::io::{self, Cursor, ErrorKind, Read};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use stratum_base::lock;
use stratum_base::progress::watched;
use stratum_base::timeouts::{LATE, ONE_READ, SILENCE};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::disk::store_at;
use stratum_cluster::net::{
    Answer, Directory, Query, ShardFile, answer_from_store, bytes_answer, json_answer,
};
use stratum_cluster::process::background;
use stratum_protocol::Part;
use stratum_protocol::agent::Wanted;

use crate::context::AgentContext;
use crate::passing_on::SharedText;

pub fn answer(context: &Arc<AgentContext>, query: Query) -> io::Result<Answer> {
    match query {
        Query::To(machine, query) if machine == context.name => answer(context, *query),
        Query::To(machine, _) => Err(io::Error::other(format!("this is {}, not {machine}", context.name))),
        Query::Assignment => {
            static TEXT: SharedText<Assignment> = SharedText::new();
            TEXT.answer(context.assignment())
        }
        Query::Heartbeat => {
            let (is_held_up, mut heartbeat) = (context.turns.is_held_up(), lock(&context.heartbeat).clone());
            heartbeat.is_just_back |= is_held_up;
            heartbeat.saved = heartbeat.saved.max(*lock(&context.given));
            json_answer(&heartbeat)
        }
        Query::Give(epoch) => {
            let mut given = lock(&context.given);
            *given = given.max(Some(epoch));
            json_answer(&())
        }
        Query::Usage => {
            let heartbeat = lock(&context.heartbeat).clone();
            json_answer(&(heartbeat, &*lock(&context.usage)))
        }
        Query::Carried => json_answer(&Vec::from_iter(lock(&context.amendments).carried.clone())),
        Query::Offer(offered) => bytes_answer(
            super::amendments::take(context, *offered).and_then(|()| Ok(serde_json::to_vec(&())?)),
        ),
        Query::Backup => json_answer(&lock(&context.backup).as_ref().map(|keeper| keeper.progress())),
        Query::Directory => {
            let assignment = context.assignment().map_or(Default::default(), |assignment| assignment.spec.id);
            let etcd = context.etcd.state().endpoints();
            let (roster, submitter) = (lock(&context.roster).clone(), context.address_of(None).ok());
            let interface = crate::arrival::jobs_interface(context);
            json_answer(&Directory { assignment, etcd, roster, submitter, interface, is_heavy: false })
        }
        Query::Epoch(Wanted::FreshShard(generation, epoch, node, offset)) => {
            Ok(Box::new(Cursor::new(context.outbox.piece_of_shard(generation, epoch, node, offset)?)))
        }
        Query::Ranges(file @ ShardFile::Fresh(..), ranges) => {
            Ok(Box::new(Cursor::new(context.ranges_of(file, &ranges)?)))
        }
        Query::Predictions(node) => file(&context.outbox.predictions_path(node)),
        Query::WritePredictions(node, width, part) => {
            bytes_answer(part.write_predictions(&File::open(context.outbox.predictions_path(node))?, width))
        }
        Query::Search(task) => match super::searcher::ask(context, task) {
            Ok(reply) => Ok(Box::new(reply)),
            Err(error) => bytes_answer(Err(error)),
        },
        Query::Tiles(request) => bytes_answer(super::tiles::answer(context, &request)),
        Query::Count(task) => {
            bytes_answer(watched(|| Ok(serde_json::to_vec(&super::counting::count(context, &task)?)?)))
        }
        Query::Prefetch(task) => {
            bytes_answer(watched(|| super::tiles::prefetch(context, &task)).map(|()| Vec::new()))
        }
        Query::FetchAhead(ahead) => bytes_answer(
            super::tiles::fetch_ahead(context, &ahead).and_then(|()| Ok(serde_json::to_vec(&())?)),
        ),
        Query::Trace => file(&context.outbox.trace_path()),
        Query::Inflow(neighbours) => json_answer(&super::probe::inflow(&context.client, &neighbours)?),
        Query::Hardware(neighbours) => unless_the_disk_hangs(context, move |context| {
            json_answer(&watched(|| super::probe::measure(context, &neighbours))?)
        }),
        Query::LinkRate(neighbours) => json_answer(&super::probe::link_rate(context, &neighbours)),
        Query::Disk => unless_the_disk_hangs(context, |context| {
            json_answer(&stratum_cluster::disk::measure(&context.dir, &[])?)
        }),
        query @ (Query::Epoch(_) | Query::Ranges(..)) => {
            unless_the_disk_hangs(context, |context| answer_from_store(&context.store, query))
        }
        Query::Mirror(machine, query) => unless_the_disk_hangs(context, move |context| {
            let mirrors = context.options.mirror.as_deref().and_then(Path::parent);
            let mirrors = mirrors
                .filter(|_| Path::new(machine.as_str()).file_name() == Some(machine.as_str().as_ref()));
            answer_from_store(
                &store_at(mirrors.ok_or(ErrorKind::Unsupported)?.join(machine.as_str())),
                *query,
            )
        }),
        Query::Echo(text) => json_answer(&text),
        Query::Filler(bytes) => Ok(Box::new(io::repeat(0).take(bytes))),
        query => answer_from_store(&context.store, query),
    }
}

/// Does `work` that needs the disk for a moment. A caller waits for as long as it is told that work goes on, so once
/// the disk hangs it is told that instead, and can turn to another machine.
fn unless_the_disk_hangs(
    context: &Arc<AgentContext>,
    work: impl FnOnce(&AgentContext) -> io::Result<Answer> + Send + 'static,
) -> io::Result<Answer> {
    let (shared, (done, outcome), began) = (context.clone(), mpsc::channel(), Instant::now());
    background("answer", move || done.send(work(&shared)).is_ok());
    loop {
        if let Ok(answer) = outcome.recv_timeout(LATE) {
            return answer;
        }
        // One file may hang on a disk that still gives its signs of life.
        let heartbeat = lock(&context.heartbeat);
        let is_silent = heartbeat.stored.error.is_none() && heartbeat.silence_of(&Part::Disk) >= SILENCE;
        if is_silent || began.elapsed() >= ONE_READ {
            return Err(io::Error::other(format!("the disk of {} hangs", context.name)));
        }
    }
}

fn file(path: &Path) -> io::Result<Answer> {
    Ok(Box::new(File::open(path)?))
}
