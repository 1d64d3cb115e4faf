//! What an agent's threads share: who the machine is, its disk, and the way to other machines.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use stratum_base::timeouts::{LATE, REPLACE_AFTER, SILENCE};
use stratum_base::{Partition, lock, progress};
use stratum_cluster::assignment::{ASSIGNMENT_FILE, Assignment};
use stratum_cluster::disk::Folder;
use stratum_cluster::etcd::{Participant, SUBMITTER};
use stratum_cluster::net::{Client, Contact, Interface, Query, Roster, ShardFile};
use stratum_cluster::process::background;
use stratum_protocol::agent::{DiskEvent, DiskWork, Wanted};
use stratum_protocol::store::Store;
use stratum_protocol::{AssignmentId, Heartbeat, Machine, Part, listed};
use stratum_supply::TileCache;
use stratum_wire::{Credentials, Needless};

use crate::Options;
use crate::checks::Checks;
use crate::outbox::Outbox;
use crate::shards::Supplier;
use crate::turns::Turns;

/// With this and the assignment, real machines carry on after a loss of power without the submitter.
pub const ROSTER_FILE: &str = "roster";

/// By this a `stratum train` that knows none of the present machines is still found.
pub const SUBMITTER_FILE: &str = "submitter";

/// The machine whose folder this is.
pub const NAME_FILE: &str = "name";

/// The network that the job named when the machine joined the run.
pub const INTERFACE_FILE: &str = "interface";

pub struct AgentContext {
    pub options: Options,
    pub name: Machine,
    pub contact: Contact,
    pub interface: Interface,
    pub join_address: SocketAddr,
    pub credentials: Credentials,
    pub client: Client,
    /// For new checkpoints. It soon gives up on a silent connection, and so finds a healed network at once.
    pub fetcher: Client,
    /// See [`Agent::sources`](stratum_protocol::Agent::sources). With none given, any holder is waited for.
    pub sources: Mutex<Option<BTreeSet<Machine>>>,
    pub etcd: Participant,
    pub store: Store<Folder>,
    pub outbox: Outbox,
    pub tile_cache: TileCache,
    /// The partitions whose tiles have been found whole in it.
    pub tiles_held: Mutex<BTreeSet<(AssignmentId, Partition)>>,
    pub checks: Checks,
    /// That of the processes which compute, and so must come after the agent.
    pub node_niceness: i32,
    /// The machine's folder for this run.
    pub dir: PathBuf,
    /// The folder itself, locked.
    pub folder_lock: File,
    /// The earlier name that the folder has kept because its disk refused the new one, and whether it has since been
    /// found to have a third.
    pub stale_name: Option<Machine>,
    pub is_ousted: AtomicBool,
    /// Held while the roster or the assignment is written.
    pub saving: Mutex<()>,
    pub roster: Mutex<Roster>,
    pub assignment: Mutex<Option<Arc<Assignment>>>,
    /// Where the submitter was last heard from, by this machine or else by one that it has asked.
    pub submitter: Mutex<Option<SocketAddr>>,
    pub heartbeat: Mutex<Heartbeat>,
    /// See [`Query::Give`]. Only commands hear of it.
    pub given: Mutex<Option<stratum_protocol::Epoch>>,
    pub usage: Mutex<Vec<stratum_cluster::net::Usage>>,
    pub amendments: Mutex<crate::amendments::Amendments>,
    /// Held while the tiles for one are fetched.
    pub amending: Mutex<()>,
    pub turns: Turns,
    pub backup: Mutex<Option<stratum_archive::backup::Keeper>>,
}

impl AgentContext {
    /// The assignment in force.
    pub fn assignment(&self) -> Option<Arc<Assignment>> {
        lock(&self.assignment).clone()
    }

    /// Writes the assignment in force. It tries until that succeeds, or another is in force.
    pub fn save_assignment(self: &Arc<Self>) {
        let context = self.clone();
        background("assignment", move || {
            let id = || context.assignment().map(|it| it.spec.id);
            let save = || {
                let _alone = lock(&context.saving);
                context.store.save(ASSIGNMENT_FILE, &context.assignment())
            };
            let first = id();
            while save().is_err() && id() == first {
                std::thread::sleep(SILENCE);
            }
        });
    }

    /// Lets `change` alter the roster, and saves it if `change` says that it did.
    pub fn update_roster(self: &Arc<Self>, change: impl FnOnce(&mut Roster) -> bool) {
        if change(&mut lock(&self.roster)) && !self.options.emulated {
            let context = self.clone();
            background("roster", move || {
                let _alone = lock(&context.saving);
                let roster = lock(&context.roster).clone();
                if context.store.load::<Roster>(ROSTER_FILE).ok().as_ref() != Some(&roster) {
                    let _ = context.store.save(ROSTER_FILE, &roster);
                }
            });
        }
    }

    /// Takes in where the submitter listens, and saves that if it is news.
    pub fn note_submitter(self: &Arc<Self>, address: SocketAddr) {
        if lock(&self.submitter).replace(address) != Some(address) && !self.options.emulated {
            let context = self.clone();
            background("submitter", move || {
                let _alone = lock(&context.saving);
                let _ = context.store.save(SUBMITTER_FILE, &context.address_of(None).ok());
            });
        }
    }

    /// Does disk work, which is progress if it `is_awaited`. With each sign of life it also looks whether an agent of another host has taken the folder.
    pub fn carry_out(self: &Arc<Self>, task: DiskWork, is_awaited: bool) -> DiskEvent {
        if task == DiskWork::Pulse {
            let is_stranger = |owner: Machine| owner != self.name && Some(owner) != self.stale_name;
            let is_ousted = !self.options.emulated && self.store.load(NAME_FILE).is_ok_and(is_stranger);
            self.is_ousted.store(is_ousted, Ordering::Relaxed);
        }
        let (context, checked) =
            (self.clone(), if let DiskWork::Check(epoch) = task { Some(epoch) } else { None });
        let work = move || task.run(&context.store, &Supplier(context.clone()));
        let work = move || if is_awaited { progress::watched(work) } else { work() };
        let is_late = || lock(&self.heartbeat).silence_of(&Part::Disk) >= LATE;
        match checked {
            Some(epoch) => self.checks.run(epoch, REPLACE_AFTER, is_late, work),
            None => work(),
        }
    }

    /// Fails if the folder was wiped or swapped. The next agent then starts from what is really there.
    pub fn check_still_there(&self) -> Result<()> {
        let (held, dir) = (self.folder_lock.metadata()?, &self.dir);
        let same = fs::metadata(dir).is_ok_and(|found| found.ino() == held.ino());
        ensure!(same && self.outbox.exists(), "{} was wiped or replaced", dir.display());
        ensure!(!self.store.0.has_lost_its_mirror(), "the mirror of {} was wiped", dir.display());
        ensure!(!self.is_ousted.load(Ordering::Relaxed), "another machine has taken {}", dir.display());
        Ok(())
    }

    /// The plan's numbers of the machines that are in other racks than this one, spares as they stand in now.
    pub fn in_other_racks(&self) -> Vec<u32> {
        let run = lock(&self.heartbeat).run.clone();
        let Some((assignment, run)) = self.assignment().zip(run) else { return Vec::new() };
        let (mut machines, roster) = (assignment.machines_by_number(&run.placement), lock(&self.roster));
        machines.retain(|&number, name| {
            let planned = assignment.resources.machines[number as usize].hardware.rack;
            roster.contacts().get(*name).map_or(planned, |contact| contact.rack) != self.options.rack
        });
        machines.into_keys().collect()
    }

    /// The address of a machine's agent, or of the submitter.
    pub fn address_of(&self, machine: Option<&Machine>) -> io::Result<SocketAddr> {
        let address = match machine {
            Some(machine) => lock(&self.roster).contacts().get(machine).map(|contact| contact.address),
            None => *lock(&self.submitter),
        };
        address.ok_or(ErrorKind::HostUnreachable.into())
    }

    /// Holds once `holder` is late with an answer, and no order names it any more.
    fn once_dropped(self: &Arc<Self>, holder: &Machine) -> Needless {
        let (context, holder) = (self.clone(), holder.clone());
        Arc::new(move || {
            let is_dropped = lock(&context.sources).as_ref().is_some_and(|it| !it.contains(&holder));
            is_dropped
                && context.address_of(Some(&holder)).is_ok_and(|it| context.client.silence_of(it) >= LATE)
        })
    }

    /// Asks a machine, or else the submitter, for a part of an epoch.
    pub fn ask_for(self: &Arc<Self>, holder: Option<&Machine>, query: Query) -> io::Result<Vec<u8>> {
        let holder = holder.filter(|name| name.as_str() != SUBMITTER);
        let is_fresh =
            matches!(query, Query::Epoch(Wanted::FreshShard(..)) | Query::Ranges(ShardFile::Fresh(..), _));
        let client = if is_fresh { &self.fetcher } else { &self.client };
        let is_of_a_copy = !is_fresh && !matches!(query, Query::Epoch(Wanted::Records(_)));
        let needless = holder.filter(|_| is_of_a_copy).map(|holder| self.once_dropped(holder));
        let query = holder.into_iter().fold(query, Query::to);
        let ask = || client.bytes_unless(self.address_of(holder)?, &query, needless.as_ref());
        // One more try for a piece costs less than fetching the whole checkpoint again.
        let answer =
            ask().or_else(|error| if error.kind() == ErrorKind::TimedOut { ask() } else { Err(error) });
        answer.map_err(|error| {
            io::Error::other(format!("{} asked {} in vain: {error}", self.name, listed(holder)))
        })
    }
}
