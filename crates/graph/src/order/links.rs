//! The undirected, weighted graph that is clustered. Its lists live in a scratch file, and memory holds only
//! where each begins.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use crate::workspace::{Workspace, runs};

/// Links that one task reads at once.
const TASK_LINKS: u64 = 1 << 17;
/// Stands for no vertex.
pub(super) const NONE: u32 = u32::MAX;

/// One entry of a vertex's list.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Link {
    pub weight: f32,
    pub to: u32,
}

/// Sorts links by their end and adds up those with the same one. The sums depend only on the set of links.
pub(super) fn merge_parallel(links: &mut Vec<Link>) {
    links.sort_unstable_by_key(|link| u64::from(link.to) << 32 | u64::from(link.weight.to_bits()));
    links.dedup_by(|next, kept| {
        kept.weight += if next.to == kept.to { next.weight } else { 0.0 };
        next.to == kept.to
    });
}

/// The lists of some consecutive vertices.
#[derive(Default)]
pub(super) struct Lists {
    links: Vec<Link>,
    ends: Vec<usize>,
}

impl Lists {
    pub fn push(&mut self, list: impl IntoIterator<Item = Link>) {
        self.links.extend(list);
        self.ends.push(self.links.len());
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Link]> {
        let starts = std::iter::once(&0).chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.links[start..end])
    }
}

/// A graph without loops, in which each edge is listed at both of its ends.
pub(super) struct Links {
    file: File,
    offsets: Vec<u64>,
    /// Scaled so that chance alone would link two vertices with the product of their volumes.
    pub volumes: Vec<f32>,
}

impl Links {
    /// A graph whose `vertices` lists are yet to be appended.
    pub fn new(workspace: &Workspace, vertices: u32) -> Result<Self> {
        let mut offsets = Vec::with_capacity(vertices as usize + 1);
        offsets.push(0);
        Ok(Self { file: workspace.edge_file()?, offsets, volumes: Vec::with_capacity(vertices as usize) })
    }

    /// Adds vertices, each with its total weight as its volume.
    pub fn append(&mut self, lists: &Lists) -> Result<()> {
        let base = self.link_count();
        self.offsets.extend(lists.ends.iter().map(|&end| base + end as u64));
        self.volumes.extend(lists.iter().map(|list| list.iter().map(|link| link.weight).sum::<f32>()));
        Ok(self.file.write_all(cast_slice(&lists.links))?)
    }

    pub fn vertices(&self) -> u32 {
        self.offsets.len() as u32 - 1
    }

    pub fn link_count(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    pub fn degree(&self, vertex: u32) -> u64 {
        self.offsets[vertex as usize + 1] - self.offsets[vertex as usize]
    }

    /// Runs of vertices with about `links` links each.
    pub fn chunks(&self, links: u64) -> Vec<Range<u32>> {
        runs((0..self.vertices()).map(|vertex| self.degree(vertex) + 1), links.min(TASK_LINKS))
    }

    pub fn read(&self, vertices: &Range<u32>) -> Result<Lists> {
        let offsets = &self.offsets[vertices.start as usize..=vertices.end as usize];
        let mut links = Vec::new();
        self.read_links(offsets[0]..offsets[vertices.len()], &mut links)?;
        Ok(Lists { links, ends: offsets[1..].iter().map(|end| (end - offsets[0]) as usize).collect() })
    }

    fn read_links(&self, span: Range<u64>, onto: &mut Vec<Link>) -> Result<()> {
        let held = onto.len();
        onto.resize(held + (span.end - span.start) as usize, Link::zeroed());
        Ok(self
            .file
            .read_exact_at(cast_slice_mut(&mut onto[held..]), span.start * size_of::<Link>() as u64)?)
    }

    /// The graph of the links for which `keep(from, to)` holds.
    pub fn filter(
        self,
        workspace: &Workspace,
        step: &str,
        keep: impl Fn(u32, u32) -> bool + Sync,
    ) -> Result<Self> {
        let filter_chunk = |vertices: &Range<u32>| {
            let mut kept = Lists::default();
            for (from, list) in vertices.clone().zip(self.read(vertices)?.iter()) {
                kept.push(list.iter().copied().filter(|link| keep(from, link.to)));
            }
            Ok(kept)
        };
        let mut filtered = Self::new(workspace, self.vertices())?;
        workspace
            .map_in_order(step, &self.chunks(TASK_LINKS), filter_chunk, |lists| filtered.append(&lists))?;
        Ok(filtered)
    }

    /// The graph of the clusters, and each cluster's vertex in it. A cluster of vertices without links has
    /// [`NONE`]: leaving those out makes every level much smaller than the last.
    pub fn contract(
        &self,
        workspace: &Workspace,
        step: &str,
        cluster_of: &[u32],
    ) -> Result<(Self, Vec<u32>)> {
        let members = Members::of(self, cluster_of);
        let contract_chunk = |coarse_vertices: &Range<u32>| {
            let (mut lists, mut list) = (Lists::default(), Vec::new());
            for coarse in coarse_vertices.clone() {
                let coarse_of = |vertex: u32| members.coarse_of[cluster_of[vertex as usize] as usize];
                self.gather(members.list(coarse), coarse_of, &mut list)?;
                lists.push(list.drain(..).filter(|link| link.to != coarse));
            }
            Ok(lists)
        };
        let count = members.starts.len() as u32 - 1;
        let loads =
            (0..count).map(|coarse| members.list(coarse).iter().map(|&member| self.degree(member)).sum());
        let mut graph = Self::new(workspace, count)?;
        workspace
            .map_in_order(step, &runs(loads, TASK_LINKS), contract_chunk, |lists| graph.append(&lists))?;
        for (coarse, volume) in (0..).zip(&mut graph.volumes) {
            let volumes = members.list(coarse).iter().map(|&member| f64::from(self.volumes[member as usize]));
            *volume = volumes.sum::<f64>() as f32;
        }
        Ok((graph, members.coarse_of))
    }

    /// Collects the renamed links of `vertices`, merging as it goes so that a huge cluster needs little memory.
    fn gather(&self, vertices: &[u32], rename: impl Fn(u32) -> u32, list: &mut Vec<Link>) -> Result<()> {
        let mut merge_at = TASK_LINKS as usize;
        for &vertex in vertices {
            let held = list.len();
            self.read_links(self.offsets[vertex as usize]..self.offsets[vertex as usize + 1], list)?;
            list[held..].iter_mut().for_each(|link| link.to = rename(link.to));
            if list.len() > merge_at {
                merge_parallel(list);
                merge_at = merge_at.max(2 * list.len());
            }
        }
        merge_parallel(list);
        Ok(())
    }
}

/// The linked vertices of a graph, grouped by cluster.
struct Members {
    /// The number of each cluster among those that have members.
    coarse_of: Vec<u32>,
    starts: Vec<u32>,
    vertices: Vec<u32>,
}

impl Members {
    fn of(graph: &Links, cluster_of: &[u32]) -> Self {
        let linked = || (0..graph.vertices()).filter(|&vertex| graph.degree(vertex) > 0);
        let mut sizes = vec![0; cluster_of.len()];
        linked().for_each(|vertex| sizes[cluster_of[vertex as usize] as usize] += 1);
        let (mut coarse_of, mut starts, mut total) = (sizes, Vec::new(), 0);
        for entry in &mut coarse_of {
            let size = std::mem::replace(entry, NONE);
            if size > 0 {
                (*entry, total) = (starts.len() as u32, total + size);
                starts.push(total);
            }
        }
        // Filling each list from its end turns the ends into starts.
        let mut vertices = vec![0; total as usize];
        for vertex in linked().rev() {
            let start = &mut starts[coarse_of[cluster_of[vertex as usize] as usize] as usize];
            *start -= 1;
            vertices[*start as usize] = vertex;
        }
        starts.push(total);
        Self { coarse_of, starts, vertices }
    }

    fn list(&self, coarse: u32) -> &[u32] {
        &self.vertices[self.starts[coarse as usize] as usize..self.starts[coarse as usize + 1] as usize]
    }
}
