//! How an agent finds its way into the run: it asks another process for the assignment, and for where etcd is.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, Once};

use stratum_base::timeouts::{HEARTBEAT, POLL, SILENCE};
use stratum_base::{lock, say};
use stratum_cluster::arithmetic::due_check;
use stratum_cluster::assignment::{ASSIGNMENT_FILE, Assignment};
use stratum_cluster::identity::Lineage;
use stratum_cluster::net::{Directory, Query};
use stratum_cluster::process::background;
use stratum_protocol::{AssignmentId, Time};

use crate::context::AgentContext;
use crate::{Input, arrival, passing_on};

/// Those that are asked may be gone, and then take long to fail.
const MOST_AT_ONCE: usize = 4;

/// What another process knows.
pub struct Discovered {
    pub directory: Directory,
    /// Its assignment, if that is newer than this agent's.
    pub assignment: Option<Arc<Assignment>>,
}

pub struct Discovery {
    context: Arc<AgentContext>,
    inputs: Sender<Input>,
    /// How many are being asked, and when the last was.
    unanswered: usize,
    asked_at: Option<Time>,
    has_found_the_run: bool,
}

impl Discovery {
    pub fn new(context: Arc<AgentContext>, inputs: Sender<Input>) -> Self {
        Self { context, inputs, unanswered: 0, asked_at: None, has_found_the_run: false }
    }

    /// Asks the process at `address`, unless another has only just been asked.
    pub fn ask(&mut self, now: Time, address: SocketAddr, own: AssignmentId) {
        if self.unanswered < MOST_AT_ONCE
            && self.has_waited(now, if self.unanswered == 0 { POLL } else { HEARTBEAT })
        {
            (self.unanswered, self.asked_at) = (self.unanswered + 1, Some(now));
            let (context, inputs, has_spoken) =
                (self.context.clone(), self.inputs.clone(), self.has_found_the_run);
            background("discovery", move || {
                inputs.send(Input::Discovered(query(&context, address, own, has_spoken))).is_ok()
            });
        }
    }

    /// Asks the submitter, the address that the agent was told to join, or any agent, by lot.
    pub fn ask_anyone(&mut self, now: Time, own: AssignmentId) {
        if self.has_waited(now, HEARTBEAT) {
            let context = &self.context;
            let roster = lock(&context.roster).clone();
            let others: Vec<_> =
                roster.contacts().values().filter(|it| it.address != context.contact.address).collect();
            let agent = fastrand::choice(others).map(|contact| contact.address);
            let choices = [*lock(&context.submitter), Some(context.join_address), agent, agent];
            let address = fastrand::choice(choices).flatten().unwrap_or(context.join_address);
            self.ask(now, address, own);
        }
    }

    /// Now and then asks a machine that holds no lease, or the one that it joins. It may have gone over to a new etcd, and then so does this one.
    pub fn ask_an_absentee(&mut self, now: Time, own: AssignmentId) {
        if self.unanswered < MOST_AT_ONCE / 2 && self.has_waited(now, SILENCE) {
            let (roster, present) =
                (lock(&self.context.roster).clone(), self.context.etcd.state().registrations.clone());
            let absent = roster.contacts().iter().filter(|(name, _)| !present.contains_key(name));
            // The run may have gone on with machines that no roster here has.
            let joined = Some(self.context.join_address)
                .filter(|&address| present.values().all(|it| it.contact.address != address));
            match fastrand::choice(Vec::from_iter(absent.map(|(_, it)| it.address).chain(joined))) {
                Some(address) => self.ask(now, address, own),
                None => self.asked_at = Some(now),
            }
        }
    }

    pub fn note_answer(&mut self, has_found_the_run: bool) {
        self.unanswered -= 1;
        self.has_found_the_run |= has_found_the_run;
    }

    /// Whether the agent is to tell nobody of itself yet. See [`arrival`].
    pub fn must_ask_first(&self) -> bool {
        !self.has_found_the_run && arrival::is_new(&self.context)
    }

    fn has_waited(&self, now: Time, pause: Time) -> bool {
        self.asked_at.is_none_or(|asked| now >= asked + pause)
    }
}

/// That of the machine's epochs.
pub fn lineage(context: &AgentContext) -> Lineage {
    context.assignment().map(|it| it.subject.lineage).unwrap_or_default()
}

fn query(
    context: &AgentContext,
    address: SocketAddr,
    own: AssignmentId,
    has_spoken: bool,
) -> Option<Discovered> {
    let directory: Directory = context.client.json(address, &Query::Directory).ok()?;
    if arrival::is_new(context) {
        arrival::fit_in(context, &directory, has_spoken);
    }
    if directory.assignment <= own {
        return Some(Discovered { directory, assignment: None });
    }
    // It may take seconds to come and to be checked, and to ask the same process again would only make that longer.
    static ASKED: Mutex<BTreeSet<SocketAddr>> = Mutex::new(BTreeSet::new());
    lock(&ASKED).insert(address).then_some(())?;
    let discovered = with_assignment(context, address, own, directory);
    lock(&ASKED).remove(&address);
    discovered
}

fn with_assignment(
    context: &AgentContext,
    address: SocketAddr,
    own: AssignmentId,
    directory: Directory,
) -> Option<Discovered> {
    let assignment: Option<Arc<Assignment>> =
        passing_on::fetch(&context.client, &context.name, own, address, &directory).ok()?;
    if assignment.as_ref().is_some_and(|it| it.subject.lineage.excludes(lineage(context))) {
        static TOLD: Once = Once::new();
        let AgentContext { name, dir, .. } = context;
        TOLD.call_once(|| {
            println!("machine {name} has another job's epochs; to join this run, remove {}", dir.display())
        });
        return None;
    }
    let assignment = assignment.filter(|assignment| is_checked(context, assignment));
    Some(Discovered { directory, assignment })
}

/// Whether this build is known to compute `assignment` as its issuer does. If not, the agent files it and ends, so that
/// its supervisor, which has no cap on its memory, makes the trial before it starts the next.
fn is_checked(context: &AgentContext, assignment: &Assignment) -> bool {
    let Some(due) = (!context.options.emulated).then(|| due_check(assignment)).flatten() else { return true };
    let _alone = lock(&context.saving);
    let present = context.assignment();
    if present.as_ref().is_some_and(|it| it.spec.id >= assignment.spec.id || due_check(it) == Some(due)) {
        return true;
    }
    if context.store.save(ASSIGNMENT_FILE, assignment).is_ok() {
        say("another build of Stratum has issued the job, so this one's arithmetic is checked first");
        std::process::exit(1);
    }
    false
}
