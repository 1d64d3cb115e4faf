//! The links that a dataset has already, as pairs or as edges. None of them is a new partner.
//!
//! Every link is stored at both of its ends. So the candidates' own tiles tell them all, and none is sent anywhere.

use anyhow::Result;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, PairEnd, TileEdges};

use super::Member;
use super::batch::Batch;

/// For each vertex of one tile, the questions to which it is no answer.
pub(super) struct Known {
    bits: Vec<u64>,
    words_a_vertex: usize,
}

/// Room to read a tile's links.
#[derive(Default)]
pub(super) struct Links(TileEdges, Vec<PairEnd>);

impl Known {
    pub fn new(batch: &Batch, tile_rows: usize) -> Self {
        let words_a_vertex = batch.questions().len().div_ceil(64);
        Self { bits: vec![0; tile_rows * words_a_vertex], words_a_vertex }
    }

    /// Whether the vertex at this `place` of the tile is linked to a `question`'s, or is that itself.
    pub fn has(&self, place: usize, question: usize) -> bool {
        self.bits[place * self.words_a_vertex + question / 64] >> (question % 64) & 1 == 1
    }

    /// Turns to a `tile`, which has those `members` in its order.
    pub fn read(
        &mut self,
        batch: &Batch,
        (dataset, tile, members): (&Dataset, TileId, &[Member]),
        Links(edges, ends): &mut Links,
    ) -> Result<()> {
        let (scoring, questions) = (&batch.search.scoring, batch.questions());
        self.bits.fill(0);
        // Within one kind, a directed decoder is asked for tails. A link that leads to the question's vertex is another.
        let mut add = |place: usize, question: usize, asks_as_tail: bool| {
            if !(asks_as_tail && scoring.is_directed && questions[question].kind == members[place].kind) {
                self.bits[place * self.words_a_vertex + question / 64] |= 1 << (question % 64);
            }
        };
        let rows = dataset.meta().tile_range(tile);
        for (place, row) in rows.clone().enumerate() {
            batch.about(row).for_each(|question| add(place, question, false));
        }
        if dataset.meta().pairs.is_some() {
            dataset.read_pairs(tile, ends)?;
        }
        for end in &*ends {
            for question in batch.about(end.partner) {
                if questions[question].pair_type as usize == end.pair_type() {
                    add((end.vertex - rows.start) as usize, question, !end.is_tail());
                }
            }
        }
        for direction in [Direction::Out, Direction::In] {
            dataset.read_edges(tile, direction, edges)?;
            for (place, edge) in
                (0..rows.len()).flat_map(|place| edges.span(place).map(move |it| (place, it)))
            {
                for question in batch.about(edges.neighbours[edge]) {
                    let edge_type = edges.types.get(edge).map_or(0, |&it| it.into());
                    let pair_type = questions[question].pair_type;
                    let is_turned = scoring.likeness.is_reverse_of(edge_type, pair_type);
                    if scoring.likeness.shows(edge_type, pair_type, is_turned) {
                        add(place, question, (direction == Direction::Out) != is_turned);
                    }
                }
            }
        }
        Ok(())
    }
}
