//! Hand-offs between a partition's stages.
//!
//! Matrices leave on a thread of their own. Neighbouring stages in a full pipeline send to each other at the
//! same moment, and a stage has its optimizer step to take while its gradients travel.

use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::Result;
use bytemuck::{cast_slice, cast_slice_mut};
use stratum_base::Stage;
use stratum_plan::STACK_BYTES;

use crate::generation::Generation;
use crate::mesh::{Mesh, Peer};
use crate::pool::Matrix;

/// Small enough to be checksummed and copied while in cache.
const FRAME_BYTES: usize = 256 << 10;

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
pub(crate) struct Courier {
    mesh: Arc<Mesh>,
    generation: Arc<Generation>,
    under_way: Option<(Flow, JoinHandle<()>)>,
}

/// What one frame carries of a matrix.
enum Frame {
    Rows(Range<usize>),
    Seals,
}

impl Frame {
    /// A matrix's frames, in the order in which they travel.
    fn all(matrix: &Matrix) -> impl Iterator<Item = Self> + use<> {
        matrix.pieces(FRAME_BYTES / size_of::<f32>()).map(Frame::Rows).chain([Frame::Seals])
    }

    fn of<'a>(&self, matrix: &'a Matrix) -> &'a [u8] {
        match self {
            Frame::Rows(words) => cast_slice(&matrix.rows[words.clone()]),
            Frame::Seals => cast_slice(&matrix.seals),
        }
    }

    fn of_mut(self, matrix: &mut Matrix) -> &mut [u8] {
        match self {
            Frame::Rows(words) => cast_slice_mut(&mut matrix.rows[words]),
            Frame::Seals => cast_slice_mut(&mut matrix.seals),
        }
    }
}

/// Rows are checked once they have gone, and before their seals do. A bit that flipped here is then never
/// blamed on the receiver.
pub(crate) fn carry(matrix: &Matrix, mut send: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    for frame in Frame::all(matrix) {
        send(frame.of(matrix))?;
        if let Frame::Rows(words) = frame {
            matrix.verify(words)?;
        }
    }
    Ok(())
}

impl Courier {
    pub fn new(mesh: Arc<Mesh>, generation: Arc<Generation>) -> Self {
        Self { mesh, generation, under_way: None }
    }

    /// Starts sending, if there is a stage that way. The matrices go back to the pool once they are sent.
    pub fn send(&mut self, flow: Flow, tag: u64, note: Vec<f64>, matrices: Vec<Matrix>) -> Result<()> {
        let Some(peer) = flow.receiver(&self.mesh) else { return Ok(()) };
        peer.count(cast_slice(&note));
        for matrix in &matrices {
            Frame::all(matrix).for_each(|frame| peer.count(frame.of(matrix)));
        }
        self.finish()?;
        let (mesh, generation) = (self.mesh.clone(), self.generation.clone());
        let thread =
            std::thread::Builder::new().name("courier".into()).stack_size(STACK_BYTES).spawn(move || {
                let peer = flow.receiver(&mesh).expect("it was there above");
                let send = |frame: &[u8]| peer.send_counted(tag, frame);
                let sent =
                    send(cast_slice(&note)).and_then(|()| matrices.iter().try_for_each(|it| carry(it, send)));
                sent.unwrap_or_else(|error| generation.fail(&error));
            });
        self.under_way = Some((flow, thread?));
        Ok(())
    }

    /// Sends a note alone to the next stage, without waiting for gradients on their way to the previous one.
    pub fn send_note(&mut self, tag: u64, note: &[f64]) -> Result<()> {
        if self.under_way() == Some(Flow::Forward) {
            self.finish()?;
        }
        self.mesh.next.as_ref().map_or(Ok(()), |peer| peer.send(tag, cast_slice(note)))
    }

    /// Waits for a hand-off's note. With no stage to send one, `note` stays as it is.
    pub fn receive_note(&self, flow: Flow, tag: u64, note: &mut [f64]) -> Result<()> {
        flow.sender(&self.mesh).map_or(Ok(()), |peer| peer.receive(tag, cast_slice_mut(note)))
    }

    /// Receives one of the matrices that follow a note.
    pub fn receive(&self, flow: Flow, tag: u64, matrix: &mut Matrix) -> Result<()> {
        let peer = flow.sender(&self.mesh).expect("only a stage with a neighbour has inbound matrices");
        Frame::all(matrix).try_for_each(|frame| peer.receive(tag, frame.of_mut(matrix)))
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
