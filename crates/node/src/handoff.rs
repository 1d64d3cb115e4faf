//! Hand-offs between a partition's stages.
//!
//! Matrices leave on a thread of their own. Neighbouring stages in a full pipeline send to each other at the
//! same moment, and a stage has its optimizer step to take while its gradients travel.

use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::Result;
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
    rows: usize,
    under_way: Option<(Flow, JoinHandle<()>)>,
}

fn frames<'a>(note: &'a [f64], matrices: &'a [Matrix], rows: usize) -> impl Iterator<Item = &'a [u8]> {
    let matrices = matrices.iter().flat_map(move |matrix| {
        let bytes: &[u8] = bytemuck::cast_slice(&matrix.rows[..rows * matrix.width]);
        bytes.chunks(FRAME_BYTES).chain([bytemuck::cast_slice(&matrix.seals)])
    });
    std::iter::once(bytemuck::cast_slice(note)).chain(matrices)
}

impl Courier {
    pub fn new(mesh: Arc<Mesh>, generation: Arc<Generation>, rows: usize) -> Self {
        Self { mesh, generation, rows, under_way: None }
    }

    /// Starts sending, if there is a stage that way. The matrices go back to the pool once they are sent.
    pub fn send(&mut self, flow: Flow, tag: u64, note: Vec<f64>, matrices: Vec<Matrix>) -> Result<()> {
        let Some(peer) = flow.receiver(&self.mesh) else { return Ok(()) };
        frames(&note, &matrices, self.rows).for_each(|frame| peer.count(frame));
        self.finish()?;
        let (mesh, generation, rows) = (self.mesh.clone(), self.generation.clone(), self.rows);
        let thread =
            std::thread::Builder::new().name("courier".into()).stack_size(STACK_BYTES).spawn(move || {
                let peer = flow.receiver(&mesh).expect("it was there above");
                let sent = frames(&note, &matrices, rows).try_for_each(|frame| peer.send_counted(tag, frame));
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
        self.mesh.next.as_ref().map_or(Ok(()), |peer| peer.send(tag, bytemuck::cast_slice(note)))
    }

    /// Waits for a hand-off's note. With no stage to send one, `note` stays as it is.
    pub fn receive_note(&self, flow: Flow, tag: u64, note: &mut [f64]) -> Result<()> {
        flow.sender(&self.mesh).map_or(Ok(()), |peer| peer.receive(tag, bytemuck::cast_slice_mut(note)))
    }

    /// Receives one of the matrices that follow a note.
    pub fn receive(&self, flow: Flow, tag: u64, matrix: &mut Matrix) -> Result<()> {
        let peer = flow.sender(&self.mesh).expect("only a stage with a neighbour has inbound matrices");
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut matrix.rows[..self.rows * matrix.width]);
        bytes
            .chunks_mut(FRAME_BYTES)
            .chain([bytemuck::cast_slice_mut(&mut matrix.seals)])
            .try_for_each(|frame| peer.receive(tag, frame))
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
