//! The sums that a partition makes in one direction, and those that it awaits from others.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use anyhow::{Result, ensure};
use stratum_base::Partition;
use stratum_graph::{Direction, Meta, TileEdges};
use stratum_kernels::neighbours::NARROW_TERMS;
use stratum_model::Loops;
use stratum_plan::{Flow, MOST_LONG_LISTS};

use crate::part::Part;
use crate::sites::Sites;

/// The type of an added self loop, which passes every filter.
pub(crate) const EVERY_TYPE: u16 = u16::MAX;

/// A list with this many terms takes about as long as a whole frame of short ones.
const LONG_TERMS: usize = 4096;

/// The most vertices in a partition, as [`Awaited`] takes one word.
const MOST_ROWS: u64 = 1 << 31;

/// Lists of local rows to sum, end to end.
pub(crate) struct Lists {
    offsets: Vec<u64>,
    pub sources: Vec<u32>,
    /// Beside `sources`, if the dataset has them.
    pub weights: Option<Vec<f32>>,
    pub types: Option<Vec<u16>>,
    /// A row of the dataset's `edge_attr` for each. Only the lists along the edges are read for it.
    pub attrs: Vec<f32>,
}

/// One entry of a list.
#[derive(Clone, Copy)]
struct Term {
    source: u32,
    weight: f32,
    edge_type: u16,
}

impl Term {
    fn of(edges: &TileEdges, edge: usize, source: u32) -> Self {
        let weight = edges.weights.get(edge).copied().unwrap_or(1.0);
        Self { source, weight, edge_type: edges.types.get(edge).copied().unwrap_or(0) }
    }
}

impl Lists {
    fn with_capacity(meta: &Meta, lists: usize, terms: usize) -> Self {
        let mut offsets = Vec::with_capacity(lists + 1);
        offsets.push(0);
        let weights = meta.weighted.then(|| Vec::with_capacity(terms));
        let types = (meta.edge_types > 0).then(|| Vec::with_capacity(terms));
        Self {
            offsets,
            sources: Vec::with_capacity(terms),
            weights,
            types,
            attrs: Vec::with_capacity(terms * meta.edge_features),
        }
    }

    fn push(&mut self, term: Term) {
        self.sources.push(term.source);
        self.weights.iter_mut().for_each(|weights| weights.push(term.weight));
        self.types.iter_mut().for_each(|types| types.push(term.edge_type));
    }

    fn end_list(&mut self) {
        self.offsets.push(self.sources.len() as u64);
    }

    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    /// The list that a term is in.
    pub fn holding(&self, term: usize) -> usize {
        self.offsets.partition_point(|&start| start <= term as u64) - 1
    }

    /// Where a list's terms are.
    pub fn terms(&self, list: usize) -> Range<usize> {
        self.offsets[list] as usize..self.offsets[list + 1] as usize
    }
}

/// A partial sum that another partition sends: an owned row, and whether the sum is wide.
#[derive(Clone, Copy, bytemuck::NoUninit)]
#[repr(transparent)]
pub(crate) struct Awaited(u32);

impl Awaited {
    pub fn row(self) -> usize {
        (self.0 >> 1) as usize
    }

    pub fn is_wide(self) -> bool {
        self.0 & 1 == 1
    }
}

/// One of a direction's lists.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum List {
    /// That of an owned row.
    Local(usize),
    /// One for another partition's vertex.
    Remote(usize),
}

/// One direction of a partition's edges.
pub(crate) struct Routes {
    /// A list for each owned vertex: its self loops, its other terms here, and then one added self loop.
    pub local: Lists,
    /// A list for each vertex of another partition that has terms here, by owner and id.
    pub remote: Lists,
    /// The lists that are summed apart from the rounds, longest first.
    pub longest: Vec<List>,
    /// The first of `remote` for each tile, by rank, and then their number.
    first_lists: Vec<usize>,
    /// What each partition sends, by row.
    awaited: Vec<Vec<Awaited>>,
}

impl Routes {
    /// The sums in which vertices gather from their neighbours in `direction`.
    pub fn build(part: &Part, sites: &Sites, direction: Direction, planned: &Flow) -> Result<Self> {
        let (local, awaited) = gathered(part, sites, direction, planned)?;
        let opposite = if direction == Direction::In { Direction::Out } else { Direction::In };
        let (remote, first_lists) = scattered(part, sites, opposite, planned)?;

        let rows_in = awaited.iter().map(Vec::len).sum();
        let found = [local.sources.len() - local.len(), remote.sources.len(), remote.len(), rows_in];
        let planned = [planned.local_edges, planned.remote_edges, planned.rows_out, planned.rows_in];
        ensure!(
            found.map(|count| count as u64) == planned,
            "partition {} has {found:?} local edges, remote edges, rows out and rows in, not {planned:?}",
            part.me
        );
        let longest = longest(&local, &remote);
        Ok(Self { local, remote, longest, first_lists, awaited })
    }

    /// The terms of an owned row that has `own_loops` self loops.
    pub fn local_terms(&self, row: usize, own_loops: u32, loops: Loops) -> Range<usize> {
        let Range { start, end } = self.local.terms(row);
        match loops {
            Loops::Keep => start..end - 1,
            Loops::Drop => start + own_loops as usize..end - 1,
            Loops::One => start + own_loops as usize..end,
            Loops::Only => start..start + own_loops as usize,
        }
    }

    /// The lists of `remote` that are for some tiles, given by rank.
    pub fn lists_for(&self, ranks: Range<usize>) -> Range<usize> {
        self.first_lists[ranks.start]..self.first_lists[ranks.end]
    }

    /// The partial sums that a partition sends for some owned rows.
    pub fn awaited(&self, from: Partition, rows: Range<usize>) -> &[Awaited] {
        let all = &self.awaited[from.index()];
        let [start, end] = [rows.start, rows.end].map(|row| all.partition_point(|sum| sum.row() < row));
        &all[start..end]
    }
}

impl Hash for Routes {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for Lists { offsets, sources, weights, types, attrs } in [&self.local, &self.remote] {
            hasher.write(bytemuck::cast_slice(attrs));
            (offsets, sources, types, weights.as_deref().map(bytemuck::cast_slice::<_, u32>)).hash(hasher);
        }
        (&self.longest, &self.first_lists).hash(hasher);
        self.awaited.iter().for_each(|sums| hasher.write(bytemuck::cast_slice(sums)));
    }
}

fn longest(local: &Lists, remote: &Lists) -> Vec<List> {
    let all = (0..local.len()).map(|row| (local.terms(row).len(), List::Local(row)));
    let all = all.chain((0..remote.len()).map(|list| (remote.terms(list).len(), List::Remote(list))));
    let mut long = Vec::from_iter(all.filter(|&(terms, _)| terms >= LONG_TERMS));
    long.sort_by_key(|&(terms, _)| Reverse(terms));
    long.iter().take(MOST_LONG_LISTS).map(|&(_, list)| list).collect()
}

/// Goes through the owned vertices as destinations.
fn gathered(
    part: &Part,
    sites: &Sites,
    direction: Direction,
    planned: &Flow,
) -> Result<(Lists, Vec<Vec<Awaited>>)> {
    let rows = part.owned_rows();
    ensure!(rows as u64 <= MOST_ROWS, "a partition has {rows} vertices, and can have {MOST_ROWS}");
    let mut local = Lists::with_capacity(part.dataset.meta(), rows, rows + planned.local_edges as usize);
    let mut awaited = vec![Vec::<Awaited>::new(); sites.partitions()];
    let mut terms_from = vec![0; sites.partitions()];
    part.each_list(direction, |vertex, edges, span| {
        let row = sites.row(vertex);
        let loops = span.clone().filter(|&edge| edges.neighbours[edge] == vertex);
        for edge in loops.chain(span.filter(|&edge| edges.neighbours[edge] != vertex)) {
            let source = edges.neighbours[edge];
            let site = sites.site(source, vertex);
            if site == part.me {
                local.push(Term::of(edges, edge, part.local_row(sites, source)));
                local.attrs.extend_from_slice(edges.attr(edge));
                continue;
            }
            let (sums, terms) = (&mut awaited[site.index()], &mut terms_from[site.index()]);
            *terms = if sums.pop_if(|sum| sum.row() == row as usize).is_some() { *terms + 1 } else { 1 };
            sums.push(Awaited(row << 1 | u32::from(*terms > NARROW_TERMS)));
        }
        local.push(Term { source: row, weight: 1.0, edge_type: EVERY_TYPE });
        local.attrs.resize(local.sources.len() * part.dataset.meta().edge_features, 0.0);
        local.end_list();
    })?;
    awaited.iter_mut().for_each(Vec::shrink_to_fit);
    Ok((local, awaited))
}

/// Goes through the owned vertices as sources for other partitions' vertices.
fn scattered(
    part: &Part,
    sites: &Sites,
    direction: Direction,
    planned: &Flow,
) -> Result<(Lists, Vec<usize>)> {
    let mut terms = Vec::with_capacity(planned.remote_edges as usize);
    each_scattered(part, sites, direction, |term, _, _| terms.push(term))?;
    let key =
        |&(to, term): &(u32, Term)| (sites.rank(to), to, term.source, term.edge_type, term.weight.to_bits());
    terms.sort_unstable_by_key(key);

    let meta = part.dataset.meta();
    let mut remote = Lists::with_capacity(meta, planned.rows_out as usize, terms.len());
    let mut first_lists = Vec::with_capacity(meta.tiles() as usize + 1);
    for list in terms.chunk_by(|a, b| a.0 == b.0) {
        first_lists.resize(sites.rank(list[0].0) as usize + 1, remote.len());
        list.iter().for_each(|&(_, term)| remote.push(term));
        remote.end_list();
    }
    first_lists.resize(meta.tiles() as usize + 1, remote.len());
    if meta.edge_features > 0 {
        // Features are too large to sort, so they are read again. Equal terms come one after another.
        remote.attrs.resize(terms.len() * meta.edge_features, 0.0);
        let mut last = None;
        each_scattered(part, sites, direction, |term, edges, edge| {
            let next = last.filter(|&at: &usize| key(&terms[at]) == key(&term)).map(|at| at + 1);
            let at =
                *last.insert(next.unwrap_or_else(|| terms.partition_point(|other| key(other) < key(&term))));
            remote.attrs[at * meta.edge_features..][..meta.edge_features].copy_from_slice(edges.attr(edge));
        })?;
    }
    Ok((remote, first_lists))
}

/// Visits each edge that is summed here for another partition: its destination and term, and its place in a tile.
fn each_scattered(
    part: &Part,
    sites: &Sites,
    direction: Direction,
    mut visit: impl FnMut((u32, Term), &TileEdges, usize),
) -> Result<()> {
    part.each_list(direction, |vertex, edges, span| {
        for edge in span {
            let destination = edges.neighbours[edge];
            if sites.owner(destination) != part.me && sites.site(vertex, destination) == part.me {
                visit((destination, Term::of(edges, edge, sites.row(vertex))), edges, edge);
            }
        }
    })
}
