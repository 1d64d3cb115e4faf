//! The sums that a partition makes in one direction, and those that it awaits from others.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use anyhow::{Result, ensure};
use stratum_base::{Partition, progress};
use stratum_graph::{Direction, Meta, TileEdges};
use stratum_kernels::neighbours::NARROW_TERMS;
use stratum_kernels::scaled;
use stratum_model::{Edges, Loops};
use stratum_plan::{Cover, Flow, MOST_LONG_LISTS};

use crate::collective::Replicas;
use crate::delegation::{Delegated, Delegation};
use crate::part::Part;
use crate::sites::{Held, Sites};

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
    /// A row of the dataset's `edge_attr` for each.
    pub attrs: Vec<f32>,
}

/// One entry of a list.
#[derive(Clone, Copy)]
pub(crate) struct Term {
    pub source: u32,
    pub weight: f32,
    pub edge_type: u16,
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

    #[inline(always)]
    fn push(&mut self, term: Term) {
        self.sources.push(term.source);
        self.weights.iter_mut().for_each(|weights| weights.push(term.weight));
        self.types.iter_mut().for_each(|types| types.push(term.edge_type));
    }

    /// Adds one of a tile's edges, whose source has this local `row`.
    #[inline(always)]
    fn push_edge(&mut self, edges: &TileEdges, edge: usize, row: u32) {
        self.push(Term::of(edges, edge, row));
        if !edges.attrs.is_empty() {
            self.attrs.extend_from_slice(edges.attr(edge));
        }
    }

    /// Gives every array room for this many terms.
    fn resize_terms(&mut self, terms: usize, features: usize) {
        self.sources.resize(terms, 0);
        self.weights.iter_mut().for_each(|weights| weights.resize(terms, 0.0));
        self.types.iter_mut().for_each(|types| types.resize(terms, 0));
        self.attrs.resize(terms * features, 0.0);
    }

    fn set(&mut self, at: usize, term: Term, attr: &[f32]) {
        self.sources[at] = term.source;
        self.weights.iter_mut().for_each(|weights| weights[at] = term.weight);
        self.types.iter_mut().for_each(|types| types[at] = term.edge_type);
        self.attrs[at * attr.len()..][..attr.len()].copy_from_slice(attr);
    }

    fn move_terms(&mut self, terms: Range<usize>, to: usize, features: usize) {
        self.sources.copy_within(terms.clone(), to);
        self.weights.iter_mut().for_each(|weights| weights.copy_within(terms.clone(), to));
        self.types.iter_mut().for_each(|types| types.copy_within(terms.clone(), to));
        self.attrs.copy_within(terms.start * features..terms.end * features, to * features);
    }

    fn append(&mut self, later: Self) {
        let before = self.sources.len() as u64;
        self.offsets.extend(later.offsets[1..].iter().map(|end| before + end));
        self.sources.extend(later.sources);
        self.weights.iter_mut().zip(later.weights).for_each(|(weights, more)| weights.extend(more));
        self.types.iter_mut().zip(later.types).for_each(|(types, more)| types.extend(more));
        self.attrs.extend(later.attrs);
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

    /// Asks memory for some lists. A frame has too few for the processor to see them coming.
    pub fn fetch(&self, lists: Range<usize>) {
        scaled::fetch_all(&self.offsets[lists.clone()]);
        scaled::fetch_all(
            &self.sources[self.offsets[lists.start] as usize..self.offsets[lists.end] as usize],
        );
    }

    /// Where the terms of some lists are.
    pub fn span(&self, lists: Range<usize>) -> Range<usize> {
        self.offsets[lists.start] as usize..self.offsets[lists.end] as usize
    }

    /// Where a list's terms are.
    #[inline(always)]
    pub fn terms(&self, list: usize) -> Range<usize> {
        self.offsets[list] as usize..self.offsets[list + 1] as usize
    }
}

/// A partial sum that another partition sends: an owned row or a relay's remote list, and whether the sum is wide.
#[derive(Clone, Copy, bytemuck::NoUninit, bytemuck::ByteHash)]
#[repr(transparent)]
pub(crate) struct Awaited(u32);

impl Awaited {
    pub fn new(row: u32, terms: usize) -> Self {
        Self(row << 1 | u32::from(terms > NARROW_TERMS))
    }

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
    /// The lists that are summed apart from the rest, longest first.
    pub longest: Vec<List>,
    /// The first of `remote` for each tile, by rank, and then their number.
    first_lists: Vec<usize>,
    /// What each partition sends, by row.
    awaited: Vec<Vec<Awaited>>,
    /// By owned tile and then by partition, the first of `awaited` for that tile or a later one.
    first_awaited: Vec<u32>,
    tile_rows: usize,
    delegation: Delegation,
    /// Until other partitions' edges have been adopted, the position of each remote list's destination.
    positions: Option<Vec<u32>>,
    has_relays: bool,
    relaying: Relaying,
    planned: Flow,
}

/// What passes through [relays](stratum_plan::Racks). A relay has a remote list for each of its rack's sums, be it empty.
#[derive(Default, Hash)]
struct Relaying {
    /// The position of each remote list's destination. Every generation tells them to the relays, which may be new.
    positions: Vec<u32>,
    /// What each mate sends here to be added up.
    awaited: Vec<Vec<Awaited>>,
    /// For each remote list, the terms in those, as far as a byte counts.
    terms: Vec<u8>,
}

impl Routes {
    /// The sums in which vertices gather from their neighbours in `direction`. They do not depend on the `threads`.
    pub fn build(
        part: &Part,
        sites: &Sites,
        direction: Direction,
        planned: &Flow,
        threads: usize,
    ) -> Result<Self> {
        let Gathered { local, awaited, mut delegation } =
            gathered(part, sites, (direction, threads), planned)?;
        let opposite = if direction == Direction::In { Direction::Out } else { Direction::In };
        let (remote, positions) = scattered(part, sites, (opposite, threads), planned)?;

        let rows_in = awaited.iter().map(Vec::len).sum();
        let found = [local.sources.len() - local.len(), remote.sources.len(), delegation.close(), rows_in];
        let own_remote_edges = planned.remote_edges - planned.adopted_edges;
        let due = [
            planned.local_edges,
            own_remote_edges,
            planned.delegated_edges,
            planned.rows_in - planned.relayed_rows,
        ];
        ensure!(
            found.map(|count| count as u64) == due,
            "partition {} has {found:?} local, remote and delegated edges and rows in, not {due:?}",
            part.me
        );
        let (longest, first_lists, positions) = (Vec::new(), Vec::new(), Some(positions));
        let tile_rows = part.tile_rows;
        let mut first_awaited = Vec::with_capacity((part.tiles.len() + 1) * awaited.len());
        for first in (0..=part.tiles.len()).map(|tile| tile * tile_rows) {
            progress::note();
            first_awaited
                .extend(awaited.iter().map(|all| all.partition_point(|sum| sum.row() < first) as u32));
        }
        let mut routes = Self {
            local,
            remote,
            longest,
            first_lists,
            awaited,
            first_awaited,
            tile_rows,
            delegation,
            positions,
            has_relays: sites.racks.relays(),
            relaying: Relaying::default(),
            planned: *planned,
        };
        if planned.adopted_edges == 0 {
            progress::bounded(|| routes.adopt(part.dataset.meta(), &[]))?;
        }
        Ok(routes)
    }

    /// Whether the remote lists have all their terms. No sum can be made before.
    pub fn is_whole(&self) -> bool {
        self.positions.is_none()
    }

    /// How many remote lists there are once they are whole.
    pub fn rows_out(&self) -> usize {
        self.planned.rows_out as usize
    }

    /// Sends the delegated edges, and returns those that other partitions delegate to this one.
    pub fn swap_edges(&self, replicas: Replicas) -> Result<Vec<u32>> {
        self.delegation.swap(replicas, self.planned.adopted_edges)
    }

    /// Merges other partitions' edges into the remote lists. It works from the end, and so needs no more room.
    pub fn adopt(&mut self, meta: &Meta, words: &[u32]) -> Result<()> {
        let own = self.positions.as_deref().expect("edges are adopted once");
        let mut last = None;
        let is_new = |it: &Delegated| {
            last.replace(it.position) != Some(it.position) && own.binary_search(&it.position).is_err()
        };
        let (lists, planned) =
            (own.len() + Delegation::read(meta, words).filter(is_new).count(), self.rows_out());
        let fewest = planned.saturating_sub(self.planned.relayed_rows as usize);
        ensure!((fewest..=planned).contains(&lists), "a partition has {lists} rows out, not {planned}");

        let (remote, features) = (&mut self.remote, meta.edge_features);
        let (mut own, mut adopted) =
            (own.iter().enumerate().rev().peekable(), Delegation::read(meta, words).rev().peekable());
        let (mut own_end, mut end) = (remote.sources.len(), self.planned.remote_edges as usize);
        remote.resize_terms(end, features);
        remote.offsets.resize(lists + 1, 0);
        self.first_lists = vec![0; meta.tiles() as usize + 1];
        self.relaying.positions = vec![0; if self.has_relays { lists } else { 0 }];
        for list in (0..lists).rev() {
            remote.offsets[list + 1] = end as u64;
            let next = [own.peek().map(|it| *it.1), adopted.peek().map(|it| it.position)];
            let position = next.into_iter().flatten().max().expect("the lists were counted");
            self.relaying.positions.get_mut(list).into_iter().for_each(|kept| *kept = position);
            self.first_lists[position as usize / meta.tile_rows + 1] += 1;
            while let Some(edge) = adopted.next_if(|it| it.position == position) {
                end -= 1;
                remote.set(end, edge.term, edge.attr);
            }
            if let Some((was, _)) = own.next_if(|it| *it.1 == position) {
                let terms = remote.offsets[was] as usize..own_end;
                (own_end, end) = (terms.start, end - terms.len());
                remote.move_terms(terms, end, features);
            }
        }
        (1..self.first_lists.len()).for_each(|rank| self.first_lists[rank] += self.first_lists[rank - 1]);
        (self.longest, self.positions) = (longest(&self.local, &self.remote), None);
        Ok(())
    }

    /// Tells the relays which sums they get from here, and how many terms each has. Returns what the mates tell.
    pub fn tell_relays(&self, part: &Part, replicas: Replicas) -> Result<Vec<Vec<[u32; 2]>>> {
        let sum =
            |list| [self.relaying.positions[list], self.remote.terms(list).len().min(u8::MAX.into()) as u32];
        replicas.tell_relays(|owner| self.lists_for(part.ranks_of(owner)).map(sum))
    }

    /// Whether it has yet to [learn](Self::relay) what its mates send.
    pub fn lacks_relayed(&self) -> bool {
        self.relaying.awaited.is_empty() && self.planned.relayed_rows > 0
    }

    /// Takes that in, and adds an empty list for each of those sums that has no terms here.
    pub fn relay(&mut self, told: &[Vec<[u32; 2]>]) -> Result<()> {
        let (own, relayed) = (std::mem::take(&mut self.relaying.positions), told.iter().map(Vec::len).sum());
        let mut positions = Vec::with_capacity(own.len() + relayed);
        positions.extend(own.iter().copied().chain(told.iter().flatten().map(|&[position, _]| position)));
        positions.sort_unstable();
        positions.dedup();
        positions.shrink_to_fit();
        let (found, due) =
            ([positions.len(), relayed], [self.rows_out(), self.planned.relayed_rows as usize]);
        ensure!(found == due, "a relay has {found:?} rows out and rows to add up, not {due:?}");

        let (offsets, mut before) = (&mut self.remote.offsets, own.len());
        offsets.resize(positions.len() + 1, 0);
        for (list, position) in positions.iter().enumerate().rev() {
            offsets[list + 1] = offsets[before];
            before -= usize::from(own[..before].last() == Some(position));
        }
        for (rank, first) in self.first_lists.iter_mut().enumerate() {
            *first = positions.partition_point(|&position| (position as usize) < rank * self.tile_rows);
        }
        let mut terms = vec![0u8; positions.len()];
        let mut awaited = |&[position, more]: &[u32; 2]| {
            let list = positions.partition_point(|&other| other < position);
            terms[list] = terms[list].saturating_add(more as u8);
            Awaited::new(list as u32, more as usize)
        };
        let awaited = told.iter().map(|sums| sums.iter().map(&mut awaited).collect()).collect();
        (self.relaying, self.longest) =
            (Relaying { positions, awaited, terms }, longest(&self.local, &self.remote));
        Ok(())
    }

    /// The partial sums that a mate sends for some of the remote lists here.
    pub fn relayed(&self, from: Partition, lists: Range<usize>) -> &[Awaited] {
        let all = self.relaying.awaited.get(from.index()).map_or(&[][..], Vec::as_slice);
        let [start, end] = [lists.start, lists.end].map(|list| all.partition_point(|sum| sum.row() < list));
        &all[start..end]
    }

    /// Whether the sum of a remote list, with those, may not fit 32 bits.
    pub fn is_wide(&self, list: usize) -> bool {
        self.remote.terms(list).len() + self.relaying.terms.get(list).map_or(0, |&more| usize::from(more))
            > NARROW_TERMS
    }

    /// The terms of an owned row that has `own_loops` self loops.
    #[inline(always)]
    pub fn local_terms(&self, row: usize, own_loops: u32, edges: Edges) -> Range<usize> {
        let Range { start, end } = self.local.terms(row);
        match edges.loops {
            Loops::Keep => start..end - 1,
            Loops::Drop => start + own_loops as usize..end - 1,
            Loops::One => start + own_loops as usize..end,
            Loops::Only => start..start + own_loops as usize,
            Loops::Last => {
                let filter = edges.edge_type.zip(self.local.types.as_ref());
                let counts = |&term: &usize| filter.is_none_or(|(wanted, types)| types[term] == wanted);
                (start..start + own_loops as usize).rfind(counts).map_or(start..start, |term| term..term + 1)
            }
        }
    }

    /// The lists of `remote` that are for some tiles, given by rank.
    pub fn lists_for(&self, ranks: Range<usize>) -> Range<usize> {
        self.first_lists[ranks.start]..self.first_lists[ranks.end]
    }

    /// The rank of the tile that one of `remote` is for.
    pub fn rank_of(&self, list: usize) -> usize {
        self.first_lists.partition_point(|&first| first <= list) - 1
    }

    /// The partial sums that a partition sends for the rows of some owned tiles.
    pub fn awaited(&self, from: Partition, rows: Range<usize>) -> &[Awaited] {
        debug_assert!(rows.start.is_multiple_of(self.tile_rows));
        let first =
            |row: usize| self.first_awaited[row.div_ceil(self.tile_rows) * self.awaited.len() + from.index()];
        &self.awaited[from.index()][first(rows.start) as usize..first(rows.end) as usize]
    }
}

impl Hash for Routes {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for Lists { offsets, sources, weights, types, attrs } in [&self.local, &self.remote] {
            hasher.write(bytemuck::cast_slice(attrs));
            (offsets, sources, types, weights.as_deref().map(bytemuck::cast_slice::<_, u32>)).hash(hasher);
        }
        (
            &self.longest,
            &self.first_lists,
            &self.awaited,
            &self.first_awaited,
            &self.delegation,
            &self.positions,
            &self.relaying,
        )
            .hash(hasher);
    }
}

fn longest(local: &Lists, remote: &Lists) -> Vec<List> {
    let all = (0..local.len()).map(|row| (local.terms(row).len(), List::Local(row)));
    let all = all.chain((0..remote.len()).map(|list| (remote.terms(list).len(), List::Remote(list))));
    let mut long = Vec::from_iter(all.filter(|&(terms, _)| terms >= LONG_TERMS));
    long.sort_by_key(|&(terms, _)| Reverse(terms));
    long.iter().take(MOST_LONG_LISTS).map(|&(_, list)| list).collect()
}

/// What some owned vertices need as destinations.
struct Gathered {
    local: Lists,
    awaited: Vec<Vec<Awaited>>,
    delegation: Delegation,
}

impl Gathered {
    fn append(&mut self, later: Self) {
        self.local.append(later.local);
        self.awaited.iter_mut().zip(later.awaited).for_each(|(sums, more)| sums.extend(more));
        self.delegation.append(later.delegation);
    }
}

/// Goes through the owned vertices as destinations.
fn gathered(part: &Part, sites: &Sites, reading: (Direction, usize), planned: &Flow) -> Result<Gathered> {
    let rows = part.owned_rows();
    ensure!(planned.relayed_rows == 0 || planned.rows_out <= MOST_ROWS, "a relay can send {MOST_ROWS} sums");
    ensure!(rows as u64 <= MOST_ROWS, "a partition has {rows} vertices, and can have {MOST_ROWS}");
    let with_capacity = |lists, terms| Gathered {
        local: Lists::with_capacity(part.dataset.meta(), lists, terms),
        awaited: vec![Vec::new(); sites.partitions()],
        delegation: Delegation::new(part.dataset.meta(), sites.partitions()),
    };
    let whole = with_capacity(rows, rows + planned.local_edges as usize);
    let held = Held::new(sites, part.me, &part.mirrors, part.first_mirror_row() as u32);
    let pieces = (|| with_capacity(part.tile_rows, 0), Gathered::append);
    let mut whole = part.fold_lists(reading, whole, pieces, || gatherer(part, sites, &held))?;
    whole.awaited.iter_mut().for_each(Vec::shrink_to_fit);
    Ok(whole)
}

/// Takes in one destination at a time, with where its edges are in its tile's.
fn gatherer<'a>(
    part: &'a Part,
    sites: &'a Sites,
    held: &'a Held,
) -> impl FnMut(&mut Gathered, u32, &TileEdges, Range<usize>) {
    let senders = Vec::from_iter(
        (0..sites.partitions() as u32).map(|site| sites.racks.relay(Partition(site), part.me).index()),
    );
    let mut terms_from = vec![0; sites.partitions()];
    let mut cover = Cover::new(sites.partitions(), sites.racks);
    // Where in a vertex's list the edges are that other partitions sum.
    let mut far = Vec::<u32>::new();
    move |Gathered { local, awaited, delegation }, vertex, edges, span| {
        let (row, sources) = (sites.row(vertex), &edges.neighbours[span.clone()]);
        if sources.contains(&vertex) {
            let loops = span.clone().filter(|&edge| edges.neighbours[edge] == vertex);
            loops.for_each(|edge| local.push_edge(edges, edge, row));
        }
        far.clear();
        far.reserve_exact(sources.len());
        for (at, &source) in (0..).zip(sources).filter(|&(_, &source)| source != vertex) {
            match held.row_summed_here(source, vertex) {
                Some(source) => local.push_edge(edges, span.start + at as usize, source),
                None => far.push(at),
            }
        }
        cover.find(part.me, far.iter().map(|&at| sites.choices(sources[at as usize], vertex)));
        for edge in far.iter().map(|&at| span.start + at as usize) {
            let source = edges.neighbours[edge];
            let choices = sites.choices(source, vertex);
            let site = cover.site(choices);
            if !choices.mirrors.is_empty() {
                let (position, term) = (sites.position(vertex), Term::of(edges, edge, source));
                delegation.push(site, Delegated { position, term, attr: edges.attr(edge) });
            }
            let sender = senders[site.index()];
            let (sums, terms) = (&mut awaited[sender], &mut terms_from[sender]);
            *terms = if sums.pop_if(|sum| sum.row() == row as usize).is_some() { *terms + 1 } else { 1 };
            sums.push(Awaited::new(row, *terms));
        }
        local.push(Term { source: row, weight: 1.0, edge_type: EVERY_TYPE });
        local.attrs.resize(local.sources.len() * part.dataset.meta().edge_features, 0.0);
        local.end_list();
    }
}

/// Goes through the owned vertices as sources for other partitions' vertices. Returns each list's position too.
fn scattered(
    part: &Part,
    sites: &Sites,
    reading: (Direction, usize),
    planned: &Flow,
) -> Result<(Lists, Vec<u32>)> {
    let whole = Vec::with_capacity(planned.remote_edges as usize);
    let mut terms = part.fold_lists(reading, whole, (Vec::new, Vec::extend), || {
        |terms: &mut Vec<_>, vertex, edges: &TileEdges, span| {
            each_scattered(part, sites, (vertex, edges, span), |term, _| terms.push(term))
        }
    })?;
    let key = |&(position, term): &(u32, Term)| {
        let [high, low] = [[position, term.source], [term.edge_type.into(), term.weight.to_bits()]]
            .map(|[high, low]| u64::from(high) << 32 | u64::from(low));
        u128::from(high) << 64 | u128::from(low)
    };
    progress::bounded(|| terms.sort_unstable_by_key(key));

    let meta = part.dataset.meta();
    let mut remote = Lists::with_capacity(meta, planned.rows_out as usize, planned.remote_edges as usize);
    let mut positions = Vec::with_capacity(planned.rows_out as usize);
    for list in terms.chunk_by(|a, b| a.0 == b.0) {
        progress::note();
        positions.push(list[0].0);
        list.iter().for_each(|&(_, term)| remote.push(term));
        remote.end_list();
    }
    if meta.edge_features > 0 {
        // Features are too large to sort, so they are read again. Equal terms come one after another.
        remote.attrs.resize(terms.len() * meta.edge_features, 0.0);
        let mut last = None;
        part.each_list(reading.0, |vertex, edges, span| {
            each_scattered(part, sites, (vertex, edges, span), |term, edge| {
                let next = last.filter(|&at: &usize| key(&terms[at]) == key(&term)).map(|at| at + 1);
                let at = *last
                    .insert(next.unwrap_or_else(|| terms.partition_point(|other| key(other) < key(&term))));
                remote.attrs[at * meta.edge_features..][..meta.edge_features]
                    .copy_from_slice(edges.attr(edge));
            })
        })?;
    }
    Ok((remote, positions))
}

/// Visits each edge from a vertex that can only be summed here, for another partition: its destination's position, its
/// term, and its place in the tile.
fn each_scattered(
    part: &Part,
    sites: &Sites,
    (vertex, edges, span): (u32, &TileEdges, Range<usize>),
    mut visit: impl FnMut((u32, Term), usize),
) {
    for edge in if sites.is_listed(vertex) { 0..0 } else { span } {
        let destination = edges.neighbours[edge];
        if sites.owner(destination) != part.me && !sites.is_hub_end(vertex, destination) {
            visit((sites.position(destination), Term::of(edges, edge, sites.row(vertex))), edge);
        }
    }
}
