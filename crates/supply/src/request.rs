//! What machines ask each other for, and whom they ask in turn.

use std::collections::VecDeque;
use std::fs;
use std::path::Path;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use stratum_base::lock;
use stratum_base::timeouts::{LAST_SUPPLIER, LATE};
use stratum_graph::partial::{Origin, Part, PartialCopy, Unwritable};
use stratum_graph::{DIGESTS_FILE, Dataset, Digests};

use crate::location::Location;

/// Whoever takes this long to fail is probably gone, and is asked last from then on.
const SLOW_FAILURE: Duration = Duration::from_secs(2);

/// No supplier that can be reached has what is wanted. One may yet come.
#[derive(Debug, thiserror::Error)]
#[error(
    "nobody can supply this machine's tiles of {location}; run `stratum train` where the dataset is ({})",
    failures.join("; ")
)]
pub struct Unavailable {
    location: String,
    failures: Vec<String>,
}

impl Unavailable {
    pub(crate) fn at(location: &str, failures: Vec<String>) -> Self {
        Self { location: location.to_owned(), failures }
    }
}

/// A question about a dataset. The answer is plain bytes, which the asker checks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub(crate) fingerprint: String,
    pub(crate) wanted: Wanted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Wanted {
    HeaderFile(String),
    /// Parts that the machine may happen to have.
    Held(Vec<Part>),
    /// Parts that the machine seeds. It gets them from the source if it must.
    Seeded(Vec<Part>),
    /// How the files of the submitter's folder were when it checked them.
    Stamp,
}

impl Request {
    /// Whether it asks for one of the files that describe the dataset.
    pub fn is_for_header(&self) -> bool {
        matches!(self.wanted, Wanted::HeaderFile(_) | Wanted::Stamp)
    }

    /// Answers with what a machine has fetched.
    pub(crate) fn answer_from_copy(&self, copy: &PartialCopy) -> Result<Vec<u8>> {
        self.answer(copy.dataset(), copy)
    }

    pub(crate) fn answer(&self, dataset: &Dataset, origin: &dyn Origin) -> Result<Vec<u8>> {
        ensure!(dataset.meta().fingerprint == self.fingerprint, "it has another dataset");
        match &self.wanted {
            Wanted::HeaderFile(name) => origin.header_file(name),
            Wanted::Held(parts) | Wanted::Seeded(parts) => origin.parts(dataset, parts),
            Wanted::Stamp => bail!("it has only a copy"),
        }
    }
}

/// The way to other machines.
pub trait Network: Sync {
    /// Puts a request to a machine's cache, or to the submitter if `machine` is `None`.
    fn ask(&self, machine: Option<&str>, request: &Request) -> Result<Vec<u8>>;

    /// The names of all other machines.
    fn others(&self) -> Vec<String>;

    /// Whether a machine is known to have no slot. It may be lost, and a call to it then waits for long.
    fn has_no_slot(&self, _machine: &str) -> bool {
        false
    }
}

/// Which dataset is wanted, and where it can be had.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    /// The job's `dataset`: a bucket, or a path that this machine may or may not see.
    pub location: &'a str,
    /// The dataset's fingerprint.
    pub fingerprint: &'a str,
    /// The way to the submitter and to other caches.
    pub network: &'a dyn Network,
}

/// Someone to ask.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Supplier {
    /// The bucket, or the path as this machine sees it.
    Location,
    Submitter,
    Seeder(String),
    Holder(String),
}

impl Supplier {
    /// Those who have the whole dataset, as it lies where others may write.
    pub const WHOLE: [Self; 2] = [Self::Location, Self::Submitter];

    fn name(&self) -> &str {
        match self {
            Self::Location => "the job's `dataset`",
            Self::Submitter => "the submitter",
            Self::Seeder(machine) | Self::Holder(machine) => machine,
        }
    }
}

/// When a supplier is asked.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    First,
    Doubtful,
    Slow,
    Last,
}

/// Asks suppliers in turn, and remembers which of them are not worth waiting for.
pub(crate) struct Fetcher<'a> {
    pub sources: Sources<'a>,
    /// The location is soon given up while there are others to ask, and waited for once it is asked last.
    hasty: OnceLock<Result<Location>>,
    patient: OnceLock<Result<Location>>,
    slow: Mutex<Vec<String>>,
}

impl<'a> Fetcher<'a> {
    pub fn new(sources: Sources<'a>) -> Self {
        Self { sources, hasty: Default::default(), patient: Default::default(), slow: Default::default() }
    }

    /// Every other machine, as a last resort.
    pub fn holders(&self) -> impl Iterator<Item = Supplier> + use<> {
        self.sources.network.others().into_iter().map(Supplier::Holder)
    }

    /// Calls `attempt` with one supplier after another until it succeeds.
    pub fn first<T>(
        &self,
        suppliers: impl IntoIterator<Item = Supplier>,
        attempt: impl Fn(&Supplier, &dyn Origin) -> Result<T>,
    ) -> Result<T> {
        let (mut suppliers, mut failures): (Vec<_>, _) = (suppliers.into_iter().collect(), Vec::new());
        suppliers.sort_by_cached_key(|supplier| match supplier {
            Supplier::Location if self.is_slow(supplier) => Turn::Last,
            _ if self.is_slow(supplier) => Turn::Slow,
            Supplier::Seeder(it) | Supplier::Holder(it) if self.sources.network.has_no_slot(it) => {
                Turn::Doubtful
            }
            _ => Turn::First,
        });
        let mut suppliers = VecDeque::from(suppliers);
        while let Some(supplier) = &suppliers.pop_front() {
            // Another thread may find it slow meanwhile.
            let (started, was_slow) = (Instant::now(), self.is_slow(supplier));
            let outcome = match supplier {
                Supplier::Location => self.location().and_then(|origin| attempt(supplier, origin)),
                _ => attempt(supplier, &Remote { sources: self.sources, supplier }),
            };
            match outcome {
                Ok(done) => {
                    // Otherwise all other machines would be asked before it, for every batch.
                    lock(&self.slow)
                        .retain(|name| name != supplier.name() || started.elapsed() > SLOW_FAILURE);
                    return Ok(done);
                }
                // This machine's own disk has failed, which no other supplier would change.
                Err(error) if error.is::<Unwritable>() => return Err(error),
                Err(error) => failures.push(format!("{}: {error:#}", supplier.name())),
            }
            if started.elapsed() > SLOW_FAILURE && !was_slow {
                suppliers.extend((*supplier == Supplier::Location).then_some(Supplier::Location));
                lock(&self.slow).push(supplier.name().to_owned());
            }
        }
        failures.truncate(4);
        Err(Unavailable::at(self.sources.location, failures).into())
    }

    /// The dataset's digests, from the submitter or another machine. If none of those has any, the source is read
    /// through here, with its header files in the folder `scratch`.
    pub fn digests(&self, scratch: &Path) -> Result<Digests> {
        let Sources { location, fingerprint, .. } = self.sources;
        let trusted = [Supplier::Submitter].into_iter().chain(self.holders());
        self.first(trusted, |_, origin| Digests::from_bytes(&origin.header_file(DIGESTS_FILE)?)).or_else(
            |_| {
                self.first(Supplier::WHOLE, |_, origin| {
                    let checked = PartialCopy::start(scratch, fingerprint, &[], origin)
                        .and_then(|empty| empty.dataset().check_fingerprint(origin, location, &|| Ok(())));
                    let _ = fs::remove_dir_all(scratch);
                    checked
                })
            },
        )
    }

    /// Whether a machine is asked before all others.
    pub fn is_likely_there(&self, machine: &str) -> bool {
        !self.is_slow(&Supplier::Seeder(machine.into())) && !self.sources.network.has_no_slot(machine)
    }

    fn is_slow(&self, supplier: &Supplier) -> bool {
        lock(&self.slow).iter().any(|name| name == supplier.name())
    }

    fn location(&self) -> Result<&Location> {
        let (opened, patience) = match self.is_slow(&Supplier::Location) {
            false => (&self.hasty, LATE),
            true => (&self.patient, LAST_SUPPLIER),
        };
        let opened = opened.get_or_init(|| Location::open(self.sources.location, patience));
        opened.as_ref().map_err(|error| anyhow!("{error:#}"))
    }
}

struct Remote<'a> {
    sources: Sources<'a>,
    supplier: &'a Supplier,
}

impl Remote<'_> {
    fn ask(&self, wanted: Wanted) -> Result<Vec<u8>> {
        let machine = (*self.supplier != Supplier::Submitter).then(|| self.supplier.name());
        self.sources.network.ask(machine, &Request { fingerprint: self.sources.fingerprint.into(), wanted })
    }
}

impl Origin for Remote<'_> {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        self.ask(Wanted::HeaderFile(name.into()))
    }

    fn parts(&self, _: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        let wanted = if matches!(self.supplier, Supplier::Seeder(_)) { Wanted::Seeded } else { Wanted::Held };
        self.ask(wanted(parts.to_vec()))
    }
}
