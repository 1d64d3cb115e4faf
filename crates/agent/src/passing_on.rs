//! A run's first assignment may have tens of megabytes. The first few machines of the roster, its *seniors*, then take it
//! from the submitter, and pass it on to the others.

use std::io::{self, Cursor};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_base::lock;
use stratum_base::timeouts::{LATE, POLL, SILENCE};
use stratum_cluster::net::{Answer, Client, Directory, Query, json_answer};
use stratum_protocol::{AssignmentId, Machine};

/// The assignment of the process at `address`, which has given this `directory`, for a machine that has its `own` so far.
pub fn fetch<T: DeserializeOwned>(
    client: &Client,
    name: &Machine,
    own: AssignmentId,
    address: SocketAddr,
    directory: &Directory,
) -> io::Result<Option<T>> {
    let is_passed_on = directory.is_heavy && own == AssignmentId::default();
    let passed_on = is_passed_on.then(|| from_a_senior(client, name, directory)).flatten();
    passed_on.map_or_else(|| client.json(address, &Query::Assignment), |it| Ok(Some(it)))
}

/// Nothing if the machine is a senior itself, or if its senior is slow or lost.
fn from_a_senior<T: DeserializeOwned>(client: &Client, name: &Machine, directory: &Directory) -> Option<T> {
    let machines = directory.roster.contacts();
    let (seniors, place) = (machines.len().isqrt(), machines.keys().position(|it| it == name)?);
    let senior = machines.values().nth(place % seniors).filter(|_| place >= seniors)?.address;
    let began = Instant::now();
    let ask = |query: &Query, patience: Duration| {
        client.bytes_unless(senior, query, Some(&(Arc::new(move || began.elapsed() > patience) as _))).ok()
    };
    while serde_json::from_slice::<Directory>(&ask(&Query::Directory, LATE)?).ok()?.assignment
        != directory.assignment
    {
        (began.elapsed() < LATE).then(|| std::thread::sleep(POLL))?;
    }
    serde_json::from_slice(&ask(&Query::Assignment, SILENCE)?).ok()?
}

/// One JSON text for all who ask at once, which lasts only while they do. A text for each would pass an agent's cap.
pub struct SharedText<T>(Mutex<Weak<Written<T>>>);

struct Written<T> {
    of: Arc<T>,
    text: Vec<u8>,
}

struct Reading<T>(Arc<Written<T>>);

impl<T> AsRef<[u8]> for Reading<T> {
    fn as_ref(&self) -> &[u8] {
        &self.0.text
    }
}

impl<T: Serialize + Send + Sync + 'static> SharedText<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(Weak::new()))
    }

    pub fn answer(&self, value: Option<Arc<T>>) -> io::Result<Answer> {
        let Some(of) = value else { return json_answer(&()) };
        let mut latest = lock(&self.0);
        let written = match latest.upgrade().filter(|it| Arc::ptr_eq(&it.of, &of)) {
            Some(written) => written,
            None => Arc::new(Written { text: serde_json::to_vec(&*of)?, of }),
        };
        *latest = Arc::downgrade(&written);
        Ok(Box::new(Cursor::new(Reading(written))))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use stratum_base::timeouts::STALL_DEADLINE;
    use stratum_cluster::net::{Contact, Server};
    use stratum_wire::{Credentials, Listener};

    use super::*;

    const ISSUED: AssignmentId = AssignmentId(7);
    const MACHINES: [&str; 5] = ["a", "b", "c", "d", "e"];

    /// How a process deals with those who ask it.
    #[derive(Clone, Copy, Debug)]
    enum Fate {
        Sound,
        GetsItLate,
        NeverGetsIt,
        IsLostAtOnce,
        IsLostHalfway,
        FreezesHalfway,
    }

    /// What follows the first half of an answer.
    struct Loss(Duration);

    impl Read for Loss {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            std::thread::sleep(self.0);
            // This ends the thread, and so the connection, with no word to the asker.
            std::panic::resume_unwind(Box::new(()))
        }
    }

    /// Its assignment is its name and many spaces.
    fn serve(name: &'static str, fate: Fate, credentials: &Credentials) -> (SocketAddr, Server) {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).unwrap();
        let (address, calls) = (listener.local_addr(), AtomicUsize::new(0));
        let answer = move |query| -> io::Result<Answer> {
            let has_it = match fate {
                Fate::GetsItLate => calls.fetch_add(1, SeqCst) >= 2,
                Fate::NeverGetsIt => false,
                _ => true,
            };
            let half = || Cursor::new(format!("\"{name}{}", " ".repeat(5 << 20)));
            Ok(match (query, fate) {
                (_, Fate::IsLostAtOnce) => Box::new(Loss(Duration::ZERO)),
                (Query::Directory, _) => {
                    let assignment = if has_it { ISSUED } else { AssignmentId::default() };
                    json_answer(&Directory { assignment, ..Directory::default() })?
                }
                _ if !has_it => json_answer(&"an earlier one")?,
                (_, Fate::IsLostHalfway) => Box::new(half().chain(Loss(Duration::ZERO))),
                (_, Fate::FreezesHalfway) => Box::new(half().chain(Loss(100 * STALL_DEADLINE))),
                _ => Box::new(half().chain(&b"\""[..])),
            })
        };
        (address, Server::start(listener, drop, answer))
    }

    /// From whom a machine has its assignment, if all the machines have this `fate`.
    fn supplier_of(name: &str, own: AssignmentId, is_heavy: bool, fate: Fate) -> String {
        let folder = tempfile::tempdir().unwrap();
        let credentials = Credentials::create(&folder.path().join("credentials")).unwrap();
        let (submitter, _server) = serve("submitter", Fate::Sound, &credentials);
        let mut directory = Directory { assignment: ISSUED, is_heavy, ..Directory::default() };
        let _servers = MACHINES.map(|name| {
            let (address, server) = serve(name, fate, &credentials);
            directory.roster.meet(&name.into(), Contact::new(address));
            server
        });
        // Only the patience with a senior can end the wait for one that is frozen.
        let client = Client::with_timeout(credentials, 100 * STALL_DEADLINE);
        let fetched: Option<String> = fetch(&client, &name.into(), own, submitter, &directory).unwrap();
        fetched.unwrap().trim_end().into()
    }

    #[test]
    fn only_a_heavy_first_assignment_comes_through_the_seniors() {
        let none = AssignmentId::default();
        let suppliers = MACHINES.map(|name| supplier_of(name, none, true, Fate::Sound));
        assert_eq!(suppliers, ["submitter", "submitter", "a", "b", "a"]);
        assert_eq!(supplier_of("c", none, true, Fate::GetsItLate), "a");
        assert_eq!(supplier_of("c", none, false, Fate::Sound), "submitter");
        assert_eq!(supplier_of("c", AssignmentId(1), true, Fate::Sound), "submitter");
        assert_eq!(supplier_of("newcomer", none, true, Fate::Sound), "submitter");
    }

    #[test]
    fn the_submitter_stands_in_for_a_senior_that_is_lost() {
        std::thread::scope(|scope| {
            for fate in [Fate::NeverGetsIt, Fate::IsLostAtOnce, Fate::IsLostHalfway, Fate::FreezesHalfway] {
                let supplier = move || supplier_of("c", AssignmentId::default(), true, fate);
                scope.spawn(move || assert_eq!(supplier(), "submitter", "{fate:?}"));
            }
        });
    }

    #[test]
    fn those_who_ask_at_once_share_a_text_of_the_assignment_in_force() -> io::Result<()> {
        let (shared, [old, new]) = (SharedText::new(), [1, 2].map(|it| Some(Arc::new(it))));
        let crowd = Vec::from_iter((0..30).map(|_| shared.answer(old.clone())));
        assert_eq!(lock(&shared.0).strong_count(), 30);
        assert_eq!(io::read_to_string(shared.answer(new)?)?, "2");
        assert_eq!(io::read_to_string(shared.answer(None)?)?, "null");
        for answer in crowd {
            assert_eq!(io::read_to_string(answer?)?, "1");
        }
        assert_eq!(lock(&shared.0).strong_count(), 0, "a text outlasts its readers");
        Ok(())
    }
}
