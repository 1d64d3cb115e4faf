//! etcd, as one linearizable store for each charter, which answers whoever reaches a majority of its members.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_protocol::charter::Charter;
use stratum_protocol::coordinator::{Answer, Request};
use stratum_protocol::{Ballot, Record, Time};

use crate::Bug;
use crate::network::{Happening, Input, Party, up_to};
use crate::world::{World, index_of};

const LEASE: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_millis(1500);

/// Proves an election.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mandate {
    pub charter: Ballot,
    machine: usize,
    life: u64,
}

#[derive(Debug, Default)]
pub struct Cluster {
    seats: Vec<usize>,
    /// The seats whose founding member has been started.
    founded: BTreeSet<usize>,
    leader: Option<(Mandate, Time)>,
    generation: Ballot,
    saved: Vec<Record>,
}

impl World {
    /// Does what an agent's member and elector do in half a second. Returns whether etcd answered.
    pub fn visit_etcd(&mut self, machine: usize, life: u64, charter: &Charter) -> bool {
        let seats = || charter.seats.iter().map(|seat| index_of(&seat.machine)).collect();
        let cluster =
            self.etcd.entry(charter.id).or_insert_with(|| Cluster { seats: seats(), ..Cluster::default() });
        let founds = charter.seats.iter().any(|seat| seat.life == life) && cluster.founded.insert(machine);
        let seated = cluster.seats.contains(&machine);
        self.hosts[machine].member.take_if(|of| *of != charter.id);
        if founds || seated && self.answers(charter.id, machine) {
            self.hosts[machine].member = Some(charter.id);
        }
        self.answers(charter.id, machine)
    }

    /// Takes or renews the leader's key, if it can be had, and says until when it is ours.
    pub fn campaign(&mut self, machine: usize, life: u64, charter: Ballot) -> Option<(Mandate, Time)> {
        let (now, leader) = (self.net.now, &mut self.etcd.get_mut(&charter)?.leader);
        let free = leader.is_none_or(|(holder, until)| holder.machine == machine || now >= until);
        free.then(|| *leader.insert((Mandate { charter, machine, life }, now + LEASE)))
    }

    fn answers(&self, charter: Ballot, caller: usize) -> bool {
        let seats = &self.etcd[&charter].seats;
        let serves = |&&seat: &&usize| {
            self.hosts[seat].member == Some(charter)
                && self.net.now >= self.hosts[seat].frozen_until
                && self.net.connects(caller, seat)
        };
        2 * seats.iter().filter(serves).count() > seats.len()
    }

    /// Sends a coordinator's request. Now and then it is held up for long, and takes effect with nobody waiting.
    pub fn request(&mut self, machine: usize, life: u64, mandate: Mandate, request: Request) {
        if let Request::Commit(generation, records) = &request {
            self.check_commit_is_timely(*generation, records);
        }
        let held_up = self.is_stormy() && self.rng.u8(..16) == 0;
        let delay = if held_up { TIMEOUT + up_to(&mut self.rng, 15_000) } else { up_to(&mut self.rng, 10) };
        self.net.after(
            delay,
            Happening::Transaction { machine, life: Some(life).filter(|_| !held_up), mandate, request },
        );
        if held_up {
            self.net.after(
                TIMEOUT,
                Happening::To(
                    Party::Coordinator(machine),
                    life,
                    Box::new(Input::Answer(Answer::Unavailable)),
                ),
            );
        }
    }

    pub fn transact(&mut self, machine: usize, life: Option<u64>, mandate: Mandate, request: Request) {
        let answer = if self.answers(mandate.charter, machine) {
            self.apply(mandate, request)
        } else {
            Answer::Unavailable
        };
        if let Some(life) = life {
            let delay = up_to(&mut self.rng, 10);
            self.net.after(
                delay,
                Happening::To(Party::Coordinator(machine), life, Box::new(Input::Answer(answer))),
            );
        }
    }

    fn apply(&mut self, mandate: Mandate, request: Request) -> Answer {
        let (now, fenced) = (self.net.now, self.bug != Some(Bug::MissingFence));
        let cluster = self.etcd.get_mut(&mandate.charter).expect("it granted the mandate");
        match request {
            Request::Claim(generation) if generation <= cluster.generation => {
                Answer::Fenced(cluster.generation)
            }
            Request::Claim(_)
                if cluster.leader.is_none_or(|(holder, until)| holder != mandate || now >= until) =>
            {
                Answer::Unavailable
            }
            Request::Claim(generation) => {
                cluster.generation = generation;
                self.checker.claimed(mandate.charter, generation);
                Answer::Claimed(cluster.saved.clone())
            }
            Request::Commit(generation, _) if fenced && generation != cluster.generation => {
                Answer::Fenced(cluster.generation)
            }
            Request::Commit(generation, records) => {
                self.checker.committed(mandate.charter, generation, &records);
                cluster.saved = records;
                Answer::Committed
            }
        }
    }
}
