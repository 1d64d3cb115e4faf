//! Which edges say what a pair would. Edges and pairs number their types apart, so named types are matched by name.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::Dataset;
use crate::names::{EDGE_TYPES_FILE, PAIR_TYPES_FILE};

/// Which types of edge show a pair of each type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    /// By the pair's type, the same type of edge and PyG's `rev_` of it. Any edge shows a pair that has neither.
    named: Option<Vec<[Option<u32>; 2]>>,
    is_typed: bool,
}

impl Likeness {
    /// For types that are numbered alike.
    pub(crate) const BY_NUMBER: Self = Self { named: None, is_typed: true };

    /// From the files that name the types of edges and of pairs, and whether both have types.
    pub(crate) fn new([edges, pairs]: [Option<String>; 2], is_typed: bool) -> Self {
        // A name's number says nothing about a type that was given as a number.
        let is_typed = is_typed && edges.is_some() == pairs.is_some();
        let named = edges.zip(pairs).map(|(edges, pairs)| {
            let numbers = HashMap::<&str, u32>::from_iter(edges.lines().zip(0..));
            let reverse = |name: &str| {
                let ((head, rest), (_, tail)) = (name.split_once("__")?, name.rsplit_once("__")?);
                numbers.get(&*format!("{tail}__rev_{}__{head}", rest.rsplit_once("__")?.0)).copied()
            };
            pairs.lines().map(|name| [numbers.get(name).copied(), reverse(name)]).collect()
        });
        Self { named, is_typed }
    }

    /// That of a dataset's edges and pairs.
    pub fn of(dataset: &Dataset) -> Result<Self> {
        Self::between(dataset, dataset)
    }

    /// That of an `old` dataset's edges and a `new` one's pairs. A type of edge that only the new one has is known to be
    /// none of the old ones.
    pub fn between(old: &Dataset, new: &Dataset) -> Result<Self> {
        let text = |of: &Dataset, file| anyhow::Ok(of.names(file)?.map(std::io::read_to_string).transpose()?);
        let later = text(new, EDGE_TYPES_FILE)?.unwrap_or_default();
        let edges = text(old, EDGE_TYPES_FILE)?.map(|own| {
            let known = HashSet::<&str>::from_iter(own.lines());
            let all = own.lines().chain(later.lines().filter(|it| !known.contains(it)));
            String::from_iter(all.flat_map(|it| [it, "\n"]))
        });
        let is_typed = old.meta().edge_types > 0 && new.meta().pairs.as_ref().is_some_and(|it| it.types > 0);
        Ok(Self::new([edges, text(new, PAIR_TYPES_FILE)?], is_typed))
    }

    /// Whether an edge shows a pair with the same ends, or with its ends the other way round.
    pub fn shows(&self, edge_type: u32, pair_type: u32, is_reversed: bool) -> bool {
        match self.named.as_ref().and_then(|named| named.get(pair_type as usize)) {
            Some([None, None]) => true,
            Some(types) => types[..1 + usize::from(is_reversed)].contains(&Some(edge_type)),
            None => !self.is_typed || edge_type == pair_type,
        }
    }

    /// Whether an edge is of a pair's own type, or of its `rev_`. Unlike [`Self::shows`], it does not guess.
    pub fn is_of(&self, edge_type: u32, pair_type: u32) -> bool {
        match self.named.as_ref().and_then(|named| named.get(pair_type as usize)) {
            Some(types) => types.contains(&Some(edge_type)),
            None => self.is_typed && edge_type == pair_type,
        }
    }

    /// Whether an edge from `b` to `a` stands for the pair from `a` to `b`, and not for that pair's reverse.
    pub fn is_reverse_of(&self, edge_type: u32, pair_type: u32) -> bool {
        let types = self.named.as_ref().and_then(|named| named.get(pair_type as usize));
        types.is_some_and(|[_, reverse]| *reverse == Some(edge_type))
    }
}
