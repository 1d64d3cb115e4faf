//! Sending letters. Only the newest to each receiver matters, and the sender never waits for any.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use stratum_protocol::{HEARTBEAT, SILENCE, Time};
use stratum_wire::{Link, Security};

use super::{Caller, Contact, Letter};
use crate::process::background;

/// Beyond this, a fresh dial finds a healed network sooner than TCP's backed-off retries would.
const REDIAL_AFTER: Duration = Duration::from_secs(5);

/// A process's outgoing links.
#[derive(Debug)]
pub struct Post {
    security: Security,
    greeting: Arc<[u8]>,
    /// A receiver that restarts at the same address has a new contact, and so is dialled at once.
    lines: HashMap<Contact, Line>,
}

#[derive(Debug)]
struct Line {
    letters: Sender<Arc<Letter>>,
    last: Option<(Time, Arc<Letter>)>,
}

impl Post {
    /// Letters from `caller`.
    pub fn new(security: Security, caller: &Caller) -> Self {
        let greeting = serde_json::to_vec(&Some(caller)).expect("plain data").into();
        Self { security, greeting, lines: HashMap::new() }
    }

    /// Hangs up on receivers that are no longer written to.
    pub fn sweep(&mut self, now: Time) {
        self.lines.retain(|_, line| line.last.as_ref().is_some_and(|(sent, _)| now < *sent + SILENCE));
    }

    /// Sends `letter` if it differs from the last to this receiver, or if a heartbeat is due.
    pub fn publish(&mut self, now: Time, to: Contact, letter: Letter) {
        let line = self.lines.entry(to).or_insert_with(|| {
            let (letters, queue) = mpsc::channel();
            let (security, greeting) = (self.security.clone(), self.greeting.clone());
            background("post", move || deliver(&queue, || dial(to.address, &security, &greeting)));
            Line { letters, last: None }
        });
        if line.last.as_ref().is_none_or(|(sent, last)| now >= *sent + HEARTBEAT || **last != letter) {
            let _ = line.letters.send(line.last.insert((now, Arc::new(letter))).1.clone());
        }
    }
}

fn dial(address: SocketAddr, security: &Security, greeting: &[u8]) -> io::Result<Link> {
    let link = Link::connect(address, security, greeting, REDIAL_AFTER)?;
    link.set_timeout(Some(SILENCE))?;
    link.set_delivery_timeout(REDIAL_AFTER)?;
    Ok(link)
}

fn deliver(queue: &Receiver<Arc<Letter>>, dial: impl Fn() -> io::Result<Link>) {
    let mut link: Option<Link> = None;
    while let Ok(mut letter) = queue.recv() {
        let mut send = |link: &Link| {
            letter = queue.try_iter().last().unwrap_or_else(|| letter.clone());
            link.send(0, &serde_json::to_vec(&*letter).expect("plain data")).is_ok()
        };
        link = link.filter(&mut send);
        if link.is_none() {
            link = dial().ok().filter(send);
        }
        if link.is_none() {
            // What piled up behind a failed dial is stale, and the next heartbeat is near.
            queue.try_iter().for_each(drop);
        }
    }
}
