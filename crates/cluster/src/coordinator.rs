//! The coordinator's process. The elected agent starts it, briefs it on stdin, and kills it when its lease ends.

use std::collections::BTreeMap;
use std::io::{BufRead, stdin};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::{self, Sender};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_protocol::coordinator::{Answer, Request};
use stratum_protocol::{Coordinator, Machine, Order};
use stratum_wire::{Credentials, Listener};

use crate::etcd::{Etcd, Target, carry_out};
use crate::net::{Caller, Contact, Letter, Mail, Post, Role, open_office, secured};
use crate::process::{Clock, Pulse, background, exit_on_panic, gather};

/// The first line of a coordinator's stdin.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Briefing {
    pub order: Order,
    pub machine: Machine,
    /// The value of etcd's `leader` key, for as long as this coordinator may claim generations.
    pub mandate: String,
    pub credentials: PathBuf,
    pub bind: SocketAddr,
    pub address: SocketAddr,
}

/// Every later line: where the agents and etcd are now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Directions {
    pub agents: BTreeMap<Machine, Contact>,
    pub etcd: Target,
}

enum Input {
    Mail(Mail),
    Directions(Directions),
    Answer(Answer),
    Dismissed,
}

/// Coordinates until stdin closes, or it wakes from a long pause.
pub fn run() -> Result<()> {
    exit_on_panic();
    let (briefing, mut directions): (Briefing, Directions) =
        read_line().zip(read_line()).context("no briefing on stdin")?;
    let security = secured(&Credentials::load(&briefing.credentials)?);
    let (sender, inputs) = mpsc::channel();
    let (mail, agent) = (sender.clone(), sender.clone());
    let listener = Listener::bind(briefing.bind, security.clone())?;
    let no_queries = |_| Err(std::io::ErrorKind::Unsupported.into());
    let _office = open_office(listener, move |letter| drop(mail.send(Input::Mail(letter))), no_queries);
    background("directions", move || {
        let lines = std::iter::from_fn(read_line).map(Input::Directions);
        lines.chain([Input::Dismissed]).for_each(|input| drop(agent.send(input)));
    });
    let transactions = transact(briefing.mandate, sender);
    let caller = Caller {
        role: Role::Coordinator,
        name: briefing.machine.clone(),
        contact: Contact::new(briefing.address),
    };
    let (mut post, mut clock, mut pulse) = (Post::new(security, &caller), Clock::new(), Pulse::default());
    let mut coordinator = Coordinator::new(clock.now(), briefing.machine, briefing.order, fastrand::u32(..));
    while let Some(now) = clock.now_unless_overslept() {
        if let Some(request) = coordinator.decide(now) {
            let _ = transactions.send((directions.etcd.clone(), request));
        }
        for (machine, &contact) in &directions.agents {
            post.publish(now, contact, Letter::Directive(coordinator.directive(machine)));
        }
        post.sweep(now);
        pulse.beat(now)?;
        for input in gather(&inputs) {
            match input {
                Input::Mail(Mail::Letter(from, letter)) => {
                    if let Letter::Report(report) = *letter {
                        coordinator.hear(clock.now(), &from.name, report);
                    }
                }
                Input::Mail(Mail::Closed(from)) => coordinator.lose(clock.now(), &from.name),
                Input::Directions(new) => directions = new,
                Input::Answer(answer) => coordinator.answer(clock.now(), answer),
                Input::Dismissed => return Ok(()),
            }
        }
    }
    Ok(())
}

fn read_line<T: DeserializeOwned>() -> Option<T> {
    serde_json::from_str(&stdin().lock().lines().next()?.ok()?).ok()
}

/// Starts the thread that talks to etcd, so that a slow etcd never silences the coordinator.
fn transact(mandate: String, answers: Sender<Input>) -> Sender<(Target, Request)> {
    let (sender, requests) = mpsc::channel::<(Target, Request)>();
    background("etcd", move || {
        let mut etcd: Option<Etcd> = None;
        for (target, request) in requests {
            etcd = etcd.filter(|etcd| *etcd.target() == target).or_else(|| Etcd::new(target).ok());
            let answer =
                etcd.as_mut().map_or(Answer::Unavailable, |etcd| carry_out(etcd, &mandate, &request));
            let _ = answers.send(Input::Answer(answer));
        }
    });
    sender
}
