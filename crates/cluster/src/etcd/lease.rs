//! A participant's lease: it keeps the machine registered, stands for election, and finds the others.
//!
//! The elected one also keeps etcd's own membership as `protocol::etcd_members` wants it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};
use stratum_base::lock;
use stratum_base::timeouts::{HEARTBEAT, LATE, POLL, SILENCE};
use stratum_protocol::etcd_members::{
    Change, Host, Learners, Member, counts_on_the_silent, next_change, shrinking,
};
use stratum_protocol::tenure::{Following, Tenure};
use stratum_protocol::{AssignmentId, Machine};

use super::client::{Denied, Guard};
use super::fence::{read, text};
use super::{Etcd, LEADER_KEY, Leader, MEMBERS_PREFIX, Registration, SUBMITTER, Shared, url};
use crate::net::Contact;

/// With more machines than this, each reads the others' registrations less often than once a heartbeat.
/// etcd's work for that grows with their square, and is taken from the nodes on its machines.
const MACHINES_PER_HEARTBEAT: usize = 8;

struct Lease<'a> {
    shared: &'a Shared,
    /// Its id in the etcd of the present turn.
    id: i64,
    /// What etcd has under the lease, and in which cluster.
    registered: Option<(AssignmentId, Registration)>,
    survey_at: Instant,
    /// etcd's revision just before the leader was last read, and just before the registrations were. Neither can
    /// change while that does not, and each reading costs etcd a round of messages among its members.
    leader_at: Option<Value>,
    registrations_at: Option<Value>,
    leads: bool,
    tenure: Tenure,
    began: Instant,
    steady: Steady,
    learners: Learners,
    /// Since when etcd has been due to shrink.
    shrinks_since: Option<Instant>,
    /// Each host of a member or of a lease: when it last held its lease, and its member's peer URL.
    hosts: BTreeMap<Machine, (Instant, String)>,
}

/// The first and the last of the renewals that have followed one another with no outage.
#[derive(Default)]
struct Steady(Option<(Instant, Instant)>);

impl Steady {
    fn renew(&mut self, now: Instant) {
        let since = self.0.filter(|&(_, last)| now < last + SILENCE).map_or(now, |(first, _)| first);
        self.0 = Some((since, now));
    }

    /// Leases outlive an outage. Until those of the dead have run out, a member that the quorum needs may look spare.
    /// And when etcd has just started, a member whose host `lacks_a_lease` may only be a moment behind the others.
    fn allows(&self, change: &Change, lacks_a_lease: bool) -> bool {
        let can_wait = match change {
            Change::Remove(_) => true,
            Change::AddLearner(_) => lacks_a_lease,
            Change::Promote(_) => false,
        };
        !can_wait || self.0.is_some_and(|(first, last)| last >= first + SILENCE + LATE)
    }
}

/// Keeps the lease until the participant is closed.
pub(super) fn keep(shared: &Shared, wake: impl Fn()) {
    let survey_at = Instant::now();
    let (registered, leader_at, registrations_at, leads, hosts, mut client) = Default::default();
    let (tenure, began) = (Tenure::default(), Instant::now());
    let mut lease = Lease {
        shared,
        id: 0,
        registered,
        survey_at,
        leader_at,
        registrations_at,
        leads,
        tenure,
        began,
        steady: Steady::default(),
        learners: Learners::default(),
        shrinks_since: None,
        hosts,
    };
    while !lock(&shared.state).is_closed {
        let turn = shared
            .target()
            .map(|target| Etcd::aim(&mut client, target).and_then(|etcd| lease.turn(etcd, &wake)));
        if let Some(Err(error)) = &turn
            && error.is::<Denied>()
        {
            lock(&shared.state).complaints.push(error.to_string());
        }
        std::thread::park_timeout(if matches!(turn, None | Some(Ok(true))) { HEARTBEAT } else { 2 * POLL });
    }
}

impl Lease<'_> {
    /// Returns whether there is a leader and no member is being replaced, so that the next turn can wait.
    fn turn(&mut self, etcd: &mut Etcd, wake: &impl Fn()) -> Result<bool> {
        let (me, state) = (&self.shared.me, &self.shared.state);
        let wanted = {
            let state = lock(state);
            if state.cluster.id != etcd.cluster() {
                return Ok(false);
            }
            self.id = state.lease;
            let member = (state.has_sound_disk && !state.is_leaving).then_some(self.shared.addresses);
            let (assignment, is_unled) = (state.assignment, state.is_unled);
            (
                state.cluster.id,
                Registration {
                    contact: me.contact,
                    assignment,
                    member,
                    rack: state.rack,
                    is_leaving: state.is_leaving,
                    is_unled,
                },
            )
        };
        let revision = etcd.renew(self.id)?;
        if revision.is_none() {
            self.registered = None;
            if etcd.is_bundled() {
                // In a later etcd this host would be given a vote, and would lose it with its data at the next assignment.
                etcd.members()?;
            }
            etcd.grant(self.id, SILENCE)?;
        }
        if self.registered.as_ref() != Some(&wanted) {
            if !self.register(etcd, &wanted.1)? {
                return Ok(true);
            }
            (self.registered, self.survey_at) = (Some(wanted.clone()), Instant::now());
            (self.leader_at, self.registrations_at) = (None, None);
        }
        if self.leader_at.is_none() || self.leader_at != revision {
            let leader;
            (leader, self.leads) = self.elect(etcd)?;
            let mut state = lock(state);
            // The owner may have turned to another etcd meanwhile, in which this election counts for nothing.
            if state.cluster.id != wanted.0 {
                return Ok(false);
            }
            (self.leader_at, state.leader) = (revision.clone().filter(|_| leader.is_some()), leader);
        }
        lock(state).renewals += 1;
        self.steady.renew(Instant::now());
        wake();
        let is_due = self.leads || lock(state).is_leaving || Instant::now() >= self.survey_at;
        let is_settled = !is_due || self.survey(etcd, wanted.0, revision)?;
        self.resign_if_failing(etcd)?;
        Ok(is_settled && self.leader_at.is_some())
    }

    /// Takes the machine's name, unless a process that started later has it. Returns whether it did.
    ///
    /// Two have one name when a machine that was replaced wakes up, or when a disk was cloned.
    fn register(&mut self, etcd: &mut Etcd, registration: &Registration) -> Result<bool> {
        let (me, key) = (&self.shared.me, format!("{MEMBERS_PREFIX}{}", self.shared.me.name));
        let holder = read::<Registration>(etcd, &key)?.map(|holder| holder.contact);
        let Some(successor) = holder.filter(|holder| holder.started > me.contact.started) else {
            etcd.put_if(&[], &[(&key, text(registration))], self.id)?;
            lock(&self.shared.state).has_lost_its_name = false;
            return Ok(true);
        };
        let mut state = lock(&self.shared.state);
        if !std::mem::replace(&mut state.has_lost_its_name, true) {
            let address = successor.address;
            state.complaints.push(format!(
                "the process at {address} has this name too, and this one waits until it is gone"
            ));
        }
        (state.leader, self.leads) = (None, false);
        Ok(false)
    }

    /// Gives the leader's key up, if this machine's coordinator is not heard, or keeps dying.
    fn resign_if_failing(&mut self, etcd: &mut Etcd) -> Result<()> {
        let (leader, following) = {
            let mut state = lock(&self.shared.state);
            if std::mem::take(&mut state.has_coordinator_died) {
                self.tenure.on_coordinator_death(self.began.elapsed());
            }
            let agents = || state.registrations.iter().filter(|(name, _)| name.as_str() != SUBMITTER);
            let (machines, unled) = (agents().count(), agents().filter(|(_, it)| it.is_unled).count());
            (state.leader.clone(), Following { machines, unled, is_waiting: state.is_waiting })
        };
        if self.tenure.resigns(self.began.elapsed(), self.leads.then_some(following)) {
            self.leader_at = None;
            etcd.remove_if(LEADER_KEY, &text(&leader))?;
        }
        Ok(())
    }

    /// Takes the leader's key if it is free. Returns who has it, and whether that is this process.
    fn elect(&mut self, etcd: &mut Etcd) -> Result<(Option<Leader>, bool)> {
        let (me, leader) = (&self.shared.me, read::<Leader>(etcd, LEADER_KEY)?);
        let stands = self.tenure.stands(self.began.elapsed());
        let Some(address) = lock(&self.shared.state).coordinator.filter(|_| stands) else {
            return Ok((leader, false));
        };
        let coordinator = Contact { address, ..me.contact };
        match &leader {
            // The later of two agents has the machine's name, so the lease of the earlier need not be waited out.
            Some(earlier)
                if earlier.machine == me.name && earlier.coordinator.started < me.contact.started =>
            {
                let lived = Duration::from_micros(me.contact.started - earlier.coordinator.started);
                if earlier.has_restarted && self.tenure.renounces(self.began.elapsed(), lived) {
                    etcd.remove_if(LEADER_KEY, &text(earlier))?;
                    return Ok((None, false));
                }
            }
            Some(it) => {
                let leads = (&it.machine, it.coordinator) == (&me.name, coordinator);
                return Ok((leader, leads));
            }
            None => {}
        }
        let candidate = Leader { machine: me.name.clone(), coordinator, has_restarted: leader.is_some() };
        let guard = Guard::Is(LEADER_KEY, leader.as_ref().map(text));
        let has_won = etcd.put_if(&[guard], &[(LEADER_KEY, text(&candidate))], self.id)?;
        Ok((has_won.then_some(candidate), has_won))
    }

    /// Reads who is there, and who etcd's members are. Returns whether those are as they should be.
    fn survey(&mut self, etcd: &mut Etcd, cluster: AssignmentId, revision: Option<Value>) -> Result<bool> {
        let parse =
            |(name, json): (String, String)| Ok((Machine::from(&*name), serde_json::from_str(&json)?));
        let registrations: BTreeMap<_, _> = match revision.is_some() && self.registrations_at == revision {
            true => lock(&self.shared.state).registrations.clone(),
            false => etcd.get_all(MEMBERS_PREFIX)?.into_iter().map(parse).collect::<Result<_>>()?,
        };
        // The key is gone or another's, if a process of the same name has come or gone.
        let own = registrations.get(&self.shared.me.name);
        if self.registered.take_if(|(_, registered)| own != Some(registered)).is_some() {
            return Ok(false);
        }
        self.survey_at = Instant::now() + HEARTBEAT * (registrations.len() / MACHINES_PER_HEARTBEAT) as u32;
        let mut members = if etcd.is_bundled() { etcd.members()? } else { Vec::new() };
        let mut hosts = self.hosts(&registrations, &members);
        self.learners.pass_over(self.began.elapsed(), &members, &mut hosts);
        let leavers =
            Vec::from_iter(registrations.iter().filter(|(_, it)| it.is_leaving).map(|(name, _)| name));
        let lingers = |member: &Member| {
            member.name.as_ref().is_some_and(|name| leavers.contains(&name))
                && (!self.leads || self.shared.answers(cluster, member))
        };
        let (replacement, shrinking) =
            (next_change(&hosts, &members, lingers), shrinking(&hosts, &members, &leavers, lingers));
        self.shrinks_since = shrinking.as_ref().map(|_| self.shrinks_since.unwrap_or_else(Instant::now));
        // Notices come in batches, and if all machines leave, all their members are to come back.
        let is_alone = hosts.iter().filter(|it| it.is_live && !it.is_submitter).count() == 1;
        let is_early = is_alone && self.shrinks_since.is_some_and(|it| it.elapsed() < LATE);
        let change = replacement.or(shrinking).filter(|_| etcd.is_bundled());
        let lacks_a_lease =
            members.iter().any(|it| it.name.as_ref().is_none_or(|name| !registrations.contains_key(name)));
        // A member that is merely slow must not lose its vote, so a leaver only waits for its answer or its lease's end.
        let is_settled = change.is_none()
            && !(leavers.contains(&&self.shared.me.name)
                && counts_on_the_silent(&hosts, &members, |it| self.shared.answers(cluster, it)));
        {
            let mut state = lock(&self.shared.state);
            if state.cluster.id != cluster {
                return Ok(false);
            }
            // A founder that has not started yet has told nobody where it will listen.
            for member in members.iter_mut().filter(|member| member.client_url.is_none()) {
                let known = state.members.iter().find(|known| known.peer_url == member.peer_url);
                member.client_url = known.and_then(|known| known.client_url.clone());
            }
            (state.members_are_right, self.registrations_at) = (is_settled, revision);
            (state.registrations, state.members, state.hints) = (registrations, members, Vec::new());
            state.heard_of.clear();
        }
        // A learner is refused until it has caught up, and the next turn tries again.
        let _ = match change.filter(|_| self.leads) {
            Some(change) if is_early || !self.steady.allows(&change, lacks_a_lease) => return Ok(false),
            Some(Change::AddLearner(url)) => {
                etcd.call("cluster/member/add", &json!({ "peerURLs": [url], "isLearner": true }))
            }
            Some(Change::Promote(id)) => etcd.call("cluster/member/promote", &json!({ "ID": id })),
            Some(Change::Remove(id)) => etcd.call("cluster/member/remove", &json!({ "ID": id })),
            None => return Ok(is_settled),
        };
        Ok(is_settled)
    }

    /// Those that could run a member, and those that have one and have not been gone for long.
    fn hosts(&mut self, registrations: &BTreeMap<Machine, Registration>, members: &[Member]) -> Vec<Host> {
        let (now, patience) = (Instant::now(), lock(&self.shared.state).patience);
        for (name, member) in members.iter().filter_map(|member| Some((member.name.as_ref()?, member))) {
            self.hosts.entry(name.clone()).or_insert((now, member.peer_url.clone()));
        }
        for (name, member) in registrations.iter().filter_map(|(name, it)| Some((name, it.member?))) {
            self.hosts.insert(name.clone(), (now, url(member.peer)));
        }
        self.hosts.retain(|name, (seen, _)| {
            *seen == now || members.iter().any(|it| it.name.as_ref() == Some(name))
        });
        let recent = self.hosts.iter().filter(|(_, (seen, _))| now - *seen <= patience);
        let host = |(name, (_, peer_url)): (&Machine, &(Instant, String))| Host {
            name: name.clone(),
            rack: registrations.get(name).and_then(|it| it.rack),
            peer_url: peer_url.clone(),
            is_submitter: name.as_str() == SUBMITTER,
            is_live: registrations.get(name).is_some_and(|it| it.member.is_some()),
        };
        recent.map(host).collect()
    }
}

#[test]
fn no_member_is_removed_until_the_leases_from_before_an_outage_have_run_out() {
    let (mut steady, mut now) = (Steady::default(), Instant::now());
    let (removal, promotion) = (Change::Remove(Default::default()), Change::Promote(Default::default()));
    assert!(!steady.allows(&removal, false));
    for _outage in 0..2 {
        let back = now + SILENCE;
        now = back;
        while now < back + SILENCE + LATE {
            steady.renew(now);
            assert!(!steady.allows(&removal, false) && steady.allows(&promotion, true));
            now += HEARTBEAT;
        }
        steady.renew(now);
        assert!(steady.allows(&removal, false));
        now += LATE;
        steady.renew(now);
        assert!(steady.allows(&removal, false), "a late renewal is no outage");
    }
}

#[test]
fn a_founder_that_has_yet_to_take_its_lease_gets_no_successor() {
    let (mut steady, began) = (Steady::default(), Instant::now());
    let (addition, mut now) = (Change::AddLearner(Default::default()), began);
    while now < began + SILENCE + LATE {
        steady.renew(now);
        assert!(!steady.allows(&addition, true) && steady.allows(&addition, false));
        now += HEARTBEAT;
    }
    steady.renew(now);
    assert!(steady.allows(&addition, true));
}
