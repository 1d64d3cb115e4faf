//! Checks the pairs of a source for link prediction, and writes them by tile.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use bytemuck::{cast, cast_slice};
use rayon::prelude::*;
use stratum_base::{bad_input, warn};
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Block, Blocks};
use super::write::Writer;
use crate::names::PAIR_TYPES_FILE;
use crate::pairs::MAX_KINDS;
use crate::source::{Edge, PAIR_ARRAYS, PairList, Source, read_ids};
use crate::workspace::Workspace;
use crate::{Candidate, PairEnd, Pairs};

/// What one pass over the pairs tells. Vertices have their original ids.
pub(super) struct PairCensus {
    pub candidates: Vec<Candidate>,
    /// How many ends each vertex has.
    degrees: Vec<u32>,
    /// Pairs that are learned, validated on and tested on.
    pub counts: [u64; 3],
    types: u32,
    kinds: Vec<u32>,
}

/// Whether a training pair is learned. That depends only on its two vertices, in either order.
fn is_learned(workspace: &Workspace, pair: Edge) -> bool {
    let draw = xxh3_64(&pair.unordered().to_le_bytes()) as f64 / 2f64.powi(64);
    workspace.options.disjoint_train_ratio.is_none_or(|ratio| draw < ratio)
}

fn each_pair(
    workspace: &Workspace,
    source: &Source,
    list: &PairList,
    mut visit: impl FnMut(Edge) + Send,
) -> Result<()> {
    let read = |range: &Range<u64>| list.read(range, source.vertices());
    workspace.map_in_order("checking pairs", &workspace.tasks(list.len(), 32), read, |pairs| {
        pairs.into_iter().for_each(&mut visit);
        Ok(())
    })
}

impl PairCensus {
    /// There is none if the source has no pairs.
    pub fn take(workspace: &Workspace, source: &Source) -> Result<Option<Self>> {
        let ratio = workspace.options.disjoint_train_ratio;
        if ratio.is_some_and(|ratio| source.pairs[0].is_none() || !(ratio > 0.0 && ratio <= 1.0)) {
            bad_input!("--disjoint-train-ratio needs a train_edge_index, and a share above 0 and up to 1");
        }
        let Some(training) = &source.pairs[0] else { return Ok(None) };
        let (mut candidates, sizes) = read_kinds(workspace, source)?;
        source.numbering.rank(&mut candidates);
        let (mut degrees, mut kinds) = (vec![0u32; candidates.len()], vec![0; sizes.len()]);
        let (mut counts, mut types) = ([0; 3], [(); 3].map(|()| BTreeSet::new()));
        let mut learned = BTreeSet::new();
        for (split, list) in source.pair_lists() {
            if list.types.is_some() != training.types.is_some() {
                let [ours, theirs] = [PAIR_ARRAYS[0][1], PAIR_ARRAYS[split][1]];
                bad_input!("the source has only one of {ours} and {theirs}; give types to all pairs or none");
            }
            each_pair(workspace, source, list, |pair| {
                let is_learned = split == 0 && is_learned(workspace, pair);
                counts[split] += u64::from(split > 0 || is_learned);
                learned.extend(is_learned.then_some(pair.kind));
                types[split].insert(pair.kind);
                for end in [pair.from as usize, pair.to as usize] {
                    let kind = candidates[end].kind as usize;
                    (degrees[end], kinds[kind]) = (degrees[end].saturating_add(1), sizes[kind]);
                }
            })?;
        }
        if counts[0] == 0 {
            bad_input!(
                "there are no pairs to learn; give train_edge_index some, or raise --disjoint-train-ratio"
            );
        }
        check_types(workspace, source.is_drawn, &types, &learned)?;
        let types = training.types.as_ref().and(types.iter().flatten().max()).map_or(0, |last| last + 1);
        Ok(Some(Self { candidates, degrees, counts, types: types.max(source.numbering.pair_types), kinds }))
    }

    /// Adds the pairs that are learned to those whose edges are [`hidden`](Source::hidden).
    pub fn hide_learned(&self, workspace: &Workspace, source: &Source, hidden: &mut Vec<u64>) -> Result<()> {
        let Some(training) = &source.pairs[0] else { return Ok(()) };
        hidden.reserve_exact(self.counts[0] as usize);
        each_pair(workspace, source, training, |pair| {
            hidden.extend(is_learned(workspace, pair).then(|| pair.unordered()));
        })?;
        hidden.par_sort_unstable();
        Ok(())
    }

    /// Writes the pairs' file, and describes it.
    pub fn write(
        &self,
        &Writer { workspace, source, meta, order, row_of, .. }: &Writer,
    ) -> Result<(Blocks, Pairs)> {
        let tasks = Vec::from_iter(source.pair_lists().flat_map(|(split, list)| {
            workspace.tasks(list.len(), 96).into_iter().map(move |range| (split, list, range))
        }));
        let records = |&(split, list, ref range): &(usize, &PairList, Range<u64>)| {
            let both_ends = |pair: Edge| {
                let flag = u8::from(split > 0 || is_learned(workspace, pair)) << split;
                [([pair.from, pair.to], false), ([pair.to, pair.from], true)].map(|(ends, is_tail)| {
                    let (ids, answer) =
                        (ends.map(|id| row_of[id as usize]), self.candidates[ends[1] as usize]);
                    cast::<_, [u32; 4]>(PairEnd::new(ids, answer, pair.kind, flag, is_tail))
                })
            };
            Ok(list.read(range, meta.vertices)?.into_iter().flat_map(both_ends).flatten().collect())
        };
        let fill = |block: &mut Block| {
            let mut partners = BTreeSet::new();
            block.sorted.scan(block.span.clone(), |records| {
                partners.extend(cast_slice::<_, PairEnd>(records).iter().map(|end| end.partner));
                block.put(records)
            })?;
            Ok([block.span.end - block.span.start, partners.len() as u64])
        };
        let degree = |row: u32| u64::from(self.degrees[order[row as usize] as usize]);
        let Blocks { bytes, index, digests, notes } =
            Blocks::write((workspace, meta), "pairs", (4, degree), (&tasks, |_| None), records, fill)?;
        let mut pairs = Pairs { types: self.types, kinds: self.kinds.clone(), ..Pairs::default() };
        for [ends, partners] in notes {
            pairs.ends += ends;
            pairs.most_tile_ends = pairs.most_tile_ends.max(ends);
            pairs.most_tile_partners = pairs.most_tile_partners.max(partners);
        }
        Ok((Blocks { bytes, index, digests, notes: Vec::new() }, pairs))
    }
}

/// Each vertex's kind and rank, and each kind's size.
fn read_kinds(workspace: &Workspace, source: &Source) -> Result<(Vec<Candidate>, Vec<u32>)> {
    let (mut candidates, mut sizes) = (Vec::with_capacity(source.vertices() as usize), Vec::new());
    for rows in workspace.tasks(source.vertices(), 16) {
        let kinds = match &source.node_type {
            Some(array) => read_ids(array, &rows, MAX_KINDS, "kinds of vertex")?,
            None => vec![0; (rows.end - rows.start) as usize],
        };
        for kind in kinds {
            sizes.resize(sizes.len().max(kind as usize + 1), 0);
            candidates.push(Candidate { kind, rank: sizes[kind as usize] });
            sizes[kind as usize] += 1;
        }
    }
    Ok((candidates, sizes))
}

/// Nothing is learned of a type that no training pair has, or none of those that are `learned`.
fn check_types(
    workspace: &Workspace,
    is_drawn: bool,
    [trained, others @ ..]: &[BTreeSet<u32>; 3],
    learned: &BTreeSet<u32>,
) -> Result<()> {
    let names = workspace.written(PAIR_TYPES_FILE);
    let called = |kind: &u32| {
        names
            .as_ref()
            .and_then(|it| it.lines().nth(*kind as usize))
            .map_or(kind.to_string(), |it| format!("{it:?}"))
    };
    for (types, [_, name]) in others.iter().zip(&PAIR_ARRAYS[1..]) {
        if let Some(unknown) = types.last().filter(|&last| !is_drawn && Some(last) > trained.last()) {
            let [unknown, last] = [unknown, trained.last().unwrap_or(&0)].map(called);
            bad_input!(
                "{name} has the unknown type {unknown}, as train_edge_type ends at {last}; remove those pairs, \
                 or number the types alike in all splits"
            );
        }
        if let Some(unseen) = types.difference(trained).next().map(called) {
            warn(format_args!(
                "{name} has type {unseen}, which no training pair has, so its scores mean nothing"
            ));
        }
        if let Some(unseen) = types.intersection(trained).find(|it| !learned.contains(it)).map(called) {
            warn(format_args!(
                "{name} has type {unseen}, of which --disjoint-train-ratio leaves no pair to learn, so its scores \
                 mean nothing; raise the ratio, or remove that type's pairs"
            ));
        }
    }
    Ok(())
}
