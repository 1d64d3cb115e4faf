//! Finds out whether this machine loses large packets, as behind a switch port that has lost its jumbo frames.
//!
//! One link may then be all that stands still, and its two ends look alike. So a machine that is held up tries some
//! others. If it is at fault, a stall names it alone, and it is given no slot and no copy.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use stratum_base::lock;
use stratum_base::timeouts::{LATE, RECONNECT, SILENCE};
use stratum_cluster::net::{Client, Query};
use stratum_cluster::process::background;
use stratum_protocol::{Heartbeat, Part, Phase, Time};

use crate::context::AgentContext;

/// No packet is larger.
const ECHO_BYTES: usize = 64 << 10;

/// With its frame and its encryption, this fits a small packet.
const PIECE_BYTES: usize = 1 << 10;

/// Any one of them may be the machine at fault, or be lost.
const MACHINES_TRIED: usize = 3;

#[derive(Default)]
pub struct LargePackets {
    trial: Option<JoinHandle<bool>>,
    due: Time,
    are_lost: bool,
}

impl LargePackets {
    /// The latest finding, for a machine whose `own` heartbeat is this. It never blocks.
    pub fn are_lost(&mut self, now: Time, context: &Arc<AgentContext>, own: &Heartbeat) -> bool {
        if let Some(trial) = self.trial.take_if(|it| it.is_finished()) {
            (self.are_lost, self.due) = (trial.join().unwrap_or(false), now + SILENCE);
        }
        let is_late =
            |(part, length): &(Part, _)| matches!(part, Part::Link(..) | Part::Peer(_)) && *length >= LATE;
        // The end of a link that does not miss the other only waits, and so does a machine that fetches tiles.
        let should_move = match own.run.as_ref().map(|run| run.phase) {
            Some(Phase::Preparing { .. }) => true,
            Some(Phase::Running { .. }) => !own.addresses.is_empty(),
            _ => false,
        };
        let is_suspect =
            self.are_lost || own.silences.iter().any(is_late) || (should_move && own.still_for >= LATE);
        if is_suspect && self.trial.is_none() && now >= self.due && !context.options.emulated {
            let context = context.clone();
            self.trial = Some(background("packets", move || try_others(&context)));
        }
        self.are_lost
    }
}

/// Whether several machines answer in small packets only, and none in large ones.
fn try_others(context: &AgentContext) -> bool {
    let roster = lock(&context.roster).clone();
    let leased = context.etcd.state().registrations.keys().cloned().collect();
    let others = roster.worth_calling(&leased).map(|it| roster.contacts()[it].address);
    let others = fastrand::choose_multiple(
        others.filter(|it| it.ip() != context.contact.address.ip()),
        MACHINES_TRIED,
    );
    let client = || Client::with_timeout(context.credentials.clone(), RECONNECT);
    let echoes = |client: &Client, address, bytes| {
        client.stream(address, &Query::Echo("0".repeat(bytes)), &mut std::io::sink()).is_ok()
    };
    let in_large_packets = || count(&others, |address| echoes(&client(), address, ECHO_BYTES));
    // A path that is only slow or lossy is no faster with the same bytes in one packet after another.
    let in_small_packets = |address| {
        let (client, mut began) = (client().in_small_packets(), None);
        (0..ECHO_BYTES / PIECE_BYTES).all(|_| {
            echoes(&client, address, PIECE_BYTES)
                && began.get_or_insert_with(Instant::now).elapsed() < RECONNECT
        })
    };
    // An outage may have ended between the first two.
    others.len() > 1
        && in_large_packets() == 0
        && count(&others, in_small_packets) > 1
        && in_large_packets() == 0
}

/// How many of the `addresses` pass a `trial`, which all have at once.
fn count(addresses: &[SocketAddr], trial: impl Fn(SocketAddr) -> bool + Sync) -> usize {
    std::thread::scope(|scope| {
        let trials = Vec::from_iter(addresses.iter().map(|address| scope.spawn(|| trial(*address))));
        trials.into_iter().filter_map(|it| it.join().ok()).filter(|&has_passed| has_passed).count()
    })
}
