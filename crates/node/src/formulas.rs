//! Messages by formula: an ordinary exchange asks here for each batch's terms, and their gradient goes back by
//! fetching the gradients of the sums.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_graph::TileEdges;
use stratum_kernels::binned::BLOCK_SUMS;
use stratum_kernels::checksum;
use stratum_kernels::strips::Rows;
use stratum_model::Param;
use stratum_model::formula::{Bound, EdgeRows, pieces};
use stratum_model::twice::{digest, twice};

use crate::collective::split;
use crate::exchange::Batch;
use crate::exchange::Columns;
use crate::exchange::{Exchange, Scales};
use crate::fetch::{Fetcher, Peers};
use crate::pool::Matrix;
use crate::routes::Lists;
use crate::seals::{Checksum, ensure_intact};
use crate::sums::Sums;

/// The blocks of a parameter's gradient that share a lock.
const LOCKED_BLOCKS: usize = 256;

/// What makes an exchange's terms.
#[derive(Clone, Copy)]
pub(crate) struct Formulated<'a> {
    bound: Bound<'a>,
    /// Whether it wants its edges by type and source.
    pub is_by_type: bool,
    sources: Columns<'a>,
    /// The second input for the targets of the local lists, and of the remote ones. It may have no columns.
    targets: [Columns<'a>; 2],
}

impl Exchange<'_> {
    /// Fills `out` with the sums or the maxima of a formula's messages. `told` is room for others' targets' rows.
    pub fn send_messages(
        self,
        out: &mut Matrix,
        bound: Bound,
        inputs: &[Columns],
        told: &mut [f32],
        memory: (&mut Scales, &mut Sums),
    ) -> Result<()> {
        let own = inputs.get(1).copied().unwrap_or(Columns(&[], 0));
        let told = inputs.get(1).map(|own| self.tell(own.0, own.1, told)).transpose()?;
        let targets = [own, Columns(told.as_ref().map_or(&[], |told| told.values), own.1)];
        let is_by_type = bound.formula.transform().is_some();
        let exchange =
            Exchange { formula: Some(Formulated { bound, is_by_type, sources: inputs[0], targets }), ..self };
        if bound.formula.greatest {
            exchange.maximum(out, &[])
        } else {
            exchange.sum(out.sides(), None, memory, &mut [])
        }?;
        told.iter().try_for_each(|told| told.verify("neighbours' statistics"))
    }

    /// Gives `visit` the messages of a batch, a strip at a time.
    pub fn each_message(
        &self,
        Formulated { bound, sources, targets, .. }: &Formulated,
        (lists, batch): (&Lists, &Batch),
        weights: Option<Rows>,
        visit: impl FnMut(Range<usize>, &[f32]),
    ) {
        let features = self.part.dataset.meta().edge_features;
        let edges = EdgeRows {
            source: sources.picked(&batch.sources),
            target: targets[usize::from(batch.is_remote)].picked(&batch.targets),
            incoming: Rows::default(),
            attr: Rows::picked(&lists.attrs[batch.first_term * features..], features, &batch.terms),
            weight: weights.unwrap_or_default(),
            types: &batch.types,
        };
        bound.each_message(&edges, visit);
    }
}

/// Fills `out` with the gradient of the sources' rows, and adds to the parameters' `sums`. The inputs are the
/// sources' rows, the gradient of the messages' sums, and perhaps the targets' rows.
pub(crate) fn return_messages(
    peers @ Peers { replicas, part, .. }: Peers,
    bound: Bound,
    inputs: &[Columns],
    (fetcher, sums): (&mut Fetcher, &mut Sums),
    out: &mut Matrix,
) -> Result<()> {
    let direction = bound.formula.edges.back().direction();
    let edges_of = |block: usize| part.dataset.tile_edge_count(part.tiles[block], direction) as usize;
    let all = Vec::from_iter(
        (0..part.tiles.len()).flat_map(|block| pieces(edges_of(block)).map(move |piece| (block, piece))),
    );
    let (mut lists, mut listed) = (TileEdges::default(), None);
    let wants = |at: usize, want: &mut dyn FnMut(u32)| {
        let (block, piece) = all[at].clone();
        if listed.replace(block) != Some(block) {
            part.dataset.read_edges(part.tiles[block], direction, &mut lists)?;
        }
        lists.neighbours[piece].iter().copied().for_each(want);
        Ok(())
    };

    out.sides().iter_mut().try_for_each(|side| side.unseal())?;
    let params =
        BTreeSet::from_iter(bound.formula.gradients().chain(bound.formula.transform().map(|it| it.weight)));
    let sums = sums.gradients(|param| params.contains(&param)).into_iter();
    let sums = sums.map(|all| Vec::from_iter(all.chunks_mut(LOCKED_BLOCKS).map(Mutex::new)));
    let sums = BTreeMap::from_iter(params.iter().copied().zip(sums));
    let add_share = |param: Param, first: usize, mut share: &[f32]| {
        let mut at = first / BLOCK_SUMS;
        while !share.is_empty() {
            let blocks = &mut lock(&sums[&param][at / LOCKED_BLOCKS])[at % LOCKED_BLOCKS..];
            let (some, later) = share.split_at(share.len().min(blocks.len() * BLOCK_SUMS));
            bound.formula.add_piece(blocks, some);
            (at, share) = (at + blocks.len(), later);
        }
    };
    let ([owned, _], written) = (out.sides(), Checksum::default());
    owned.rows.fill(0.0);
    let blocks = Vec::from_iter(owned.rows.chunks_mut(owned.block_words).map(Mutex::new));
    let matrices = [inputs[1], inputs.get(2).copied().unwrap_or(Columns(&[], 0))];
    fetcher.in_rounds(peers, &matrices, all.len(), wants, |round, fetched| {
        // A tile's pieces go in order, on one thread.
        let by_tile = Vec::from_iter(all[round].chunk_by(|a, b| a.0 == b.0));
        replicas.workers.share(replicas.generation, by_tile.into_iter(), |workspace, pieces| {
            let (block, mut lists) = (pieces[0].0, TileEdges::default());
            let (out, first) =
                (&mut **lock(&blocks[block]), part.dataset.meta().tile_range(part.tiles[block]).start);
            let sources = &inputs[0].0[block * owned.block_words..][..out.len()];
            let mut own = split(
                &mut workspace.tile_buffers,
                bound.formula.gradients().map(|param| bound.weights[param].len()),
            );
            // Earlier pieces may have added to `out`, so the first run goes on from a copy.
            let mut trial = out.to_vec();
            let before = checksum::words(&trial);
            twice("the gradient of messages", |is_last| {
                part.dataset.read_edges(part.tiles[block], direction, &mut lists)?;
                let (out, mut made, mut added) = (if is_last { &mut *out } else { &mut trial[..] }, 0, 0u32);
                for (_, piece) in pieces {
                    let (piece, shares) =
                        ((first, &lists, piece.clone()), (&mut own[..], &mut &add_share as _));
                    let targets = ([0, 1].map(|it| fetched.matrix(it)), |vertex| fetched.pick(vertex));
                    let receipt = bound.differentiate(piece, (sources, out), targets, shares, is_last);
                    (made, added) = (digest(made, &[receipt.digest]), added.wrapping_add(receipt.added));
                }
                if bound.formula.transform().is_none() {
                    added = checksum::words(out).wrapping_sub(before);
                    made = digest(made, out);
                }
                if is_last {
                    written.add(added);
                }
                Ok(made)
            })
        })
    })?;
    peers.finish(out)?;
    ensure_intact(checksum::words(out.sides()[0].rows) == written.total(), "the gradient of messages")
}
