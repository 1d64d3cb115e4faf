//! The coordinator's process, which the agent runs for as long as etcd says that it is the elected one.

use std::sync::mpsc::Sender;

use anyhow::{Context, Result, ensure};
use stratum_base::lock;
use stratum_base::timeouts::{HEARTBEAT, SILENCE};
use stratum_cluster::etcd::{Leader, Target};
use stratum_cluster::net::{Part, Reserved, Service, Started};
use stratum_cluster::process::{CAP_BYTES, Output, Process, ignore_sigterm, itself};
use stratum_job::{ClusterSpec, Launcher};
use stratum_protocol::{AssignmentId, Machine, Time};

use crate::Input;
use crate::context::AgentContext;
use crate::coordinator::Briefing;

pub struct CoordinatorProcess {
    port: Reserved,
    inputs: Sender<Input>,
    running: Option<Running>,
    /// How many have been started, and when the next may be.
    serial: u64,
    not_before: Time,
}

struct Running {
    process: Process,
    assignment: AssignmentId,
    /// The key that guards its writes. Under any other, even of this agent, etcd refuses them all.
    leader: Leader,
    etcd: Target,
    heard: Time,
}

impl CoordinatorProcess {
    pub fn new(port: Reserved, inputs: Sender<Input>) -> Self {
        Self { port, inputs, running: None, serial: 0, not_before: Time::ZERO }
    }

    /// Takes in the output of the coordinator with this serial number. Fails if that has ended by its own fault.
    pub fn take(&mut self, now: Time, context: &AgentContext, serial: u64, output: Output) -> Result<()> {
        match output {
            _ if serial != self.serial => {}
            Output::Line(_) => self.running.iter_mut().for_each(|running| running.heard = now),
            Output::Exit(exit) => {
                let has_died = self.running.take().is_some();
                context.etcd.state().has_coordinator_died |= has_died;
                ensure!(!has_died || exit.killed, "the coordinator {}", exit.how)
            }
        }
        Ok(())
    }

    /// Starts or ends the process, as the election wants. One that is frozen holds nothing worth waiting for.
    pub fn keep(&mut self, now: Time, context: &AgentContext, leader: Option<&Leader>) -> Result<()> {
        let leader = leader
            .filter(|it| (&it.machine, it.coordinator.started) == (&context.name, context.contact.started));
        let (Some(leader), Some(assignment), Some(etcd)) =
            (leader, context.assignment(), context.etcd.target())
        else {
            self.running = None;
            return Ok(());
        };
        self.running.take_if(|running| {
            running.assignment != assignment.spec.id
                || running.leader != *leader
                || now >= running.heard + SILENCE
        });
        match &mut self.running {
            Some(running) if running.etcd != etcd => {
                running.process.tell(&etcd);
                running.etcd = etcd;
            }
            None if now >= self.not_before => {
                (self.serial, self.not_before) = (self.serial + 1, now + HEARTBEAT);
                let (inputs, serial, mut command) = (self.inputs.clone(), self.serial, itself());
                ignore_sigterm(command.arg("coordinator"));
                let on_output = move |output| drop(inputs.send(Input::Coordinator(serial, output)));
                let process = Process::spawn(command, Some(CAP_BYTES), on_output)
                    .context("cannot start the coordinator")?;
                let (mut spec, credentials) = (assignment.spec.clone(), context.credentials.dir().into());
                // Machines that have joined since the assignment may hold epochs too.
                let cluster = &assignment.subject.job.cluster;
                let is_new = |it: &Machine| {
                    may_join(cluster, it) && !spec.machines.contains(it) && !spec.others.contains(it)
                };
                let roster = lock(&context.roster).clone();
                let joined = Vec::from_iter(roster.contacts().keys().filter(|it| is_new(it)).cloned());
                spec.others.extend(joined);
                spec.newcomers =
                    roster.contacts().keys().filter(|it| !roster.has_served(it)).cloned().collect();
                process.tell(&Briefing { spec, leader: leader.clone(), credentials, bind: self.port.bind });
                process.tell(&etcd);
                let (assignment, leader) = (assignment.spec.id, leader.clone());
                self.running = Some(Running { process, assignment, leader, etcd, heard: now });
            }
            _ => {}
        }
        Ok(())
    }

    pub fn process(&self) -> Option<Started> {
        let (part, address) = (Part::Service(Service::Coordinator), self.port.address);
        self.running.as_ref().map(|running| Started { part, pid: running.process.pid(), address })
    }
}

/// Whether a `machine` of the roster can have joined a run on `cluster` since its assignment.
///
/// None joins a batch job, and Ray starts only so many. The roster may have further names from an earlier job.
fn may_join(cluster: &ClusterSpec, machine: &Machine) -> bool {
    let number = machine.as_str().strip_prefix('m').and_then(|it| it.parse::<usize>().ok());
    match cluster.launcher {
        Launcher::Ray => number.is_none_or(|it| it < cluster.machine_count() + cluster.spares as usize),
        launcher => launcher.outlives_the_command(),
    }
}

#[test]
fn no_machine_joins_that_ray_is_not_asked_for() {
    let joining = |launcher| {
        let cluster = ClusterSpec { launcher, machines: Some(2), spares: 1, ..ClusterSpec::default() };
        ["m2", "m3"].map(|name| may_join(&cluster, &name.into()))
    };
    let launchers = [Launcher::Ray, Launcher::Manual, Launcher::Slurm];
    assert_eq!(launchers.map(joining), [[true, false], [true; 2], [false; 2]]);
}
