//! Has a run's shares follow its machines' speeds. The planner decides; this asks the agents, from a thread of its own.
//!
//! Nothing rests on it. If it stops, or an agent does not answer, the nodes train on with the tiles that they have.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use stratum_base::timeouts::{HEARTBEAT, POLL, SILENCE, STALL_DEADLINE};
use stratum_base::{NodeId, lock};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::events::Rebalanced;
use stratum_cluster::net::{Client, Offered, Query};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{PLAN, RunFolder};
use stratum_control::Carried;
use stratum_plan::{Amendment, AmendmentId, Plan};
use stratum_planner::{Amended, Balance, Bounds, Load, Relief, Running, Wanted, Work, may_rebalance};
use stratum_protocol::{AssignmentId, Goal, Machine};

use crate::counting::ClusterGraph;
use crate::watched::Watched;

/// Shares are set after every epoch, unless that would be more often than this.
const WINDOW_SECONDS: f64 = 2.0;

/// A move must repay its pause within so many epochs, or else within so many seconds. Speeds do not last longer.
const HORIZON: (f64, f64) = (3.0, 20.0);

/// An amendment that proves too large for some nodes is made smaller this often.
const TRIES: usize = 3;

/// A generation that ends within so many epochs of a move may have ended for it. If that happens again, the windows
/// before the next move double, up to so many times.
const LASTING_EPOCHS: u64 = 3;
const MOST_DOUBLINGS: u32 = 7;

/// So many agents are asked at a time.
const MOST_ASKED: usize = 32;

/// The thread for a run's present assignment and machines, if its tiles may move.
pub struct Rebalancer {
    dataset: Arc<ClusterGraph>,
    client: Arc<Client>,
    /// The thread ends when its sender goes.
    following: Option<(Subject, Sender<()>)>,
    told: Arc<Mutex<Told>>,
    /// When its present trouble began, with the saved epoch then, and the last that the user was told of.
    troubled_since: Option<(Instant, u64)>,
    complaint: String,
    /// The saved epoch when it last looked for trouble.
    saved: u64,
}

/// An assignment, and the machines that have its nodes.
type Subject = (AssignmentId, Vec<(Machine, SocketAddr)>);

#[derive(Default)]
struct Told {
    moves: Vec<Rebalanced>,
    /// The greatest of all amendments so far, and whether that is news.
    bounds: (Bounds, bool),
    relief: Option<Relief>,
    /// Whether the agents answer, and the nodes have the room for what is wanted.
    suffices: bool,
    /// See [`Rebalancer::keep`].
    is_held: bool,
    /// What has last ended the thread's work, unless it has got through a window since.
    trouble: Option<String>,
}

impl Rebalancer {
    pub fn new(dataset: Arc<ClusterGraph>, client: Arc<Client>) -> Self {
        Self {
            dataset,
            client,
            following: None,
            told: Arc::default(),
            troubled_since: None,
            complaint: String::new(),
            saved: 0,
        }
    }

    /// Starts or ends the thread, as the run calls for. While it `is_held` no tile moves, since machines that fetch ahead for
    /// another plan would drop what they have fetched.
    pub fn keep(&mut self, run: &dyn Watched, is_held: bool) {
        lock(&self.told).is_held = is_held;
        self.tell_of_trouble(run);
        let assignment = run.assignment();
        let Assignment { spec, subject, plan, .. } = &*assignment;
        let placement = run.placement();
        let working = spec.slots.iter().zip(placement).filter(|(nodes, _)| !nodes.is_empty());
        let machines =
            Option::<Vec<_>>::from_iter(working.map(|(_, it)| run.address_of(&it).map(|at| (it, at))));
        let may_move =
            matches!(spec.goal, Goal::Train(_)) && may_rebalance(&subject.job, &subject.model, plan);
        let key = machines.filter(|_| may_move).map(|machines| (spec.id, machines));
        if key.as_ref() == self.following.as_ref().map(|it| &it.0) {
            return;
        }
        let moves = std::mem::take(&mut lock(&self.told).moves);
        self.told = Arc::new(Mutex::new(Told { moves, ..Told::default() }));
        self.following = key.map(|key| {
            let (sender, wanted) = mpsc::channel();
            let agents = key.1.iter().map(|(name, at)| (self.client.to(name), *at)).collect();
            let (dataset, running, told) = (self.dataset.clone(), run.as_placed(), self.told.clone());
            background("rebalance", move || Follower { dataset, running, agents, told, wanted }.follow());
            (key, sender)
        });
    }

    /// Every fault ends the thread's work, and is told of as a stall. So only trouble that lasts while the run trains is news.
    fn tell_of_trouble(&mut self, run: &dyn Watched) {
        let has_just_saved = std::mem::replace(&mut self.saved, run.saved()) < run.saved();
        let Some(trouble) = lock(&self.told).trouble.clone() else { return self.troubled_since = None };
        let (since, saved) = *self.troubled_since.get_or_insert((Instant::now(), run.saved()));
        if run.saved() <= saved + LASTING_EPOCHS {
            self.troubled_since = Some((Instant::now(), saved));
        } else if has_just_saved && since.elapsed() > STALL_DEADLINE && trouble != self.complaint {
            run.complain(format!("no tiles can move from slow machines: {trouble}"));
            self.complaint = trouble;
        }
    }

    /// The moves that have followed epochs up to the `saved` one, and have not been taken.
    pub fn take_moves(&self, saved: u64) -> Vec<Rebalanced> {
        lock(&self.told).moves.extract_if(.., |it| it.epoch <= saved).collect()
    }

    /// What epochs may come to under all amendments so far, if one that is about to be offered has raised that.
    pub fn take_bounds(&self) -> Option<Bounds> {
        let (bounds, is_news) = &mut lock(&self.told).bounds;
        std::mem::take(is_news).then_some(*bounds)
    }

    /// Whether moving tiles sees to slow machines, so that no new plan need resize the partitions.
    pub fn suffices(&self) -> bool {
        lock(&self.told).suffices
    }

    /// What the present shares hide of the machines' speeds, unless they are the plan's own.
    pub fn relief(&self) -> Option<Relief> {
        lock(&self.told).relief.clone()
    }
}

struct Follower {
    dataset: Arc<ClusterGraph>,
    running: Assignment,
    agents: Vec<(Arc<Client>, SocketAddr)>,
    told: Arc<Mutex<Told>>,
    wanted: Receiver<()>,
}

/// What is known of the machines, from one generation to the next.
struct Knowledge {
    balance: Balance,
    /// See [`Running::room`].
    room: Option<Vec<f64>>,
    pause_seconds: f64,
    /// By node, the seconds that a forward pass would keep it busy with the plan's own share.
    busy_at_whole: Vec<f64>,
    /// The epochs since this generation's first move, and how many generations in a row have ended soon after theirs.
    moved_for: Option<u64>,
    setbacks: u32,
}

impl Follower {
    fn running(&self) -> Running<'_> {
        let Assignment { subject, plan, resources, .. } = &self.running;
        let (job, model) = (&subject.job, &subject.model);
        Running { job, model, dataset: &*self.dataset, plan, resources, epochs_left: 0 }
    }

    fn follow(&self) {
        let plan = &self.running.plan;
        let mut known = Knowledge {
            balance: Balance::new(&Vec::from_iter(plan.counts.iter().map(|it| it.tiles as f64))),
            room: None,
            pause_seconds: self.running().pause_seconds(),
            busy_at_whole: vec![0.0; plan.cells.len()],
            moved_for: None,
            setbacks: 0,
        };
        while self.rest(HEARTBEAT).is_ok() {
            // The next generation begins with the plan's own shares, whatever has ended this one.
            let trouble = self.follow_generation(&mut known).err().map(|error| format!("{error:#}"));
            lock(&self.told).trouble = trouble;
            if let Some(epochs) = known.moved_for.take() {
                (known.setbacks, known.room) =
                    (if epochs < LASTING_EPOCHS { known.setbacks + 1 } else { 0 }, None);
            }
            lock(&self.told).relief = None;
        }
    }

    /// It ends only by failing, as when the generation does.
    fn follow_generation(&self, known: &mut Knowledge) -> Result<()> {
        let (plan, mut since) = (&self.running.plan, self.gather()?);
        if since[0].amendment != AmendmentId::NONE {
            // What the nodes hold is not known here, so no load could be read.
            self.offer(&since, AmendmentId::NONE, &Amendment::none_of(plan))
                .into_iter()
                .try_for_each(|it| it)?;
            since = self.await_all(since[0].generation, |_, now| now.amendment == AmendmentId::NONE)?;
        }
        since.iter_mut().for_each(rewind);
        lock(&self.told).suffices = true;
        let (mut owners, mut work) = (plan.owners.clone(), vec![Work::PLANNED; plan.counts.len()]);
        known.balance.moved(&vec![1.0; work.len()], &work);
        for window in 1u64.. {
            let now = self.await_window(&since)?;
            let epoch_seconds = self.observe(known, &work, &since, &now);
            since = now;
            if lock(&self.told).is_held || window < 1 << known.setbacks.saturating_sub(1).min(MOST_DOUBLINGS)
            {
                continue;
            }
            let done = since[0].after_epoch + since[0].epochs;
            let left = self.running.subject.job.training.epochs.saturating_sub(done) as f64 * epoch_seconds;
            // Shares may be expected to last about as long as the present ones have.
            let lasted =
                if known.moved_for.is_some() { epoch_seconds.max(since[0].seconds) } else { f64::MAX };
            let horizon = left.min(lasted).min(HORIZON.1.max(HORIZON.0 * epoch_seconds));
            let found = self.next_amendment(known, horizon)?;
            lock(&self.told).trouble = None;
            let Some((wanted, Amended { amendment, work: next_work, .. })) = found else { continue };
            let next = amendment.owners(plan);
            let tiles = owners.iter().zip(&next).filter(|(was, is)| was != is).count() as u64;
            if tiles > 0 {
                let Some(first) = self.carry_out(known, &since, &amendment)? else { continue };
                (since, known.pause_seconds) = (first, 0.0);
                since.iter().for_each(|it| known.pause_seconds = known.pause_seconds.max(it.pause_seconds));
                let (epoch, seconds, shares) =
                    (since[0].after_epoch, known.pause_seconds, self.by_machine(&amendment));
                lock(&self.told).moves.push(Rebalanced { epoch, tiles, seconds, shares });
                since.iter_mut().for_each(rewind);
            }
            known.balance.moved(&wanted, &next_work);
            (work, owners) = (next_work, next);
        }
        Ok(())
    }

    /// Takes in the window between two readings, in which the partitions had this `work`, and returns the seconds of an epoch in it.
    fn observe(&self, known: &mut Knowledge, work: &[Work], since: &[Carried], now: &[Carried]) -> f64 {
        let (plan, mut loads) = (&self.running.plan, vec![Load::default(); work.len()]);
        for (node, (then, now)) in (0..).map(NodeId).zip(since.iter().zip(now)) {
            let (epochs, at) = ((now.epochs - then.epochs) as f64, plan.cell_of(node).0.index());
            let busy = (now.busy_seconds - then.busy_seconds) / epochs;
            loads[at].busy += busy;
            loads[at].waited += (now.waited_seconds - then.waited_seconds) / epochs;
            loads[at].late += (now.late_seconds - then.late_seconds) / epochs;
            if work[at].share > 0.0 {
                known.busy_at_whole[node.index()] = busy / work[at].cores;
            }
        }
        let (then, now) = (since[plan.layers.len() - 1], now[plan.layers.len() - 1]);
        known.balance.observe(&loads, now.seconds - then.seconds);
        known.moved_for.iter_mut().for_each(|epochs| *epochs += now.epochs - then.epochs);
        self.tell_relief(known, work);
        // The first reading after a move comes after half an epoch.
        (now.seconds - then.seconds)
            / ((now.epochs - then.epochs) as f64 - if then.epochs == 0 { 0.5 } else { 0.0 })
    }

    fn tell_relief(&self, known: &Knowledge, work: &[Work]) {
        let (Assignment { plan, resources, .. }, mut busy) = (&self.running, [vec![], vec![]]);
        busy.iter_mut().for_each(|it| it.resize(resources.machines.len(), 0.0));
        for ((node, cell), whole) in (0..).map(NodeId).zip(&plan.cells).zip(&known.busy_at_whole) {
            busy[0][cell.machine as usize] += whole;
            busy[1][cell.machine as usize] += whole * work[plan.cell_of(node).0.index()].cores;
        }
        let all: f64 = busy[1].iter().sum();
        let relief =
            Relief { stretch: known.balance.relief(), work: busy[0].iter().map(|it| it / all).collect() };
        lock(&self.told).relief = Some(relief).filter(|_| work.iter().any(|it| it.share != 1.0));
    }

    /// The shares that repay their move within so many seconds, and the amendment for them.
    fn next_amendment(&self, known: &mut Knowledge, horizon: f64) -> Result<Option<(Vec<f64>, Amended)>> {
        // A run that needs no move is spared the pricing of its room.
        if known.room.is_none() && known.balance.wanted(&vec![2.0; self.running.plan.counts.len()]).is_none()
        {
            return Ok(None);
        }
        let room = match &mut known.room {
            Some(room) => room,
            unknown => {
                known.balance.bytes_seconds = self.running().bytes_seconds()?;
                unknown.insert(self.running().room()?)
            }
        };
        lock(&self.told).suffices = !known.balance.is_cramped(room);
        for _ in 0..TRIES {
            let wanted = known.balance.wanted(room).filter(|it| it.gain * horizon >= known.pause_seconds);
            let Some(Wanted { shares, .. }) = wanted else { break };
            if let Some(amended @ Amended { bounds, .. }) = self.running().amend(&shares, room)? {
                let told = &mut lock(&self.told).bounds;
                *told = (told.0.max(bounds), told.1 || told.0.max(bounds) != told.0);
                return Ok(Some((shares, amended)));
            }
        }
        Ok(None)
    }

    /// Returns the first reading with an amendment. If some machines cannot get its tiles, they are given none from now on.
    fn carry_out(
        &self,
        known: &mut Knowledge,
        since: &[Carried],
        amendment: &Amendment,
    ) -> Result<Option<Vec<Carried>>> {
        let id = if amendment.moved.is_empty() { AmendmentId::NONE } else { AmendmentId(fastrand::u64(1..)) };
        known.moved_for.get_or_insert(0);
        let answers = self.offer(since, id, amendment);
        if answers.iter().all(Result::is_ok) {
            return self.await_all(since[0].generation, |_, now| now.amendment == id).map(Some);
        }
        for &node in
            self.slots().zip(answers).filter(|(_, answer)| answer.is_err()).flat_map(|((nodes, _), _)| nodes)
        {
            known.room.iter_mut().for_each(|room| room[self.running.plan.cell_of(node).0.index()] = 1.0);
        }
        Ok(None)
    }

    fn offer(&self, since: &[Carried], id: AmendmentId, amendment: &Amendment) -> Vec<Result<()>> {
        let (assignment, generation, amendment) =
            (self.running.spec.id, since[0].generation, amendment.clone());
        self.ask_all(&Query::Offer(Box::new(Offered { assignment, generation, id, amendment })))
    }

    /// The nodes of each of the agents, and its name.
    fn slots(&self) -> impl Iterator<Item = (&Vec<NodeId>, &Machine)> {
        self.running.spec.slots.iter().zip(&self.running.spec.machines).filter(|(nodes, _)| !nodes.is_empty())
    }

    fn await_window(&self, since: &[Carried]) -> Result<Vec<Carried>> {
        let last = self.running.plan.layers.len() - 1;
        let now = self.await_all(since[0].generation, |node, now| {
            let then = &since[node.index()];
            now.amendment != then.amendment
                || now.epochs > then.epochs
                    && (node.index() != last || now.seconds >= then.seconds + WINDOW_SECONDS)
        })?;
        ensure!(now.iter().all(|it| it.amendment == since[0].amendment), "another command has moved tiles");
        Ok(now)
    }

    /// The first reading in which every node `is_ready`. Only one machine is asked until then, as all keep pace.
    fn await_all(
        &self,
        generation: u64,
        is_ready: impl Fn(NodeId, &Carried) -> bool,
    ) -> Result<Vec<Carried>> {
        let last = NodeId(self.running.plan.stages() - 1);
        let slot = self.slots().position(|(nodes, _)| nodes.contains(&last)).context("it has no machine")?;
        let (client, address) = &self.agents[slot];
        let began = Instant::now();
        loop {
            let first: Vec<(NodeId, Carried)> = client.json(*address, &Query::Carried)?;
            ensure!(first.iter().any(|it| it.1.generation == generation), "the nodes have stopped");
            if first.iter().all(|(node, it)| is_ready(*node, it)) {
                let all = self.gather()?;
                ensure!(all[0].generation == generation, "the nodes have stopped");
                if (0..).map(NodeId).zip(&all).all(|(node, it)| is_ready(node, it)) {
                    return Ok(all);
                }
            }
            self.rest((began.elapsed() / 50).clamp(2 * POLL, SILENCE))?;
        }
    }

    /// What every node has carried, if they are all in one generation.
    fn gather(&self) -> Result<Vec<Carried>> {
        let answers: Result<Vec<Vec<(NodeId, Carried)>>> =
            self.ask_all(&Query::Carried).into_iter().collect();
        let mut all = answers?.concat();
        all.sort_by_key(|it| it.0);
        let Plan { cells, .. } = &self.running.plan;
        let is_whole = all.iter().map(|it| it.0.index()).eq(0..cells.len());
        ensure!(
            is_whole && all.iter().all(|it| it.1.generation == all[0].1.generation),
            "the nodes are not all at work"
        );
        Ok(all.into_iter().map(|it| it.1).collect())
    }

    /// Each agent's answer.
    fn ask_all<T: DeserializeOwned + Send>(&self, query: &Query) -> Vec<Result<T>> {
        let ask = |agents: &[(Arc<Client>, SocketAddr)]| {
            Vec::from_iter(agents.iter().map(|(client, address)| Ok(client.json(*address, query)?)))
        };
        let runs = self.agents.chunks(self.agents.len().div_ceil(MOST_ASKED));
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(runs.map(|agents| scope.spawn(move || ask(agents))));
            threads.into_iter().flat_map(|it| it.join().expect("a panic ends the process")).collect()
        })
    }

    /// Fails once the thread is no longer wanted.
    fn rest(&self, length: Duration) -> Result<()> {
        match self.wanted.recv_timeout(length) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            _ => bail!("the run has other machines"),
        }
    }

    /// Each machine's tiles, over those that the plan gave it.
    fn by_machine(&self, amendment: &Amendment) -> BTreeMap<String, f64> {
        let plan = &self.running.plan;
        let share = |nodes: &[NodeId]| {
            let [now, planned] = [&amendment.counts, &plan.counts].map(|counts| {
                nodes.iter().map(|&it| counts[plan.cell_of(it).0.index()].tiles as f64).sum::<f64>()
            });
            (1e3 * now / planned).round() / 1e3
        };
        self.slots().map(|(nodes, machine)| (machine.to_string(), share(nodes))).collect()
    }
}

/// Raises the figures in the run's file of its plan to some `bounds`.
pub fn raise_bounds(folder: &RunFolder, bounds: Bounds) -> Result<()> {
    let Some(mut plan) = folder.read::<Value>(PLAN)? else { return Ok(()) };
    for (name, bound) in serde_json::from_value::<BTreeMap<String, u64>>(serde_json::to_value(bounds)?)? {
        plan[&name] = plan[&name].as_u64().unwrap_or(0).max(bound).into();
    }
    folder.write_durably(PLAN, &plan)
}

/// Makes a reading what it was when its count began.
fn rewind(reading: &mut Carried) {
    let Carried { generation, amendment, after_epoch, pause_seconds, .. } = *reading;
    *reading = Carried { generation, amendment, after_epoch, pause_seconds, ..Carried::default() };
}
