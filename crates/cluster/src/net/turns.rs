//! Large answers are held in memory until they are sent, so only some are made at a time, however many machines ask.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Condvar, Mutex, PoisonError};

use stratum_base::lock;
use stratum_base::timeouts::HEARTBEAT;
use stratum_protocol::agent::Wanted;

use super::{Query, ShardFile};

/// How many answers of one kind there are at once. Each takes up to 8 MB, and they share one link.
pub(super) const AT_ONCE: usize = 32;
/// A dataset's index and digests grow with it, to 75 MB for 400M vertices.
const HEADERS_AT_ONCE: usize = 4;

/// A server's turns. Each kind of answer has its own, so that neither a slow bucket nor a restart holds up saving.
pub(super) struct Turns {
    headers: Kind,
    tiles: Kind,
    stored_shards: Kind,
    fresh_shards: Kind,
}

impl Default for Turns {
    fn default() -> Self {
        let [headers, tiles, stored_shards, fresh_shards] =
            [HEADERS_AT_ONCE, AT_ONCE, AT_ONCE, AT_ONCE].map(|most| Kind { most, ..Kind::default() });
        Self { headers, tiles, stored_shards, fresh_shards }
    }
}

#[derive(Default)]
struct Kind {
    most: usize,
    taken: Mutex<usize>,
    freed: Condvar,
    waiting: AtomicUsize,
}

/// The right to hold one large answer.
pub(super) struct Turn<'a>(&'a Kind);

impl Turns {
    /// Waits for the turn that `query` needs, if any, and calls `still_waiting` at every heartbeat.
    pub fn take(
        &self,
        query: &Query,
        still_waiting: impl Fn() -> io::Result<()>,
    ) -> io::Result<Option<Turn<'_>>> {
        let kind = match query {
            Query::To(_, query) => return self.take(query, still_waiting),
            // One who answers with tiles may first ask others for a header, which therefore never waits for tiles.
            Query::Tiles(request) if request.is_for_header() => &self.headers,
            Query::Tiles(_) => &self.tiles,
            Query::Epoch(Wanted::StoredShard(..) | Wanted::LocalShard(..))
            | Query::Ranges(ShardFile::Stored(..), _) => &self.stored_shards,
            Query::Epoch(Wanted::FreshShard(..)) | Query::Ranges(ShardFile::Fresh(..), _) => {
                &self.fresh_shards
            }
            _ => return Ok(None),
        };
        kind.waiting.fetch_add(1, SeqCst);
        let turn = kind.take(still_waiting);
        kind.waiting.fetch_sub(1, SeqCst);
        turn.map(Some)
    }
}

impl Kind {
    fn take(&self, still_waiting: impl Fn() -> io::Result<()>) -> io::Result<Turn<'_>> {
        loop {
            let waited = self.freed.wait_timeout_while(lock(&self.taken), HEARTBEAT, |it| *it == self.most);
            let (mut taken, _) = waited.unwrap_or_else(PoisonError::into_inner);
            if *taken < self.most {
                *taken += 1;
                return Ok(Turn(self));
            }
            drop(taken);
            still_waiting()?;
        }
    }
}

impl Turn<'_> {
    /// Whether another asker waits for one.
    pub fn is_wanted(&self) -> bool {
        self.0.waiting.load(SeqCst) > 0 && *lock(&self.0.taken) == self.0.most
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *lock(&self.0.taken) -= 1;
        self.0.freed.notify_one();
    }
}

#[test]
fn a_crowd_is_answered_a_few_at_a_time_and_holds_up_nothing_else() -> anyhow::Result<()> {
    use std::sync::{Arc, RwLock};

    let folder = tempfile::tempdir()?;
    let credentials = stratum_wire::Credentials::create(&folder.path().join("credentials"))?;
    let listener = stratum_wire::Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone())?;
    let (address, client) = (listener.local_addr(), super::Client::new(credentials));
    let shared = Arc::new((AtomicUsize::new(0), RwLock::new(())));
    let (begun, disk) = &*shared;
    let theirs = shared.clone();
    let _server = super::Server::start(listener, drop, move |query| {
        if matches!(query, Query::To(..)) {
            theirs.0.fetch_add(1, SeqCst);
            drop(theirs.1.read());
        }
        super::json_answer(&7)
    });
    let piece = Query::Epoch(Wanted::StoredShard(1, 0, 0)).to(&"a".into());
    std::thread::scope(|scope| {
        let held_up = disk.write();
        let crowd = Vec::from_iter((0..AT_ONCE + 8).map(|_| scope.spawn(|| client.bytes(address, &piece))));
        while begun.load(SeqCst) < AT_ONCE && !crowd.iter().any(|it| it.is_finished()) {
            std::thread::sleep(HEARTBEAT / 10);
        }
        std::thread::sleep(2 * HEARTBEAT);
        assert_eq!(client.bytes(address, &Query::Epoch(Wanted::Manifest(1)))?, b"7");
        assert_eq!(begun.load(SeqCst), AT_ONCE);
        drop(held_up);
        for asker in crowd {
            assert_eq!(asker.join().expect("no panic")?, b"7");
        }
        Ok(())
    })
}

#[test]
fn frozen_askers_hold_up_nobody() {
    let folder = tempfile::tempdir().unwrap();
    let credentials = stratum_wire::Credentials::create(&folder.path().join("credentials")).unwrap();
    let listener = stratum_wire::Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).unwrap();
    let (address, (begin, begun)) = (listener.local_addr(), std::sync::mpsc::channel());
    let _server = super::Server::start(listener, drop, move |_| {
        let _ = begin.send(());
        Ok(Box::new(io::repeat(0)))
    });
    let ask = || {
        let link = stratum_wire::Link::connect(address, &credentials, b"null", 60 * HEARTBEAT).unwrap();
        link.send(0, &serde_json::to_vec(&Query::Epoch(Wanted::StoredShard(1, 0, 0))).unwrap()).unwrap();
        link
    };
    let _frozen = Vec::from_iter((0..AT_ONCE).map(|_| (ask(), begun.recv().unwrap())));
    let _healthy = ask();
    begun.recv_timeout(stratum_base::timeouts::SILENCE).expect("the frozen ones are waited for");
}

#[test]
fn only_a_few_copies_of_a_datasets_digests_are_held_at_once() -> io::Result<()> {
    let request = serde_json::from_str(r#"{"fingerprint": "f", "wanted": {"HeaderFile": "digests.bin"}}"#)?;
    let (turns, query) = (Turns::default(), Query::Tiles(request));
    let take = |_| turns.take(&query, || Err(io::ErrorKind::TimedOut.into())).ok();
    assert_eq!(Vec::from_iter((0..128).map_while(take)).len(), HEADERS_AT_ONCE);
    Ok(())
}
