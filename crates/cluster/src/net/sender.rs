//! Sending messages. Only the newest to each receiver matters, and the caller never waits for any.
//!
//! Each message is acknowledged, so a connection that the network has swallowed is soon noticed and dialled again.
//! The next one uses small packets. So a host that loses only large ones still hears and is heard, and is blamed by its
//! nodes' links. As the coordinator it would otherwise miss all healthy machines, which still heard its short directives.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use stratum_base::timeouts::{HEARTBEAT, RECONNECT};
use stratum_protocol::Time;
use stratum_wire::{Credentials, Link};

use super::repeats::Repeats;
use super::{Caller, Message};
use crate::process::background;

/// A process's outgoing connections.
#[derive(Debug)]
pub struct Sender {
    credentials: Credentials,
    greeting: Arc<[u8]>,
    queues: HashMap<SocketAddr, Queue>,
}

#[derive(Debug)]
struct Queue {
    messages: mpsc::Sender<Arc<Message>>,
    last: Option<(Time, Arc<Message>)>,
}

impl Sender {
    /// For messages from `caller`.
    pub fn new(credentials: Credentials, caller: &Caller) -> Self {
        let greeting = serde_json::to_vec(&Some(caller)).expect("plain data").into();
        Self { credentials, greeting, queues: HashMap::new() }
    }

    /// Hangs up on receivers that are no longer written to.
    pub fn sweep(&mut self, now: Time) {
        self.queues.retain(|_, queue| queue.last.as_ref().is_some_and(|(sent, _)| now < *sent + RECONNECT));
    }

    /// Sends `message` if it differs from the last to this receiver, or if a heartbeat is due.
    pub fn publish(&mut self, now: Time, to: SocketAddr, message: Message) {
        let queue = self.queues.entry(to).or_insert_with(|| {
            let (messages, queued) = mpsc::channel();
            let (credentials, greeting) = (self.credentials.clone(), self.greeting.clone());
            background("sender", move || {
                deliver(&queued, |is_trusted| {
                    let connect = if is_trusted { Link::connect } else { Link::connect_in_small_packets };
                    connect(to, &credentials, &greeting, RECONNECT)
                })
            });
            Queue { messages, last: None }
        });
        if queue.last.as_ref().is_none_or(|(sent, last)| now >= *sent + HEARTBEAT || **last != message) {
            let _ = queue.messages.send(queue.last.insert((now, Arc::new(message))).1.clone());
        }
    }
}

fn deliver(queued: &Receiver<Arc<Message>>, dial: impl Fn(bool) -> io::Result<Link>) {
    let (mut link, mut next, mut is_trusted) = (None, queued.recv().ok(), true);
    while let Some(mut message) = next {
        let mut send = |(link, mut repeats): (Link, Repeats)| {
            message = queued.try_iter().last().unwrap_or_else(|| message.clone());
            let bytes = repeats.encode(Message::clone(&message));
            link.send(0, &bytes).and_then(|()| link.recv(0)).is_ok().then_some((link, repeats))
        };
        link = link.and_then(&mut send).or_else(|| {
            let dialled = dial(is_trusted);
            // A receiver that does not listen yet says nothing about the network.
            is_trusted &= dialled.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
            send((dialled.ok()?, Repeats::default()))
        });
        next = queued.try_iter().last().or_else(|| queued.recv().ok());
    }
}
