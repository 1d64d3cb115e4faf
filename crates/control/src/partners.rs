//! What a command and a *searcher* say to each other, to list vertices' best new partners.
//!
//! After a pass has left each partition's embeddings on its machine, the nodes end. For each request, the agent then
//! starts a searcher in the place of the node that made them. No request depends on an earlier one.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_base::{Corrupt, NodeId, TileId};
use stratum_graph::{Likeness, Meta};
use stratum_model::Model;
use stratum_model::twice::digest;

/// A request or a reply. As bytes it is the header's length, the header in JSON, the words, and a hash of all that.
#[derive(Clone, Debug)]
pub struct Parcel<H> {
    /// What the words are.
    pub header: H,
    /// Its bulk.
    pub words: Vec<u32>,
}

impl<H: Serialize + DeserializeOwned> Parcel<H> {
    /// Its bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let header = serde_json::to_vec(&self.header).expect("it is plain data");
        let length = (header.len() as u64).to_le_bytes();
        let mut bytes = [&length[..], &header, bytemuck::cast_slice(&self.words), &[0; 8]].concat();
        let (body, hash) = bytes.split_last_chunk_mut().expect("it has room for the hash");
        *hash = digest(0, body).to_le_bytes();
        bytes
    }

    /// Fails with [`Corrupt`] if the bytes have changed.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let damaged = || Corrupt("a message about partners was damaged".into());
        let (body, hash) = bytes.split_last_chunk().with_context(damaged)?;
        let (length, rest) = body.split_first_chunk().with_context(damaged)?;
        let (header, words) =
            rest.split_at_checked(u64::from_le_bytes(*length) as usize).with_context(damaged)?;
        let header = serde_json::from_slice(header).with_context(damaged)?;
        let words = words.as_chunks().0.iter().copied().map(u32::from_ne_bytes).collect();
        ensure!(digest(0, body).to_le_bytes() == *hash, damaged());
        Ok(Self { header, words })
    }
}

/// One partition's part in a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    /// The node that has made its embeddings.
    pub node: NodeId,
    /// Its tiles, in the order of those.
    pub tiles: Vec<TileId>,
    /// The columns of an embedding.
    pub width: usize,
    /// How many threads the searcher may have.
    pub threads: usize,
}

/// The line that a searcher is started with. It then writes a line for each heartbeat in which its work has moved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// What it works on.
    pub share: Share,
    /// As [`crate::Setup::dataset`].
    pub dataset: PathBuf,
    /// As [`crate::Setup::meta`].
    pub meta: Meta,
    /// As [`crate::Setup::stamp`].
    pub stamp: Option<String>,
    /// The node's [predictions](crate::Report::Predicted).
    pub embeddings: PathBuf,
    /// The file with a parcel of a [`Request`].
    pub request: PathBuf,
    /// The file to write the reply's parcel to.
    pub reply: PathBuf,
}

/// What is asked of all searchers. Vertices are named by their original ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The reply's header has the [`Pairing`]s of the partition, and its words are the vertices of this kind.
    Survey(Option<u32>),
    /// The words are vertices, in ascending order. For each that the partition has, the reply has [`FOUND_WORDS`] and then
    /// its embedding.
    Find,
    /// The words are the decoder's weights, the [`Question`]s, and the embedding of each. The reply's header says how many
    /// partners each question has, and its words are their [`Rank`]s, from the best on.
    Search(Box<Search>),
}

/// A vertex's original id, its row in the dataset, and its kind.
pub const FOUND_WORDS: usize = 3;

/// Some pair of a type joins two kinds of vertex. It is seen from one end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pairing {
    /// That end's kind.
    pub kind: u32,
    /// The pair's type.
    pub pair_type: u32,
    /// What is at the other end.
    pub side: Side,
}

/// The candidates of one kind, and how a vertex is paired with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Side {
    /// Their kind.
    pub kind: u32,
    /// Whether they are the heads, and the vertex is the tail.
    pub as_tail: bool,
}

/// How a batch of questions is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    /// How pairs are scored.
    pub scoring: Scoring,
    /// The most partners for one question.
    pub top: usize,
    /// What [`Question::sides`] stands for. No list has a kind twice.
    pub sides: Vec<Vec<Side>>,
}

/// What scores a pair, and what rules one out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scoring {
    /// The model, if it has a decoder of its own.
    pub own: Option<Model>,
    /// The words of that one's parameters in order, or of DistMult's rows. The dot product has none.
    pub weights: usize,
    /// Whether the reverse of a link within one kind is another link.
    pub is_directed: bool,
    /// Which edges stand for which pairs.
    pub likeness: Likeness,
}

/// A vertex whose partners of one type are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Question {
    /// Its row in the dataset.
    pub row: u32,
    /// Its kind.
    pub kind: u32,
    /// The dataset's number for the type.
    pub pair_type: u32,
    /// The decoder's number for it, which may be another on a new graph.
    pub relation: u32,
    /// The position in [`Search::sides`] of its candidates. Questions that agree in this should be neighbours.
    pub sides: u32,
}

/// A partner and its score. The greater rank has the higher score, or on a tie the lower id, so no order depends on a plan.
///
/// A score that is no number ranks first, where it cannot be missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Rank([u32; 2]);

impl Rank {
    const SIGN: u32 = 1 << 31;

    /// That of the vertex with this original id.
    pub fn new(score: f32, partner: u32) -> Self {
        // The sum turns -0 into 0, with which it ties.
        let bits = if score.is_nan() { !Self::SIGN } else { (score + 0.0).to_bits() };
        Self([if bits & Self::SIGN == 0 { bits | Self::SIGN } else { !bits }, !partner])
    }

    /// The score, which is the logit if the user's decoder ends in a sigmoid.
    pub fn score(self) -> f32 {
        let Self([key, _]) = self;
        f32::from_bits(if key & Self::SIGN == 0 { !key } else { key & !Self::SIGN })
    }

    /// The partner's original id.
    pub fn partner(self) -> u32 {
        !self.0[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_go_by_score_and_then_by_id() {
        let falling = [(f32::INFINITY, 9), (2.0, 1), (2.0, 4), (1e-44, 0), (-0.0, 2), (0.0, 3), (-1.0, 0)];
        let ranks = falling.map(|(score, id)| Rank::new(score, id));
        assert!(ranks.is_sorted_by(|a, b| a > b) && Rank::new(-f32::NAN, 10) > ranks[0]);
        assert_eq!(ranks.map(|it| (it.score(), it.partner())), falling);
    }

    #[test]
    fn no_flipped_bit_passes_for_a_parcel() -> Result<()> {
        let good = Parcel { header: vec![7], words: vec![1, 2] }.to_bytes();
        assert_eq!(Parcel::<Vec<u32>>::from_bytes(&good)?.words, [1, 2]);
        for bit in 0..8 * good.len() {
            let mut bad = good.clone();
            bad[bit / 8] ^= 1 << (bit % 8);
            assert!(Parcel::<Vec<u32>>::from_bytes(&bad).is_err_and(|it| it.is::<Corrupt>()), "bit {bit}");
        }
        Ok(())
    }
}
