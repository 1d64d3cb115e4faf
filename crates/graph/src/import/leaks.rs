//! Finds the validation and test pairs that the model is shown, as messages or as pairs to learn.

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::warn;

use crate::Likeness;
use crate::names::{EDGE_TYPES_FILE, PAIR_TYPES_FILE};
use crate::source::{Edge, PAIR_ARRAYS, Source};
use crate::workspace::{Workspace, ranges};

/// The [`Edge::unordered`] of the edges that link the ends of a held-out pair, whatever their types and directions.
pub(super) fn showing_held_out(workspace: &Workspace, source: &Source) -> Result<Vec<u64>> {
    let (mut shown, mut edges) = (Vec::new(), 0);
    for (_, list) in source.pair_lists().skip(1) {
        for held in ranges(list.len(), (workspace.list_bytes / 48).max(1)) {
            let mut held = Vec::from_iter(list.read(&held, source.vertices())?.iter().map(Edge::unordered));
            held.retain(|it| shown.binary_search(it).is_err());
            held.par_sort_unstable();
            let find = |range: &Range<u64>| {
                let all = source.read_edges(range)?.map(|it| it.unordered());
                Ok(Vec::from_iter(all.filter(|it| held.binary_search(it).is_ok())))
            };
            workspace.map_in_order(
                "looking for leaks",
                &source.edge_tasks(workspace, 48),
                find,
                |found| {
                    edges += found.len();
                    shown.extend(found);
                    Ok(())
                },
            )?;
            shown.par_sort_unstable();
            shown.dedup();
        }
    }
    if edges > 0 {
        warn(format_args!(
            "import leaves out {edges} edges of other tables, as they link the ends of pairs that were drawn for validation \
             or test; to keep them, give the pairs a split of your own"
        ));
    }
    Ok(shown)
}

/// For the user's own split. It holds as many held-out pairs at once as memory allows.
pub(super) fn warn_of_leaks(workspace: &Workspace, source: &Source) -> Result<()> {
    let Some(training) = &source.pairs[0] else { return Ok(()) };
    let most_held = workspace.list_bytes / 48;
    let names = [EDGE_TYPES_FILE, PAIR_TYPES_FILE].map(|file| workspace.written(file));
    let edges = Likeness::new(names, training.types.is_some() && source.edge_type.is_some());
    let pairs = Likeness::BY_NUMBER;
    for (split, list) in source.pair_lists().skip(1) {
        let mut leaks = [[0; 2]; 2];
        for held in ranges(list.len(), most_held.max(1)) {
            let held = list.read(&held, source.vertices())?;
            let mut held = Vec::from_iter(held.into_iter().map(|it| (it.from, it.to, it.kind)));
            held.par_sort_unstable();
            let read = |it: &Range<u64>| Ok(source.read_edges(it)?.collect());
            count(workspace, &held, (&source.edge_tasks(workspace, 48), read), &edges, &mut leaks[0])?;
            let read = |it: &Range<u64>| training.read(it, source.vertices());
            count(workspace, &held, (&workspace.tasks(training.len(), 48), read), &pairs, &mut leaks[1])?;
        }
        for ([plain, reversed], other) in leaks.into_iter().zip(["edge_index", PAIR_ARRAYS[0][0]]) {
            let all = format!("of the {} pairs of {}", list.len(), PAIR_ARRAYS[split][0]);
            if plain > 0 {
                warn(format_args!(
                    "{plain} {all} leak into {other}, so their scores flatter the model; remove them from {other}, in \
                     both directions"
                ));
            }
            if reversed > 0 {
                warn(format_args!(
                    "{reversed} {all} are in {other} the other way round; unless that is another fact, their scores \
                     flatter the model, so split the pairs before adding their reverses"
                ));
            }
        }
    }
    Ok(())
}

/// Adds to `leaks` how many of the sorted `held` are among what `read` gives, and how many only reversed.
fn count(
    workspace: &Workspace,
    held: &[(u32, u32, u32)],
    (tasks, read): (&[Range<u64>], impl Fn(&Range<u64>) -> Result<Vec<Edge>> + Sync),
    likeness: &Likeness,
    leaks: &mut [usize; 2],
) -> Result<()> {
    let matching = |(edge, is_reversed): (Edge, bool)| {
        let ends = if is_reversed { (edge.to, edge.from) } else { (edge.from, edge.to) };
        let first = held.partition_point(|it| (it.0, it.1) < ends);
        let alike = (first..).zip(&held[first..]).take_while(move |(_, it)| (it.0, it.1) == ends);
        alike
            .filter(move |(_, it)| likeness.shows(edge.kind, it.2, is_reversed))
            .map(move |(at, _)| (at, is_reversed))
    };
    let find = |range: &Range<u64>| {
        Ok(Vec::from_iter(
            read(range)?.into_iter().flat_map(|it| [(it, false), (it, true)]).flat_map(matching),
        ))
    };
    let mut seen = vec![[false; 2]; held.len()];
    workspace.map_in_order("looking for leaks", tasks, find, |found| {
        found.into_iter().for_each(|(at, is_reversed)| seen[at][usize::from(is_reversed)] = true);
        Ok(())
    })?;
    seen.iter().filter_map(|ways| ways.iter().position(|&is| is)).for_each(|way| leaks[way] += 1);
    Ok(())
}
