//! Keeps one machine's agent alive: a dead one is started again, and one that stays frozen for as long as the run
//! waits for a machine is killed first.
//!
//! It passes a notice on to the agent, and to any that it has to start before the notice runs out.
//!
//! An agent leads a process group with its nodes, its etcd member and its coordinator, and they go together.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{self as unix, Pid, Resource, Signal, WaitOptions};
use stratum_base::BadInput;
use stratum_base::timeouts::{HEARTBEAT, POLL};
use stratum_cluster::arithmetic::{Arithmetic, due_check};
use stratum_cluster::assignment::{ASSIGNMENT_FILE, Assignment};
use stratum_cluster::disk::store_at;
use stratum_cluster::process::{CAP_BYTES, Clock, Exit, Output, Process, gather, itself, limit_self};
use stratum_cluster::slurm::{RESTARTING, is_left_over, watch_for_successor};
use stratum_protocol::Time;
use stratum_wire::Credentials;

use crate::Options;
pub use crate::notice::Ending;
use crate::notice::{SIGNALLED, Term};

const EXIT_CODE_OF_BAD_INPUT: i32 = BadInput::EXIT_CODE as i32;

/// What an agent says when it goes before its notice has served its purpose.
pub(crate) fn unfinished_hand_over(dir: &Path) -> String {
    format!("could not hand all over, so {} may have copies that the run needs", dir.display())
}

/// Runs agents one after another until it is told to end, one is dismissed, or one finds its options wrong.
pub fn supervise(options: &Options, ending: Ending, note: &dyn Fn(String)) -> Result<()> {
    // The agent's orphans then become ours, so we can wait until the last is gone.
    unix::set_child_subreaper(Some(unix::getpid()))?;
    // An emulated machine's supervisor is a thread of the submitter.
    if !options.emulated {
        limit_self(Resource::Data, Some(CAP_BYTES))?;
    }
    let mut last_complaint = String::new();
    let (mut term, mut clock) = (Term::new(options, ending), Clock::default());
    let successor = options.run_folder().map(watch_for_successor);
    let has_successor = || successor.as_ref().is_some_and(|it| it.load(Ordering::Relaxed));
    while let Some(exit) = one_life(options, &mut term, &mut clock, &has_successor, note)? {
        match exit.code {
            Some(0) => return Ok(()),
            Some(EXIT_CODE_OF_BAD_INPUT) => return Err(BadInput(format!("the agent {}", exit.how)).into()),
            // A new agent would take the name, and the mirror, from that of the present job.
            _ if options.run_folder().is_some_and(|folder| is_left_over(&folder)) => break,
            _ if exit.killed || exit.how == last_complaint => {}
            _ => note(format!("the agent in {} {}; {RESTARTING}", options.dir.display(), exit.how)),
        }
        last_complaint = exit.how;
        std::thread::sleep(HEARTBEAT);
    }
    if term.left(clock.now()).is_some() && options.mirror.is_none() {
        note(format!("the agent {}", unfinished_hand_over(&options.dir)));
    }
    Ok(())
}

/// How the agent ended, or `None` if we were told to stop or another Slurm job has the run.
fn one_life(
    options: &Options,
    term: &mut Term,
    clock: &mut Clock,
    has_successor: &dyn Fn() -> bool,
    note: &dyn Fn(String),
) -> Result<Option<Exit>> {
    // With a mirror, a notice is only for the sake of nodes that run.
    let is_pointless = |left: Option<Duration>| options.mirror.is_some() && left.is_some();
    if term.is_over(clock.now()) || is_pointless(term.left(clock.now())) {
        return Ok(None);
    }
    let refusal_to_train = if options.emulated { None } else { check_arithmetic(options)? };
    let options = &Options { refusal_to_train, ..options.clone() };
    options
        .refusal_to_train
        .iter()
        .for_each(|why| note(format!("{why}. The agent only serves its saved epochs")));
    let mut command = itself();
    command.args(["agent", "--supervised", &serde_json::to_string(options)?]).process_group(0);
    let (sender, outputs) = mpsc::channel();
    let agent = match Process::spawn(command, None, move |output| drop(sender.send(output))) {
        Ok(agent) => agent,
        Err(error) => {
            return Ok(Some(Exit { code: None, killed: false, how: format!("could not start: {error}") }));
        }
    };
    // Before its first sign of life an agent may have to restore checkpoints, which takes any time.
    let (mut deadline, mut knows_of_notice) = (Time::MAX, false);
    let exit = 'life: loop {
        for output in gather(&outputs) {
            match output {
                Output::Line(line) if line == SIGNALLED => term.on_signal(clock.now()),
                Output::Line(line) => match line.parse() {
                    Ok(seconds) => deadline = clock.now() + Duration::from_secs(seconds),
                    Err(_) => note(line),
                },
                Output::Exit(exit) => break 'life Some(exit),
            }
        }
        let left = term.left(clock.now());
        if let Some(left) = left
            && !std::mem::replace(&mut knows_of_notice, true)
        {
            note(format!("the agent has notice, and ends within {:.0} s", left.as_secs_f64()));
            // A signal would be the agent's second, if the first went to all of the machine's processes.
            agent.tell(&left.as_secs_f64());
        }
        if term.is_over(clock.now()) || has_successor() || (deadline == Time::MAX && is_pointless(left)) {
            break None;
        } else if clock.now() >= deadline {
            break Some(Exit { code: None, killed: true, how: "froze".into() });
        }
    };
    end_group(agent);
    Ok(exit)
}

/// Says so if an agent would train the run on its disk under other arithmetic. It fails if that has nothing to serve either.
fn check_arithmetic(options: &Options) -> Result<Option<String>> {
    // The agent itself says what is wrong with its options.
    let Ok(credentials) = Credentials::load(&options.credentials) else { return Ok(None) };
    let store = store_at(options.dir.join(credentials.id()));
    let Ok(assignment) = store.load::<Assignment>(ASSIGNMENT_FILE) else { return Ok(None) };
    let Some((_, training)) = due_check(&assignment) else { return Ok(None) };
    let latest = store.survey(0).commit_log.latest().cloned();
    if latest.as_ref().is_some_and(|latest| latest.ends(&training)) {
        return Ok(None);
    }
    let subject = &assignment.standing().subject;
    match Arithmetic::of(subject).require_same(subject, &store.0.root) {
        Err(why) if latest.is_some() => Ok(Some(why.to_string())),
        outcome => outcome.map(|()| None),
    }
}

fn end_group(agent: Process) {
    let Some(group) = Pid::from_raw(agent.pid() as i32) else { return };
    let _ = unix::kill_process_group(group, Signal::KILL);
    agent.end();
    while let Ok(reaped) = unix::waitpgid(group, WaitOptions::NOHANG) {
        if reaped.is_none() {
            std::thread::sleep(POLL / 10);
        }
    }
}
