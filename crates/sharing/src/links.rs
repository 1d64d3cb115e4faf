//! A process's connections to the others, which its threads share.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use stratum_base::lock;
use stratum_wire::{Credentials, Link, Needless};

use crate::messages::{Answer, MemberId, Peer, Request};
use crate::view::View;

/// About so many idle connections are kept, and at least the number that follows for each peer.
const IDLE_LINKS: usize = 256;
const IDLE_LINKS_PER_PEER: usize = 8;
/// A peer that has failed a call is passed over for so long, where another will do.
const PASSED_OVER: Duration = Duration::from_secs(10);

pub(crate) struct Links {
    view: Arc<View>,
    pub credentials: Credentials,
    idle: Mutex<HashMap<MemberId, Vec<Link>>>,
    failed_at: Mutex<HashMap<MemberId, Instant>>,
}

impl Links {
    pub fn new(view: Arc<View>, credentials: Credentials) -> Self {
        Self { view, credentials, idle: Mutex::default(), failed_at: Mutex::default() }
    }

    /// A connection that fails after this long a silence, or once the leader has lost the peer.
    pub fn open(&self, peer: Peer, patience: Duration) -> io::Result<Link> {
        let view = self.view.clone();
        let needless: Needless = Arc::new(move || view.is_over() || view.roster().find(peer.id).is_none());
        let idle = lock(&self.idle).get_mut(&peer.id).and_then(Vec::pop);
        let address = self.view.address_of(peer);
        let link = idle.map_or_else(
            || Link::connect_unless(address, &self.credentials, b"", patience, Some(&needless)),
            Ok,
        )?;
        link.set_timeout(patience);
        link.set_needless(Some(needless));
        Ok(link)
    }

    /// Has `finish` end the use of such a connection, and keeps that for the next call if all went well.
    pub fn close<T>(
        &self,
        peer: Peer,
        link: io::Result<Link>,
        finish: impl FnOnce(&Link) -> io::Result<T>,
    ) -> io::Result<T> {
        let (result, link) = link.and_then(|link| Ok((finish(&link)?, link))).inspect_err(|_| {
            lock(&self.failed_at).insert(peer.id, Instant::now());
            lock(&self.idle).remove(&peer.id);
        })?;
        let most = IDLE_LINKS_PER_PEER.max(IDLE_LINKS / self.view.roster().peers.len().max(1));
        let idle = &mut *lock(&self.idle);
        let idle = idle.entry(peer.id).or_default();
        idle.extend((idle.len() < most).then_some(link));
        Ok(result)
    }

    pub fn ask(&self, peer: Peer, request: &Request, patience: Duration) -> io::Result<Answer> {
        self.close(peer, self.open(peer, patience), |link| request.ask(link))
    }

    /// When a peer last failed, if that was lately.
    pub fn failure_of(&self, peer: MemberId) -> Option<Instant> {
        lock(&self.failed_at).get(&peer).copied().filter(|at| at.elapsed() < PASSED_OVER)
    }

    pub fn close_all(&self) {
        lock(&self.idle).clear();
    }
}
