//! Hand-offs between a partition's stages.
//!
//! Matrices leave on a thread of their own. Neighbouring stages in a full pipeline send to each other at the
//! same moment, and a stage has its optimizer step to take while its gradients travel.
//!
//! Between machines a matrix is packed where it lies, a frame's worth at a time. Within one, copying is cheaper.
//!
//! Where a machine's stages take turns, its cores would idle meanwhile. There a matrix is *lent*: the sender says where
//! it lies, all the receiver's threads copy it, and the receiver answers whether they could. If not, it comes through
//! the socket after all. Its seals follow the answer, and so show that the sender held it until then.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use bytemuck::{bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};
use stratum_base::Stage;
use stratum_kernels::packing::{Packer, Unpacker};
use stratum_kernels::{checksum, streaming};
use stratum_plan::{HANDOFF_WORDS, STACK_BYTES};
use stratum_wire::Loan;

use crate::collective::Replicas;
use crate::generation::Generation;
use crate::mesh::{Mesh, Peer};
use crate::pool::Matrix;
use crate::seals::{Guarded, ensure_intact};

/// The few numbers that come before a hand-off's matrices. Only clipping and the measure of rounding have any.
pub(crate) type Note = Guarded<Vec<f64>>;

/// Which way a hand-off travels.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flow {
    Forward,
    Backward,
}

impl Flow {
    /// The stages that send to `stage` and that receive from it, where there are any.
    pub fn around(self, stage: Stage, stages: u32) -> [Option<Stage>; 2] {
        let [previous, next] = [stage.0.checked_sub(1), Some(stage.0 + 1).filter(|&next| next < stages)];
        if self == Flow::Forward { [previous, next] } else { [next, previous] }.map(|stage| stage.map(Stage))
    }

    fn sender(self, mesh: &Mesh) -> Option<&Peer> {
        if self == Flow::Forward { &mesh.previous } else { &mesh.next }.as_ref()
    }

    fn receiver(self, mesh: &Mesh) -> Option<&Peer> {
        if self == Flow::Forward { &mesh.next } else { &mesh.previous }.as_ref()
    }
}

/// A stage's two neighbours. A hand-off is a note of a few numbers, and then some matrices' used rows and seals.
pub(crate) struct StageLinks {
    mesh: Arc<Mesh>,
    generation: Arc<Generation>,
    under_way: Option<(Flow, JoinHandle<()>)>,
    /// Whether hand-offs never cross, so that a link's other direction is free for an answer.
    take_turns: bool,
}

/// A matrix that is ready to leave.
pub(crate) struct OutgoingMatrix {
    pub matrix: Matrix,
    /// If it is packed, the words that each frame now has, and their checksum.
    packed: Option<Vec<(usize, u32)>>,
    is_lent: bool,
}

impl OutgoingMatrix {
    pub fn plain(matrix: Matrix) -> Self {
        Self { matrix, packed: None, is_lent: false }
    }

    /// A frame that packing would not shorten stays as it is, which its length shows.
    fn packed(mut matrix: Matrix, Replicas { workers, generation, .. }: Replicas) -> Result<Self> {
        workers.share(generation, matrix.pieces(HANDOFF_WORDS), |_, words| matrix.verify(words))?;
        matrix.unchecked = false;
        let (used, mut packed) = (matrix.used_words(), vec![(0, 0); matrix.pieces(HANDOFF_WORDS).len()]);
        workers.share(
            generation,
            matrix.rows[..used].chunks_mut(HANDOFF_WORDS).zip(&mut packed),
            |workspace, (rows, noted)| {
                let mut packer = Packer::new(&mut workspace.buffers.frame);
                packer.put_floats(rows, None);
                let words = packer.finish(0);
                let length = words.len().min(rows.len());
                if length < rows.len() {
                    rows[..length].copy_from_slice(cast_slice(words));
                }
                *noted = (length, checksum::words(&rows[..length]));
                Ok(())
            },
        )?;
        Ok(Self { matrix, packed: Some(packed), is_lent: false })
    }

    /// Where the frames of its rows are.
    fn frames(&self) -> impl Iterator<Item = Range<usize>> {
        self.matrix.pieces(HANDOFF_WORDS).enumerate().map(|(at, words)| match &self.packed {
            Some(packed) => words.start..words.start + packed[at].0,
            None => words,
        })
    }

    /// Rows are checked once they have gone, and before their seals do. A bit that flipped here is then never
    /// blamed on the receiver.
    pub fn carry(&self, mut send: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        for (at, words) in self.frames().enumerate() {
            let rows = &self.matrix.rows[words.clone()];
            send(cast_slice(rows))?;
            match &self.packed {
                Some(packed) => ensure_intact(checksum::words(rows) == packed[at].1, "a hand-off")?,
                None => self.matrix.verify(words)?,
            }
        }
        send(cast_slice(&self.matrix.seals))
    }

    /// Only the receiver checks lent rows, as a flipped bit is the same machine's either way.
    fn hand_to(&self, peer: &Peer, tag: u64) -> Result<()> {
        let (send, mut was_copied) = (|frame: &[u8]| peer.send_counted(tag, frame), [0]);
        if self.is_lent {
            send(bytes_of(&Loan::of(cast_slice(&self.matrix.rows[..self.matrix.used_words()]))))?;
            peer.receive(tag, &mut was_copied)?;
        }
        if was_copied == [1] { send(cast_slice(&self.matrix.seals)) } else { self.carry(send) }
    }
}

/// A note is checked again once it has gone, as the link's checksum would vouch for a bit that had just flipped.
pub(crate) fn carry_note(note: &Note, send: impl FnOnce(&[u8]) -> Result<()>) -> Result<()> {
    send(cast_slice(note.read()?))?;
    note.read().map(drop)
}

/// Fills `rows` from the peer's memory. Tells it whether that could be done, and returns the same.
pub(crate) fn copy_loan(replicas: Replicas, peer: &Peer, tag: u64, rows: &mut [u8]) -> Result<bool> {
    let (mut loan, is_whole) = (Loan::default(), AtomicBool::new(true));
    peer.receive(tag, bytes_of_mut(&mut loan))?;
    let pieces = rows.chunks_mut(4 * HANDOFF_WORDS).enumerate();
    replicas.workers.share(replicas.generation, pieces, |workspace, (at, piece)| {
        // The kernel's copy would read each line of `rows` from memory before it wrote it.
        let cached = workspace.buffers.frame_of(piece.len());
        is_whole.fetch_and(loan.read_at(at * 4 * HANDOFF_WORDS, cached).is_ok(), Relaxed);
        streaming::copy(cached, piece);
        Ok(())
    })?;
    let is_whole = is_whole.into_inner();
    peer.send_counted(tag, &[is_whole.into()]).map(|()| is_whole)
}

impl StageLinks {
    pub fn new(mesh: Arc<Mesh>, generation: Arc<Generation>, take_turns: bool) -> Self {
        Self { mesh, generation, under_way: None, take_turns }
    }

    /// One frame is not worth the wait for an answer.
    fn is_lent(&self, peer: &Peer, matrix: &Matrix) -> bool {
        self.take_turns && !peer.is_remote && matrix.used_words() > HANDOFF_WORDS
    }

    /// Starts sending, if there is a stage that way. The matrices go back to the pool once they are sent.
    pub fn send(
        &mut self,
        replicas: Replicas,
        flow: Flow,
        tag: u64,
        note: Note,
        matrices: Vec<Matrix>,
    ) -> Result<()> {
        let Some(peer) = flow.receiver(&self.mesh) else { return Ok(()) };
        peer.count(cast_slice(note.read()?));
        let wrap = |matrix| {
            if peer.is_remote {
                OutgoingMatrix::packed(matrix, replicas)
            } else {
                Ok(OutgoingMatrix { is_lent: self.is_lent(peer, &matrix), ..OutgoingMatrix::plain(matrix) })
            }
        };
        let outgoing = matrices.into_iter().map(wrap).collect::<Result<Vec<_>>>()?;
        for leaving in &outgoing {
            leaving.frames().for_each(|words| peer.count(cast_slice(&leaving.matrix.rows[words])));
            peer.count(cast_slice(&leaving.matrix.seals));
        }
        self.finish()?;
        let (mesh, generation) = (self.mesh.clone(), self.generation.clone());
        let thread =
            std::thread::Builder::new().name("hand-off".into()).stack_size(STACK_BYTES).spawn(move || {
                let peer = flow.receiver(&mesh).expect("it was there above");
                let send = |frame: &[u8]| peer.send_counted(tag, frame);
                let sent = carry_note(&note, send)
                    .and_then(|()| outgoing.iter().try_for_each(|it| it.hand_to(peer, tag)));
                sent.unwrap_or_else(|error| generation.fail(&error));
            });
        self.under_way = Some((flow, thread?));
        Ok(())
    }

    /// Sends a note alone to the next stage, without waiting for gradients on their way to the previous one.
    pub fn send_note(&mut self, tag: u64, note: &Note) -> Result<()> {
        if self.under_way() == Some(Flow::Forward) {
            self.finish()?;
        }
        self.mesh.next.as_ref().map_or(Ok(()), |peer| carry_note(note, |frame| peer.send(tag, frame)))
    }

    /// Sends one word, if there is a stage that way, and no hand-off will cross it.
    pub fn send_word(&mut self, flow: Flow, tag: u64, word: u64) -> Result<()> {
        self.finish()?;
        flow.receiver(&self.mesh).map_or(Ok(()), |peer| peer.send(tag, bytes_of(&[word, !word])))
    }

    /// Waits for such a word, if there is a stage to send one.
    pub fn receive_word(&mut self, flow: Flow, tag: u64) -> Result<Option<u64>> {
        self.finish()?;
        let (Some(peer), mut words) = (flow.sender(&self.mesh), [0u64; 2]) else { return Ok(None) };
        peer.receive(tag, bytes_of_mut(&mut words))?;
        ensure_intact(words[0] == !words[1], "a word between stages").map(|()| Some(words[0]))
    }

    /// Waits for a hand-off's note. With no stage to send one, `note` stays as it is.
    pub fn receive_note(&mut self, flow: Flow, tag: u64, note: &mut Note) -> Result<()> {
        // The last hand-off may be reading its answers from the same link.
        if self.take_turns {
            self.finish()?;
        }
        let Some(peer) = flow.sender(&self.mesh) else { return Ok(()) };
        let mut numbers = vec![0.0; note.read()?.len()];
        let frame = peer.receive_vouched(tag, cast_slice_mut(&mut numbers))?;
        // The link's checksum guards them until they have a digest.
        *note = Note::new(numbers);
        ensure_intact(frame.vouches_for(cast_slice(note.read()?)), "a hand-off")
    }

    /// Receives one of the matrices that follow a note.
    pub fn receive(&self, replicas: Replicas, flow: Flow, tag: u64, matrix: &mut Matrix) -> Result<()> {
        let peer = flow.sender(&self.mesh).expect("only a stage with a neighbour has inbound matrices");
        let (used, is_lent, mut packed) = (matrix.used_words(), self.is_lent(peer, matrix), Vec::new());
        let mut lacking = &mut matrix.rows[..used];
        if is_lent && copy_loan(replicas, peer, tag, cast_slice_mut(lacking))? {
            lacking = &mut [];
        }
        for rows in lacking.chunks_mut(HANDOFF_WORDS) {
            let length = peer.receive_up_to(tag, cast_slice_mut(rows))? / size_of::<f32>();
            packed.extend((length < rows.len()).then_some((rows, length)));
        }
        peer.receive(tag, cast_slice_mut(&mut matrix.seals))?;
        replicas.workers.share(replicas.generation, packed.into_iter(), |workspace, (rows, length)| {
            let words = workspace.buffers.frame_of(length);
            words.copy_from_slice(cast_slice(&rows[..length]));
            Unpacker::new(words).context("a packed hand-off lacks its end")?.0.take_floats(rows, None);
            Ok(())
        })
    }

    /// Which way the last hand-off went, unless it is known to have been sent.
    pub fn under_way(&self) -> Option<Flow> {
        self.under_way.as_ref().map(|(flow, _)| *flow)
    }

    /// Waits until the last hand-off has been sent.
    pub fn finish(&mut self) -> Result<()> {
        if let Some((_, thread)) = self.under_way.take() {
            thread.join().expect("a panic ends the process");
        }
        self.generation.check()
    }
}
