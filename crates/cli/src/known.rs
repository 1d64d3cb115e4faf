//! The links that a dataset has already, as pairs or as edges. None of them is a new partner.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, Likeness, TileEdges, Vertex};

/// A link, as one of its ends sees it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Link {
    /// That end's original id.
    pub own: u32,
    pub pair_type: usize,
    /// The other end's row in the dataset.
    pub partner: u32,
    /// Whether that end is the tail.
    pub as_tail: bool,
}

/// The links of the vertices that are asked about, of the types that each is asked for.
pub struct Known<'a> {
    dataset: &'a Dataset,
    likeness: Likeness,
    asked: HashMap<u32, BTreeSet<usize>>,
    links: HashSet<Link>,
}

impl<'a> Known<'a> {
    /// Each question is an original id and a type of pair.
    pub fn new(dataset: &'a Dataset, questions: impl Iterator<Item = (u32, usize)>) -> Result<Self> {
        let mut asked = HashMap::<_, BTreeSet<_>>::new();
        questions.for_each(|(id, pair_type)| _ = asked.entry(id).or_default().insert(pair_type));
        Ok(Self { dataset, likeness: Likeness::of(dataset)?, asked, links: HashSet::new() })
    }

    /// Adds the links of a tile, which has those `vertices`.
    pub fn add(&mut self, tile: TileId, vertices: &[Vertex]) -> Result<()> {
        let Self { dataset, likeness, asked, links } = self;
        if vertices.iter().all(|it| !asked.contains_key(&it.original_id)) {
            return Ok(());
        }
        let (first, mut ends, mut edges) =
            (dataset.meta().tile_range(tile).start, Vec::new(), TileEdges::default());
        dataset.read_pairs(tile, &mut ends)?;
        for end in ends {
            let (own, pair_type) = (vertices[(end.vertex - first) as usize].original_id, end.pair_type());
            if asked.get(&own).is_some_and(|types| types.contains(&pair_type)) {
                links.insert(Link { own, pair_type, partner: end.partner, as_tail: end.is_tail() });
            }
        }
        for direction in [Direction::Out, Direction::In] {
            dataset.read_edges(tile, direction, &mut edges)?;
            for (row, &Vertex { original_id: own, .. }) in vertices.iter().enumerate() {
                for &pair_type in asked.get(&own).into_iter().flatten() {
                    for at in edges.span(row) {
                        let edge_type = edges.types.get(at).map_or(0, |&it| it.into());
                        let is_turned = likeness.is_reverse_of(edge_type, pair_type as u32);
                        if likeness.shows(edge_type, pair_type as u32, is_turned) {
                            let as_tail = (direction == Direction::In) != is_turned;
                            links.insert(Link { own, pair_type, partner: edges.neighbours[at], as_tail });
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether the dataset has a link, or its reverse unless that `is_another`.
    pub fn has(&self, link: Link, is_another: bool) -> bool {
        self.links.contains(&link)
            || !is_another && self.links.contains(&Link { as_tail: !link.as_tail, ..link })
    }
}
