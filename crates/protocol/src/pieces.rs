//! An epoch is a set of *pieces*, each with its holders. Every rule about copies holds for each piece.
//!
//! Where all replicas of a stage have the same state, the epoch is one piece, and a copy has all its shards. Where
//! partitions have rows of learned embeddings, it is *spread*: each shard is a piece, and a copy has a [`Share`] of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use crate::store::Checksum;
use crate::{Machine, Source};

/// How an epoch is spread. Another plan cuts the same weights into other shards, which are never mixed with these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Layout {
    /// How many shards there are.
    pub shards: usize,
    /// Of all their checksums.
    pub crc32: u32,
}

impl Layout {
    /// That of these shards.
    pub fn of(shards: &[Checksum]) -> Self {
        Self { shards: shards.len(), crc32: Checksum::of_all(shards).crc32 }
    }
}

/// Some of a spread epoch's shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// What they are shards of.
    pub layout: Layout,
    /// Their numbers.
    pub shards: BTreeSet<usize>,
}

impl Share {
    /// All of them.
    pub fn whole(layout: Layout) -> Self {
        Self { layout, shards: (0..layout.shards).collect() }
    }

    /// Whether none is left out.
    pub fn is_whole(&self) -> bool {
        self.shards.len() == self.layout.shards
    }

    /// The numbers of the pieces in a copy that has this share, or else is of an epoch in one piece.
    pub fn pieces(share: Option<&Self>) -> impl Iterator<Item = usize> {
        share.into_iter().flat_map(|it| it.shards.iter().copied()).chain(share.is_none().then_some(0))
    }
}

/// Where one shard of a spread epoch is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// With whoever submitted the job.
    Submitter,
    /// In the share of any one of these machines.
    Copies(Vec<Machine>),
    /// In a machine's outbox, where this node has just left it.
    Outbox(Machine, NodeId, Checksum),
}

/// An order to add shards to a machine's copy of a spread epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// The shards to add.
    pub share: Share,
    /// The epoch's hash. If that is not known, the machine hashes the weights where they lie.
    pub weights_sha256: Option<String>,
    /// Where each of the shards is that it adds or hashes, in order.
    pub origins: Vec<(usize, Origin)>,
}

/// Who has each piece of an epoch.
#[derive(Clone, Debug)]
pub struct Pieces<H> {
    /// Set if the epoch is spread.
    pub layout: Option<Layout>,
    /// By the piece's number.
    pub holders: Vec<Vec<H>>,
}

impl<H: Clone> Pieces<H> {
    /// Those of the `copies` that have this layout. Each is given with its share, if it is of a spread epoch.
    pub fn of<'a>(layout: Option<Layout>, copies: impl IntoIterator<Item = (H, Option<&'a Share>)>) -> Self {
        let mut holders = vec![Vec::new(); layout.map_or(1, |it| it.shards)];
        for (holder, share) in copies.into_iter().filter(|(_, share)| share.map(|it| it.layout) == layout) {
            for piece in Share::pieces(share) {
                holders.get_mut(piece).into_iter().for_each(|all| all.push(holder.clone()));
            }
        }
        Self { layout, holders }
    }

    /// Those of the layout that is safest. A plan that was given up before it could commit the epoch may have left another.
    pub fn best<'a>(copies: impl IntoIterator<Item = (H, Option<&'a Share>)>) -> Self {
        let mut layouts = BTreeMap::<_, Vec<_>>::new();
        copies.into_iter().for_each(|copy| layouts.entry(copy.1.map(|it| it.layout)).or_default().push(copy));
        let mean =
            |it: &Self| (it.holders.iter().map(Vec::len).sum::<usize>() << 16) / it.holders.len().max(1);
        let all = layouts.into_iter().map(|(layout, copies)| Self::of(layout, copies));
        all.max_by_key(|it| (it.copies(), mean(it))).unwrap_or_else(|| Self::of(None, []))
    }

    /// How many copies the epoch has: as many as the piece with the fewest.
    pub fn copies(&self) -> usize {
        self.copies_on(|_| true)
    }

    /// The same, of the holders that count.
    pub fn copies_on(&self, counts: impl Fn(&H) -> bool) -> usize {
        self.holders.iter().map(|holders| holders.iter().filter(|it| counts(it)).count()).min().unwrap_or(0)
    }
}

impl Pieces<Machine> {
    /// Where to get a whole copy, unless a piece is missing.
    pub fn source(mut self) -> Option<Source> {
        (self.copies() > 0).then(|| match self.layout {
            None => Source::Copies(self.holders.remove(0)),
            Some(layout) => Source::Spread(Spread {
                share: Share::whole(layout),
                weights_sha256: None,
                origins: self.holders.into_iter().map(Origin::Copies).enumerate().collect(),
            }),
        })
    }
}

#[test]
fn an_epoch_has_as_many_copies_as_its_rarest_piece_in_one_layout() {
    let share = |crc32, shards: &[usize]| Share {
        layout: Layout { shards: 3, crc32 },
        shards: shards.iter().copied().collect(),
    };
    let shares = [share(1, &[0, 1]), share(2, &[2]), share(1, &[1, 2]), share(1, &[2, 0])];
    let copies = |count| Pieces::best(shares[..count].iter().map(|it| ((), Some(it)))).copies();
    assert_eq!([0, 1, 2, 3, 4].map(copies), [0, 0, 0, 1, 2]);
}
