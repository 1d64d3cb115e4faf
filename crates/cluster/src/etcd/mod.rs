//! etcd, the one authority on who runs and what is saved. Under the run's prefix it holds
//!
//! | key | value | |
//! |---|---|---|
//! | `members/NAME` | a machine's [`Registration`] | under that machine's lease |
//! | `leader` | where the coordinator is | under its machine's lease |
//! | `token` | the coordinator's fencing token | changed whenever a transaction's outcome is unknown |
//! | `generation` | the slots' machines, and the start of the nodes | changed by compare-and-swap |
//! | `commit` | the latest committed records | written if the token and the generation are current, and all members are there |
//! | `saved` | the latest saved epoch | written with `commit` |
//!
//! Each agent, and the submitter, is a [`Participant`]: it holds a lease, and may run a member of the bundled etcd.

mod access;
mod client;
mod fence;
mod lease;
mod member;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{Rack, lock};
use stratum_job::EtcdSpec;
use stratum_protocol::etcd_members::Member;
use stratum_protocol::{AssignmentId, Machine};
use stratum_wire::Credentials;

pub use self::client::{Etcd, Target, check_site};
pub use self::fence::carry_out;
pub use self::member::check_program;
use crate::assignment::{Assignment, Cluster};
use crate::net::{Contact, Interface, MemberAddresses, Part, Service, Started};
use crate::process::background;

const MEMBERS_PREFIX: &str = "members/";
const LEADER_KEY: &str = "leader";
const TOKEN_KEY: &str = "token";
const GENERATION_KEY: &str = "generation";
const COMMIT_KEY: &str = "commit";
const SAVED_KEY: &str = "saved";

/// What the submitter is called among the machines.
pub const SUBMITTER: &str = "submitter";

/// What a live machine, or the submitter, says of itself in etcd.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    /// Where it listens.
    pub contact: Contact,
    /// The assignment that it follows. Whoever has an older one asks it for this.
    pub assignment: AssignmentId,
    /// Where its member would listen, unless its disk could not hold one or it is leaving.
    pub member: Option<MemberAddresses>,
    /// Its rack, if it was told.
    pub rack: Option<Rack>,
    /// Whether it has had notice.
    #[serde(default)]
    pub is_leaving: bool,
    /// Whether it hears no coordinator. If most do not, the elected one gives way.
    pub is_unled: bool,
}

/// The elected machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leader {
    /// Its name.
    pub machine: Machine,
    /// Where its coordinator listens, and when its agent started.
    pub coordinator: Contact,
    /// Whether that agent has taken the key over from an earlier one of the same machine.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_restarted: bool,
}

/// Who a participant is.
pub struct Identity {
    /// Its name.
    pub name: Machine,
    /// Where it listens.
    pub contact: Contact,
    /// The run's.
    pub credentials: Credentials,
    /// The folder for its member.
    pub dir: PathBuf,
}

/// What a participant's owner wants, and what its threads have found.
#[derive(Debug, Default)]
pub struct State {
    assignment: AssignmentId,
    site: Option<EtcdSpec>,
    cluster: Cluster,
    /// The lease in that cluster. It is chosen here, so that a grant whose answer was lost is found again. Each cluster
    /// gets another, since the last one's members answer at the same addresses until their hosts have ended them.
    lease: i64,
    is_closed: bool,
    /// Where it would run the coordinator, if it stands for election.
    pub coordinator: Option<SocketAddr>,
    /// This host's rack, if it was told.
    pub rack: Option<Rack>,
    /// Whether this host could run a member.
    pub has_sound_disk: bool,
    /// Whether it has had notice, so that another should run its member.
    pub is_leaving: bool,
    /// Whether it hears no coordinator, though it needs one.
    pub is_unled: bool,
    /// Whether the coordinator cannot go on without a machine that it does not hear.
    pub is_waiting: bool,
    /// Whether its own coordinator has died since the lease was last renewed.
    pub has_coordinator_died: bool,
    /// Whether a process that started later holds this one's name. This one then takes no part until that is gone.
    pub has_lost_its_name: bool,
    /// How long a host that has lost its lease keeps its member.
    pub patience: Duration,
    /// Where others say that the members listen for clients.
    pub hints: Vec<SocketAddr>,
    /// See [`Self::hear_of_member`].
    heard_of: BTreeSet<SocketAddr>,
    /// The members, as etcd last listed them.
    members: Vec<Member>,
    /// Whether they were then the ones that there should be.
    members_are_right: bool,
    /// How often the lease has been renewed.
    pub renewals: u64,
    /// Who was elected, when etcd last answered.
    pub leader: Option<Leader>,
    /// Everyone who held a lease then.
    pub registrations: BTreeMap<Machine, Registration>,
    /// The process of this host's member.
    member_pid: Option<u32>,
    /// Whether that member runs, if there should be one.
    pub member_runs: Option<bool>,
    /// Whether this host is where its member is expected, with that member's data or as a founder that needs none.
    has_its_vote: bool,
    /// Trouble that the user has yet to be told of.
    pub complaints: Vec<String>,
}

impl State {
    /// Where the members that vote listen for clients.
    pub fn endpoints(&self) -> Vec<SocketAddr> {
        let voters = self.members.iter().filter(|member| !member.is_learner);
        voters.filter_map(|member| address_in(member.client_url.as_ref()?)).collect()
    }

    /// The machines that vote, if this one can. A member that keeps ending may have damaged data, and does not count.
    pub fn fellow_voters(&self) -> Vec<Machine> {
        let can_vote = self.has_its_vote && self.member_runs != Some(false);
        let voters = self.members.iter().filter(|member| can_vote && !member.is_learner);
        voters.filter_map(|member| member.name.clone()).collect()
    }

    /// Whether a member has yet to be replaced or to catch up, such as that of this host, which is called `own`.
    pub fn is_changing(&self, own: &Machine) -> bool {
        let is_listed = self.members.iter().any(|member| member.name.as_ref() == Some(own));
        let is_notice_unread =
            self.is_leaving && self.registrations.get(own).is_some_and(|it| !it.is_leaving);
        !self.members_are_right || (is_listed && (self.member_pid.is_none() || is_notice_unread))
    }

    /// Whether the submitter has a member, and some machines that stay have votes but are no quorum without it.
    /// A machine's own word that it `has_notice` comes up to a second before its registration shows that.
    pub fn needs_submitter(&self, has_notice: impl Fn(&Machine) -> bool) -> bool {
        let is_submitters = |it: &Member| it.name.as_ref().is_some_and(|name| name.as_str() == SUBMITTER);
        let stays = |it: &&Member| {
            let name = it.name.as_ref().filter(|name| !has_notice(name));
            let registration = name.and_then(|name| self.registrations.get(name));
            !is_submitters(it) && registration.is_some_and(|it| it.member.is_some())
        };
        let voters = || self.members.iter().filter(|member| !member.is_learner);
        self.members.iter().any(is_submitters)
            && (1..=voters().count() / 2).contains(&voters().filter(stays).count())
    }

    /// Another machine says that its own member listens for clients at `address`. If this host's disk names a single
    /// voter, nothing else may show that the disk is old, and that etcd has grown since.
    pub fn hear_of_member(&mut self, address: SocketAddr) {
        if self.renewals == 0 && self.endpoints().len() == 1 {
            self.heard_of.insert(address);
        }
    }

    fn endpoints_and_hints(&self) -> Vec<SocketAddr> {
        let mut endpoints = [self.endpoints(), self.hints.clone()].concat();
        endpoints.extend(&self.heard_of);
        endpoints.sort();
        endpoints.dedup();
        endpoints
    }
}

/// What a participant's two threads share with it.
struct Shared {
    me: Identity,
    addresses: MemberAddresses,
    folder_id: u64,
    state: Mutex<State>,
}

impl Shared {
    /// Whether a `member` of the bundled etcd of this `cluster` is running.
    fn answers(&self, cluster: AssignmentId, member: &Member) -> bool {
        let client = |address| Etcd::new(Target::new(None, &self.me.credentials, cluster, [address]));
        member
            .client_url
            .as_deref()
            .and_then(address_in)
            .is_some_and(|it| client(it).is_ok_and(|mut it| it.answers()))
    }

    /// The etcd of the assignment in force, once there is one.
    fn target(&self) -> Option<Target> {
        let state = lock(&self.state);
        let target = || {
            Target::new(
                state.site.as_ref(),
                &self.me.credentials,
                state.cluster.id,
                state.endpoints_and_hints(),
            )
        };
        (state.assignment > AssignmentId::default()).then(target)
    }
}

/// One process's part in etcd. Its member ends when this is dropped.
pub struct Participant {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Participant {
    /// Starts the threads, which wait for an assignment. `wake` is called whenever etcd has answered.
    pub fn start(me: Identity, interface: &Interface, wake: impl Fn() + Send + 'static) -> Result<Self> {
        let ports = member::reserve_ports(&me.dir, interface)?;
        let addresses = MemberAddresses { peer: ports[0].address, client: ports[1].address };
        let (cluster, members) = member::remembered(&me.dir);
        let lease = fastrand::i64(1..);
        let state = Mutex::new(State { cluster, lease, members, has_sound_disk: true, ..State::default() });
        let shared = Arc::new(Shared { folder_id: member::folder_id(&me.dir), me, addresses, state });
        let (for_lease, for_member) = (shared.clone(), shared.clone());
        let threads = vec![
            background("lease", move || lease::keep(&for_lease, wake)),
            background("etcd", move || member::keep(&for_member, &ports)),
        ];
        Ok(Self { shared, threads })
    }

    /// Takes part in the etcd of `assignment` from now on.
    pub fn follow(&self, assignment: &Assignment) {
        let mut state = self.state();
        (state.assignment, state.site) = (assignment.spec.id, assignment.subject.job.cluster.etcd.clone());
        let cluster = assignment.etcd.clone().unwrap_or_default();
        if cluster.id != state.cluster.id {
            let founder = |(name, _, at): &(Machine, u64, MemberAddresses)| Member {
                id: String::new(),
                name: Some(name.clone()),
                peer_url: url(at.peer),
                client_url: Some(url(at.client)),
                is_learner: false,
            };
            (state.members, state.member_runs) = (cluster.founders.iter().map(founder).collect(), None);
            (state.cluster, state.hints, state.leader, state.registrations) =
                (cluster, Vec::new(), None, [].into());
            state.lease = fastrand::i64(1..);
            state.heard_of.clear();
        }
        self.threads.iter().for_each(|thread| thread.thread().unpark());
    }

    /// Gives the lease up for good, so that if this machine was elected, another need not wait for that to run out.
    pub fn withdraw(&self) -> Result<()> {
        self.state().coordinator = None;
        let Some(mut etcd) = self.target().map(Etcd::new).transpose()? else { return Ok(()) };
        let lease = self.state().lease;
        etcd.call("lease/revoke", &serde_json::json!({ "ID": lease.to_string() })).map(drop)
    }

    /// What its threads have found.
    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.shared.state)
    }

    /// Where its member would listen.
    pub fn addresses(&self) -> MemberAddresses {
        self.shared.addresses
    }

    /// Tells its member's folder from the host's earlier and later ones.
    pub fn folder_id(&self) -> u64 {
        self.shared.folder_id
    }

    /// The etcd to use, once there is an assignment.
    pub fn target(&self) -> Option<Target> {
        self.shared.target()
    }

    /// Its member, if that is running.
    pub fn process(&self) -> Option<Started> {
        let address = self.shared.addresses.client;
        self.state().member_pid.map(|pid| Started { part: Part::Service(Service::Etcd), pid, address })
    }
}

impl Drop for Participant {
    fn drop(&mut self) {
        self.state().is_closed = true;
        if let Some(member) = self.threads.pop() {
            member.thread().unpark();
            let _ = member.join();
        }
    }
}

/// What etcd calls an address.
pub fn url(address: SocketAddr) -> String {
    format!("https://{address}")
}

fn address_in(url: &str) -> Option<SocketAddr> {
    url.strip_prefix("https://")?.parse().ok()
}

#[test]
fn the_submitter_is_needed_as_soon_as_one_of_two_machines_tells_of_its_notice() {
    let (mut state, address) = (State::default(), SocketAddr::from(([10, 0, 0, 1], 1)));
    for name in ["a", "b", SUBMITTER].map(Machine::from) {
        let (id, peer_url, client_url, assignment) = Default::default();
        state.members.push(Member { id, name: Some(name.clone()), peer_url, client_url, is_learner: false });
        let (contact, member) =
            (Contact::new(address), Some(MemberAddresses { peer: address, client: address }));
        let registration =
            Registration { contact, assignment, member, rack: None, is_leaving: false, is_unled: false };
        state.registrations.insert(name, registration);
    }
    assert!(!state.needs_submitter(|_| false));
    assert!(state.needs_submitter(|name| name.as_str() == "a"));
}
