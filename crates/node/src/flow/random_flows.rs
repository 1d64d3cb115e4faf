//! Tests of the argument against deadlock: random legs, whose frames outgrow the sockets, under delays and cuts.

#[path = "../../../wire/tests/common/firewall.rs"]
mod firewall;

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier, Mutex, mpsc};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use stratum_base::{NodeId, Partition, lock};
use stratum_graph::testing::InMemoryGraph;
use stratum_kernels::random::Stream as Dice;
use stratum_model::Model;
use stratum_plan::{Exchanging, Racks, Stash};
use stratum_wire::Way;

use super::frame::Tag;
use super::{Flow, Frame, Kind, Leg, Made, Piece, Position, Stream, Task, Thread, room_of};
use crate::collective::Replicas;
use crate::flipped_bits::{cell_on, listening};
use crate::generation::{Generation, Reporter};
use crate::mesh::Mesh;
use crate::workers::{Workers, Workspace};

const WINDOW_BYTES: usize = 80 << 10;

/// The words in an item: none, a few, or more than both ends' sockets hold.
pub(crate) const FRAME_WORDS: [usize; 5] = [0, 1, 300, WINDOW_BYTES / 4, 3 * WINDOW_BYTES / 4];

/// Replicas that begin no flow for so long are deadlocked. All their flows together may take longer on a busy host.
const PATIENCE: Duration = Duration::from_secs(120);

/// Has `count` linked replicas do `work`, each with the threads that it is given.
pub(crate) fn on_replicas(
    count: usize,
    racks: Racks,
    threads: impl Fn(usize) -> usize,
    work: impl Fn(Replicas) -> Result<()> + Sync,
) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (listeners, start) = listening(folder.path(), count)?;
    let model = ("kind = 'gcn'", Model::for_job as _);
    let (mut cell, _) = cell_on(folder.path(), &InMemoryGraph::awkward(0), model, Stash::Keep)?;
    let plan = &mut cell.setup.plan;
    (plan.counts, plan.cells) = (vec![plan.counts[0]; count], vec![plan.cells[0]; count]);
    (plan.racks, cell.layout.window_bytes) = (racks, WINDOW_BYTES);
    let (mut nodes, reports) = (Vec::new(), Arc::new(Mutex::new(Vec::new())));
    for (node, listener) in listeners.iter().enumerate() {
        cell.setup.node = NodeId(node as u32);
        // Some have a buffer for each link, and some only one in all.
        let frames = [1, 2, count][(node + count) % 3];
        cell.layout.exchanging =
            Exchanging { frames, frame_words: 3 * WINDOW_BYTES / 4, ..cell.layout.exchanging };
        let generation = Arc::new(Generation::new(1, Reporter(reports.clone())));
        let mesh = Mesh::open(&cell, listener, &start, &generation)?.0;
        nodes.push((mesh, Workers::new(&cell.layout, threads(node))?, generation));
    }
    let (done, finished) = mpsc::channel();
    scope(|scope| {
        for (mesh, workers, generation) in &nodes {
            let (done, work) = (done.clone(), &work);
            scope.spawn(move || {
                mesh.wait_until_connected();
                _ = done.send(work(Replicas { mesh, workers, generation }));
            });
        }
        let flows = || nodes.iter().map(|(_, _, generation)| generation.flows.load(SeqCst)).sum::<u64>();
        let outcome = (0..count).try_for_each(|_| {
            loop {
                let before = flows();
                match finished.recv_timeout(PATIENCE) {
                    Err(_) if flows() > before => {}
                    outcome => return outcome?,
                }
            }
        });
        nodes.iter().for_each(|(_, _, generation)| generation.end());
        outcome.map_err(|error| error.context(String::from_utf8_lossy(&lock(&reports)).into_owned()))
    })
}

pub(crate) fn draw(dice: Dice, keys: &[usize]) -> usize {
    keys.iter().fold(dice, |it, &key| it.split(key as u64)).bits(0) as usize
}

pub(crate) fn dawdle(dice: Dice, keys: [usize; 4]) {
    sleep(Duration::from_micros([0, 0, 0, 0, 0, 200, 1000, 5000][draw(dice, &keys) % 8]));
}

/// Two kinds of streams go side by side. Each item that arrives on the first sets off a task, and the items of a third
/// kind are offered only once some of those have run.
struct Random<'a> {
    flow: &'a Flow<'a>,
    dice: Dice,
    /// Whether streams and tasks have positions of their own, and not all the same.
    is_paced: bool,
    /// The tasks that have run, and all that will.
    tasks: (Mutex<usize>, usize),
    arrived: AtomicUsize,
}

const KINDS: [Kind; 3] = [Kind::Rows, Kind::Partial, Kind::Totals];

impl<'a> Random<'a> {
    fn new(flow: &'a Flow<'a>, dice: Dice, is_paced: bool) -> Self {
        let (me, others) = (flow.replicas.mesh.me, || flow.replicas.others());
        let tasks = (Mutex::new(0), others().map(|from| Self::items(dice, KINDS[0], [from, me])).sum());
        Self { flow, dice, is_paced, tasks, arrived: 0.into() }
    }

    /// Declares the streams, and offers what there is.
    fn begin(&self) {
        let Self { flow, dice, .. } = *self;
        let (me, others) = (flow.replicas.mesh.me, || flow.replicas.others());
        for (kind, peer) in KINDS.iter().flat_map(|&kind| others().map(move |peer| (kind, peer))) {
            for (way, ends) in [(Way::Out, [me, peer]), (Way::In, [peer, me])] {
                let stream = Stream { kind, owner: ends[1], peer };
                flow.declare(
                    way,
                    stream,
                    Self::items(dice, kind, ends),
                    self.position(way, stream, 0).expect("each has one"),
                );
            }
        }
        flow.has_work_for(usize::from(u8::MAX));
        flow.offer(
            KINDS[..2]
                .iter()
                .flat_map(|&kind| others().map(move |peer| (Stream { kind, owner: peer, peer }, 9))),
        );
        self.offer_last(0);
    }

    fn items(dice: Dice, kind: Kind, [from, to]: [Partition; 2]) -> usize {
        draw(dice, &[0, kind as usize, from.index(), to.index()]) % 6
    }

    fn due(&self, keys: [usize; 3]) -> Position {
        Position::from(self.is_paced) * (draw(self.dice, &keys) % 8) as Position
    }

    /// How many of the last kind's items may go to a peer once so many `tasks` have run.
    fn ready(&self, peer: Partition, tasks: usize) -> usize {
        (0..9)
            .take_while(|&item| draw(self.dice, &[2, peer.index(), item]) % (self.tasks.1 + 1) <= tasks)
            .count()
    }

    fn offer_last(&self, tasks: usize) {
        let offer = |peer| (Stream { kind: KINDS[2], owner: peer, peer }, self.ready(peer, tasks));
        self.flow.offer(self.flow.replicas.others().map(offer));
    }

    fn item(&self, kind: Kind, [from, to]: [Partition; 2], item: usize) -> Vec<u32> {
        let word = draw(self.dice, &[1, kind as usize, from.index(), to.index(), item]);
        vec![word as u32; FRAME_WORDS[word % FRAME_WORDS.len()]]
    }

    fn words(&self, Piece { stream, items }: &Piece, from: Partition) -> Vec<u32> {
        items.clone().flat_map(|item| self.item(stream.kind, [from, stream.owner], item)).collect()
    }
}

impl Leg for Random<'_> {
    fn has(&self, kind: Kind) -> bool {
        KINDS.contains(&kind)
    }

    fn frame_items(&self, offered: &Piece) -> usize {
        let (start, me) = (offered.items.start, self.flow.replicas.mesh.me);
        let fits = |&count: &usize| {
            4 * self.words(&Piece { items: start..start + count, ..*offered }, me).len()
                <= self.flow.replicas.workers.frame_bytes
        };
        (1..=3).take_while(fits).count()
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        let (me, Stream { kind, peer, .. }) = (self.flow.replicas.mesh.me, piece.stream);
        assert!(kind != KINDS[2] || piece.items.end <= self.ready(peer, *lock(&self.tasks.0)));
        dawdle(self.dice, [3, me.index(), peer.index(), piece.items.start]);
        let words = self.words(piece, me);
        room_of(room, words.len()).copy_from_slice(&words);
        Ok(Made::sealed(&words))
    }

    fn take(&self, _: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        let (Stream { kind, owner, peer }, due) = (piece.stream, self.words(piece, piece.stream.peer));
        frame.read(due.len(), |found: &[u32]| {
            self.arrived.fetch_add(usize::from(found == due) * piece.items.len(), SeqCst);
            Ok(())
        })?;
        dawdle(self.dice, [4, owner.index(), kind as usize, piece.items.start]);
        let task = |item| Task {
            position: self.due([5, peer.index(), item]),
            kind,
            numbers: [peer.index(), item, 0],
        };
        self.flow.post(piece.items.clone().filter(|_| kind == KINDS[0]).map(task));
        Ok(())
    }

    fn position(&self, _: Way, stream: Stream, item: usize) -> Option<Position> {
        Some(self.due([item, stream.kind as usize, stream.peer.index()]))
    }

    fn run(&self, thread: &mut Thread, Task { numbers: [peer, item, _], .. }: Task) -> Result<()> {
        dawdle(self.dice, [6, peer, item, 0]);
        thread.attend()?;
        let mut tasks = lock(&self.tasks.0);
        *tasks += 1;
        let count = *tasks;
        drop(tasks);
        self.offer_last(count);
        Ok(())
    }
}

/// One random flow. Every item must arrive once, and whole.
fn random_flow(replicas: Replicas, dice: Dice, is_paced: bool) -> Result<()> {
    let flow = &Flow::new(replicas);
    let random = Random::new(flow, dice, is_paced);
    random.begin();
    flow.run(&[&random])?;
    let items = |from| KINDS.map(|kind| Random::items(dice, kind, [from, replicas.mesh.me]));
    let (found, due) = (random.arrived.load(SeqCst), replicas.others().flat_map(items).sum::<usize>());
    ensure!(found == due && *lock(&random.tasks.0) == random.tasks.1, "{found} items of {due} arrived whole");
    Ok(())
}

#[test]
fn a_frame_that_is_repeated_misplaced_or_too_long_is_never_taken_in() {
    let tag = |stream, items, flow, place| Tag { stream, items }.encode(flow, place);
    // Each follows a sound frame of one item, of the two that are due.
    let wrong = [
        tag(0, 1, 0, 0),
        tag(0, 1, 0, 2),
        tag(0, 1, 1, 1),
        tag(1, 1, 0, 1),
        tag(0, 2, 0, 1),
        tag(0, 0, 0, 1),
    ];
    for (second, is_sound) in wrong.map(|tag| (tag, false)).into_iter().chain([(tag(0, 1, 0, 1), true)]) {
        let mut found = [0u32; 2];
        let (room, sent) = (Mutex::new(&mut found), Barrier::new(2));
        let work = |replicas: Replicas| {
            if let Some(peer) = &replicas.mesh.replicas[0] {
                peer.send(tag(0, 1, 0, 0), &[1, 0, 0, 0])?;
                peer.send(second, &[2, 0, 0, 0])?;
                sent.wait();
                return Ok(());
            }
            sent.wait();
            replicas.deliver(1, |_| 0, |_, _| &[], vec![&mut [], &mut lock(&room)[..]], |_| ())
        };
        match on_replicas(2, Racks::default(), |_| 1, work) {
            Ok(()) => assert!(is_sound && found == [1, 2]),
            Err(error) => {
                assert!(!is_sound && found == [1, 0] && error.to_string().contains("out of place"), "{error}")
            }
        }
    }
}

#[test]
fn random_flows_end_under_random_delays() -> Result<()> {
    under_random_delays(|replicas, dice| random_flow(replicas, dice, false))
}

#[test]
fn paced_flows_end_under_random_delays() -> Result<()> {
    under_random_delays(|replicas, dice| random_flow(replicas, dice, true))
}

#[test]
fn random_flows_end_under_cuts() {
    under_cuts(Racks::default(), |replicas, dice| random_flow(replicas, dice, false));
}

#[test]
fn paced_flows_end_under_cuts() {
    under_cuts(Racks::default(), |replicas, dice| random_flow(replicas, dice, true));
}

fn under_random_delays(flow: fn(Replicas, Dice) -> Result<()>) -> Result<()> {
    // Some have more threads than links, and some more links than buffers.
    for (seed, count) in (0..).zip([2, 3, 3, 4, 5, 11]) {
        let dice = Dice::new(seed);
        let threads = |node| [1, 1, 2, 4][dice.bits(node as u32) as usize % 4];
        on_replicas(count, Racks::default(), threads, |replicas| {
            (0..30).try_for_each(|at| flow(replicas, dice.split(at)))
        })?;
    }
    Ok(())
}

pub(crate) fn under_cuts(racks: Racks, flow: fn(Replicas, Dice) -> Result<()>) {
    firewall::in_a_namespace(|| {
        let dice = Dice::new(7);
        let work = |replicas: Replicas| {
            for at in 0..60 {
                scope(|scope| {
                    // The first cut outlasts the connections.
                    let cut =
                        Duration::from_millis(if at == 5 { 4000 } else { u64::from(dice.bits(at)) % 300 });
                    if replicas.mesh.me.index() == 0 && at % 10 == 5 {
                        scope.spawn(move || firewall::with_rule("drop", || sleep(cut)));
                    }
                    (0..3).try_for_each(|more| flow(replicas, dice.split(at.into()).split(more)))
                })?;
            }
            Ok(())
        };
        on_replicas(4, racks, |node| 1 + node % 3, work).unwrap();
    });
}
