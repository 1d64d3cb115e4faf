//! The order of the vertices, which decides both what crosses the network and what hits the cache.
//!
//! The graph is split into communities, each community into its own, and so on until the groups fit a tile.
//! Listing that tree's leaves keeps neighbours close at every scale, so any contiguous cut is a good one.
//! A community's order depends on that community alone, so each is a task.
//! `journal/ordering.md` compares this with the alternatives.

mod links;
mod louvain;
mod passes;

use std::io::Write;
use std::ops::Range;

use anyhow::Result;
use bytemuck::cast_slice;
use rayon::prelude::*;

use crate::import::{Census, Neighbours};
use crate::tasks::{Results, Step, Steps, group_by};
use crate::workspace::{Workspace, prefer_huge_pages, runs};
use links::{LINK_BYTES, Link, Links, Lists, NONE};
use passes::{all_below, totals};
pub(crate) use passes::{inverse, scattered, tabulate};

/// A vertex with this many times the mean degree says nothing about communities, and is left out.
const GIANT_FACTOR: u64 = 1024;
/// Groups straddle tiles, so they are split until several fit one.
const LEAVES_PER_TILE: u32 = 4;
const MAX_DEPTH: u32 = 8;
/// Small communities are joined into about so many tasks.
const COMMUNITY_TASKS: u64 = 2048;

/// The original id of each vertex, in the dataset's order.
pub(crate) fn by_communities(
    workspace: &Workspace,
    census: &Census,
    neighbours: &Neighbours,
    tile_rows: u32,
) -> Result<Vec<u32>> {
    let ordered = workspace.steps().prepared(|steps, last| {
        let limits = Limits { leaf_rows: tile_rows / LEAVES_PER_TILE, depth: MAX_DEPTH };
        Communities::of(steps, weigh_edges(steps, census, neighbours)?, limits)?.order_as_tasks(steps, last)
    })?;
    let mut order: Vec<u32> = ordered.files.section(0).load()?;
    order.par_iter_mut().for_each(|position| *position = census.shuffle.vertex_at(*position));
    Ok(order)
}

fn scramble(value: u32) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes())
}

/// The source as an undirected graph on the census's positions, weighted as GCN weighs it.
///
/// At full weight a hub's edges glue communities together. Weighing by the greater degree alone sorts the
/// vertices by degree instead, which leaves some partitions several times the edges of others.
fn weigh_edges(steps: &Steps, census: &Census, neighbours: &Neighbours) -> Result<Links> {
    let degrees = census.degrees_by_position();
    let giant_degree = GIANT_FACTOR * (2 * census.edges.div_ceil(degrees.len() as u64)).max(8);
    let scale_of = |degree: u64| if degree > giant_degree { 0.0 } else { (degree as f32).sqrt().recip() };
    let mut scales = Vec::with_capacity(degrees.len());
    prefer_huge_pages(scales.spare_capacity_mut());
    scales.par_extend(degrees.map(scale_of));
    let written = steps.run("weighing edges", &neighbours.buckets, |buckets, output| {
        let (rows, mut kept) = (&buckets[0].rows, Vec::<[u32; 2]>::new());
        for bucket in buckets {
            let counts = |&&[row, other]: &&[u32; 2]| row != other && scales[row as usize] > 0.0;
            bucket.scan(steps, |records| kept.extend(records.as_chunks().0.iter().filter(counts)))?;
        }
        let (mut grouped, starts) =
            group_by(kept.as_flattened(), 2, rows.len(), |it| (it - rows.start) as usize);
        drop(kept);
        // Each record gives its row's place to the other end's scale, in a loop that keeps many reads in flight.
        let records = grouped.as_chunks_mut().0;
        records.iter_mut().for_each(|[scale, other]| *scale = scales[*other as usize].to_bits());
        let mut lists = Lists::default();
        lists.links.reserve_exact(records.len());
        for (row, ends) in rows.clone().zip(starts.windows(2)) {
            let list = &mut records[ends[0] / 2..ends[1] / 2];
            list.sort_unstable_by_key(|&[_, other]| other);
            let links = list.chunk_by(|a, b| a == b).map(|same| Link {
                to: same[0][1],
                weight: scales[row as usize] * f32::from_bits(same[0][0]) * same.len() as f32,
            });
            lists.links.extend(links.filter(|link| link.weight > 0.0));
            lists.end_list();
        }
        lists.write(output)
    })?;
    drop(scales);
    neighbours.discard(steps.workspace);
    Links::written_to(steps, vec![written.files])
}

/// Where splitting ends.
#[derive(Clone, Copy)]
struct Limits {
    leaf_rows: u32,
    depth: u32,
}

/// A graph, sorted by community.
struct Communities {
    order: Vec<u32>,
    /// The stretches of `order` that are worth splitting again: larger than a leaf, and smaller than the graph.
    open: Vec<Range<u32>>,
    /// The links within those, by place in `order`.
    inner: Option<Links>,
    limits: Limits,
}

impl Communities {
    fn of(steps: &Steps, mut graph: Links, limits: Limits) -> Result<Self> {
        let rules = louvain::Rules::new(graph.link_count(), graph.scale_volumes());
        let mut community_of = louvain::communities(steps, &graph, rules)?;
        let places = louvain::places(steps, &graph, &community_of, 1.0, rules)?;

        steps.workspace.check_room_for_arrays(graph.vertices().into(), 8)?;
        let sizes = totals(graph.vertices(), &community_of, |size: &mut u32, _| *size += 1);
        let mut all: Vec<u32> = all_below(graph.vertices()).filter(|&it| sizes[it as usize] > 0).collect();
        all.par_sort_unstable_by_key(|&community| (places[community as usize], community));
        drop(places);
        let (mut next, mut open, mut start) = (sizes, Vec::new(), 0);
        for community in all {
            let size = std::mem::replace(&mut next[community as usize], start);
            if limits.depth > 1 && size > limits.leaf_rows.max(2) && size < graph.vertices() {
                open.push(start..start + size);
            }
            start += size;
        }
        for entry in &mut community_of {
            let next = &mut next[*entry as usize];
            (*entry, *next) = (*next, *next + 1);
        }
        drop(next);

        let position = community_of;
        let within = |own: u32| {
            let found = open.get(open.partition_point(|it| it.end <= own)).filter(|it| it.start <= own);
            let (start, size) = found.map_or((0, 0), |it| (it.start, it.end - it.start));
            move |other: u32| if other.wrapping_sub(start) < size { other.wrapping_sub(start) } else { NONE }
        };
        let inner = (!open.is_empty()).then(|| graph.renamed(steps, graph.vertices(), &position, within));
        let inner = inner.transpose()?;
        graph.discard(steps);
        let limits = Limits { depth: limits.depth - 1, ..limits };
        Ok(Self { order: inverse(&position), inner, open, limits })
    }

    /// Gives the final order from the end of the open community before `some` to the end of their last. One past the last
    /// open community stands for the rest of the order.
    fn list(&self, steps: &Steps, some: Range<u32>, put: &mut dyn FnMut(&[u32]) -> Result<()>) -> Result<()> {
        for at in some.map(|it| it as usize) {
            let done = at.checked_sub(1).map_or(0, |before| self.open[before].end as usize);
            let Some((rows, inner)) = self.open.get(at).zip(self.inner.as_ref()) else {
                return put(&self.order[done..]);
            };
            put(&self.order[done..rows.start as usize])?;
            let mut order = order_of(steps, inner.part(steps, rows)?, self.limits)?;
            order.iter_mut().for_each(|it| *it = self.order[(rows.start + *it) as usize]);
            put(&order)?;
        }
        Ok(())
    }

    fn order_as_tasks(&self, steps: &Steps, step: &Step) -> Result<Results<()>> {
        let links = self.inner.iter().flat_map(|inner| self.open.iter().map(|rows| inner.span(rows)));
        let bytes = links.map(|span| (span.end - span.start) * LINK_BYTES).chain([0]);
        let task_bytes = (bytes.clone().sum::<u64>() / COMMUNITY_TASKS.max(steps.workspace.tasks_for_all()))
            .max(steps.least_task_bytes() / 8);
        let input = |some: &Range<u32>| self.inner.as_ref()?.file_of(self.open.get(some.start as usize)?);
        step.run_near("ordering communities", &runs(bytes, task_bytes), input, |some, output| {
            self.list(steps, some.clone(), &mut |order| Ok(output.write_all(cast_slice(order))?))?;
            output.end_section();
            Ok(())
        })
    }
}

/// The order of one community, found by one task.
fn order_of(steps: &Steps, graph: Links, limits: Limits) -> Result<Vec<u32>> {
    if !graph.is_held() {
        return steps.within_a_task(|steps| {
            let graph = graph.copied(steps)?;
            let ordered = steps
                .prepared(|steps, last| Communities::of(steps, graph, limits)?.order_as_tasks(steps, last))?;
            ordered.files.section(0).read_all()
        });
    }
    let (communities, mut order) = (Communities::of(steps, graph, limits)?, Vec::new());
    communities.list(steps, 0..communities.open.len() as u32 + 1, &mut |more| {
        order.extend(more);
        Ok(())
    })?;
    Ok(order)
}
