//! A process's one port: it takes in letters, and answers queries.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use stratum_base::lock;
use stratum_protocol::{Machine, SILENCE};
use stratum_wire::{Link, Listener};

use super::{Answer, Caller, Letter, Query, Role, query};
use crate::process::{TICK, background};

/// No letter is longer.
const MOST_LETTER_BYTES: usize = 64 << 20;

/// What arrives.
#[derive(Debug)]
pub enum Mail {
    /// A letter. Each caller's come in the order sent, though some may be left out.
    Letter(Arc<Caller>, Box<Letter>),
    /// The caller's link has closed, and no newer one has taken its place.
    Closed(Arc<Caller>),
}

/// The port is served until this is dropped.
#[derive(Debug)]
pub struct Open(Arc<AtomicBool>);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

struct Office<D, A> {
    deliver: D,
    answer: A,
    /// The number of each caller's newest link. Older links are no longer listened to.
    newest: Mutex<HashMap<(Role, Machine), u64>>,
}

/// Serves `listener` on threads of its own. `answer` may block.
pub fn open_office(
    listener: Listener,
    deliver: impl Fn(Mail) + Send + Sync + 'static,
    answer: impl Fn(Query) -> io::Result<Answer> + Send + Sync + 'static,
) -> Open {
    let office = Arc::new(Office { deliver, answer, newest: Mutex::default() });
    let open = Arc::new(AtomicBool::new(true));
    let still_open = open.clone();
    background("office", move || {
        for number in (0..).take_while(|_| still_open.load(Ordering::Relaxed)) {
            match listener.accept(TICK) {
                Ok(Some((link, greeting))) => office.clone().admit(link, &greeting, number),
                Ok(None) => {}
                Err(_) => std::thread::sleep(TICK),
            }
        }
    });
    Open(open)
}

impl<D, A> Office<D, A>
where
    D: Fn(Mail) + Send + Sync + 'static,
    A: Fn(Query) -> io::Result<Answer> + Send + Sync + 'static,
{
    fn admit(self: Arc<Self>, link: Link, greeting: &[u8], number: u64) {
        match serde_json::from_slice::<Option<Caller>>(greeting) {
            Ok(Some(mut caller)) => {
                if let (true, Ok(from)) = (caller.contact.address.ip().is_unspecified(), link.peer_addr()) {
                    caller.contact.address.set_ip(from.ip());
                }
                lock(&self.newest).insert((caller.role, caller.name.clone()), number);
                background("letters", move || self.read_letters(&link, Arc::new(caller), number));
            }
            Ok(None) => drop(background("queries", move || query::serve(&link, &self.answer))),
            Err(_) => {}
        }
    }

    fn read_letters(&self, link: &Link, caller: Arc<Caller>, number: u64) {
        let key = (caller.role, caller.name.clone());
        let read =
            || -> io::Result<Letter> { Ok(serde_json::from_slice(&link.recv_vec(MOST_LETTER_BYTES)?.1)?) };
        let _ = link.set_timeout(Some(2 * SILENCE));
        loop {
            let letter = read();
            let mut newest = lock(&self.newest);
            match letter {
                _ if newest.get(&key) != Some(&number) => return,
                Ok(letter) => (self.deliver)(Mail::Letter(caller.clone(), Box::new(letter))),
                Err(_) => {
                    newest.remove(&key);
                    return (self.deliver)(Mail::Closed(caller));
                }
            }
        }
    }
}
