//! Parks stashes in the stage before, which waits meanwhile and is their *host*.
//!
//! The host offers all that it has no use for until its backward pass, as one run of bytes. Its guest says which of
//! them to put or to get, and the host answers with how many lie in one piece there. Each process only ever writes to its
//! own memory, so one that wakes from a freeze can harm no other.
//!
//! Seals stay with the guest. They guard the rows on both ways and in between, and are checked when the rows are used.

use std::io;

use anyhow::{Context, Result, ensure};
use bytemuck::{bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};
use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::checksum::Seal;
use stratum_plan::{HANDOFF_WORDS, Layout};
use stratum_wire::Loan;

use crate::cell::Cell;
use crate::collective::Replicas;
use crate::handoff::copy_loan;
use crate::mesh::Peer;
use crate::pool::Matrix;

/// A request is one of these, an offset and a number of bytes.
const PUT: usize = 0;
const GET: usize = 1;
const LEAVE: usize = 2;

/// A node's two parts in parking.
pub(crate) struct Parking {
    /// As a guest, the offset and the seals of each matrix that is away, in the program's order.
    away: Vec<Option<(usize, Vec<Seal>)>>,
    /// Where the next one goes.
    end: usize,
    /// As a host, the room that it needs beyond what is idle anyway.
    guest_room: Pages<u8>,
}

impl Parking {
    pub fn new(layout: &Layout, parks: usize) -> io::Result<Self> {
        let guest_room = (layout.guest_bytes > 0).then(|| Pages::resident(layout.guest_bytes)).transpose()?;
        Ok(Self { away: vec![None; parks], end: 0, guest_room: guest_room.unwrap_or_default() })
    }

    /// Forgets what an ended generation had parked.
    pub fn clear(&mut self) {
        self.away.fill(None);
        self.end = 0;
    }

    /// Leaves a copy of the program's parked matrix number `index` with the host.
    pub fn park(&mut self, replicas: Replicas, tag: u64, index: usize, matrix: &Matrix) -> Result<()> {
        let (host, mut rows) = (host_of(replicas)?, cast_slice(&matrix.rows[..matrix.used_words()]));
        host.count(rows);
        self.away[index] = Some((self.end, matrix.seals.clone()));
        while !rows.is_empty() {
            let (piece, rest) = rows.split_at(ask(host, tag, [PUT, self.end, rows.len()])?);
            give(host, tag, piece)?;
            (rows, self.end) = (rest, self.end + piece.len());
        }
        Ok(())
    }

    /// Fills `matrix`, which comes from the pool, with that copy. The host goes on once the last is back.
    pub fn unpark(&mut self, replicas: Replicas, tag: u64, index: usize, matrix: &mut Matrix) -> Result<()> {
        let (host, used) = (host_of(replicas)?, matrix.used_words());
        if matrix.seals.iter().any(|&seal| seal != 0) {
            let pieces = matrix.pieces(HANDOFF_WORDS);
            replicas.workers.share(replicas.generation, pieces, |_, words| matrix.verify(words))?;
        }
        let (mut offset, seals) = self.away[index].take().context("a stash was never parked")?;
        matrix.seals = seals;
        let mut rows = cast_slice_mut(&mut matrix.rows[..used]);
        host.count(rows);
        while !rows.is_empty() {
            let (piece, rest) = rows.split_at_mut(ask(host, tag, [GET, offset, rows.len()])?);
            take(replicas, host, tag, piece)?;
            (rows, offset) = (rest, offset + piece.len());
        }
        if self.away.iter().all(Option::is_none) {
            self.clear();
            host.send_counted(tag, bytes_of(&[LEAVE, 0, 0]))?;
        }
        Ok(())
    }

    /// Serves the next stage through its forward and backward pass. No hand-off may be under way.
    pub fn host(&mut self, cell: &Cell, replicas: Replicas, tag: u64) -> Result<()> {
        let guest = replicas.mesh.next.as_ref().context("the last stage has no guest")?;
        let (mut idle, mut references) = (cell.pool.take_free(), lock(&cell.references));
        let matrices = idle.iter_mut().map(|matrix| cast_slice_mut(&mut matrix.rows));
        let mut room = Vec::from_iter(matrices.chain([references.forget(), &mut self.guest_room]));
        loop {
            let mut request = [0usize; 3];
            guest.receive(tag, bytes_of_mut(&mut request))?;
            let [kind, offset, bytes] = request;
            if kind == LEAVE {
                return Ok(());
            }
            let piece =
                piece_at(&mut room, offset, bytes).context("the budget lacks room for a parked stash")?;
            guest.send_counted(tag, bytes_of(&piece.len()))?;
            if kind == PUT { take(replicas, guest, tag, piece)? } else { give(guest, tag, piece)? }
        }
    }
}

fn host_of(replicas: Replicas<'_>) -> Result<&Peer> {
    replicas.mesh.previous.as_ref().context("the first stage cannot park")
}

/// Up to so many `bytes` from `offset` on, as far as they lie together.
fn piece_at<'r>(room: &'r mut [&mut [u8]], mut offset: usize, bytes: usize) -> Option<&'r mut [u8]> {
    for part in room {
        if offset < part.len() {
            let length = bytes.min(part.len() - offset);
            return Some(&mut part[offset..][..length]);
        }
        offset -= part.len();
    }
    None
}

/// Makes a request, and returns how many of its bytes are to move.
fn ask(host: &Peer, tag: u64, request: [usize; 3]) -> Result<usize> {
    let mut bytes = 0usize;
    host.send_counted(tag, bytes_of(&request))?;
    host.receive(tag, bytes_of_mut(&mut bytes))?;
    ensure!((1..=request[2]).contains(&bytes), "the stage before offers {bytes} bytes for {}", request[2]);
    Ok(bytes)
}

/// Lends `bytes` as a hand-off does, or else sends them. An empty frame says that they lay still while they were copied.
fn give(peer: &Peer, tag: u64, bytes: &[u8]) -> Result<()> {
    let mut was_copied = [0];
    if !peer.is_remote {
        peer.send_counted(tag, bytes_of(&Loan::of(bytes)))?;
        peer.receive(tag, &mut was_copied)?;
    }
    if was_copied == [1] {
        return peer.send_counted(tag, &[]);
    }
    bytes.chunks(4 * HANDOFF_WORDS).try_for_each(|frame| peer.send_counted(tag, frame))
}

fn take(replicas: Replicas, peer: &Peer, tag: u64, bytes: &mut [u8]) -> Result<()> {
    if !peer.is_remote && copy_loan(replicas, peer, tag, bytes)? {
        return peer.receive(tag, &mut []);
    }
    bytes.chunks_mut(4 * HANDOFF_WORDS).try_for_each(|frame| peer.receive(tag, frame))
}
