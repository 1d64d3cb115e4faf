//! How an epoch becomes saved: vouched for by every node, copied, committed in etcd, then recorded on disks.

use std::collections::BTreeMap;

use super::{Coordinator, Request, State};
use crate::{Cause, Crew, Epoch, Facts, Goal, Machine, Record, SILENCE, Source, Stall, Vouch, listed};

impl Coordinator {
    /// Takes every epoch of the running generation as far as it can go.
    pub(super) fn save(&mut self) -> Option<Request> {
        let Goal::Train(training) = self.order.goal else {
            let done = |machine| self.current(machine).is_some_and(|report| report.crew == Crew::Done);
            if self.lineup().iter().all(done) {
                self.enter(State::Finished);
            }
            return None;
        };
        let reached = self.advance()?;
        if self.ledger.latest().is_some_and(|latest| latest.epoch == reached && latest.ends(&training)) {
            self.faults.clear();
            self.enter(State::Preparing(None));
            return self.prepare();
        }
        // A broken link may mean an unreachable node. After a divergence it does not.
        let in_doubt = self.current_faults().map(|fault| fault.cause).min() == Some(Cause::Link);
        let mut records: Vec<Record> = Vec::new();
        for epoch in reached + 1.. {
            let Some((source, facts)) = self.vouched(epoch) else { break };
            self.assign_copies(epoch, &source);
            let previous = records.last().or(self.ledger.latest());
            if let Some(previous) =
                previous.filter(|previous| previous.epoch + 1 == epoch && !previous.ends(&training))
                && let Some((sum, machines)) = self.agreed_copies(epoch)
            {
                records.push(Record::after(Some(previous), &training, sum, machines, facts));
            }
        }
        (!in_doubt && !records.is_empty()).then(|| self.commit(records))
    }

    /// Moves the generation past the epochs that are recorded and copied, and declares saved what is secure.
    fn advance(&mut self) -> Option<Epoch> {
        let State::Running(run) = &self.state else { return None };
        let mut reached = run.reached;
        while reached + 1 < self.ledger.next_epoch() && self.holders(reached + 1).count() >= self.order.copies
        {
            reached += 1;
        }
        let undeclared = self.saved.map_or(0, |saved| saved + 1)..=reached;
        self.saved = self.saved.max(undeclared.take_while(|&epoch| self.is_secure(epoch)).last());
        if let State::Running(run) = &mut self.state {
            run.reached = reached;
        }
        Some(reached)
    }

    /// Whether the record of `epoch` is synced beside enough copies, and on a majority of the lineup.
    pub(super) fn is_secure(&self, epoch: Epoch) -> bool {
        let has_record =
            |machine: &&Machine| self.reports.get(machine).is_some_and(|report| report.synced > epoch);
        self.holders(epoch).map(|(machine, _)| machine).filter(has_record).count() >= self.order.copies
            && 2 * self.lineup().iter().filter(has_record).count() > self.lineup().len()
    }

    /// Saves the initial weights like any other epoch.
    pub(super) fn commit_initial(&mut self) -> Option<Request> {
        if self.holders(0).next().is_none() {
            self.assign_copies(0, &Source::Submitter);
        }
        let unserved = self.holders(0).next().is_none() && self.now >= self.since + 5 * SILENCE;
        let reason = "the initial weights have not come from `stratum train`; run it again";
        self.obstacle =
            self.unfitness_or_need().or(unserved.then(|| Stall::new(Cause::EpochMissing, reason)));
        let (sum, machines) = self.agreed_copies(0)?;
        self.has_promises().then(|| {
            self.commit(vec![Record::after(None, &Default::default(), sum, machines, Facts::default())])
        })
    }

    /// etcd holds every record that the disks may not have yet.
    fn commit(&self, new: Vec<Record>) -> Request {
        let undeclared = self.ledger.since(self.saved.map_or(0, |saved| saved + 1));
        Request::Commit(self.promise.generation, undeclared.iter().cloned().chain(new).collect())
    }

    fn vouches(&self) -> impl Iterator<Item = (&Machine, &Vouch)> {
        let current = self.lineup().iter().filter_map(|machine| Some((machine, self.current(machine)?)));
        current.flat_map(|(machine, report)| report.vouches.iter().map(move |vouch| (machine, vouch)))
    }

    /// Where the shards of `epoch` are and what was measured, once every node has vouched for it.
    fn vouched(&self, epoch: Epoch) -> Option<(Source, Facts)> {
        let vouches = || self.vouches().filter(|(_, vouch)| vouch.epoch == epoch);
        if vouches().count() != self.order.node_count() {
            return None;
        }
        let shard = |(machine, vouch): (&Machine, &Vouch)| {
            Some((self.stage_of(vouch), (machine.clone(), vouch.shard?)))
        };
        let shards: BTreeMap<_, _> = vouches().filter_map(shard).collect();
        let facts = vouches().map(|(_, vouch)| vouch.facts).reduce(Facts::merge)?;
        (shards.len() == self.order.stages as usize)
            .then(|| (Source::Outboxes(shards.into_values().collect()), facts))
    }

    fn stage_of(&self, vouch: &Vouch) -> u32 {
        vouch.node.0 % self.order.stages
    }

    /// The `weights_sha256` of an unrecorded epoch and its holders, once enough have synced it and all agree.
    fn agreed_copies(&self, epoch: Epoch) -> Option<(String, Vec<Machine>)> {
        let sums = self.unrecorded_sums(epoch);
        let (&sum, machines) = sums.first_key_value()?;
        (sums.len() == 1 && machines.len() >= self.order.copies).then(|| (sum.clone(), machines.clone()))
    }

    pub(super) fn unrecorded_sums(&self, epoch: Epoch) -> BTreeMap<&String, Vec<Machine>> {
        let mut sums = BTreeMap::<_, Vec<_>>::new();
        for (machine, report) in self.reports.iter() {
            if let Some(sum) = report.unrecorded.get(&epoch) {
                sums.entry(sum).or_default().push(machine.clone());
            }
        }
        sums
    }

    /// A job has one history, so two replicas of a stage that differ prove that a machine computed wrongly.
    ///
    /// A wrong value spreads, so the earliest epoch is the one to judge by, and only once all have spoken.
    pub(super) fn disagreement(&self) -> Option<Stall> {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (machine, vouch) in self.vouches() {
            replicas.entry((vouch.epoch, self.stage_of(vouch))).or_default().push((machine, vouch));
        }
        let partitions = self.order.node_count() / self.order.stages as usize;
        let ((epoch, stage), replicas) = replicas.into_iter().find(|(_, replicas)| {
            replicas.len() == partitions
                && replicas.iter().any(|(_, vouch)| vouch.digest != replicas[0].1.digest)
        })?;
        let backers =
            |vouch: &Vouch| replicas.iter().filter(|(_, other)| other.digest == vouch.digest).count();
        let suspects: Vec<_> =
            replicas.iter().filter(|(_, vouch)| 2 * backers(vouch) <= partitions).collect();
        let names =
            listed(suspects.iter().map(|(machine, vouch)| format!("node {} on {machine}", vouch.node)));
        let reason = format!(
            "the weights of {names} differ from other replicas of stage {stage}, so epoch {epoch} is redone"
        );
        let machines = suspects.iter().map(|&&(machine, _)| machine.clone()).collect();
        Some(Stall {
            machines,
            ..Stall::new(Cause::Corrupt, reason).naming(suspects.iter().map(|(_, vouch)| vouch.node))
        })
    }
}
