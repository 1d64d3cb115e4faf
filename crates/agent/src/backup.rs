//! The elected agent keeps the job's `backup` while it hears no `stratum train`, and each holds its own disk to it.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use stratum_archive::Place;
use stratum_archive::backup::{Keeper, Writer, newest_of};
use stratum_base::lock;
use stratum_base::timeouts::SILENCE;
use stratum_cluster::assignment::Subject;
use stratum_cluster::identity::RunId;
use stratum_cluster::process::background;
use stratum_protocol::backup::{BackupInquiry, BackupWord};
use stratum_protocol::{Epoch, Goal, Time};

use crate::context::AgentContext;

/// How often a backup that fails is asked. After a blackout, its server may be slower to start than this machine.
const ATTEMPTS: usize = 24;

/// Where the machines reach the backup of `subject`, and as which writer.
fn access(context: &AgentContext, Subject { job, id, .. }: &Subject) -> Option<(String, String)> {
    let location = job.training.backup.clone().filter(|_| job.cluster.launcher.outlives_the_command())?;
    Some((location, id.clone().unwrap_or_else(|| RunId::of_older_run(&context.credentials)).writer))
}

/// Asks the backup how far the run has got. It may hang, so that has a thread of its own.
#[derive(Default)]
pub struct BackupReader {
    inquiry: BackupInquiry,
    answers: Option<Receiver<(Time, Option<Epoch>)>>,
}

impl BackupReader {
    /// What it has said so far. This never waits.
    pub fn poll(&mut self, now: Time, etcd_heard: Option<Time>, context: &AgentContext) -> BackupWord {
        let training = context.assignment().filter(|it| matches!(it.spec.goal, Goal::Train(_)));
        let Some(((location, writer), assignment)) =
            training.and_then(|it| Some((access(context, &it.subject)?, it)))
        else {
            return BackupWord { is_awaited: false, ..self.inquiry.word() };
        };
        for (asked, newest) in self.answers.iter().flat_map(Receiver::try_iter) {
            self.inquiry.on_answer(asked, newest);
        }
        if self.inquiry.is_due(now, etcd_heard) {
            let (sender, answers) = mpsc::channel();
            self.answers = Some(answers);
            background("backup", move || {
                for _ in 0..ATTEMPTS {
                    let newest = newest_of(&location, &writer, &assignment.subject).ok();
                    if sender.send((now, newest.flatten())).is_err() || newest.is_some() {
                        return;
                    }
                    std::thread::sleep(SILENCE);
                }
            });
        }
        self.inquiry.word()
    }
}

/// Starts, feeds or ends the machine's keeper. It never waits.
pub fn keep(context: &Arc<AgentContext>, is_elected: bool) {
    let (saved, is_followed) = {
        let heartbeat = lock(&context.heartbeat);
        (heartbeat.saved, heartbeat.knows_log)
    };
    let task = context
        .assignment()
        .filter(|_| is_elected && !is_followed)
        .and_then(|it| access(context, &it.standing().subject));
    let mut keeper = lock(&context.backup);
    keeper.take_if(|it| task.as_ref().is_none_or(|(location, _)| it.progress().location != *location));
    let Some(((location, writer), saved)) = task.zip(saved) else { return };
    let start = || {
        let place =
            Place { run: context.credentials.dir().into(), join: Some(context.contact.address.to_string()) };
        Keeper::start(
            place,
            Writer { id: writer, may_be_a_copy: false },
            location,
            context.dir.join("backup"),
            |_| {},
        )
    };
    keeper.get_or_insert_with(start).on_saved(saved);
}
