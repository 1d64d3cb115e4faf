//! An agent that is new to a run learns of it before it speaks: which network the job names, and whether its name is free.
//!
//! If either makes it another, it files that and ends, and its supervisor starts the agent that it should have been.

use std::net::SocketAddr;

use stratum_base::{BadInput, lock, say};
use stratum_cluster::net::{Directory, Query, Roster, host_in, own_ip};
use stratum_job::Network;

use crate::context::{AgentContext, INTERFACE_FILE, NAME_FILE, ROSTER_FILE};

/// Whether the agent's name and address may still change.
pub fn is_new(context: &AgentContext) -> bool {
    !context.options.emulated && context.assignment().is_none()
}

/// The network that the job names, as far as this agent knows.
pub fn jobs_interface(context: &AgentContext) -> Option<Network> {
    match context.assignment() {
        Some(assignment) => assignment.subject.job.cluster.interface.clone(),
        None => context.store.load(INTERFACE_FILE).ok(),
    }
}

/// Returns only if the agent can stay as it is. Others know of it already if it `has_spoken`.
pub fn fit_in(context: &AgentContext, directory: &Directory, has_spoken: bool) {
    let AgentContext { options, name, contact, store, .. } = context;
    let is_told = options.advertise.is_some() || options.interface.is_some();
    if let Some(network) = directory.interface.as_ref().filter(|_| !is_told) {
        let ip = own_ip(Some(network), [host_in(&options.join).into()]).unwrap_or_else(|error| {
            say(format_args!("error: {error:#}"));
            std::process::exit(BadInput::EXIT_CODE.into())
        });
        let is_filed =
            jobs_interface(context).as_ref() == Some(network) || store.save(INTERFACE_FILE, network).is_ok();
        if is_filed && ip != contact.address.ip() {
            start_again(context, format!("the job's `interface` is {network}, so the machine moves to {ip}"));
        }
    }
    // A scheduler gives a lost host's name to another, which is not to wait for that host's silence.
    if options.name.is_some() && !has_spoken {
        return;
    }
    let Some(address) = namesake(context, &directory.roster, has_spoken) else { return };
    if options.name.is_some() {
        static TOLD: std::sync::Once = std::sync::Once::new();
        return TOLD.call_once(|| {
            println!("machine {name}: the process at {address} has this name too; give each its own --name")
        });
    }
    let unique = format!("{name}-{}", contact.address.ip()).replace(':', "-");
    if store.save(NAME_FILE, &unique).is_ok() {
        start_again(
            context,
            format!("the machine at {address} is called {name}, so this one becomes {unique}"),
        );
    }
}

/// An agent on another host that answers to this one's name, and keeps it. Machines made from one image share a host name.
fn namesake(context: &AgentContext, roster: &Roster, has_spoken: bool) -> Option<SocketAddr> {
    let (name, own) = (&context.name, context.contact.address);
    let other = Some(roster.contacts().get(name)?.address).filter(|it| it.ip() != own.ip())?;
    let theirs: Directory = context.fetcher.json(other, &Query::Directory.to(name)).ok()?;
    // This agent listens on all of its host's addresses, so it may have called itself at an earlier one.
    let is_itself =
        theirs.roster.contacts().get(name).is_some_and(|it| it.started == context.contact.started)
            && other.port() == own.port();
    (!is_itself && (!has_spoken || theirs.assignment > Default::default() || other < own)).then_some(other)
}

fn start_again(context: &AgentContext, why: String) -> ! {
    let _alone = lock(&context.saving);
    // It has this agent's old name and address, and would pass them on.
    _ = context.store.save(ROSTER_FILE, &Roster::default());
    say(why);
    std::process::exit(1)
}
