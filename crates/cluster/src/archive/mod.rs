//! A run's saved epochs as seen from outside, in emulated machines' folders or through real machines' agents.

mod export;
mod keep;
mod verify;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::de::{DeserializeOwned, IgnoredAny};
pub(crate) use stratum_base::timeouts::PROMPT;
use stratum_base::{BadInput, bad_input};
use stratum_protocol::{Heartbeat, Machine};
use stratum_wire::Credentials;

pub use self::export::export;
pub(crate) use self::export::{digest_of, latest_saved, record_of};
pub(crate) use self::keep::{inherit, keep_locally};
pub use self::verify::{Finding, Verification, verify};
use crate::agent::answer_from_store;
use crate::assignment::Assignment;
use crate::disk::store_at;
use crate::net::{Client, Directory, Query, Roster, resolve};
use crate::process::background;
use crate::run_folder::{CREDENTIALS, EVENTS, KEPT, ROSTER, RunFolder};

/// Where to find a run.
#[derive(Clone, Debug)]
pub struct Place {
    /// The run's folder. With `join`, a copy of its credentials folder will do.
    pub run: PathBuf,
    /// `HOST:PORT` of any of its agents.
    pub join: Option<String>,
}

/// Something that holds a store.
#[derive(Clone)]
pub(crate) enum Holder {
    Folder(PathBuf),
    Agent(Arc<Client>, SocketAddr),
}

impl Holder {
    pub fn bytes(&self, query: &Query) -> io::Result<Vec<u8>> {
        match self {
            Self::Agent(client, address) => client.bytes(*address, query),
            Self::Folder(dir) => {
                let mut bytes = Vec::new();
                answer_from_store(&store_at(dir), query.clone())?.read_to_end(&mut bytes)?;
                Ok(bytes)
            }
        }
    }

    pub fn json<T: DeserializeOwned>(&self, query: &Query) -> io::Result<T> {
        Ok(serde_json::from_slice(&self.bytes(query)?)?)
    }
}

/// All of a run's holders.
pub(crate) struct Archive {
    pub folder: RunFolder,
    pub holders: BTreeMap<Machine, Holder>,
    /// Machines that did not answer at first. They are not waited for again.
    pub silent: Vec<Machine>,
}

impl Archive {
    pub fn open(place: &Place) -> Result<Self> {
        let folder = RunFolder(place.run.clone());
        let emulated = folder
            .machines()
            .into_iter()
            .map(|name| (name.clone(), Holder::Folder(folder.machine(name.as_str()))));
        let mut holders: BTreeMap<_, _> = emulated.collect();
        if folder.path(KEPT).exists() {
            holders.insert(KEPT.into(), Holder::Folder(folder.path(KEPT)));
        }
        let roster: Option<Roster> = match folder.read(ROSTER) {
            Err(_) if place.join.is_some() => None,
            read => read?,
        };
        if roster.is_some() || place.join.is_some() {
            holders.extend(agents(&folder, roster.unwrap_or_default(), place.join.as_deref())?);
        } else if holders.is_empty() && !folder.path(EVENTS).exists() {
            bad_input!(
                "{} holds no run; name the folder that the job's `run` does, or add --join",
                place.run.display()
            );
        }
        let mut agents = holders.clone();
        agents.retain(|_, holder| matches!(holder, Holder::Agent(..)));
        let mut silent: Vec<_> = agents.keys().cloned().collect();
        ask_at_once::<_, IgnoredAny>(agents, Query::Directory, PROMPT)
            .for_each(|(name, _)| silent.retain(|other| *other != name));
        holders.retain(|name, _| !silent.contains(name));
        Ok(Self { folder, holders, silent })
    }

    /// Whether any holder is a real machine.
    pub fn is_remote(&self) -> bool {
        self.holders.values().any(|holder| matches!(holder, Holder::Agent(..)))
    }

    /// The answers of the holders that give one in time.
    pub fn ask_all<T: DeserializeOwned + Send + 'static>(
        &self,
        query: Query,
        patience: Duration,
    ) -> BTreeMap<Machine, T> {
        ask_at_once(self.holders.clone(), query, patience).collect()
    }

    /// With no log at hand, fails unless the agents can know the latest epoch. One may be back with an old disk.
    pub fn require_caught_up(&self) -> Result<()> {
        if self.folder.path(EVENTS).exists() {
            return Ok(());
        }
        let heartbeats = self.ask_all::<Heartbeat>(Query::Heartbeat, PROMPT);
        // What is saved is never read from a disk. It is heard from the coordinator or the submitter.
        let has_heard = heartbeats.values().any(|heartbeat| heartbeat.saved.is_some());
        let are_most = || {
            let newest = heartbeats.iter().max_by_key(|(_, heartbeat)| heartbeat.assignment);
            let assignment = newest.and_then(|(machine, _)| self.assignment_of(machine));
            assignment.is_some_and(|it| 2 * heartbeats.len() > it.spec.machines.len())
        };
        anyhow::ensure!(
            has_heard || are_most(),
            "the machines that answer have not caught up with the run; try again, or join another"
        );
        Ok(())
    }

    /// The assignment that a machine follows.
    pub fn assignment_of(&self, machine: &Machine) -> Option<Assignment> {
        self.holders.get(machine)?.json(&Query::Assignment).ok()?
    }
}

/// The run's agents, by the newest roster that any known address gives.
fn agents(folder: &RunFolder, mut roster: Roster, join: Option<&str>) -> Result<Vec<(Machine, Holder)>> {
    let inside = folder.path(CREDENTIALS);
    let credentials = Credentials::load(if inside.exists() { &inside } else { &folder.0 })?;
    let client = Arc::new(Client::new(credentials.clone()));
    let agent = |address| Holder::Agent(client.clone(), address);
    let joined = join.map(|join| {
        resolve(join).map_err(|error| BadInput(format!("cannot resolve --join {join}: {error}")))
    });
    let known = roster.contacts().values().map(|contact| contact.address).chain(joined.transpose()?);
    let first =
        ask_at_once::<_, Directory>(known.map(|address| ((), agent(address))), Query::Directory, PROMPT)
            .next();
    match (first, join) {
        (Some(((), newer)), _) => roster = newer.roster,
        (None, Some(join)) => anyhow::bail!("nobody with this run's credentials answers at {join}"),
        (None, None) => {}
    }
    Ok(roster.contacts().iter().map(|(name, contact)| (name.clone(), agent(contact.address))).collect())
}

/// Answers in the order that they come. Those who are late are left behind.
fn ask_at_once<K: Send + 'static, T: DeserializeOwned + Send + 'static>(
    holders: impl IntoIterator<Item = (K, Holder)>,
    query: Query,
    patience: Duration,
) -> impl Iterator<Item = (K, T)> {
    let ((sender, answers), started) = (mpsc::channel(), Instant::now());
    for (key, holder) in holders {
        let (sender, query) = (sender.clone(), query.clone());
        background("ask", move || holder.json(&query).is_ok_and(|answer| sender.send((key, answer)).is_ok()));
    }
    std::iter::from_fn(move || answers.recv_timeout(patience.saturating_sub(started.elapsed())).ok())
}
