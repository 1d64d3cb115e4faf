//! What one process knows of the others, and whether it is to go on.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Result, anyhow, ensure};
use stratum_base::{Corrupt, lock};
use stratum_graph::{BegunAnew, Ended};

use crate::messages::{End, MemberId, Peer, Roster};

pub(crate) struct View {
    pub own: MemberId,
    /// It is empty while the leader is away.
    roster: Mutex<Arc<Roster>>,
    /// By which this process reaches the leader's host.
    pub leader_ip: Mutex<IpAddr>,
    end: OnceLock<End>,
    interrupted: Arc<AtomicBool>,
}

impl View {
    pub fn new(leader_ip: IpAddr, interrupted: &Arc<AtomicBool>) -> Arc<Self> {
        Arc::new(Self {
            own: MemberId(fastrand::u32(..)),
            roster: Mutex::default(),
            leader_ip: Mutex::new(leader_ip),
            end: OnceLock::new(),
            interrupted: interrupted.clone(),
        })
    }

    pub fn roster(&self) -> Arc<Roster> {
        lock(&self.roster).clone()
    }

    /// Takes the first roster of a session, or an empty one after it.
    pub fn reset(&self, roster: Roster) {
        *lock(&self.roster) = roster.into();
    }

    /// Takes a later roster of the same leader.
    pub fn update(&self, roster: Roster) {
        let known = &mut *lock(&self.roster);
        if roster.leader == known.leader && roster.version > known.version {
            *known = roster.into();
        }
    }

    pub fn address_of(&self, peer: Peer) -> SocketAddr {
        (peer.ip.unwrap_or(*lock(&self.leader_ip)), peer.port).into()
    }

    /// The first end counts.
    pub fn end(&self, end: End) {
        _ = self.end.set(end);
    }

    /// Fails with the reason, once this process is to stop.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Relaxed), "interrupted; the same command resumes it");
        self.end.get().map_or(Ok(()), |end| {
            Err(match end {
                End::Ended => Ended.into(),
                End::BegunAnew => BegunAnew.into(),
                End::Lost(name) => Corrupt(format!("{name} is lost with the workers that held it")).into(),
                End::Failed(why) => anyhow!("{why}"),
            })
        })
    }

    /// Whether nobody will ask for this process's outputs again.
    pub fn is_needless(&self) -> bool {
        self.check().is_err_and(|end| end.is::<Ended>() || end.is::<BegunAnew>())
    }

    pub fn is_over(&self) -> bool {
        self.interrupted.load(Relaxed) || self.end.get().is_some()
    }
}
