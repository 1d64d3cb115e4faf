//! Under Slurm the command that writes the log is on one of the run's own machines, and cannot tell of that one's loss.
//! All of them see the run's folder, so another does, and logs the epochs that are saved meanwhile.

use std::path::Path;
use std::thread::JoinHandle;

use anyhow::{Result, ensure};
use stratum_archive::status::log_untold_stall;
use stratum_archive::{Place, record_of};
use stratum_base::lock;
use stratum_base::timeouts::{HEARTBEAT, OUT_OF_TOUCH, SCHEDULER_POLL, SILENCE};
use stratum_cluster::disk::store_at;
use stratum_cluster::events::{Event, Sign, add_witnessed, runs_well};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{PLACEMENT, RunFolder};
use stratum_job::Launcher;
use stratum_protocol::{Epoch, Machine, Time};

use crate::context::AgentContext;

/// The machines of so many slots look at each turn, as each asks all the others. One is the command's, and one may be lost
/// with it.
const WITNESSES: usize = 3;

/// Those may all be lost. So the next slot's looks at every second turn, the one after at every third, and so on.
fn is_called(slot: usize, turn: usize) -> bool {
    slot < WITNESSES || turn.is_multiple_of(slot + 2 - WITNESSES)
}

#[derive(Default)]
pub struct Witness {
    /// When to look, unless the command is heard first. `None` until it has shown that it keeps the log.
    due: Option<Time>,
    look: Option<JoinHandle<Result<()>>>,
    /// Likewise for its [`Sign`]s.
    sign_due: Option<Time>,
    signing: Option<JoinHandle<Result<()>>>,
    /// Logs epochs, apart so that it delays no stall.
    logging: Option<JoinHandle<Result<()>>>,
    /// The latest saved epoch at the last turn.
    saved_before: Option<Epoch>,
    /// How many turns it has had since the command was last heard.
    turns: usize,
    /// The latest saved epoch, and when it was first heard of.
    saved: Option<(Epoch, Time)>,
    /// Whether saving has begun again since the last look, so that the end of a stall is logged at once.
    has_news: bool,
}

impl Witness {
    /// The command has been heard. Unless it `has_log` for what this machine tells it, it may as well be silent.
    pub fn on_command(&mut self, now: Time, has_log: bool) {
        if has_log {
            (self.due, self.sign_due, self.turns) = (Some(now + SILENCE), Some(now + OUT_OF_TOUCH), 0);
        }
    }

    /// Shows a command that may only be cut off that the run goes on, if that is due.
    fn leave_sign(&mut self, now: Time, context: &AgentContext) {
        if self.sign_due.is_none_or(|due| now < due) || !is_over(&self.signing) {
            return;
        }
        self.sign_due = Some(now + HEARTBEAT);
        let run = Some(lock(&context.heartbeat)).filter(|it| runs_well(it)).and_then(|it| it.run.clone());
        if let Some((run, folder)) = run.zip(shared_folder(context))
            && run.placement.iter().take(WITNESSES).any(|it| *it == context.name)
        {
            let sign = Sign::new(context.name.clone(), run.placement.clone());
            let placed =
                (self.turns > 0).then(|| (lock(&context.heartbeat).assignment, sign.placement.clone()));
            self.signing = Some(background("witness", move || {
                sign.write(&folder)?;
                // A spare logs stalls only once the folder shows that it has a slot.
                let unfiled = placed.filter(|it| folder.read(PLACEMENT).ok().flatten().as_ref() != Some(it));
                unfiled.map_or(Ok(()), |it| folder.write_durably(PLACEMENT, &it))
            }));
        }
    }

    /// Whether to look now, with that epoch `saved`.
    fn takes_turn(&mut self, now: Time, saved: Option<Epoch>) -> bool {
        if let Some(epoch) = saved.filter(|&epoch| self.saved.is_none_or(|(last, _)| last != epoch)) {
            self.has_news |= self.saved.is_some_and(|(_, since)| now >= since + SILENCE);
            self.saved = Some((epoch, now));
        }
        // A look that began before the news is not awaited, as it cannot log the end of the stall.
        let takes_turn = (self.due.is_some_and(|due| now >= due) && is_over(&self.look))
            || (self.turns > 0 && self.has_news);
        if takes_turn {
            (self.due, self.turns, self.has_news) = (Some(now + SCHEDULER_POLL), self.turns + 1, false);
        }
        takes_turn
    }

    /// Looks for a stall or epochs to log, on other threads, if that is due.
    pub fn poll(&mut self, now: Time, context: &AgentContext) {
        self.leave_sign(now, context);
        let saved = lock(&context.heartbeat).saved;
        if !self.takes_turn(now, saved) {
            return;
        }
        let heartbeat = lock(&context.heartbeat).clone();
        let are_running = runs_well(&heartbeat);
        let slot =
            heartbeat.run.map_or(Some(0), |run| run.placement.iter().position(|it| *it == context.name));
        let is_called = slot.is_some_and(|slot| is_called(slot, self.turns));
        let has_saved = std::mem::replace(&mut self.saved_before, saved) < saved && self.turns > 1;
        if let Some(folder) = shared_folder(context).filter(|_| is_called) {
            if let Some(saved) = saved.filter(|_| is_over(&self.logging)) {
                let (folder, name, store) = (folder.clone(), context.name.clone(), context.dir.clone());
                let log = move || log_epochs(&folder, &name, &store, saved, has_saved && are_running);
                self.logging = Some(background("witness", log));
            }
            let (name, is_first) = (context.name.clone(), self.turns == 1);
            let look = move || log_untold_stall(&folder, &name, are_running, is_first);
            self.look = Some(background("witness", look));
        }
    }
}

fn is_over(thread: &Option<JoinHandle<Result<()>>>) -> bool {
    thread.as_ref().is_none_or(JoinHandle::is_finished)
}

/// The run's folder, if the run is Slurm's.
fn shared_folder(context: &AgentContext) -> Option<RunFolder> {
    let is_slurms = context.assignment()?.subject.job.cluster.launcher == Launcher::Slurm;
    context.options.run_folder().filter(|_| is_slurms)
}

/// Logs the epochs up to `saved` from the records in the `witness`'s `store`.
///
/// A command that is cut off cannot see its stall end. That is done here, if the witness sees that the run `goes_on`.
fn log_epochs(
    folder: &RunFolder,
    witness: &Machine,
    store: &Path,
    saved: Epoch,
    goes_on: bool,
) -> Result<()> {
    record_of(&Place { run: folder.0.clone(), join: None }, saved)?;
    add_witnessed(folder, witness, |seen| {
        if seen.ending.is_some() || (seen.told.stalled && (seen.is_witnessed || !goes_on)) {
            return Ok(Vec::new());
        }
        let (mut logged, mut events) = (seen.told.epoch, Vec::new());
        while logged < saved {
            let page = store_at(store).records_from(logged + 1)?;
            ensure!(page.first().is_some_and(|it| it.epoch <= saved), "the records end at epoch {logged}");
            for record in page.iter().filter(|it| it.epoch <= saved) {
                ensure!(record.first_epoch() <= logged + 1, "the record after epoch {logged} is lacking");
                events.push(Event::saved(record));
                logged = record.epoch;
            }
        }
        if seen.told.stalled && !events.is_empty() {
            events.insert(0, Event::Resumed { epoch: seen.told.epoch });
        }
        Ok(events)
    })
}

#[test]
fn it_looks_at_once_when_saving_begins_again_without_the_command() {
    let (mut witness, beat) = (Witness::default(), HEARTBEAT);
    witness.on_command(Time::ZERO, true);
    assert!(!witness.takes_turn(Time::ZERO, Some(1)));
    assert!(witness.takes_turn(SILENCE, Some(1)));
    assert!(!witness.takes_turn(SILENCE + beat, Some(1)));
    assert!(witness.takes_turn(SILENCE + 2 * beat, Some(2)));
    assert!(!witness.takes_turn(SILENCE + 3 * beat, Some(3)), "not for every epoch");
    witness.on_command(3 * SILENCE, true);
    assert!(!witness.takes_turn(3 * SILENCE, Some(4)), "the command is heard");
}

#[test]
fn every_slot_s_machine_looks_in_turn_and_few_do_at_once() {
    let called = |turn| Vec::from_iter((0..1000).filter(|&slot| is_called(slot, turn)));
    assert_eq!([called(1), called(2), called(6)], [&[0, 1, 2][..], &[0, 1, 2, 3], &[0, 1, 2, 3, 4, 7]]);
    assert!((0..1000).all(|slot| (1..1000).any(|turn| is_called(slot, turn))));
}

#[test]
fn a_look_that_is_under_way_does_not_delay_the_end_of_a_stall() {
    let (mut witness, (_unanswered, answers)) = (Witness::default(), std::sync::mpsc::channel());
    witness.on_command(Time::ZERO, true);
    assert!(!witness.takes_turn(Time::ZERO, Some(1)) && witness.takes_turn(SILENCE, Some(1)));
    witness.look = Some(background("witness", move || Ok(answers.recv()?)));
    assert!(witness.takes_turn(SILENCE + HEARTBEAT, Some(2)), "the news waits");
}
