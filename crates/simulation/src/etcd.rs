//! etcd as one linearizable store with leases. Who can reach it is the world's business.

use std::collections::BTreeMap;

use stratum_base::timeouts::SILENCE;
use stratum_protocol::coordinator::{Answer, Commit, FencingToken, Generation, Request};
use stratum_protocol::tenure::Following;
use stratum_protocol::{AssignmentId, Machine, Time};

/// A host's index, and the id of its agent.
pub type Leader = (usize, u64);

/// What is on etcd's disks.
#[derive(Clone, Debug, Default)]
pub struct Data {
    pub generation: Option<Generation>,
    pub commit: Commit,
    token: FencingToken,
}

#[derive(Debug, Default)]
pub struct Etcd {
    pub data: Data,
    pub backup: Data,
    /// The hosts of its members, and the assignment with which it was founded.
    pub members: [usize; 3],
    pub founded: AssignmentId,
    pub is_down: bool,
    pub is_full: bool,
    pub has_no_fence: bool,
    /// Who leads, and under which machine's lease.
    pub leader: Option<(Leader, Machine)>,
    /// When that agent took the key over from an earlier one of its machine, if it did.
    taken_over_at: Option<Time>,
    /// When each lease ends.
    leases: BTreeMap<Machine, Time>,
    /// Whether each machine last said that it hears no coordinator.
    is_unled: BTreeMap<Machine, bool>,
}

impl Etcd {
    pub fn new(members: [usize; 3], founded: AssignmentId) -> Self {
        Self { members, founded, ..Self::default() }
    }

    /// Leases run out only while there is a quorum, and a new one gives each its whole life again.
    pub fn tick(&mut self, now: Time, has_quorum: bool) {
        if !has_quorum {
            self.leases.values_mut().for_each(|ends| *ends = now + SILENCE);
        }
        self.leases.retain(|_, ends| now < *ends);
        self.leader.take_if(|(_, machine)| !self.leases.contains_key(machine));
    }

    /// Renews a machine's lease, stands any `candidate` for election, and returns who leads.
    pub fn renew(
        &mut self,
        now: Time,
        machine: &Machine,
        is_unled: bool,
        candidate: Option<Leader>,
    ) -> Option<Leader> {
        self.leases.insert(machine.clone(), now + SILENCE);
        self.is_unled.insert(machine.clone(), is_unled);
        let own = self.leader.take_if(|(_, leading)| leading == machine).map(|(leader, _)| leader);
        if self.leader.is_none() && own != candidate {
            self.taken_over_at = own.map(|_| now);
        }
        self.leader = self.leader.take().or(candidate.map(|candidate| (candidate, machine.clone())));
        self.leader.as_ref().map(|&(leader, _)| leader)
    }

    /// For how long the key has been held by an earlier agent of this one's host, if that had taken it over likewise.
    pub fn held_by_restarted(&self, now: Time, (host, agent): Leader) -> Option<Time> {
        let is_earlier = self.leader.as_ref().is_some_and(|(it, _)| it.0 == host && it.1 != agent);
        self.taken_over_at.filter(|_| is_earlier).map(|at| now - at)
    }

    pub fn following(&self, is_waiting: bool) -> Following {
        let unled = self.leases.keys().filter(|machine| self.is_unled[machine]).count();
        Following { machines: self.leases.len(), unled, is_waiting }
    }

    /// The same guards as `cluster/src/etcd/fence.rs`.
    pub fn carry_out(&mut self, from: Leader, token: FencingToken, request: &Request) -> Answer {
        let leads = self.leader.as_ref().is_some_and(|(leader, _)| *leader == from);
        match request {
            _ if self.is_full => return Answer::Failed,
            Request::Load if leads => {
                self.data.token = token;
                return Answer::Loaded(self.data.generation.clone(), self.data.commit.clone());
            }
            Request::Swap { from, to } if leads && *from == self.data.generation => {
                self.data.generation = Some(to.clone());
            }
            Request::Commit(generation, commit)
                if self.has_no_fence || (leads && token == self.data.token && self.allows(generation)) =>
            {
                self.data.commit.clone_from(commit);
            }
            _ => return Answer::Failed,
        }
        Answer::Done
    }

    fn allows(&self, generation: &Generation) -> bool {
        self.data.generation.as_ref() == Some(generation)
            && generation.placement.iter().all(|machine| self.leases.contains_key(machine))
    }
}
