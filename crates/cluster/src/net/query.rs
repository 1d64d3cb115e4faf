//! Asking another process for something, and getting a stream of bytes back.

use std::cell::Cell;
use std::collections::HashMap;
use std::io::{self, Cursor, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{HEARTBEAT, IDLE_CONNECTION, LATE, RECONNECT, SILENCE, STALL_DEADLINE};
use stratum_base::{NodeId, lock, progress};
use stratum_protocol::Machine;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::is_verdict;
use stratum_wire::{Credentials, Link, Needless};

use super::turns::{Turn, Turns};

const CHUNK_BYTES: usize = 256 << 10;

/// A query may list a partition's tiles and mirrors, or every partition's counts.
const MOST_QUERY_BYTES: usize = 4 << 20;

/// Tags of the frames of an answer. `WORKING` keeps a slow disk from passing for a dead machine.
const DATA: u64 = 0;
const END: u64 = 1;
const FAILED: u64 = 2;
const WORKING: u64 = 3;
/// In place of `WORKING` while the work moves, as then so does that of whoever waits for it.
const MOVING: u64 = 4;
/// An empty frame with one of these tags comes before `FAILED`, if the failure is a [verdict](is_verdict).
const VERDICTS: [(u64, ErrorKind); 2] = [(5, ErrorKind::NotFound), (6, ErrorKind::InvalidData)];

/// What can be asked. Answers are JSON, except for shards, tiles, predictions, parts, traces and filler.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// The assignment in force, if there is one.
    Assignment,
    /// A [`Directory`](super::Directory).
    Directory,
    /// The agent's latest heartbeat.
    Heartbeat,
    /// Nothing. From now on, that heartbeat says that this epoch is saved, as a command is about to give it.
    Give(stratum_protocol::Epoch),
    /// That heartbeat, and what its nodes have used in their latest epochs.
    Usage,
    /// What each of its nodes has [carried](stratum_control::Carried) in the running generation.
    Carried,
    /// Nothing, once the machine has the tiles for this amendment. Its nodes are then offered it.
    Offer(Box<Offered>),
    /// How far the backup has got, if this agent keeps it.
    Backup,
    /// The store's contents, with this many bytes of the newest copies read through.
    Contents(usize),
    /// The manifest of what is good of the store's copy of an epoch, which is read through.
    SoundCopy(stratum_protocol::Epoch),
    /// The epochs that have a folder in the store.
    Epochs,
    /// The store's records from this epoch on, or the first of many.
    Records(stratum_protocol::Epoch),
    /// A query to the mirror of this machine's store, which lies beside the agent's own.
    Mirror(Machine, Box<Query>),
    /// A piece of an epoch.
    Epoch(Wanted),
    /// Some ranges of a shard's bytes, one after another. Together they are no longer than a piece.
    Ranges(ShardFile, Vec<std::ops::Range<u64>>),
    /// A piece of the dataset.
    Tiles(stratum_supply::Request),
    /// What some tiles add to a plan's counts.
    Count(CountTask),
    /// What the submitter offers under this number: a [`Partitioning`](stratum_planner::Partitioning) that it is having
    /// counted, or a request about partners.
    #[serde(rename = "Partitioning")]
    Offered(usize),
    /// A searcher's reply to such a request.
    Search(SearchTask),
    /// Nothing, once a machine that has no job yet has fetched some tiles, or has got one.
    Prefetch(Prefetch),
    /// Nothing, once the machine has fetched what its next plan gives it.
    FetchAhead(Ahead),
    /// A node's predictions. Nodes that compute none answer with no bytes.
    Predictions(NodeId),
    /// The same, so many numbers a row, to be written as a part.
    WritePredictions(NodeId, usize, crate::parts::Part),
    /// The rows that one shard of an epoch has of this parameter, to be written as a part.
    WriteEmbeddings(stratum_protocol::Epoch, usize, String, crate::parts::Part),
    /// The nodes' spans, as lines of Chrome trace events.
    Trace,
    /// The bytes a second that the machine can pull from these addresses.
    Inflow(Vec<SocketAddr>),
    /// The machine's hardware, with its link measured against these addresses, if any.
    Hardware(Vec<SocketAddr>),
    /// Only its link's rate, which all machines then measure at the same moment.
    LinkRate(Vec<SocketAddr>),
    /// The machine's [`Disk`](stratum_planner::Disk), as far as it is free.
    Disk,
    /// This many bytes, to time a link with.
    Filler(u64),
    /// The same text, to try a path both ways.
    Echo(String),
    /// A query that only this machine may answer. All agents show the same certificate, so nothing else proves
    /// whom a connection has reached.
    To(Machine, Box<Query>),
}

/// An amendment of the running plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offered {
    /// The assignment whose plan it changes.
    pub assignment: stratum_protocol::AssignmentId,
    /// The generation that it is for.
    pub generation: stratum_protocol::GenerationId,
    /// What the nodes vote on.
    pub id: stratum_plan::AmendmentId,
    /// The change.
    pub amendment: stratum_plan::Amendment,
}

/// A shard that a machine has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ShardFile {
    /// The one with this number in its copy of an epoch.
    Stored(stratum_protocol::Epoch, usize),
    /// The one that a node has left in its outbox.
    Fresh(stratum_protocol::GenerationId, stratum_protocol::Epoch, NodeId),
}

/// What a machine is to hold under a plan that has yet to be issued, and does not under the running one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ahead {
    /// Whole tiles.
    pub tiles: Vec<stratum_base::TileId>,
    /// One list of mirrors.
    pub listed: stratum_plan::ListedMirrors,
    /// The plan's [`hub_degree`](stratum_plan::Plan::hub_degree).
    pub hub_degree: u64,
    /// How many vertices are above that.
    pub hubs: u64,
}

/// The tiles that a plan which is still being made will probably give to one machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prefetch {
    /// The job's `dataset`.
    pub location: String,
    /// The dataset's fingerprint.
    pub fingerprint: String,
    /// In order.
    pub tiles: Vec<stratum_base::TileId>,
    /// About the disk that they take.
    pub bytes: u64,
}

/// One machine's share of counting a plan's edges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountTask {
    /// The job's `dataset`. The machine may have no job yet.
    pub location: String,
    /// The dataset's fingerprint.
    pub fingerprint: String,
    /// The number for [`Query::Offered`], whose answer is too large for a query.
    pub split: usize,
    /// Whom to ask for that, if not the submitter.
    pub planner: Option<SocketAddr>,
    /// The tiles to count.
    pub tiles: std::ops::Range<u32>,
}

/// One partition's share of a request about partners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchTask {
    /// The assignment that has followed the pass which made the embeddings.
    pub at_rest: stratum_protocol::AssignmentId,
    /// The request's number for [`Query::Offered`].
    pub request: usize,
    /// The partition.
    pub share: stratum_control::partners::Share,
    /// The cap of the pass's nodes.
    pub cap_bytes: u64,
}

impl Query {
    /// The same query, for `machine` alone.
    pub fn to(self, machine: &Machine) -> Self {
        Self::To(machine.clone(), Box::new(self))
    }
}

/// The bytes of an answer.
pub type Answer = Box<dyn Read + Send>;

/// An answer in JSON.
pub fn json_answer(value: &impl Serialize) -> io::Result<Answer> {
    Ok(Box::new(Cursor::new(serde_json::to_vec(value)?)))
}

/// An answer of plain bytes, or the reason why there is none.
pub fn bytes_answer(bytes: anyhow::Result<Vec<u8>>) -> io::Result<Answer> {
    Ok(Box::new(Cursor::new(bytes.map_err(|error| io::Error::other(format!("{error:#}")))?)))
}

/// Answers one query after another, until the link closes or idles.
pub(super) fn serve(
    link: &Link,
    turns: &Turns,
    answer: &(impl Fn(Query) -> io::Result<Answer> + Sync),
) -> io::Result<()> {
    link.set_timeout(2 * IDLE_CONNECTION);
    loop {
        let query = serde_json::from_slice(&link.recv(MOST_QUERY_BYTES)?.1)?;
        let turn = turns.take(&query, || link.send(WORKING, &[]))?;
        // An asker that is frozen or cut off keeps its turn only for as long as nobody else needs it.
        let gives_up = |blocked| blocked >= LATE && turn.as_ref().is_some_and(Turn::is_wanted);
        let (mut bytes, mut chunk) = (while_working(link, || answer(query)), Vec::new());
        loop {
            chunk.clear();
            match bytes
                .and_then(|mut it| it.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut chunk).map(|_| it))
            {
                Err(error) => {
                    let verdict = VERDICTS.iter().find(|(_, kind)| *kind == error.kind());
                    verdict.map_or(Ok(()), |&(tag, _)| link.send_unless(tag, &[], gives_up))?;
                    return link.send_unless(FAILED, error.to_string().as_bytes(), gives_up);
                }
                Ok(_) if chunk.is_empty() => break link.send_unless(END, &[], gives_up)?,
                Ok(rest) => bytes = Ok(rest),
            }
            link.send_unless(DATA, &chunk, gives_up)?;
        }
    }
}

thread_local! {
    static HAS_MOVED_ELSEWHERE: Arc<AtomicBool> = Arc::default();
}

/// Tells whoever this thread is answering that the work has moved, if another process does it.
pub fn note_for_asker() {
    HAS_MOVED_ELSEWHERE.with(|it| it.store(true, Relaxed));
}

fn while_working<T>(link: &Link, work: impl FnOnce() -> T) -> T {
    let ((done, pending), mut thread) = (std::sync::mpsc::channel::<()>(), progress::OneThread::this());
    let elsewhere = HAS_MOVED_ELSEWHERE.with(Arc::clone);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let timed_out = Err(std::sync::mpsc::RecvTimeoutError::Timeout);
            let mut tag =
                || if thread.has_moved() | elsewhere.swap(false, Relaxed) { MOVING } else { WORKING };
            while pending.recv_timeout(HEARTBEAT) == timed_out && link.send(tag(), &[]).is_ok() {}
        });
        let outcome = work();
        drop(done);
        outcome
    })
}

/// Which connection a query goes over, and how slowly its answer may come.
#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    /// Any, however slowly.
    Only,
    /// Any. It fails with [`Trickle`] if a chunk's worth of the answer takes longer than [`RECONNECT`].
    First,
    /// A new one, however slowly.
    Second,
}

#[derive(Debug, thiserror::Error)]
#[error("the answer trickles")]
struct Trickle;

fn is_trickle(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Trickle>())
}

/// Asks queries. Links are reused, since short epochs would otherwise use up the host's ports.
///
/// An error is a [verdict](is_verdict) only if the server's was.
pub struct Client {
    credentials: Credentials,
    /// The only machine that may answer, if there is one.
    addressee: Option<Machine>,
    /// How long it waits for a connection, or for the next frame.
    timeout: Duration,
    has_small_packets: bool,
    /// Since when each address that owes an answer has sent nothing.
    awaited: Mutex<HashMap<SocketAddr, Instant>>,
    /// How many queries to each address are under way. It is locked before `awaited`.
    under_way: Mutex<HashMap<SocketAddr, usize>>,
    idle: Mutex<HashMap<SocketAddr, Vec<(Instant, Link)>>>,
}

impl Client {
    /// A client with no links yet.
    pub fn new(credentials: Credentials) -> Self {
        Self::with_timeout(credentials, STALL_DEADLINE)
    }

    /// A client that gives up on a server that has been silent for `timeout`.
    pub fn with_timeout(credentials: Credentials, timeout: Duration) -> Self {
        let (awaited, under_way, idle) = Default::default();
        Self { credentials, addressee: None, timeout, has_small_packets: false, awaited, under_way, idle }
    }

    /// The same, but its links use [small packets](Link::connect_in_small_packets).
    pub fn in_small_packets(self) -> Self {
        Self { has_small_packets: true, ..self }
    }

    /// Another client, all of whose queries are for `machine` alone.
    pub fn to(&self, machine: &Machine) -> Arc<Self> {
        let client = Self::with_timeout(self.credentials.clone(), self.timeout);
        Arc::new(Self { addressee: Some(machine.clone()), ..client })
    }

    /// How long queries to `address` have gone without a sign of life, failed ones included.
    pub fn silence_of(&self, address: SocketAddr) -> Duration {
        lock(&self.awaited).get(&address).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Forgets the queries that have failed so far.
    pub fn forget_silences(&self) {
        lock(&self.awaited).clear();
    }

    /// Writes the answer into `sink`.
    pub fn stream(&self, address: SocketAddr, query: &Query, sink: &mut impl Write) -> io::Result<()> {
        self.attempt(Attempt::Only, address, query, None, sink)
    }

    fn attempt(
        &self,
        attempt: Attempt,
        address: SocketAddr,
        query: &Query,
        needless: Option<&Needless>,
        sink: &mut impl Write,
    ) -> io::Result<()> {
        *lock(&self.under_way).entry(address).or_default() += 1;
        let outcome = self.ask(attempt, address, query, needless, sink);
        let mut under_way = lock(&self.under_way);
        let others = under_way.entry(address).or_default();
        *others -= 1;
        if *others > 0 {
            // The end of this query must not hide one that is stuck.
            lock(&self.awaited).entry(address).or_insert_with(Instant::now);
        } else if outcome.is_ok() {
            lock(&self.awaited).remove(&address);
        }
        // A frame that was damaged on its way says nothing of what the server has.
        outcome.map_err(|error| if is_verdict(&error) { io::Error::other(error) } else { error })?
    }

    /// The inner error is the server's refusal, which is a sign of life like any answer.
    fn ask(
        &self,
        attempt: Attempt,
        address: SocketAddr,
        query: &Query,
        needless: Option<&Needless>,
        sink: &mut impl Write,
    ) -> io::Result<io::Result<()>> {
        let query = serde_json::to_vec(&self.addressee.iter().fold(query.clone(), Query::to))?;
        lock(&self.awaited).entry(address).or_insert_with(Instant::now);
        // When the present chunk's worth began to come, and how much of it has.
        let arrived = Cell::new(None);
        let receive = |link: &Link| {
            link.recv_noting(CHUNK_BYTES, |more| {
                lock(&self.awaited).insert(address, Instant::now());
                let (since, bytes) = arrived.get().unwrap_or((Instant::now(), 0));
                arrived.set(Some((since, bytes + more)).filter(|&(_, bytes)| bytes < CHUNK_BYTES));
                if since.elapsed() >= HEARTBEAT {
                    // On a narrow link, the end of a chunk may be further off than a standstill.
                    progress::note();
                }
                let trickles = attempt == Attempt::First && since.elapsed() >= RECONNECT;
                if trickles { Err(io::Error::other(Trickle)) } else { Ok(()) }
            })
        };
        let begin = |link: Link| {
            link.set_needless(needless.cloned());
            link.send(0, &query)?;
            Ok((receive(&link)?, link))
        };
        // An idle link may be to a process that has since been replaced at the same address.
        let reused = self.take_idle(address).filter(|_| attempt != Attempt::Second).map(begin);
        let reused = reused.filter(|begun| begun.as_ref().err().is_none_or(is_trickle));
        let (mut frame, link) =
            reused.unwrap_or_else(|| self.connect(attempt, address, needless).and_then(begin))?;
        let mut verdict = None;
        while frame.0 != END {
            verdict = verdict.or(VERDICTS.iter().find(|(tag, _)| *tag == frame.0));
            lock(&self.awaited).remove(&address);
            match frame {
                (FAILED, why) => {
                    let kind = verdict.map_or(ErrorKind::Other, |&(_, kind)| kind);
                    return Ok(Err(io::Error::new(kind, String::from_utf8_lossy(&why))));
                }
                (MOVING, _) => progress::note(),
                (_, bytes) => {
                    // A short answer may be of a request that fails for ever.
                    (bytes.len() == CHUNK_BYTES).then(progress::note);
                    sink.write_all(&bytes)?
                }
            }
            lock(&self.awaited).insert(address, Instant::now());
            frame = receive(&link)?;
        }
        lock(&self.awaited).remove(&address);
        link.set_needless(None);
        lock(&self.idle).entry(address).or_default().push((Instant::now(), link));
        Ok(Ok(()))
    }

    /// The whole answer. After a cut TCP may send one packet a second for long, when a new connection would be fast.
    pub fn bytes(&self, address: SocketAddr, query: &Query) -> io::Result<Vec<u8>> {
        self.bytes_unless(address, query, None)
    }

    /// The same, but it fails as soon as the wait is `needless`.
    pub fn bytes_unless(
        &self,
        address: SocketAddr,
        query: &Query,
        needless: Option<&Needless>,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self.attempt(Attempt::First, address, query, needless, &mut bytes) {
            Err(error) if is_trickle(&error) => {
                bytes.clear();
                self.attempt(Attempt::Second, address, query, needless, &mut bytes)
            }
            outcome => outcome,
        }
        .map(|()| bytes)
    }

    /// The answer, parsed.
    pub fn json<T: DeserializeOwned>(&self, address: SocketAddr, query: &Query) -> io::Result<T> {
        serde_json::from_slice(&self.bytes(address, query)?).map_err(io::Error::other)
    }

    /// A server that was sending a moment ago is not waited for as long as one that may be starting.
    fn connect(
        &self,
        attempt: Attempt,
        address: SocketAddr,
        needless: Option<&Needless>,
    ) -> io::Result<Link> {
        let patience = if attempt == Attempt::Second { self.timeout.min(SILENCE) } else { self.timeout };
        let link = match self.has_small_packets {
            true => Link::connect_in_small_packets(address, &self.credentials, b"null", patience),
            false => Link::connect_unless(address, &self.credentials, b"null", patience, needless),
        };
        link.inspect(|link| link.set_timeout(self.timeout))
    }

    fn take_idle(&self, address: SocketAddr) -> Option<Link> {
        let mut idle = lock(&self.idle);
        idle.retain(|_, links| {
            links.retain(|(since, _)| since.elapsed() < IDLE_CONNECTION);
            !links.is_empty()
        });
        Some(idle.get_mut(&address)?.pop()?.1)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
    use std::thread;

    use stratum_wire::Listener;

    use super::*;

    /// A port on this host, with new credentials and the folder that has them.
    fn listening() -> anyhow::Result<(tempfile::TempDir, Credentials, Listener)> {
        let folder = tempfile::tempdir()?;
        let credentials = Credentials::create(&folder.path().join("credentials"))?;
        let listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), credentials.clone())?;
        Ok((folder, credentials, listener))
    }

    #[test]
    fn a_frame_that_comes_slowly_is_no_silence() -> anyhow::Result<()> {
        let (_folder, credentials, listener) = listening()?;
        let (narrow, client) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, Client::new(credentials));
        let address = narrow.local_addr()?;
        thread::scope(|scope| {
            scope.spawn(|| client.bytes(address, &Query::Directory));
            let (near, far) = (narrow.accept()?.0, TcpStream::connect(listener.local_addr())?);
            let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
            scope.spawn(move || io::copy(&mut from, &mut to));
            scope.spawn(|| -> anyhow::Result<_> {
                let (link, _) = listener.accept(STALL_DEADLINE)?.expect("a caller");
                link.recv(CHUNK_BYTES)?;
                Ok(link.send(DATA, &vec![0; CHUNK_BYTES])?)
            });
            let pass_on = |bytes| io::copy(&mut (&far).take(bytes), &mut &near);
            pass_on(CHUNK_BYTES as u64 / 4)?;
            thread::sleep(HEARTBEAT);
            let since = Instant::now();
            pass_on(CHUNK_BYTES as u64 / 4)?;
            let is_heard = || client.silence_of(address) <= since.elapsed();
            while !is_heard() && since.elapsed() < STALL_DEADLINE / 2 {
                thread::sleep(HEARTBEAT / 50);
            }
            let was_heard = is_heard();
            [near, far].iter().for_each(|end| drop(end.shutdown(Shutdown::Both)));
            anyhow::ensure!(was_heard, "half of the frame has come, and is no sign of life");
            Ok(())
        })
    }

    #[test]
    fn a_verdict_crosses_the_wire_and_no_other_failure_becomes_one() -> anyhow::Result<()> {
        use ErrorKind::{InvalidData, NotFound, Other, PermissionDenied};
        let (_folder, credentials, listener) = listening()?;
        let (address, client) = (listener.local_addr(), Client::new(credentials));
        let _server = super::super::Server::start(listener, drop, |query| match query {
            Query::Filler(at @ ..3) => Err([NotFound, InvalidData, PermissionDenied][at as usize].into()),
            _ => json_answer(&"no number"),
        });
        let kinds =
            [0, 1, 2, 3].map(|at| client.json::<u8>(address, &Query::Filler(at)).map_err(|it| it.kind()));
        assert_eq!(kinds, [NotFound, InvalidData, Other, Other].map(Err));
        Ok(())
    }

    /// As TCP may after a cut, where a new connection would be fast.
    #[test]
    fn a_connection_that_sends_one_large_packet_a_second_is_given_up() {
        let (_folder, credentials, listener) = listening().unwrap();
        let (address, client) = (listener.local_addr(), Client::new(credentials));
        let asker = thread::spawn(move || client.bytes(address, &Query::Directory));
        let (link, _) = listener.accept(STALL_DEADLINE).unwrap().expect("a caller");
        link.recv(CHUNK_BYTES).unwrap();
        for _ in 0..=STALL_DEADLINE.as_secs() {
            let _ = link.send(DATA, &[0; 60_000]);
            thread::sleep(Duration::from_secs(1));
        }
        assert!(asker.is_finished(), "the trickle is waited for");
    }

    #[test]
    fn an_answer_that_trickles_on_a_new_connection_too_is_waited_for() -> anyhow::Result<()> {
        let (_folder, credentials, listener) = listening()?;
        let (address, client) = (listener.local_addr(), Client::new(credentials));
        let asker = thread::spawn(move || client.bytes(address, &Query::Directory));
        for fill in [1, 2] {
            let (link, _) = listener.accept(STALL_DEADLINE)?.expect("a caller");
            link.recv(CHUNK_BYTES)?;
            thread::spawn(move || {
                for _ in 0..8 {
                    link.send(DATA, &[fill; 2000])?;
                    thread::sleep(HEARTBEAT);
                }
                link.send(END, &[])
            });
        }
        assert!(asker.join().expect("no panic")? == [2; 16_000]);
        Ok(())
    }

    #[test]
    fn an_asker_is_told_whether_a_long_answer_is_getting_anywhere() -> anyhow::Result<()> {
        let (_folder, credentials, listener) = listening()?;
        let address = listener.local_addr();
        let _server = super::super::Server::start(listener, drop, |query| {
            let Query::Filler(bytes) = query else { unreachable!() };
            let mut file = tempfile::tempfile()?;
            for _ in 0..60 {
                file.write_all(&vec![0; bytes as usize])?;
                thread::sleep(HEARTBEAT / 10);
            }
            json_answer(&())
        });
        let link = Link::connect(address, &credentials, b"null", 3 * STALL_DEADLINE)?;
        for (bytes, moves) in [(8192, true), (0, false)] {
            link.send(0, &serde_json::to_vec(&Query::Filler(bytes))?)?;
            let tags = std::iter::from_fn(|| link.recv(CHUNK_BYTES).ok().map(|(tag, _)| tag));
            let tags = Vec::from_iter(tags.take_while(|&tag| tag != END));
            // One that waits for a busy processor passes for moving now and then.
            let due = if moves { MOVING } else { WORKING };
            assert!(tags[1..].contains(&due), "{tags:?}");
        }
        Ok(())
    }

    /// The server falls silent before it takes the call, and after it has answered once.
    #[test]
    fn a_silent_server_is_waited_for_only_while_that_is_needed() -> anyhow::Result<()> {
        let (_folder, credentials, listener) = listening()?;
        let (mute, client) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, Client::new(credentials));
        let _idle_link = thread::scope(|scope| -> anyhow::Result<_> {
            scope.spawn(|| client.bytes(listener.local_addr(), &Query::Directory));
            let (link, _) = listener.accept(STALL_DEADLINE)?.expect("a caller");
            link.recv(CHUNK_BYTES)?;
            link.send(END, &[])?;
            Ok(link)
        })?;
        for address in [mute.local_addr()?, listener.local_addr()] {
            let began = Instant::now();
            let needless: Needless = Arc::new(move || began.elapsed() >= HEARTBEAT);
            let error = client.bytes_unless(address, &Query::Directory, Some(&needless)).unwrap_err();
            assert!(error.to_string().contains("no longer waited for"), "{error}");
            assert!((HEARTBEAT..STALL_DEADLINE).contains(&began.elapsed()));
        }
        Ok(())
    }

    #[test]
    fn a_query_that_ends_does_not_hide_one_that_is_stuck() -> anyhow::Result<()> {
        let (_folder, credentials, listener) = listening()?;
        let (address, client) = (listener.local_addr(), Client::new(credentials));
        thread::scope(|scope| {
            let ask = || -> anyhow::Result<_> {
                let asker = scope.spawn(|| client.bytes(address, &Query::Directory));
                let (link, _) = listener.accept(STALL_DEADLINE)?.expect("a caller");
                link.recv(CHUNK_BYTES)?;
                Ok((asker, link))
            };
            for ((asker, link), is_owed) in [(ask()?, true), (ask()?, false)] {
                link.send(END, &[])?;
                asker.join().expect("no panic")?;
                thread::sleep(Duration::from_millis(1));
                assert_eq!(client.silence_of(address) > Duration::ZERO, is_owed);
            }
            Ok(())
        })
    }
}
