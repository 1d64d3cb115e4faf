//! A node's part in one generation: it follows its stage's schedule, and acknowledges each epoch.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stratum_base::{Diverged, Stage, lock, peak_resident_bytes, progress};
use stratum_control::{EpochDone, Report, Setup, Shard, Start, Task};
use stratum_kernels::{binned, checksum};
use stratum_model::means::{self, Means};
use stratum_model::rounding::Harm;
use stratum_model::{Scores, diverged, rounds_results, shard};
use stratum_plan::{Action, AmendmentId, epochs_in_flight, schedule};

use crate::cell::{Cell, Memory};
use crate::collective::{Replicas, add_twice, check_sums};
use crate::generation::Generation;
use crate::handoff::{Flow, Note, StageLinks};
use crate::mesh::Mesh;
use crate::moving::{self, Gauge};
use crate::pass::Prediction;
use crate::pool::Matrix;
use crate::seals::{Guarded, ensure_intact};
use crate::steps::{Run, Steps};
use crate::timeline::Timeline;

/// A cell at work.
pub(crate) struct Trainer<'a> {
    cell: &'a Cell,
    memory: &'a mut Memory,
    replicas: Replicas<'a>,
    /// Set if tiles may move.
    gauge: Option<Gauge>,
    timeline: &'a Timeline,
    stage_links: StageLinks,
    /// The stashes of the batches in flight, with their means, oldest first.
    stashes: VecDeque<(Vec<Matrix>, Guarded<Means>)>,
    /// With clipping, each unstepped batch's sums of squares for the layers from here on.
    squares: VecDeque<Note>,
    /// The checksums of the gradients that await their step, oldest first.
    gradient_checksums: VecDeque<u32>,
    /// Epochs that are not yet reported.
    epochs: BTreeMap<u64, Guarded<EpochDone>>,
    /// How many have ended unsaved since the last that was.
    skipped: u64,
    /// See [`Start::also_saves`].
    also_saves: &'a [u64],
    /// Whether it writes its stage's shard for its own machine to keep. Tables have no replicas.
    writes_replica: bool,
    /// Whether the work is a check of saved epochs, which harmful rounding does not end.
    recomputes: bool,
    /// The first epoch whose rounding was harmful, and the verdict. The stage vouches for none from there on, and works
    /// on only until the others have vouched for those before it.
    harmed: Option<(u64, String)>,
}

/// Where a generation's work on one split of the tiles begins.
#[derive(Clone, Copy)]
pub(crate) struct Outset {
    /// The split.
    pub amendment: AmendmentId,
    /// The last epoch that is done, and how many have ended unsaved since the last that was saved.
    epoch: u64,
    skipped: u64,
    /// When the work before it ended.
    paused: Instant,
}

impl Outset {
    /// That of a whole generation.
    pub fn of(start: &Start) -> Self {
        Self { amendment: AmendmentId::NONE, epoch: start.epoch, skipped: 0, paused: Instant::now() }
    }
}

/// Reads the saved epoch that a generation starts from.
pub(crate) fn load_weights(cell: &Cell, memory: &mut Memory, start: &Start) -> Result<()> {
    let version = start.epoch * cell.setup.training.batches_per_epoch;
    shard::load(&start.shards, &cell.setup.model, version, &mut memory.state)?;
    if !memory.mirror_rows.state.held().ids().is_empty() {
        shard::load(&start.shards, &cell.setup.model, version, &mut memory.mirror_rows.state)?;
    }
    Ok(())
}

/// Does the task of a generation, or as much of it as comes before tiles move. Then it returns where to go on.
pub(crate) fn work(
    cell: &Cell,
    memory: &mut Memory,
    mesh: &Arc<Mesh>,
    generation: &Arc<Generation>,
    (start, outset): (&Start, Outset),
) -> Result<Option<Outset>> {
    let version = outset.epoch * cell.setup.training.batches_per_epoch;
    // With no rows, it has only its version to take.
    if memory.mirror_rows.state.held().ids().is_empty() {
        shard::load(&[], &cell.setup.model, version, &mut memory.mirror_rows.state)?;
    }
    memory.sums.clear_gradients();
    memory.parking.clear();
    cell.workers.each().for_each(|mut workspace| workspace.has_sums = false);
    let (setup, replicas) = (&cell.setup, Replicas { mesh, workers: &cell.workers, generation });
    let rebalances = setup.rebalances && start.task == Task::Train;
    let mut trainer = Trainer {
        cell,
        memory,
        replicas,
        gauge: rebalances.then(|| Gauge::new(replicas, cell.amendment, outset.epoch, outset.paused)),
        timeline: &Timeline::new(cell.setup.training.trace),
        stage_links: StageLinks::new(mesh.clone(), generation.clone(), setup.training.staleness == 0),
        stashes: VecDeque::new(),
        squares: VecDeque::new(),
        gradient_checksums: VecDeque::new(),
        epochs: BTreeMap::new(),
        skipped: outset.skipped,
        also_saves: &start.also_saves,
        writes_replica: start.task == Task::Train
            && setup.model.tables().is_empty()
            && setup.plan.writes_replica(setup.node),
        recomputes: start.task == Task::Recompute,
        harmed: None,
    };
    let outcome = match start.task {
        Task::Train => trainer.train(version, Trainer::report),
        Task::Recompute => trainer.train(version, Trainer::offer),
        Task::Predict { embeddings } => trainer.predict(start.epoch, embeddings).map(|()| None),
    };
    let outcome = outcome.map_err(|error| match trainer.harmed.take() {
        Some((_, verdict)) if error.is::<Diverged>() => Diverged(verdict).into(),
        _ => error,
    });
    // The next generation needs the matrices that the sending thread holds.
    let outcome = outcome.inspect_err(|error| generation.fail(error));
    let sent = trainer.stage_links.finish();
    let outcome = outcome.and_then(|next| sent.map(|()| next));
    drop(trainer);
    if let Some(Err(finding)) = outcome.is_err().then(|| cell.verify_all(memory)) {
        generation.reporter.fault(None, &finding);
    }
    outcome
}

fn saves(setup: &Setup, also_saves: &[u64], epoch: u64) -> bool {
    setup.training.cadence().saves(epoch) || also_saves.contains(&epoch)
}

/// Adds up the replicas' `blocks`, on the timeline.
fn all_reduce(
    replicas: Replicas,
    timeline: &Timeline,
    batch: u64,
    blocks: &mut [binned::Block],
) -> Result<()> {
    let _timer = timeline.time("reduce", batch);
    replicas.all_reduce(blocks)?;
    timeline.add_wait("link", replicas.workers.take_link_wait(), batch);
    Ok(())
}

impl<'a> Trainer<'a> {
    /// Trains from batch `first`, and calls `finish` with each epoch that is complete. It stops if tiles are to move.
    fn train(&mut self, first: u64, finish: fn(&mut Self, u64) -> Result<()>) -> Result<Option<Outset>> {
        let setup = &self.cell.setup;
        if self.has_labels() {
            self.weigh_batches()?;
        }
        let batches = first..first.max(setup.training.epochs * setup.training.batches_per_epoch);
        for action in
            schedule(self.cell.stage, setup.plan.stages(), batches, &setup.training, &setup.optimizer)
        {
            match action {
                Action::Forward(batch) => self.forward(batch)?,
                Action::Backward(batch) => self.backward(batch)?,
                Action::Step(batch) => self.step(batch)?,
                Action::Evaluate(epoch) => {
                    let scores = self.evaluate(epoch, None)?;
                    self.record(epoch, |done| done.scores = scores.map(Box::new))?;
                }
                Action::Report(epoch) => {
                    finish(self, epoch)?;
                    if let Some(outset) = self.vote(epoch)? {
                        return self.cell.verify_all(self.memory).map(|()| Some(outset));
                    }
                }
            }
            self.charge(action)?;
        }
        Ok(None)
    }

    /// Where to go on, if the nodes move tiles after this epoch.
    fn vote(&mut self, epoch: u64) -> Result<Option<Outset>> {
        let Cell { setup, amendment: present, .. } = self.cell;
        if self.gauge.is_none() || epoch >= setup.training.epochs {
            return Ok(None);
        }
        let (tag, generation) = (epoch * setup.training.batches_per_epoch, self.replicas.generation);
        let _timer = self.timeline.time_with("wait", tag, self.neighbours(Flow::Forward)[0]);
        let offered = || if self.harmed.is_some() { *present } else { *lock(&generation.offered) };
        let agreed = moving::vote(self.replicas, &mut self.stage_links, tag, *present, offered)?;
        self.timeline.add_wait("link", self.cell.workers.take_link_wait(), tag);
        Ok(agreed.map(|amendment| Outset { amendment, epoch, skipped: self.skipped, paused: Instant::now() }))
    }

    /// Counts an action's bytes and seconds toward its own epoch, as a pipeline works on several at once.
    fn charge(&mut self, action: Action) -> Result<()> {
        let epoch = match action {
            Action::Forward(batch) | Action::Backward(batch) | Action::Step(batch) => {
                self.cell.optimizer.epoch_of(batch)
            }
            Action::Evaluate(epoch) => epoch,
            // That epoch is gone, so a wait for saving goes to the next action's.
            Action::Report(_) => return Ok(()),
        };
        let (mesh, timeline) = (self.replicas.mesh, self.timeline);
        self.record(epoch, |done| {
            mesh.move_bytes_sent(&mut done.bytes_sent);
            timeline.move_seconds(&mut done.seconds);
        })
    }

    fn is_first(&self) -> bool {
        self.replicas.mesh.previous.is_none()
    }

    fn is_last(&self) -> bool {
        self.replicas.mesh.next.is_none()
    }

    /// Whether the loss is here, and is of vertices.
    fn has_labels(&self) -> bool {
        self.is_last() && self.memory.decoder.is_none()
    }

    fn record_loss(&mut self, epoch: u64, loss: f64) -> Result<()> {
        let model = &self.cell.setup.model;
        ensure!(loss.is_finite(), diverged(model, "the loss", model.layers() - 1, epoch));
        self.record(epoch, |done| *done.loss.get_or_insert(0.0) += loss)
    }

    fn clips(&self) -> bool {
        self.cell.setup.optimizer.clip_grad_norm.is_some()
    }

    /// Adds to what will be reported of an epoch.
    fn record(&mut self, epoch: u64, add: impl FnOnce(&mut EpochDone)) -> Result<()> {
        let blank = EpochDone { generation: self.replicas.generation.number, epoch, ..EpochDone::default() };
        let mut done = self.epochs.remove(&epoch).map_or(Ok(blank), Guarded::take)?;
        add(&mut done);
        self.epochs.insert(epoch, Guarded::new(done));
        Ok(())
    }

    /// Finds what each batch's loss is divided by.
    fn weigh_batches(&mut self) -> Result<()> {
        let Memory { objective, sums, state, .. } = self.memory;
        binned::clear(&mut sums.tally);
        let part = &self.cell.part;
        let blocks = binned::blocks_for(self.cell.setup.training.batches_per_epoch as usize);
        add_twice(&mut sums.tally[..blocks], |own| {
            (0..part.tiles.len()).try_for_each(|block| objective.add_masses(&part.rows(block), own))
        })?;
        all_reduce(self.replicas, self.timeline, state.version(), &mut sums.tally[..blocks])?;
        objective.set_masses(&sums.tally);
        check_sums(&sums.tally)
    }

    /// Receives a routine's inputs and runs it. Returns what it sends on, and what it stashes.
    fn perform(
        &mut self,
        run: Run,
        flow: Flow,
        note: &mut Note,
        stash: Vec<Matrix>,
    ) -> Result<[Vec<Matrix>; 2]> {
        binned::clear(&mut self.memory.sums.tally);
        let (routine, tag) = (run.routine, run.batch.unwrap_or(run.version));
        let mut slots: Vec<Option<Matrix>> = routine.slots.iter().map(|_| None).collect();
        routine.from_stash.iter().zip(stash).for_each(|(&slot, matrix)| slots[slot] = Some(matrix));

        // Without staleness the budget has no room for two hand-offs at once, and they never cross.
        if self.cell.setup.training.staleness == 0 {
            self.finish_sending(tag)?;
        }
        let [sender, _] = self.neighbours(flow);
        let waiting = self.timeline.time_with("wait", tag, sender);
        if flow == Flow::Backward && sender.is_some_and(|it| !self.cell.setup.plan.parked_by(it).is_empty()) {
            self.memory.parking.host(self.cell, self.replicas, tag)?;
        }
        self.stage_links.receive_note(flow, tag, note)?;
        drop(waiting);
        let receiving = self.timeline.time_with("hand-off", tag, sender);
        for &slot in &routine.inbound {
            let matrix = self.cell.pool.take(routine.slots[slot]).context("the budget lacks a matrix")?;
            self.stage_links.receive(self.replicas, flow, tag, slots[slot].insert(matrix))?;
        }
        drop(receiving);
        self.finish_sending(tag)?;

        Steps { cell: self.cell, replicas: self.replicas, run }.take(
            &mut slots,
            self.memory,
            self.timeline,
        )?;
        Ok([&routine.outbound, &routine.to_stash]
            .map(|list| list.iter().filter_map(|&slot| slots[slot].take()).collect()))
    }

    fn neighbours(&self, flow: Flow) -> [Option<Stage>; 2] {
        flow.around(self.cell.stage, self.cell.setup.plan.stages())
    }

    fn send(&mut self, flow: Flow, tag: u64, note: Note, matrices: Vec<Matrix>) -> Result<()> {
        let [_, receiver] = self.neighbours(flow);
        let _timer = self.timeline.time_with("send", tag, receiver);
        self.stage_links.send(self.replicas, flow, tag, note, matrices)
    }

    /// Waits for a neighbour to take the last hand-off.
    fn finish_sending(&mut self, tag: u64) -> Result<()> {
        let receiver = self.stage_links.under_way().and_then(|flow| self.neighbours(flow)[1]);
        let _timer = self.timeline.time_with("wait", tag, receiver);
        self.stage_links.finish()
    }

    /// A batch's run of a routine. Its passes look their version up, and fail if it is not the one held.
    fn batch_run(
        &mut self,
        routine: &'a stratum_plan::Routine,
        name: &'static str,
        batch: u64,
    ) -> Result<Run<'a>> {
        let (version, epoch) =
            (self.cell.setup.training.version_used_by(batch), self.cell.optimizer.epoch_of(batch));
        let age = self.cell.setup.training.oldest_age(batch, &self.cell.setup.optimizer);
        self.record(epoch, |done| done.oldest_version_age = done.oldest_version_age.max(age))?;
        Ok(Run { routine, name, version, batch: Some(batch), epoch, prediction: None })
    }

    fn take_means(&mut self) -> Guarded<Means> {
        std::mem::replace(&mut self.memory.means, Guarded::new(Means::new()))
    }

    fn forward(&mut self, batch: u64) -> Result<()> {
        self.take_means();
        binned::clear(self.memory.sums.rounding(batch));
        self.replicas.mesh.take_lateness();
        let run = self.batch_run(&self.cell.program.forward, "forward", batch)?;
        let mut note = Note::new(Vec::new());
        let [outbound, stash] = self.perform(run, Flow::Forward, &mut note, Vec::new())?;
        let means = self.take_means();
        self.stashes.push_back((stash, means));
        self.send(Flow::Forward, batch, note, outbound)?;
        if self.has_labels() {
            let tally = &mut self.memory.sums.tally[..1];
            all_reduce(self.replicas, self.timeline, batch, tally)?;
            let loss = self.memory.objective.mean_loss(batch, tally);
            check_sums(tally)?;
            self.record_loss(run.epoch, loss)?;
        }
        if let Some(gauge) =
            self.gauge.as_mut().filter(|_| self.cell.optimizer.epoch_of(batch + 1) > run.epoch)
        {
            let [busy, waited] = [&["forward", "disk"][..], &["link"]].map(|it| self.timeline.seconds_on(it));
            gauge.add(self.replicas, busy, waited)?;
            self.timeline.add_wait("link", self.cell.workers.take_link_wait(), batch);
        }
        Ok(())
    }

    fn backward(&mut self, batch: u64) -> Result<()> {
        let model = &self.cell.setup.model;
        let run = self.batch_run(&self.cell.program.backward, "backward", batch)?;
        let (stash, means) = self.stashes.pop_front().context("a backward pass has no stash")?;
        let Memory { state, gradients, mirror_rows, table_checksum, .. } = &mut *self.memory;
        let lane = batch as usize % gradients.len();
        for gradient in [&mut gradients[lane], &mut mirror_rows.gradients[lane]] {
            progress::bounded(|| state.tables().iter().for_each(|&table| gradient[table].fill(0.0)));
        }
        (*table_checksum, self.memory.means) = (0, means);
        let layers = if self.clips() { model.layers() } else { 0 };
        let harm_words = if self.cell.setup.training.rounds() { Harm::WORDS } else { 0 };
        // The later stages' squares, and then their harm.
        let mut note = Note::made_twice("a gradient's norm", || Ok(vec![0.0; layers + harm_words]))?;
        let [outbound, _] = self.perform(run, Flow::Backward, &mut note, stash)?;
        // The loss of pairs is found along with its gradient.
        if let Some(decoder) = &self.memory.decoder {
            let loss = decoder.links.mean_loss(&decoder.tally);
            check_sums(&decoder.tally[..1])?;
            self.record_loss(run.epoch, loss)?;
        }
        let harm = self.add_harm(run, batch, &note.read()?[layers..])?;
        if self.is_first() && !self.recomputes && self.harmed.is_none() {
            let verdict = harm.check_training(model, &self.cell.setup.training, run.epoch).err();
            self.harmed = verdict.map(|Diverged(verdict)| (run.epoch, verdict));
        }
        if self.clips() {
            self.finish_gradient(batch)?;
            let (state, gradient) = (&self.memory.state, &self.memory.gradients[lane]);
            let of_tables =
                self.cell.peers(self.replicas).table_squares(state.held(), gradient, state.tables())?;
            note = Note::made_twice("a gradient's norm", || {
                let layers = self.cell.setup.plan.layers[self.cell.stage.index()].clone();
                let own = gradient.squares_by_layer(model, layers, &of_tables);
                Ok(Vec::from_iter(note.read()?.iter().zip(own).map(|(later, own)| later + own)))
            })?;
            self.squares.push_back(note.clone());
            check_sums(&of_tables)?;
        }
        let harm = &bytemuck::cast_slice(std::slice::from_ref(&harm))[..harm_words];
        let note = Note::made_twice("a gradient's norm", || Ok([&note.read()?[..layers], harm].concat()))?;
        self.send(Flow::Backward, batch, note, outbound)
    }

    /// Adds the stage's harm to the `later` stages', once a batch's backward pass has `run`. The first stage then has
    /// the whole model's, and is the one to judge it.
    fn add_harm(&mut self, run: Run, batch: u64, later: &[f64]) -> Result<Harm> {
        let Memory { sums, state, .. } = self.memory;
        let (measured, later) =
            (sums.rounding(batch), bytemuck::cast_slice(later).first().copied().unwrap_or_default());
        if measured.is_empty() {
            return Ok(later);
        }
        all_reduce(self.replicas, self.timeline, batch, measured)?;
        let Cell { program, .. } = self.cell;
        let harm = program.rounding.add_harm(later, measured, run.weights(state)?);
        check_sums(measured).map(|()| harm)
    }

    /// Fails if an epoch's weights cannot bear rounding on this graph. That takes a gradient, so they go through a
    /// batch that has no loss and no step.
    fn check_rounding(&mut self, epoch: u64) -> Result<()> {
        let Cell { setup, program, .. } = self.cell;
        let (version, nothing) = (
            epoch * setup.training.batches_per_epoch,
            Prediction { file: None, embedding: false, digest: 0.into() },
        );
        let run = |routine, name| Run {
            routine,
            name,
            version,
            batch: Some(version),
            epoch,
            prediction: Some(&nothing),
        };
        let (forward, backward) = (run(&program.forward, "forward"), run(&program.backward, "backward"));
        let mut note = Note::new(Vec::new());
        self.take_means();
        binned::clear(self.memory.sums.rounding(version));
        let [outbound, stash] = self.perform(forward, Flow::Forward, &mut note, Vec::new())?;
        self.send(Flow::Forward, version, note, outbound)?;
        let mut note = Note::new(vec![0.0; Harm::WORDS]);
        let [outbound, _] = self.perform(backward, Flow::Backward, &mut note, stash)?;
        let harm = self.add_harm(backward, version, note.read()?)?;
        if self.is_first() {
            harm.check_prediction(&setup.model, &self.cell.setup.training, epoch)?;
        }
        self.send(Flow::Backward, version, Note::new(bytemuck::cast_slice(&[harm]).to_vec()), outbound)
    }

    /// Adds up the replicas' sums, and returns which of the memory's gradients holds the result.
    fn finish_gradient(&mut self, batch: u64) -> Result<usize> {
        let _timer = self.timeline.time("reduce", batch);
        let (setup, Memory { sums, gradients, mirror_rows, table_checksum, means, .. }) =
            (&self.cell.setup, &mut *self.memory);
        let lane = (batch % gradients.len() as u64) as usize;
        let summed = sums.finish_gradient(self.replicas, &mut gradients[lane])?;
        let tracked = means::track(&mut gradients[lane], &setup.model, means.read()?);
        self.gradient_checksums.push_back(summed.wrapping_add(tracked).wrapping_add(*table_checksum));
        self.timeline.add_wait("link", self.cell.workers.take_link_wait(), batch);
        for gradient in [&gradients[lane], &mirror_rows.gradients[lane]] {
            gradient.check_finite(&setup.model, "gradient", self.cell.optimizer.epoch_of(batch))?;
        }
        Ok(lane)
    }

    fn step(&mut self, batch: u64) -> Result<()> {
        let Cell { setup, optimizer, stage, .. } = self.cell;
        let (lane, clip) = match self.squares.pop_front() {
            None => (self.finish_gradient(batch)?, 1.0),
            // The first stage has every layer's squares, and its factor is passed down the line.
            Some(squares) => {
                let factor = || Ok(vec![f64::from(optimizer.clip_factor(squares.read()?))]);
                let mut clip = Note::made_twice("a clipping factor", factor)?;
                let _timer = self.timeline.time_with("wait", batch, self.neighbours(Flow::Forward)[0]);
                self.stage_links.receive_note(Flow::Forward, batch, &mut clip)?;
                self.stage_links.send_note(batch, &clip)?;
                let factor = clip.read()?[0] as f32;
                clip.read()?;
                ((batch % self.memory.gradients.len() as u64) as usize, factor)
            }
        };
        let _timer = self.timeline.time("step", batch);
        let Memory { state, gradients, mirror_rows, .. } = &mut *self.memory;
        let [ours, theirs] = [&gradients[lane], &mirror_rows.gradients[lane]];
        let stepped = progress::bounded(|| {
            (state.step(&setup.model, optimizer, batch, ours, clip))
                .and_then(|()| mirror_rows.state.step(&setup.model, optimizer, batch, theirs, clip))
        });
        let epoch = optimizer.epoch_of(batch);
        let is_saved = optimizer.epoch_of(batch + 1) > epoch && saves(setup, self.also_saves, epoch);
        let log = || optimizer.log(&setup.model, setup.plan.layers[stage.index()].clone(), batch, ours);
        let logs = is_saved && setup.plan.shard_writer(*stage) == setup.node;
        let logged = if logs { progress::bounded(log) } else { Default::default() };
        let found = ours.checksum().wrapping_add(theirs.checksum());
        ensure_intact(self.gradient_checksums.pop_front() == Some(found), "a gradient")?;
        stepped?;

        let digest = state.digests().replicated;
        if is_saved {
            self.cell.peers(self.replicas).compare_mirrors(state, &mirror_rows.state)?;
            let name = format!("shard-{}-{epoch}-{}", self.replicas.generation.number, setup.node);
            let is_replica = self.writes_replica;
            let is_writer = is_replica || setup.plan.shard_writer(*stage) == setup.node;
            let write = |path: PathBuf| {
                shard::write(&path, &setup.model, state, is_writer).map(|digest| Shard {
                    path,
                    digest,
                    is_replica,
                })
            };
            let shard = (is_writer || !state.held().ids().is_empty())
                .then(|| write(setup.outbox.join(name)))
                .transpose()?;
            self.record(epoch, |done| (done.digest, done.shard, *done.step) = (digest, shard, logged))?;
        }
        Ok(())
    }

    /// Runs an epoch's newest weights forward. The last stage returns the scores.
    fn evaluate(&mut self, epoch: u64, prediction: Option<&Prediction>) -> Result<Option<Scores>> {
        let setup = &self.cell.setup;
        let (routine, version) = (&self.cell.program.evaluate, epoch * setup.training.batches_per_epoch);
        self.take_means();
        self.memory.sorter.clear();
        let run = Run { routine, name: "evaluate", version, batch: None, epoch, prediction };
        let mut note = Note::new(Vec::new());
        let [outbound, _] = self.perform(run, Flow::Forward, &mut note, Vec::new())?;
        self.memory.state.verify(&setup.model)?;
        self.memory.mirror_rows.state.verify(&setup.model)?;
        self.send(Flow::Forward, version, note, outbound)?;
        if !self.is_last() || prediction.is_some() {
            return Ok(None);
        }
        let sorting = self.timeline.time("reduce", version);
        let areas = self.memory.sorter.areas(self.cell.peers(self.replicas))?;
        self.timeline.add_wait("link", self.cell.workers.take_link_wait(), version);
        drop(sorting);
        let (Memory { decoder, objective, sums, .. }, noted) = (&mut *self.memory, checksum::words(&areas));
        let (scores, tally) = if let Some(decoder) = decoder {
            let tally = &decoder.tally[..decoder.links.score_blocks()];
            (decoder.links.scores(tally, &areas, &setup.model, epoch), tally)
        } else {
            let tally = &mut sums.tally[..objective.score_blocks()];
            all_reduce(self.replicas, self.timeline, version, tally)?;
            (objective.scores(tally, &areas, &setup.model, epoch), &*tally)
        };
        check_sums(tally)?;
        ensure_intact(checksum::words(&areas) == noted, "the areas under curves")?;
        scores.map(Some)
    }

    fn report(&mut self, epoch: u64) -> Result<()> {
        let generation = self.replicas.generation;
        let Setup { plan, training, .. } = &self.cell.setup;
        let cadence = training.cadence();
        // Later stages acknowledge an epoch only once the batches now in flight have reached them.
        let vouched = epoch.saturating_sub(epochs_in_flight(plan.stages(), training));
        if let Some((harmed, verdict)) = self.harmed.as_ref().filter(|it| it.0 <= epoch) {
            if vouched + 1 < *harmed && epoch < training.epochs {
                return Ok(());
            }
            generation.saved.wait_for(cadence.saved_before(*harmed, 1), generation)?;
            return Err(Diverged(verdict.clone()).into());
        }
        if !saves(&self.cell.setup, self.also_saves, epoch) {
            self.epochs.remove(&epoch);
            self.skipped += 1;
            return Ok(());
        }
        self.cell.verify_constants(self.memory)?;
        self.cell.verify_arithmetic(generation)?;
        let mut done = self.epochs.remove(&epoch).context("an epoch was reported before its step")?.take()?;
        done.loss = done.loss.map(|total| total / self.cell.setup.training.batches_per_epoch as f64);
        done.skipped = std::mem::take(&mut self.skipped);
        (done.peak_bytes, done.spans) = (peak_resident_bytes()?, self.timeline.take_spans());
        generation.reporter.send(&Report::Epoch(done));
        if self.is_first() {
            let _timer = self.timeline.time("save", self.memory.state.version());
            generation.saved.wait_for(cadence.saved_before(vouched + 1, plan.unsaved_epochs), generation)?;
        }
        Ok(())
    }

    /// Hands a recomputed epoch to the submitter. Nothing is acknowledged, so nothing can be saved.
    fn offer(&mut self, epoch: u64) -> Result<()> {
        let generation = self.replicas.generation;
        let done = self.epochs.remove(&epoch).context("an epoch was offered before its step")?.take()?;
        if epoch == self.cell.setup.training.epochs {
            generation.reporter.send(&Report::Predicted {
                generation: generation.number,
                rows: done.shard.map(|shard| shard.path),
            });
        }
        Ok(())
    }

    fn predict(&mut self, epoch: u64, embedding: bool) -> Result<()> {
        let Cell { setup, stage, .. } = self.cell;
        if rounds_results(&setup.model, &setup.training, setup.meta.labels) {
            self.check_rounding(epoch)?;
        }
        let (wanted, generation) = (setup.model.predicted(embedding), self.replicas.generation);
        let rows = (setup.plan.layers[stage.index()].contains(&wanted.layer))
            .then(|| setup.outbox.join(format!("prediction-{}-{}", generation.number, setup.node)));
        let file = rows.as_ref().map(std::fs::File::create).transpose()?;
        let prediction = Prediction { file, embedding, digest: 0.into() };
        self.evaluate(epoch, Some(&prediction))?;
        prediction.finish()?;
        generation.reporter.send(&Report::Predicted { generation: generation.number, rows });
        Ok(())
    }
}
