//! The agents' addresses. etcd has those of the live ones, and a copy is kept for when etcd cannot be reached.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stratum_base::Rack;
use stratum_protocol::Machine;

use crate::process::unix_time;

/// Where one process listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// Its address.
    pub address: SocketAddr,
    /// When it started, in microseconds of its own clock. This tells it from others that had the address.
    pub started: u64,
    /// An agent's rack, if it was told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<Rack>,
    /// In a roster: whether this or an earlier agent of its machine has been seen in the run while epochs could be saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_served: bool,
}

impl Contact {
    /// The contact of a process that starts now.
    pub fn new(address: SocketAddr) -> Self {
        Self { address, started: unix_time().as_micros() as u64, rack: None, has_served: false }
    }
}

/// Every agent that has ever been heard of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(BTreeMap<Machine, Contact>);

impl Roster {
    /// Everyone, by name.
    pub fn contacts(&self) -> &BTreeMap<Machine, Contact> {
        &self.0
    }

    /// See [`Contact::has_served`]. That alone tells a machine whose disk was emptied from a new one.
    pub fn has_served(&self, machine: &Machine) -> bool {
        self.0.get(machine).is_some_and(|it| it.has_served)
    }

    /// Those that are `leased` in etcd, or all if that has never answered. A call to one that is gone waits for long.
    pub fn worth_calling(&self, leased: &BTreeSet<Machine>) -> impl Iterator<Item = &Machine> {
        self.0.keys().filter(|name| leased.is_empty() || leased.contains(name))
    }

    /// An agent has given its own contact, which beats any other. Returns whether that is news.
    pub fn meet(&mut self, machine: &Machine, contact: Contact) -> bool {
        let contact = Contact { has_served: contact.has_served || self.has_served(machine), ..contact };
        self.0.insert(machine.clone(), contact) != Some(contact)
    }

    /// Takes in contacts at second hand, of which the later is believed. Returns whether there was news.
    pub fn merge<'a>(&mut self, contacts: impl IntoIterator<Item = (&'a Machine, &'a Contact)>) -> bool {
        let mut news = false;
        for (machine, &contact) in contacts {
            let later =
                self.0.get(machine).filter(|known| known.started >= contact.started).unwrap_or(&contact);
            news |= self.meet(machine, Contact { has_served: contact.has_served, ..*later });
        }
        news
    }
}

#[test]
fn machines_that_have_gone_are_not_called() {
    let (mut roster, [gone, here]) = (Roster::default(), ["gone", "here"].map(Machine::from));
    let contact = Contact::new(([10, 0, 0, 1], 1).into());
    roster.merge([(&gone, &contact), (&here, &contact)]);
    assert_eq!(Vec::from_iter(roster.worth_calling(&[here.clone()].into())), [&here]);
    assert_eq!(roster.worth_calling(&BTreeSet::new()).count(), 2);
}
