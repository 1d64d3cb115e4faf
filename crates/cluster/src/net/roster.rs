//! The machines' addresses. They spread from agent to agent, so a newcomer needs to know only one.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stratum_protocol::Machine;

use crate::process::unix_time;

/// Where one process listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// Its address.
    pub address: SocketAddr,
    /// When it started, in microseconds of its own clock. Of two rumours, the later is believed.
    pub life: u64,
}

impl Contact {
    /// The contact of a process that starts now.
    pub fn new(address: SocketAddr) -> Self {
        Self { address, life: unix_time().as_micros() as u64 }
    }
}

/// A roster in a letter. It is spelt out only for a receiver that is known to have a different one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gossip {
    digest: u32,
    contacts: BTreeMap<Machine, Contact>,
}

/// Every agent that has ever been heard of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(Gossip);

impl Roster {
    /// Everyone, by name.
    pub fn contacts(&self) -> &BTreeMap<Machine, Contact> {
        &self.0.contacts
    }

    /// An agent has given its own contact, which beats any rumour. Returns whether that is news.
    pub fn meet(&mut self, machine: &Machine, contact: Contact) -> bool {
        let news = self.0.contacts.insert(machine.clone(), contact) != Some(contact);
        if news {
            self.0.digest = crc32fast::hash(&serde_json::to_vec(&self.0.contacts).expect("plain data"));
        }
        news
    }

    /// Takes in rumours about machines that are not `heard` first-hand. Returns whether there was news.
    pub fn merge(&mut self, gossip: &Gossip, heard: impl Fn(&Machine) -> bool) -> bool {
        let mut news = false;
        for (machine, &contact) in &gossip.contacts {
            if !heard(machine) && self.contacts().get(machine).is_none_or(|known| known.life < contact.life) {
                news |= self.meet(machine, contact);
            }
        }
        news
    }

    /// What to tell someone who last said `theirs`.
    pub fn gossip(&self, theirs: Option<&Gossip>) -> Gossip {
        match theirs {
            Some(theirs) if theirs.digest != self.0.digest => self.0.clone(),
            _ => Gossip { digest: self.0.digest, contacts: BTreeMap::new() },
        }
    }
}
