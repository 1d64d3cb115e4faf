//! Founds a new etcd when the old one had shrunk so far that one emptied disk has ended it.
//!
//! As under `--new-etcd`, the coordinator then finds the saved epochs on the machines' disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use stratum_base::lock;
use stratum_base::timeouts::RECONNECT;
use stratum_cluster::assignment::{Assignment, Cluster};
use stratum_cluster::net::{Directory, Query};
use stratum_cluster::process::background;
use stratum_protocol::etcd_members::{MemberStatus, refounder};
use stratum_protocol::{Goal, Machine};

use crate::Input;
use crate::context::AgentContext;

/// Keeps looking, on a thread of its own.
pub fn watch(context: Arc<AgentContext>, inputs: Sender<Input>) {
    background("refounding", move || {
        loop {
            std::thread::sleep(RECONNECT);
            if let Some(ours) = context.assignment()
                && let Some(next) = with_new_etcd(&context, &ours)
                && inputs.send(Input::Refounded(ours.spec.id, next.into())).is_err()
            {
                return;
            }
        }
    });
}

/// The assignment that follows `ours`, if it falls to this machine to found an etcd. Others join that as learners.
fn with_new_etcd(context: &AgentContext, ours: &Assignment) -> Option<Assignment> {
    let own = context.member_status();
    let is_lasting = ours.subject.job.cluster.launcher.outlives_the_command() && ours.resumes.is_none();
    if !(own.lacks_etcd && is_lasting && matches!(ours.spec.goal, Goal::Train(_))) {
        return None;
    }
    // Only then is it worth asking everyone.
    ask(context, own.indispensable().iter()).values().find(|it| it.member.is_empty)?;
    let mut roster = lock(&context.roster).clone();
    let mut answers = BTreeMap::<Machine, MemberStatus>::from([(context.name.clone(), own)]);
    for (machine, directory) in ask(context, roster.contacts().keys()) {
        roster.merge(directory.roster.contacts());
        answers.insert(machine, (directory.assignment == ours.spec.id).then_some(directory.member)?);
    }
    refounder(&answers).filter(|&it| *it == context.name)?;
    let spec = ours.spec.with_new_etcd(
        roster.contacts().keys(),
        |it| answers.contains_key(it),
        fastrand::u64(..),
    )?;
    let founders = vec![(context.name.clone(), context.etcd.folder_id(), context.etcd.addresses())];
    Some(Assignment { etcd: Some(Cluster { id: spec.id, founders }), spec, ..ours.clone() })
}

/// Asks all at once, as those that are gone take long to fail.
fn ask<'a>(
    context: &AgentContext,
    machines: impl Iterator<Item = &'a Machine>,
) -> BTreeMap<Machine, Directory> {
    let answer = |machine: &Machine| {
        let address = context.address_of(Some(machine)).ok()?;
        Some((machine.clone(), context.client.json(address, &Query::Directory.to(machine)).ok()?))
    };
    std::thread::scope(|scope| {
        let asked = Vec::from_iter(machines.map(|machine| scope.spawn(move || answer(machine))));
        asked.into_iter().filter_map(|thread| thread.join().ok()?).collect()
    })
}
