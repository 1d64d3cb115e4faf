//! A layer's exchange: one exact sum over neighbours, across all of a stage's partitions.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytemuck::Pod;
use stratum_base::Corrupt;
use stratum_kernels::neighbours::{self as sums, Grid, NARROW_TERMS, Sources};
use stratum_kernels::partials::{Frame, Size};
use stratum_kernels::{checksum, int8, scaled};
use stratum_model::{Edges, Type};

use crate::all_to_all::{Due, Turns};
use crate::collective::{Replicas, split};
use crate::crew::{Bench, Post};
use crate::long_lists::LongSum;
use crate::messages::Messages;
use crate::part::Part;
use crate::pool::Matrix;
use crate::routes::{List, Lists, Routes};
use crate::seals::{Blocks, Checksum, Noted};

/// The rows in a round of grids. They take a byte each, and for fewer it does not pay to wake a thread.
const GRID_ROUND_ROWS: usize = 8192;

/// How many partial sums ahead the total that one is added to is asked for.
const ROWS_AHEAD: usize = 3;

/// The grid of every sum that is made here.
pub(crate) struct Grids {
    owned: Vec<Grid>,
    remote: Vec<Grid>,
}

impl Grids {
    pub fn new(part: &Part) -> Self {
        let remote = part.routes(false).remote.len().max(part.routes(true).remote.len());
        Self { owned: vec![Grid::default(); part.owned_rows()], remote: vec![Grid::default(); remote] }
    }

    /// Whether every term of the last exchange's owned rows was finite.
    pub fn are_finite(&self) -> bool {
        are_finite(&self.owned)
    }
}

fn are_finite(grids: &[Grid]) -> bool {
    grids.iter().max().is_none_or(|coarsest| !coarsest.unit().is_nan())
}

/// One aggregation of `x`.
pub(crate) struct Exchange<'a> {
    pub replicas: Replicas<'a>,
    pub part: &'a Part,
    pub round_tiles: usize,
    pub edges: Edges,
    pub width: usize,
    /// What the rows of `x` are.
    pub operand: Type,
    pub x: &'a [f32],
    /// The greatest magnitude in each row of `x`, or with attention in each head's part of it.
    pub peaks: &'a [f32],
    /// What makes the terms, unless they are rows of `x`.
    pub messages: Option<Messages<'a>>,
}

impl Exchange<'_> {
    /// Fills `out`, mirrors' rows included. No row of `x` leaves this node.
    pub fn run(&self, out: &mut Matrix, grids: &mut Grids) -> Result<()> {
        let [mut owned, mirrors] = out.sides();
        self.sum_owned(owned.reborrow(), grids, |_, _, _| Ok(()))?;
        self.fill_mirrors(owned.rows, mirrors)
    }

    /// Fills and seals the owned rows. As each round of them is finished, `then` gets it with the number of its first.
    pub fn sum_owned<'o>(
        &self,
        owned: Blocks<'o>,
        grids: &mut Grids,
        then: impl Fn(&mut Bench, usize, Blocks<'o>) -> Result<()> + Sync,
    ) -> Result<()> {
        let own_grids = self.find_grids(&mut grids.owned)?;
        let told_grids = self.tell(own_grids.values, 1, &mut grids.remote)?;
        let long = &self.sum_long_lists(|list| match list {
            List::Local(row) => own_grids.values[row],
            List::Remote(list) => told_grids.values[list],
        })?;

        // Partial sums go to their owners, which add them to their own and turn the totals into floats.
        let round_rows = self.round_tiles * self.part.tile_rows;
        self.replicas.all_to_all(
            |to| self.part.ranks_of(to).len().div_ceil(self.round_tiles),
            |post, due| self.make_frame(post, due, told_grids.values, long),
            owned.runs(self.round_tiles).zip(own_grids.values.chunks(round_rows)).enumerate(),
            |bench, (round, (mut out, grids)), turns| {
                self.finish_round(&mut bench.post, round * round_rows, &mut out, grids, long, turns)?;
                then(bench, round * round_rows, out)
            },
        )?;
        [own_grids, told_grids].iter().try_for_each(|grids| grids.verify("the grids of sums over neighbours"))
    }

    /// Each owner learns the coarsest grid that any partition needs for each of its vertices.
    fn find_grids<'g>(&self, grids: &'g mut [Grid]) -> Result<Noted<'g, Grid>> {
        let (routes, tiles) = (self.routes(), GRID_ROUND_ROWS.div_ceil(self.part.tile_rows));
        let (round_rows, checksum) = (tiles * self.part.tile_rows, Checksum::default());
        self.replicas.all_to_all(
            |to| self.part.ranks_of(to).len().div_ceil(tiles),
            |post, due| {
                let lists = self.lists_for(due, tiles);
                let frame = post.frame_of(lists.len());
                for (grid, list) in frame.iter_mut().zip(lists) {
                    *grid = self.grid(&routes.remote, routes.remote.terms(list));
                }
                size_of_val(frame)
            },
            grids.chunks_mut(round_rows).enumerate(),
            |Bench { post, .. }, (round, grids), turns| {
                let (first, mut check) = (round * round_rows, 0);
                for (row, grid) in (first..).zip(&mut *grids) {
                    *grid = Grid::default();
                    check += grid.raise(self.grid(&routes.local, self.local_terms(row)));
                }
                for turn in turns {
                    let awaited = routes.awaited(turn.partition, first..first + grids.len());
                    let theirs = post.frame_of(awaited.len());
                    turn.receive(theirs)?;
                    for (sum, &theirs) in awaited.iter().zip(&*theirs) {
                        check += grids[sum.row() - first].raise(theirs);
                    }
                }
                if self.operand == Type::Int8 {
                    for (grid, vertex) in grids.iter_mut().zip(&self.part.vertices[first..]) {
                        check += grid.raise(grid.for_bytes(self.edges.degree(vertex)));
                    }
                }
                checksum.add(check);
                Ok(())
            },
        )?;
        Ok(Noted { values: grids, checksum: checksum.total() })
    }

    /// Each owner tells a vertex's grid, or its `width` scalars, to the partitions that sum for the vertex.
    pub fn tell<'t, T: Pod + Send + Sync>(
        &self,
        owned: &[T],
        width: usize,
        room: &'t mut [T],
    ) -> Result<Noted<'t, T>> {
        let (routes, partitions, rows) = (self.routes(), self.replicas.partitions(), self.part.owned_rows());
        let awaited: Vec<_> = partitions.clone().map(|from| routes.awaited(from, 0..rows)).collect();
        let lists = partitions.map(|owner| routes.lists_for(self.part.ranks_of(owner)).len());
        let (told, checksum) = (&mut room[..routes.remote.len() * width], Checksum::default());
        self.replicas.deliver(
            width,
            |to| awaited[to.index()].len(),
            |to, index| &owned[awaited[to.index()][index].row() * width..][..width],
            split(told, lists.map(|lists| lists * width)),
            |_, _, rows| checksum.add(checksum::bytes(rows)),
        )?;
        Ok(Noted { values: told, checksum: checksum.total() })
    }

    fn make_frame(
        &self,
        Post { frame, narrow, wide }: &mut Post,
        due: Due,
        grids: &[Grid],
        long: &[LongSum],
    ) -> usize {
        let (lists, due) = (&self.routes().remote, self.lists_for(due, self.round_tiles));
        let (narrow, wide) = (&mut narrow[..self.width], &mut wide[..self.width]);
        let size = |list| Size::for_terms(lists.terms(list).len());
        let (mut frame, mut check) = (Frame::new(frame, self.width, due.clone().map(size)), 0i64);
        for list in due {
            if size(list).is_wide() {
                check =
                    check.wrapping_add(self.wide_sum(wide, narrow, List::Remote(list), grids[list], long));
                frame.put_wide(wide);
            } else {
                check = check.wrapping_add(self.narrow_sum(narrow, lists, lists.terms(list), grids[list]));
                frame.put_narrow(narrow, size(list));
            }
        }
        frame.set_checksum(check);
        size_of_val(frame.words())
    }

    /// Narrow totals build up in place in `out`, and wide ones aside. Integer sums are exact, so the totals'
    /// checksum must be the sum of their parts', or a bit has flipped on the way.
    fn finish_round(
        &self,
        Post { frame, wide, .. }: &mut Post,
        first: usize,
        out: &mut Blocks,
        grids: &[Grid],
        long: &[LongSum],
        turns: Turns,
    ) -> Result<()> {
        let (routes, width, rows) = (self.routes(), self.width, first..first + grids.len());
        let mut wide = wide.chunks_exact_mut(width);
        let mut wide: Vec<_> =
            rows.clone().map(|row| self.is_wide(row).then(|| wide.next()).flatten()).collect();
        let mut check = 0i64;
        out.overwrite(width, |at, row| {
            let narrow = bytemuck::cast_slice_mut(row);
            check = check.wrapping_add(match &mut wide[at] {
                Some(wide) => self.wide_sum(wide, narrow, List::Local(first + at), grids[at], long),
                None => self.narrow_sum(narrow, &routes.local, self.local_terms(first + at), grids[at]),
            });
        })?;
        let narrow: &mut [i32] = bytemuck::cast_slice_mut(out.rows);
        for turn in turns {
            let awaited = routes.awaited(turn.partition, rows.clone());
            let mut frame = Frame::new(frame, width, awaited.iter().map(|sum| sum.size()));
            turn.receive(frame.words())?;
            for (index, sum) in awaited.iter().enumerate() {
                awaited
                    .get(index + ROWS_AHEAD)
                    .inspect(|later| scaled::fetch(narrow, later.row() - first, width));
                let at = sum.row() - first;
                match &mut wide[at] {
                    Some(wide) => frame.add_to_wide(wide, sum.size()),
                    None => frame.add_to_narrow(&mut narrow[at * width..][..width], sum.size()),
                }
            }
            check = check.wrapping_add(frame.checksum());
        }
        out.fill_and_seal(width, |at, row| {
            check = check.wrapping_sub(match &wide[at] {
                Some(wide) => sums::finish_wide(row, wide, grids[at]),
                None => sums::finish_narrow(row, grids[at]),
            });
        });
        // A term that is not finite overflows its bits. It is reported as what it is, after the exchange.
        ensure!(
            check == 0 || !are_finite(grids),
            Corrupt("a sum over neighbours disagrees with the checksums of its parts".into())
        );
        Ok(())
    }

    /// Sets `sum`, and returns its checksum.
    fn narrow_sum(&self, sum: &mut [i32], lists: &Lists, terms: Range<usize>, grid: Grid) -> i64 {
        let (rows, list) = (self.x, &lists.sources[..]);
        match (self.is_plain(), self.operand) {
            (true, Type::Float32) => return Sources { rows, list }.sum(sum, terms, grid),
            (true, Type::Int8) => int8::Sources { rows, list }.sum(sum, terms, grid),
            (false, _) => self.scaled_sum(sum, lists, terms, grid),
        }
        checksum::narrow(sum)
    }

    /// Sets `sum`, from among the `long` ones if it is there, and returns its checksum.
    fn wide_sum(&self, sum: &mut [i64], narrow: &mut [i32], list: List, grid: Grid, long: &[LongSum]) -> i64 {
        if let Some(made) = long.iter().find(|made| made.list == list) {
            sum.copy_from_slice(&made.sum);
            return made.checksum;
        }
        let (lists, terms) = self.terms(list);
        sum.fill(0);
        self.add_terms(sum, narrow, lists, terms, grid)
    }

    /// Adds to `sum`, a narrow sum at a time, and returns the checksum of what it added.
    pub fn add_terms(
        &self,
        sum: &mut [i64],
        narrow: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        grid: Grid,
    ) -> i64 {
        terms.clone().step_by(NARROW_TERMS).fold(0, |check: i64, start| {
            let more = self.narrow_sum(narrow, lists, start..terms.end.min(start + NARROW_TERMS), grid);
            sums::add_to_wide(sum, narrow);
            check.wrapping_add(more)
        })
    }

    fn grid(&self, lists: &Lists, terms: Range<usize>) -> Grid {
        if !self.is_plain() {
            return self.scaled_grid(lists, terms);
        }
        let grids = lists.sources[terms].iter().map(|&source| Grid::holding(self.peaks[source as usize]));
        grids.max().unwrap_or_default()
    }

    /// Whether every edge counts, with a weight of one.
    fn is_plain(&self) -> bool {
        !self.edges.weighted && self.edges.edge_type.is_none() && self.messages.is_none()
    }

    pub fn routes(&self) -> &Routes {
        self.part.routes(self.edges.reversed)
    }

    /// Where a list's terms are.
    pub fn terms(&self, list: List) -> (&Lists, Range<usize>) {
        let Routes { local, remote, .. } = self.routes();
        match list {
            List::Local(row) => (local, self.local_terms(row)),
            List::Remote(list) => (remote, remote.terms(list)),
        }
    }

    pub fn local_terms(&self, row: usize) -> Range<usize> {
        self.routes().local_terms(row, self.part.vertices[row].self_loops, self.edges.loops)
    }

    /// Whether an owned row's total, with an added self loop, may not fit 32 bits.
    fn is_wide(&self, row: usize) -> bool {
        self.edges.degree(&self.part.vertices[row]) as usize >= NARROW_TERMS
    }

    /// The remote lists of a frame, when each round covers `tiles` tiles.
    pub fn lists_for(&self, due: Due, tiles: usize) -> Range<usize> {
        let ranks = self.part.ranks_of(due.partition);
        let first = ranks.start + due.round * tiles;
        self.routes().lists_for(first..ranks.end.min(first + tiles))
    }
}
