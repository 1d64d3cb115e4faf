//! Which machines run etcd, and when to found it afresh.
//!
//! The bundled etcd is disposable. A member never starts from its own disk, which may be old: it joins anew,
//! and so catches up before it votes. When there is no quorum left to join, the agents found a new cluster, and
//! the run goes on from their ledgers and promises.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::presence::REDIAL;
use crate::{Ballot, HEARTBEAT, Machine, SILENCE, Time};

/// etcd runs on this many machines where there are that many, and else on one: two would be no safer.
const SEATS: usize = 3;

/// How long etcd may answer nobody before it is founded afresh. Each vain attempt adds as much again.
const PATIENCE: Duration = Duration::from_secs(5);

/// How long each agent leaves the founding to the one before it.
const TURN: Duration = Duration::from_secs(3);

/// How long the loss of a member is told of, so that onlookers hear of it.
const MOURNING: Duration = Duration::from_secs(1);

/// An agent, as one that could run a member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    /// Its machine.
    pub machine: Machine,
    /// Tells this process from the machine's earlier and later agents.
    pub life: u64,
    /// Where its member listens for other members.
    pub peer_address: SocketAddr,
}

/// One etcd cluster. Agents pass on the highest that they have seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    /// Zero if there is none yet.
    pub id: Ballot,
    /// The founding members. Their machines keep the seats, whichever agents run there later.
    pub seats: Vec<Seat>,
}

/// What an agent sees of the machines.
#[derive(Clone, Copy, Debug)]
pub struct Outlook<'a> {
    /// The agents that it hears, itself among them.
    pub present: &'a [Seat],
    /// The machines that have slots.
    pub lineup: &'a [Machine],
    /// The other machines that the order names.
    pub others: &'a [Machine],
    /// How many machines must hold an epoch.
    pub copies: usize,
    /// Whether etcd answers any of those present.
    pub etcd_answers: bool,
    /// How many of those present have a seat in this charter, but have lost their member.
    pub lost_members: usize,
    /// The generation that the agent has promised.
    pub generation: Ballot,
}

impl Outlook<'_> {
    fn is_present(&self, machine: &Machine) -> bool {
        self.present.iter().any(|seat| seat.machine == *machine)
    }
}

/// One agent's decisions about the charter.
#[derive(Debug)]
pub struct Founder {
    me: Machine,
    charter: Charter,
    born: Time,
    /// When it last heard too few machines. Just after that, those that it does not hear may only be slower to call.
    lonely_at: Time,
    /// The seats that it has not heard since this charter replaced another. The founder did, so a link is cut.
    unmet: Vec<Machine>,
    refounded: Ballot,
    /// When etcd last answered someone, or the charter changed.
    hopeful_since: Time,
    vain_attempts: u32,
    needed_since: Option<Time>,
    member_lost_at: Option<Time>,
}

impl Founder {
    /// An agent that knows of no etcd yet.
    pub fn new(now: Time, me: Machine) -> Self {
        Self {
            me,
            charter: Charter::default(),
            born: now,
            lonely_at: now,
            unmet: Vec::new(),
            refounded: Ballot::default(),
            hopeful_since: now,
            vain_attempts: 0,
            needed_since: None,
            member_lost_at: None,
        }
    }

    /// The charter in force.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// The id of the charter in force if it has replaced another, and else zero.
    pub fn refounded(&self) -> Ballot {
        self.refounded
    }

    /// This machine has a seat, but no member.
    pub fn lose_member(&mut self, now: Time) {
        self.member_lost_at = Some(now);
    }

    /// Whether that was so a moment ago, under any charter. The loss of a sole member brings a new one at once.
    pub fn has_just_lost_member(&self) -> bool {
        self.member_lost_at.is_some()
    }

    /// Takes in another agent's charter.
    pub fn hear(&mut self, now: Time, charter: &Charter) {
        if charter.id > self.charter.id {
            if !self.charter.seats.is_empty() {
                self.refounded = charter.id;
                self.unmet = charter.seats.iter().map(|seat| seat.machine.clone()).collect();
            }
            (self.charter, self.hopeful_since) = (charter.clone(), now);
            (self.vain_attempts, self.needed_since) = (self.vain_attempts + 1, None);
        }
    }

    /// Founds a new cluster, if one is needed and it falls to this agent. `tiebreak` must be random.
    pub fn decide(&mut self, now: Time, outlook: Outlook, tiebreak: u32) {
        self.member_lost_at.take_if(|lost| now >= *lost + MOURNING);
        if outlook.etcd_answers {
            (self.hopeful_since, self.vain_attempts) = (now, 0);
        }
        self.unmet.retain(|machine| !outlook.is_present(machine));
        let mut seats = outlook.present.to_vec();
        seats.sort_by_key(|seat| (!outlook.lineup.contains(&seat.machine), seat.machine.clone()));
        let rank = seats.iter().position(|seat| seat.machine == self.me).unwrap_or(0) as u32;
        let are_enough = self.are_enough(outlook);
        if !are_enough {
            self.lonely_at = now;
        }
        let is_needed = are_enough && self.is_needed(now, outlook, rank);
        self.needed_since = is_needed.then(|| self.needed_since.unwrap_or(now));
        // Agents may rank each other differently, so none waits for another for ever.
        if self.needed_since.is_some_and(|since| now >= since + TURN * rank) {
            seats.truncate(if seats.len() >= SEATS { SEATS } else { 1 });
            self.hear(now, &Charter { id: self.charter.id.max(outlook.generation).next(tiebreak), seats });
        }
    }

    /// A few machines that are cut off must not come back with a charter that unseats everyone else's.
    ///
    /// Half of a small lineup may be too few to save an epoch, while the absent ones and their spares go on.
    fn are_enough(&self, outlook: Outlook) -> bool {
        let Outlook { present, lineup, others, copies, .. } = outlook;
        let seated = self.charter.seats.iter().map(|seat| &seat.machine);
        let known: BTreeSet<_> = lineup.iter().chain(others).chain(seated).collect();
        let is_absent = |machine: &&Machine| !outlook.is_present(machine);
        2 * present.len() >= lineup.len()
            && (present.len() >= copies || known.into_iter().filter(is_absent).count() < copies)
    }

    fn is_needed(&self, now: Time, outlook: Outlook, rank: u32) -> bool {
        let is_present = |machine: &Machine| outlook.is_present(machine);
        if self.charter.seats.is_empty() {
            return now >= self.born + SILENCE || outlook.lineup.iter().chain(outlook.others).all(is_present);
        }
        let settled = now >= self.lonely_at + SILENCE;
        let abandoned = |Seat { machine, .. }: &Seat| {
            !is_present(machine) && !outlook.lineup.contains(machine) && !self.unmet.contains(machine)
        };
        // Founding costs the epoch in progress, so seats are added as soon as machines are back, and not later on.
        let short = self.charter.seats.len() < SEATS || settled && self.charter.seats.iter().any(abandoned);
        let could_be_whole = rank == 0 && outlook.etcd_answers && short && outlook.present.len() >= SEATS;
        let hopeless = 2 * outlook.lost_members > self.charter.seats.len()
            && now >= self.hopeful_since + HEARTBEAT * self.vain_attempts;
        // Members that are there and do not answer are most likely starved, and new ones would be too.
        let seated = self.charter.seats.iter().filter(|seat| is_present(&seat.machine)).count();
        let has_quorum = 2 * seated.saturating_sub(outlook.lost_members) > self.charter.seats.len();
        let patience = PATIENCE * self.vain_attempts.clamp(1, 6) * if has_quorum { 4 } else { 1 };
        could_be_whole || hopeless || now >= (self.hopeful_since + patience).max(self.lonely_at + REDIAL)
    }
}
