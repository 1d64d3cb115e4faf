//! Tests of the argument against deadlock: random legs, whose frames outgrow the sockets, under delays and cuts.

#[path = "../../wire/tests/common/firewall.rs"]
mod firewall;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use stratum_base::{NodeId, Partition, lock};
use stratum_graph::testing::InMemoryGraph;
use stratum_kernels::random::Stream;
use stratum_model::Model;
use stratum_plan::{LANE_FRAMES, Racks, Stash};

use crate::all_to_all::{FrameId, Made, Turns};
use crate::collective::Replicas;
use crate::flipped_bits::{cell_on, listening};
use crate::generation::{Generation, Reporter};
use crate::legs::{Leg, MOST_ROUNDS};
use crate::mesh::Mesh;
use crate::workers::{Workers, Workspace};

const WINDOW_BYTES: usize = 80 << 10;

/// The words in a frame: none, a few, or more than both ends' sockets hold.
const FRAME_WORDS: [usize; 5] = [0, 1, 300, WINDOW_BYTES / 4, 3 * WINDOW_BYTES / 4];

/// Replicas that have not all finished by then are deadlocked.
const PATIENCE: Duration = Duration::from_secs(120);

/// Has `count` linked replicas do `work`, each with the threads that it is given.
fn on_replicas(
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
    (cell.layout.relay_frames, plan.racks) = (LANE_FRAMES * racks.most_lanes(), racks);
    cell.layout.window_bytes = WINDOW_BYTES;
    let (mut nodes, reports) = (Vec::new(), Arc::new(Mutex::new(Vec::new())));
    for (node, listener) in listeners.iter().enumerate() {
        cell.setup.node = NodeId(node as u32);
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
        let outcome = (0..count).try_for_each(|_| finished.recv_timeout(PATIENCE)?);
        nodes.iter().for_each(|(_, _, generation)| generation.end());
        outcome.map_err(|error| error.context(String::from_utf8_lossy(&lock(&reports)).into_owned()))
    })
}

fn draw(dice: Stream, keys: &[usize]) -> usize {
    keys.iter().fold(dice, |it, &key| it.split(key as u64)).bits(0) as usize
}

fn dawdle(dice: Stream, keys: [usize; 4]) {
    sleep(Duration::from_micros([0, 0, 0, 0, 0, 200, 1000, 5000][draw(dice, &keys) % 8]));
}

/// One random all-to-all: two legs side by side, and a third that follows. Every frame must arrive once, and whole.
fn random_flow(replicas: Replicas, dice: Stream, is_paced: bool) -> Result<()> {
    let (me, count) = (replicas.mesh.me.index(), replicas.partitions().len());
    let draw = move |keys: &[usize]| draw(dice, keys);
    let rounds = move |leg: usize, to: usize| draw(&[0, leg, to]) % 6;
    let frame = move |leg: usize, from: usize, to: usize, round: usize| {
        let word = draw(&[1, leg, from, to, round]);
        vec![word as u32; FRAME_WORDS[word % FRAME_WORDS.len()]]
    };
    let dawdle = move |keys| dawdle(dice, keys);
    let over = &Vec::from_iter((0..rounds(0, me)).map(|_| AtomicBool::new(false)));
    let is_ready = move |FrameId { partition, round }| {
        let needed = draw(&[2, me, partition.index(), round]) % (over.len() + 1);
        over[..needed].iter().all(|it| it.load(SeqCst))
    };
    let arrived = &AtomicUsize::new(0);
    let leg = |leg: usize| {
        Leg::new(
            move |to| rounds(leg, to.index()),
            move |buffers, due| {
                assert!(leg < 2 || is_ready(due));
                let to = due.partition.index();
                let round = if leg < 2 { due.round } else { due.round + rounds(leg, to) - MOST_ROUNDS };
                dawdle([3, me, to, round]);
                let words = frame(leg, me, to, round);
                buffers.frame_of(words.len()).copy_from_slice(&words);
                Made::sealed(&words)
            },
            0..rounds(leg, me),
            move |workspace, round, turns| {
                for turn in turns {
                    let due = frame(leg, turn.partition.index(), me, round);
                    turn.receive(workspace.buffers.frame_of::<u32>(due.len()), |found| {
                        arrived.fetch_add(usize::from(found == due), SeqCst);
                    })?;
                }
                dawdle([4, me, leg, round]);
                over.get(round).filter(|_| leg == 0).inspect(|it| it.store(true, SeqCst));
                Ok(())
            },
        )
    };
    replicas.all_to_all(&[leg(0).setting_pace(is_paced), leg(1), leg(2).following(is_ready)])?;
    let (found, due) = (arrived.load(SeqCst), (0..3).map(|leg| rounds(leg, me) * (count - 1)).sum::<usize>());
    ensure!(found == due, "{found} frames of {due} arrived whole");
    Ok(())
}

/// One random all-to-all through relays. Each owner's rounds add up a frame from every other partition. Later frames go
/// from each owner to the relays, and on to their mates.
fn relayed_flow(replicas: Replicas, dice: Stream) -> Result<()> {
    let (me, buffers, arrived) = (replicas.mesh.me, &replicas.workers.relayed, &AtomicUsize::new(0));
    let draw = move |keys: &[usize]| draw(dice, keys);
    let rounds = move |leg: usize, owner: Partition| draw(&[0, leg, owner.index()]) % 8;
    let frame = move |from: Partition, owner: Partition, round: usize| {
        let words = FRAME_WORDS[draw(&[1, owner.index(), round]) % FRAME_WORDS.len()];
        vec![draw(&[2, from.index(), owner.index(), round]) as u32; words]
    };
    let put = move |room: &mut [u32], words: &[u32], round| {
        dawdle(dice, [3, me.index(), words.len(), round]);
        room[..words.len()].copy_from_slice(words);
        Made::sealed(words)
    };
    let add = |sum: &mut [u32], more: &[u32]| sum.iter_mut().zip(more).for_each(|(sum, more)| *sum ^= more);
    let gather = move |workspace: &mut Workspace, owner, round, turns: Turns| {
        let mut sum = frame(me, owner, round);
        for turn in turns {
            turn.receive(workspace.buffers.frame_of(sum.len()), |theirs| add(&mut sum, theirs))?;
        }
        anyhow::Ok(sum)
    };
    let direct = Leg::new(
        move |owner| rounds(0, owner),
        move |outbox, FrameId { partition, round }| {
            put(&mut outbox.frame, &frame(me, partition, round), round)
        },
        0..rounds(0, me),
        move |workspace, round, turns| {
            let mut sum = gather(workspace, me, round, turns)?;
            replicas.partitions().for_each(|from| add(&mut sum, &frame(from, me, round)));
            arrived.fetch_add(usize::from(sum.iter().all(|&word| word == 0)), SeqCst);
            dawdle(dice, [4, me.index(), 0, round]);
            Ok(())
        },
    );
    let mut legs = replicas.towards_owners(
        direct.setting_pace(draw(&[5]) % 2 == 0),
        move |workspace, due, turns, room| {
            Ok(put(room, &gather(workspace, due.partition, due.round, turns)?, due.round))
        },
    );
    for lane in replicas.lanes() {
        let serves_me = move |relay| replicas.mesh.racks.in_lane(relay, lane) == Some(me);
        let (owner, mates) = (replicas.in_lane(me, lane), replicas.mesh.racks.mates(me));
        let (count, readers) = (owner.map_or(0, |owner| rounds(1, owner)), mates.len() - 1);
        let held = move |round| buffers.frame(lane, rounds(0, owner.unwrap()) + round + count - MOST_ROUNDS);
        let to_relay = Leg::new(
            move |relay| if serves_me(relay) { rounds(1, me) } else { 0 },
            move |outbox, due| put(&mut outbox.frame, &frame(me, me, due.round), due.round),
            MOST_ROUNDS - count..MOST_ROUNDS,
            move |workspace, round, turns| {
                held(round).write(readers, |room| {
                    Ok(put(room, &gather(workspace, owner.unwrap(), round, turns)?, round))
                })
            },
        );
        let to_relay = to_relay.following(|_| true).only_from(move |from| Some(from) == owner);
        legs.push(to_relay.receiving_once(move |round| held(round).has_room()));

        let their_rounds = move |relay| replicas.in_lane(relay, lane).map_or(0, |owner| rounds(1, owner));
        let to_mates = Leg::new(
            move |to| if replicas.is_mate(to) { count } else { 0 },
            move |outbox, due| {
                held(due.round)
                    .read(|bytes, _| put(&mut outbox.frame, bytemuck::cast_slice(bytes), due.round))
            },
            MOST_ROUNDS - mates.map(Partition).map(their_rounds).max().unwrap_or(0)..MOST_ROUNDS,
            move |workspace, round, turns| {
                for turn in turns {
                    let owner = replicas
                        .in_lane(turn.partition, lane)
                        .filter(|&it| round + rounds(1, it) >= MOST_ROUNDS);
                    let [mut due, more] = [owner, Some(turn.partition)].map(|from| {
                        owner.zip(from).map_or(Vec::new(), |(owner, from)| frame(from, owner, round))
                    });
                    add(&mut due, &more);
                    turn.receive(workspace.buffers.frame_of::<u32>(due.len()), |found| {
                        arrived.fetch_add(usize::from(owner.is_some() && found == due), SeqCst);
                    })?;
                }
                Ok(())
            },
        );
        let to_mates = to_mates.following(move |due| held(due.round).is_there()).lagging(1);
        legs.push(to_mates.only_from(move |from| replicas.is_mate(from)));
    }
    replicas.all_to_all(&legs)?;
    let passed_on = replicas.partitions().filter(|&owner| !replicas.deals_with(owner));
    let (found, due) =
        (arrived.load(SeqCst), rounds(0, me) + passed_on.map(|owner| rounds(1, owner)).sum::<usize>());
    ensure!(found == due, "{found} sums and frames of {due} arrived whole");
    Ok(())
}

#[test]
fn relayed_flows_end_under_random_delays() -> Result<()> {
    for (seed, sizes) in (0..).zip([&[2, 1][..], &[2, 2], &[2, 3, 1], &[2, 2, 2], &[10, 2]]) {
        let (dice, racks) = (Stream::new(seed), Racks::new(sizes.iter().copied()).relaying().unwrap());
        let threads = |node| [1, 1, 2, 4][dice.bits(node as u32) as usize % 4];
        on_replicas(sizes.iter().sum::<u32>() as usize, racks, threads, |replicas| {
            (0..20).try_for_each(|at| relayed_flow(replicas, dice.split(at)))
        })?;
    }
    Ok(())
}

#[test]
fn relayed_flows_end_under_cuts() {
    under_cuts(Racks::new([2, 2]).relaying().unwrap(), relayed_flow);
}

#[test]
fn random_flows_end_under_random_delays() -> Result<()> {
    under_random_delays(false)
}

#[test]
fn paced_flows_end_under_random_delays() -> Result<()> {
    under_random_delays(true)
}

#[test]
fn random_flows_end_under_cuts() {
    under_cuts(Racks::default(), |replicas, dice| random_flow(replicas, dice, false));
}

#[test]
fn paced_flows_end_under_cuts() {
    under_cuts(Racks::default(), |replicas, dice| random_flow(replicas, dice, true));
}

fn under_random_delays(is_paced: bool) -> Result<()> {
    // Some have more threads than links, and some more links than a thread watches.
    for (seed, count) in (0..).zip([2, 3, 3, 4, 5, 11]) {
        let dice = Stream::new(seed);
        let threads = |node| [1, 1, 2, 4][dice.bits(node as u32) as usize % 4];
        on_replicas(count, Racks::default(), threads, |replicas| {
            (0..30).try_for_each(|at| random_flow(replicas, dice.split(at), is_paced))
        })?;
    }
    Ok(())
}

fn under_cuts(racks: Racks, flow: fn(Replicas, Stream) -> Result<()>) {
    firewall::in_a_namespace(|| {
        let dice = Stream::new(7);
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
