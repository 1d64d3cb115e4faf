//! What a stage's replicas do together. All of it is one all-to-all, in rounds.
//!
//! In each round a node sends to the partition one after it, then two after it, and so on, and receives
//! from one before it, two before it, and so on. The earliest frame not yet delivered is then always being
//! both written and read, so nothing deadlocks however small the sockets' buffers are.

use std::sync::Mutex;

use anyhow::Result;
use bytemuck::Pod;
use stratum_base::{Partition, lock};
use stratum_kernels::binned::{self, Block};

use crate::crew::{Bench, Crew, Post, Queue};
use crate::generation::{Counter, Generation};
use crate::mesh::{Mesh, Peer};

/// A stage's replicas, as one of them sees them.
#[derive(Clone, Copy)]
pub(crate) struct Replicas<'a> {
    pub mesh: &'a Mesh,
    pub crew: &'a Crew,
    pub generation: &'a Generation,
}

/// The right to move one frame on one link. It must be used, if only on an empty frame, which is not sent.
pub(crate) struct Turn<'a> {
    pub partition: Partition,
    pub round: usize,
    peer: &'a Peer,
    rounds_done: &'a Counter,
    generation: &'a Generation,
}

impl Turn<'_> {
    fn take(self, empty: bool, transfer: impl FnOnce(&Peer, u64) -> Result<()>) -> Result<()> {
        let round = self.round as u64;
        self.rounds_done.wait_for(round, self.generation)?;
        if !empty {
            transfer(self.peer, round)?;
        }
        self.rounds_done.raise(round + 1);
        Ok(())
    }

    pub fn send<T: Pod>(self, frame: &[T]) -> Result<()> {
        self.take(frame.is_empty(), |peer, tag| peer.send(tag, bytemuck::cast_slice(frame)))
    }

    pub fn receive<T: Pod>(self, frame: &mut [T]) -> Result<()> {
        self.take(frame.is_empty(), |peer, tag| peer.receive(tag, bytemuck::cast_slice_mut(frame)))
    }
}

impl Post {
    /// The start of the frame's buffer, as `len` of any plain type.
    pub fn frame_of<T: Pod>(&mut self, len: usize) -> &mut [T] {
        bytemuck::cast_slice_mut(
            &mut bytemuck::cast_slice_mut::<_, u8>(&mut self.frame)[..len * size_of::<T>()],
        )
    }
}

impl Replicas<'_> {
    pub fn partitions(self) -> impl ExactSizeIterator<Item = Partition> + Clone {
        (0..self.mesh.replicas.len() as u32).map(Partition)
    }

    /// Senders call `send` for each of the `rounds_to` each other partition. Meanwhile workers call `receive`
    /// for each of this partition's `rounds`, with a turn for every other partition, to be used in order.
    pub fn all_to_all<R>(
        self,
        rounds_to: impl Fn(Partition) -> usize,
        send: impl Fn(&mut Post, Turn) -> Result<()> + Sync,
        rounds: impl ExactSizeIterator<Item = R> + Send,
        receive: impl Fn(&mut Bench, R, &mut dyn Iterator<Item = Turn>) -> Result<()> + Sync,
    ) -> Result<()> {
        let Self { mesh, crew, generation } = self;
        let (count, me) = (mesh.replicas.len(), mesh.me.index());
        let rounds_done: Vec<[Counter; 2]> = self.partitions().map(|_| Default::default()).collect();
        let turn = |other: usize, round, side: usize| {
            let (peer, rounds_done) = (mesh.replicas[other].as_ref()?, &rounds_done[other][side]);
            Some(Turn { partition: Partition(other as u32), round, peer, rounds_done, generation })
        };

        let rounds_to: Vec<usize> =
            self.partitions().map(|to| if to == mesh.me { 0 } else { rounds_to(to) }).collect();
        let order = (0..rounds_to.iter().copied().max().unwrap_or(0))
            .flat_map(|round| (1..count).map(move |shift| ((me + shift) % count, round)));
        let sends = Queue::new(
            order.filter(|&(to, round)| round < rounds_to[to]).filter_map(|(to, round)| turn(to, round, 0)),
        );
        let sending = |post: &mut Post| sends.drain(generation, |turn| send(post, turn));

        let (round_count, rounds) = (rounds.len(), Queue::new(rounds.enumerate()));
        crew.senders.run_beside(generation, rounds_to.iter().sum(), sending, || {
            _ = crew.workers.run(generation, round_count, |bench| {
                rounds.drain(generation, |(round, task)| {
                    let mut turns =
                        (1..count).filter_map(|shift| turn((me + count - shift) % count, round, 1));
                    receive(bench, task, &mut turns)
                })
            });
        })
    }

    /// Sends each other partition its `count_for` rows of `width`, which `row_for` finds, and fills `from`,
    /// which has a slice for each partition, with the rows that they send.
    pub fn deliver<'r, T: Pod + Send + Sync>(
        self,
        width: usize,
        count_for: impl Fn(Partition) -> usize + Sync,
        row_for: impl Fn(Partition, usize) -> &'r [T] + Sync,
        from: Vec<&mut [T]>,
    ) -> Result<()> {
        let frame_rows = self.crew.frame_bytes / (width * size_of::<T>());
        let rounds = from.iter().map(|rows| rows.len().div_ceil(frame_rows * width)).max().unwrap_or(0);
        let from: Vec<_> = from
            .into_iter()
            .map(|rows| Mutex::new(rows.chunks_mut(frame_rows * width).map(Some).collect::<Vec<_>>()))
            .collect();
        self.all_to_all(
            |to| count_for(to).div_ceil(frame_rows),
            |post, turn| {
                let first = turn.round * frame_rows;
                let frame = post.frame_of(width * frame_rows.min(count_for(turn.partition) - first));
                for (index, row) in (first..).zip(frame.chunks_exact_mut(width)) {
                    row.copy_from_slice(row_for(turn.partition, index));
                }
                turn.send(frame)
            },
            0..rounds,
            |_, round, turns| {
                for turn in turns {
                    let frame = lock(&from[turn.partition.index()]).get_mut(round).and_then(Option::take);
                    turn.receive(frame.unwrap_or_default())?;
                }
                Ok(())
            },
        )
    }

    /// Makes `blocks` the sum of every replica's. Each adds up one share, and then gives it to the others.
    pub fn all_reduce(self, blocks: &mut [Block]) -> Result<()> {
        let (count, total) = (self.mesh.replicas.len(), blocks.len());
        let mut shares = split(blocks, (0..count).map(|p| total * (p + 1) / count - total * p / count));
        let own = std::mem::take(&mut shares[self.mesh.me.index()]);
        let frame_blocks = self.crew.frame_bytes / size_of::<Block>();
        self.all_to_all(
            |to| shares[to.index()].len().div_ceil(frame_blocks),
            |_, turn| {
                let frame = shares[turn.partition.index()].chunks(frame_blocks).nth(turn.round);
                turn.send(frame.unwrap_or_default())
            },
            own.chunks_mut(frame_blocks),
            |Bench { post, .. }, own, turns| {
                for turn in turns {
                    let theirs = post.frame_of(own.len());
                    turn.receive(theirs)?;
                    binned::merge(own, theirs);
                }
                Ok(())
            },
        )?;
        self.deliver(1, |_| own.len(), |_, block| &own[block..=block], shares)
    }
}

/// Cuts consecutive slices of the given lengths from the start of `all`.
pub(crate) fn split<T>(mut all: &mut [T], lengths: impl Iterator<Item = usize>) -> Vec<&mut [T]> {
    lengths.map(|length| all.split_off_mut(..length).expect("the lengths fit")).collect()
}
