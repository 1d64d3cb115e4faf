//! A process's one port: it takes in messages, and answers queries.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use stratum_base::lock;
use stratum_base::timeouts::{POLL, STALL_DEADLINE};
use stratum_wire::{Link, Listener};

use super::repeats::Repeats;
use super::turns::Turns;
use super::{Answer, Caller, Contact, Message, Query, query};
use crate::process::background;

/// No message is longer.
const MOST_MESSAGE_BYTES: usize = 64 << 20;

/// A message and its sender. Each caller's come in the order sent, though some may be left out.
pub type Received = (Arc<Caller>, Box<Message>);

/// The port is served until this is dropped.
#[derive(Debug)]
pub struct Server(Arc<AtomicBool>);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

struct Handlers<D, A> {
    deliver: D,
    answer: A,
    turns: Turns,
    /// The number of each caller's newest connection. Older ones are no longer listened to.
    newest: Mutex<HashMap<Contact, u64>>,
}

impl Server {
    /// Serves `listener` on threads of its own. `answer` may block.
    pub fn start(
        listener: Listener,
        deliver: impl Fn(Received) + Send + Sync + 'static,
        answer: impl Fn(Query) -> io::Result<Answer> + Send + Sync + 'static,
    ) -> Self {
        let handlers =
            Arc::new(Handlers { deliver, answer, turns: Turns::default(), newest: Mutex::default() });
        let is_open = Arc::new(AtomicBool::new(true));
        let server = Self(is_open.clone());
        background("server", move || {
            for number in (0..).take_while(|_| is_open.load(Ordering::Relaxed)) {
                match listener.accept(POLL) {
                    Ok(Some((link, greeting))) => handlers.clone().admit(link, &greeting, number),
                    Ok(None) => {}
                    Err(_) => std::thread::sleep(POLL),
                }
            }
        });
        server
    }
}

impl<D, A> Handlers<D, A>
where
    D: Fn(Received) + Send + Sync + 'static,
    A: Fn(Query) -> io::Result<Answer> + Send + Sync + 'static,
{
    fn admit(self: Arc<Self>, link: Link, greeting: &[u8], number: u64) {
        match serde_json::from_slice::<Option<Caller>>(greeting) {
            Ok(Some(mut caller)) => {
                if let (true, Ok(from)) = (caller.contact.address.ip().is_unspecified(), link.peer_addr()) {
                    caller.contact.address.set_ip(from.ip().to_canonical());
                }
                lock(&self.newest).insert(caller.contact, number);
                background("receiver", move || self.receive(&link, Arc::new(caller), number));
            }
            Ok(None) => drop(background("queries", move || query::serve(&link, &self.turns, &self.answer))),
            Err(_) => {}
        }
    }

    fn receive(&self, link: &Link, caller: Arc<Caller>, number: u64) {
        let mut repeats = Repeats::default();
        let mut read = || -> io::Result<Message> {
            let message = repeats.decode(&link.recv(MOST_MESSAGE_BYTES)?.1)?;
            link.send(0, &[]).map(|()| message)
        };
        link.set_timeout(STALL_DEADLINE);
        loop {
            let message = read();
            let mut newest = lock(&self.newest);
            match message {
                _ if newest.get(&caller.contact) != Some(&number) => return,
                Ok(message) => (self.deliver)((caller.clone(), Box::new(message))),
                Err(_) => {
                    newest.remove(&caller.contact);
                    return;
                }
            }
        }
    }
}
