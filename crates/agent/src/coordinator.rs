//! The coordinator's process. The elected agent starts it, briefs it on stdin, and kills it when it is deposed.

use std::collections::BTreeMap;
use std::io::{BufRead, stdin};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_cluster::etcd::{Etcd, Leader, Target, carry_out};
use stratum_cluster::net::{Caller, Contact, Message, Received, Reserved, Sender, Server};
use stratum_cluster::process::{Clock, Keepalive, background, exit_on_panic, gather};
use stratum_protocol::coordinator::{Answer, FencingToken, Request};
use stratum_protocol::{Coordinator, RunSpec};
use stratum_wire::{Credentials, Listener};

/// The first line of a coordinator's stdin. Every later line is a [`Target`], which says where etcd is now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Briefing {
    pub spec: RunSpec,
    /// The value of etcd's `leader` key, for as long as this coordinator may decide anything.
    pub leader: Leader,
    pub credentials: PathBuf,
    pub bind: SocketAddr,
}

enum Input {
    Message(Received),
    Etcd(Target),
    Answer(Answer),
    Dismissed,
}

/// Coordinates until stdin closes.
pub fn run() -> Result<()> {
    exit_on_panic();
    let (Briefing { spec, leader, credentials, bind }, mut etcd) =
        read_line().zip(read_line::<Target>()).context("no briefing on stdin")?;
    let credentials = Credentials::load(&credentials)?;
    let (input, inputs) = mpsc::channel();
    let (from_agents, from_stdin) = (input.clone(), input.clone());
    let deliver = move |message| drop(from_agents.send(Input::Message(message)));
    let no_queries = |_| Err(std::io::ErrorKind::Unsupported.into());
    let _server =
        Server::start(Listener::on(Reserved::borrow(bind)?, credentials.clone())?, deliver, no_queries);
    background("stdin", move || {
        let lines = std::iter::from_fn(read_line).map(Input::Etcd);
        lines.chain([Input::Dismissed]).for_each(|line| drop(from_stdin.send(line)));
    });
    let caller = Caller { name: leader.machine.clone(), contact: Contact::new(leader.coordinator.address) };
    let (mut sender, mut clock, mut keepalive) =
        (Sender::new(credentials, &caller), Clock::default(), Keepalive::default());
    let mut coordinator = Coordinator::new(clock.now(), caller.name, caller.contact.started, spec);
    let (transactions, mut agents) = (transact(leader, input), BTreeMap::new());
    loop {
        let now = clock.now();
        if let Some(request) = coordinator.decide(now) {
            let _ = transactions.send((etcd.clone(), request));
        }
        for (machine, directive) in coordinator.directives() {
            sender.publish(now, agents[machine], Message::Directive(directive));
        }
        sender.sweep(now);
        keepalive.beat(now, stratum_base::timeouts::SILENCE)?;
        for input in gather(&inputs) {
            match input {
                Input::Message((from, message)) => {
                    if let Message::Heartbeat(heartbeat) = *message {
                        agents.insert(from.name.clone(), from.contact.address);
                        coordinator.hear(clock.now(), &from.name, heartbeat);
                    }
                }
                Input::Etcd(target) => etcd = target,
                Input::Answer(answer) => coordinator.answer(clock.now(), answer),
                Input::Dismissed => return Ok(()),
            }
        }
    }
}

fn read_line<T: DeserializeOwned>() -> Option<T> {
    serde_json::from_str(&stdin().lock().lines().next()?.ok()?).ok()
}

/// Starts the thread that talks to etcd, so that a slow etcd never silences the coordinator.
fn transact(leader: Leader, answers: mpsc::Sender<Input>) -> mpsc::Sender<(Target, (FencingToken, Request))> {
    let (sender, requests) = mpsc::channel();
    background("etcd", move || {
        let mut client = None;
        for (target, (token, request)) in requests {
            let answer =
                Etcd::aim(&mut client, target).and_then(|etcd| carry_out(etcd, &leader, token, &request));
            let failure = |error: anyhow::Error| {
                if error.is::<ureq::Error>() { Answer::Unanswered } else { Answer::Failed }
            };
            let _ = answers.send(Input::Answer(answer.unwrap_or_else(failure)));
        }
    });
    sender
}
