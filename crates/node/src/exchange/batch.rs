//! Sums whose terms are not simply rows are made for many lists at once, so that short lists fill whole strips.
//!
//! Each term is made twice: for its scale, and to be summed. Those two check each other by a digest, and all else here
//! is held to checksums that were taken in registers. See journal/strips-of-edges.md.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_kernels::neighbours::{self as sums, NARROW_TERMS, Scale};
use stratum_kernels::strips::{self, SLACK, scrambled};
use stratum_kernels::{checksum, scaled, scatter};
use stratum_model::Op;
use stratum_plan::BatchSize;

use super::Exchange;
use super::one_type::Picker;
use super::requests::Requests;
use crate::routes::{EVERY_TYPE, List, Lists};
use crate::seals::ensure_intact;

thread_local! {
    /// A batch, and three rows for each of its runs. They grow to [`BatchSize::bytes`].
    pub(super) static ROOM: RefCell<(Batch, Vec<f32>)> = RefCell::default();
}

/// The edges that count in some consecutive lists. Each list is cut into *runs*, whose sums are narrow.
#[derive(Default)]
pub(crate) struct Batch {
    pub is_remote: bool,
    pub first_term: usize,
    /// Each run's list, and its first term. Here and below, terms count from the batch's first.
    runs: Vec<(u32, usize)>,
    /// For each edge, its term, run, list, source and type.
    pub terms: Vec<u32>,
    pub slots: Vec<u32>,
    pub targets: Vec<u32>,
    pub sources: Vec<u32>,
    pub types: Vec<u32>,
    /// Room to sort them.
    keys: Vec<u128>,
}

impl Batch {
    fn list(&self, run: usize) -> List {
        list_of(self.is_remote, self.runs[run].0 as usize)
    }

    /// Tells which edges went where, however they were batched.
    fn digest(&self) -> u32 {
        let each = self.terms.iter().zip(&self.slots).zip(self.targets.iter().zip(&self.sources));
        let first = self.first_term as u32;
        each.fold(0, |sum, ((&term, &slot), (&target, &source))| {
            let parts = [term, self.runs[slot as usize].0, target, source];
            sum.wrapping_add(scrambled(parts.into_iter().fold(first, u32::wrapping_add)))
        })
    }

    fn sort_by_type(&mut self, sources: &[u32], types: &[u16]) {
        self.keys.clear();
        self.keys.extend(self.terms.iter().zip(&self.slots).map(|(&term, &slot)| {
            let parts = [types[term as usize].into(), sources[term as usize], term, slot];
            parts.into_iter().fold(0, |key, part| key << 32 | u128::from(part))
        }));
        self.keys.sort_unstable_by_key(|&key| (key >> 64) as u64);
        for ((term, slot), &key) in self.terms.iter_mut().zip(&mut self.slots).zip(&self.keys) {
            (*term, *slot) = ((key >> 32) as u32, key as u32);
        }
    }
}

fn list_of(is_remote: bool, at: usize) -> List {
    if is_remote { List::Remote(at) } else { List::Local(at) }
}

/// Hands out the narrow sums of the terms before `end`. They must all be asked for, in order, but for long lists.
pub(super) struct Ahead<'a> {
    requests: &'a Requests<'a>,
    pub end: usize,
    /// The batch's runs that are yet to be handed out, and the checksum of the rows of all of them.
    ready: Range<usize>,
    checksum: u32,
    /// In place of a batch, for sums over [one type](super::one_type).
    pub picker: Picker<'a>,
}

impl<'a> Ahead<'a> {
    pub fn new(requests: &'a Requests, end: usize) -> Self {
        Self { requests, end, ready: 0..0, checksum: 0, picker: Picker::new(requests.digest) }
    }
}

impl Exchange<'_> {
    /// Sets the scales of the lists that are `due`. Returns their checksum.
    pub fn fit_in_batches(&self, scales: &mut [Scale], lists: &Lists, due: Range<usize>) -> u32 {
        let (each, mut added) = (self.scales_a_row(), 0u32);
        let width = if self.edges.column_scales { self.width } else { self.groups() };
        let stride = scatter::stride(width);
        scales.fill(Scale::default());
        self.each_batch(lists, lists.span(due.clone()), |batch, room| {
            let (peaks, mut check) = (strips::room(room, batch.runs.len() * stride + SLACK), 0u32);
            peaks.fill(0.0);
            let made = self.each_strip(batch, !self.edges.column_scales, |_, it| {
                check = check.wrapping_add(it.raise(peaks))
            });
            for (&(list, _), peaks) in batch.runs.iter().zip(peaks.chunks(stride)) {
                let scales = &mut scales[(list as usize - due.start) * each..][..each];
                added = added.wrapping_add(scatter::raise_scales(scales, &peaks[..width]));
            }
            self.count(0, made.wrapping_add(batch.digest()));
            self.require(checksum::words(peaks) == check);
        });
        added
    }

    /// Sets `sum` to that of the next run, which has these `terms`. Returns its checksum.
    pub(super) fn sum_in_batches(
        &self,
        sum: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        ahead: &mut Ahead,
    ) -> i64 {
        if terms.is_empty() {
            sum.fill(0);
            return 0;
        }
        let stride = scatter::stride(self.width);
        ROOM.with_borrow_mut(|(batch, room)| {
            let is_new = ahead.ready.is_empty();
            if is_new {
                self.fill(batch, lists, terms.start..ahead.end);
            }
            let words = batch.runs.len() * stride + SLACK;
            let room = strips::room(room, 3 * words);
            if is_new {
                (ahead.ready, ahead.checksum) =
                    (0..batch.runs.len(), self.sum_runs(batch, room, ahead.requests));
            }
            let run = ahead.ready.next().expect("a batch has a run");
            assert_eq!(batch.first_term + batch.runs[run].1, terms.start, "sums are asked for in order");
            let wanted = ahead.requests.of(batch.list(run)).wanted;
            let checksum = sums::keep(sum, bytemuck::cast_slice(&room[run * stride..][..self.width]), wanted);
            if ahead.ready.is_empty() {
                self.count(1, batch.digest());
                self.require(checksum::words(room) == ahead.checksum);
            }
            checksum
        })
    }

    /// Fills the first third of `room` with the sums of a batch's runs, which are made twice. Returns the checksum of all of it.
    fn sum_runs(&self, batch: &Batch, room: &mut [f32], requests: &Requests) -> u32 {
        room.fill(0.0);
        let ((sums, others), width, mut due) = (room.split_at_mut(room.len() / 3), self.width, 0u32);
        let (beside, again) = others.split_at_mut(sums.len());
        let (stride, scales) = (scatter::stride(width), |run| requests.of(batch.list(run)).scales);
        let Some(bits) = self.types.operand.bits() else {
            for run in 0..batch.runs.len() {
                due =
                    due.wrapping_add(scatter::multipliers(&mut beside[run * stride..][..width], scales(run)));
            }
            self.count(
                1,
                self.each_strip(batch, false, |_, it| {
                    due = due.wrapping_add(it.add_to(sums, beside));
                    it.add_to(again, beside);
                }),
            );
            self.require(bytemuck::cast_slice::<_, u32>(sums) == bytemuck::cast_slice::<_, u32>(again));
            again.fill(0.0);
            return due;
        };
        // Rounded rows are added up in memory, and so into two places.
        self.count(
            1,
            self.each_strip(batch, false, |_, scatter::Terms { rows, factors, slots, .. }| {
                let (mut sources, mut factors) =
                    (rows.picks(), factors.and_then(|it| it.whole()).expect("they were made"));
                for run in slots.chunk_by(u32::eq) {
                    let terms = scaled::Terms {
                        sources: sources.split_off(..run.len()).expect("each has one"),
                        factors: factors.split_off(..run.len() * self.groups()).expect("likewise"),
                    };
                    let (at, scale) = (run[0] as usize * stride, scales(run[0] as usize)[0]);
                    for half in [&mut *sums, &mut *beside].into_iter().filter(|_| scale.is_finite()) {
                        terms.add_rounded_to(
                            bits,
                            bytemuck::cast_slice_mut(&mut half[at..][..width]),
                            self.x,
                            scale,
                        );
                    }
                }
            }),
        );
        let due = checksum::words(beside);
        beside.fill(0.0);
        due
    }

    /// Fails unless the terms that were summed are those that the scales were fitted to.
    pub fn compare_digests(&self) -> Result<()> {
        let [first, second] = self.digests.each_ref().map(|it| it.load(Relaxed));
        ensure!(first == second, Corrupt("a layer's messages came out differently the second time".into()));
        Ok(())
    }

    fn count(&self, pass: usize, digest: u32) {
        self.digests[pass].fetch_add(digest, Relaxed);
    }

    fn require(&self, is_intact: bool) {
        ensure_intact(is_intact, "a vertex's messages")
            .unwrap_or_else(|error| self.replicas.generation.fail(&error));
    }

    /// Visits the batches that some `terms` make, with room for their rows.
    pub fn each_batch(
        &self,
        lists: &Lists,
        mut terms: Range<usize>,
        mut visit: impl FnMut(&Batch, &mut Vec<f32>),
    ) {
        ROOM.with_borrow_mut(|(batch, room)| {
            while !terms.is_empty() {
                terms.start = self.fill(batch, lists, terms.clone());
                visit(batch, room);
            }
        });
    }

    /// Takes the first of some `terms`, and returns where it stopped. A list that may be summed apart begins a batch.
    fn fill(&self, batch: &mut Batch, lists: &Lists, terms: Range<usize>) -> usize {
        let is_sorted = self.formula.is_some_and(|it| it.is_by_type);
        let BatchSize { edges, runs } = BatchSize::new(self.width, is_sorted);
        let (is_remote, first_list) =
            (!std::ptr::eq(lists, &self.routes().local), lists.holding(terms.start));
        (batch.is_remote, batch.first_term) = (is_remote, terms.start);
        assert!(lists.len() <= strips::SECOND as usize, "a partition makes too many sums");
        batch.runs.clear();
        batch.runs.reserve_exact(runs);
        for each in
            [&mut batch.terms, &mut batch.slots, &mut batch.targets, &mut batch.sources, &mut batch.types]
        {
            each.clear();
            each.reserve_exact(edges);
        }
        let (mut list, mut next) = (first_list, terms.start);
        while next < terms.end && batch.runs.len() < runs && batch.terms.len() + NARROW_TERMS <= edges {
            let whole = self.terms(list_of(is_remote, list)).1;
            let is_long = || {
                lists.terms(list).len() > NARROW_TERMS
                    && self.routes().longest.contains(&list_of(is_remote, list))
            };
            if list > first_list && is_long() {
                break;
            }
            let start = next.max(whole.start);
            let run = start..whole.end.min(terms.end).min(start + NARROW_TERMS);
            if !run.is_empty() {
                self.push_counted(&mut batch.terms, lists, [run.clone(), whole.clone()], terms.start);
                batch.slots.resize(batch.terms.len(), batch.runs.len() as u32);
                batch.runs.push((list as u32, start - terms.start));
            }
            (list, next) =
                if run.end < whole.end { (list, run.end) } else { (list + 1, lists.terms(list).end) };
        }
        let (sources, types) =
            (&lists.sources[terms.start..], lists.types.as_ref().map(|it| &it[terms.start..]));
        if let Some(types) = types.filter(|_| self.formula.is_some()) {
            if is_sorted {
                batch.sort_by_type(sources, types);
            }
            batch.types.extend(batch.terms.iter().map(|&term| u32::from(types[term as usize])));
        }
        batch.sources.extend(batch.terms.iter().map(|&term| sources[term as usize]));
        batch.targets.extend(batch.slots.iter().map(|&slot| batch.runs[slot as usize].0));
        next
    }

    /// Adds the terms that count in a `run` of a `whole` list, numbered from the `first`.
    fn push_counted(
        &self,
        into: &mut Vec<u32>,
        lists: &Lists,
        [run, whole]: [Range<usize>; 2],
        first: usize,
    ) {
        let number =
            |term: usize| u32::try_from(term - first).expect("no vertex has 2^32 repeats of an edge");
        let filter = self.edges.edge_type.zip(lists.types.as_deref());
        let is_followed = |wanted, found| (found == wanted) | (found == EVERY_TYPE);
        match (self.messages.map(|it| it.op), filter) {
            // A self loop is always in its owner's list.
            _ if self.edges.loops.are_all() && !std::ptr::eq(lists, &self.routes().local) => {}
            // A maximum is won only once. Repeated edges go together to the run in which they start.
            (Some(&Op::Route { least_weight, .. }), _) => {
                let rank = |&term: &usize| {
                    lists.weights.as_ref().map_or(0.0, |it| if least_weight { -it[term] } else { it[term] })
                };
                let sources = &lists.sources;
                for start in run.filter(|&term| term == whole.start || sources[term] != sources[term - 1]) {
                    let repeats = (start..whole.end).take_while(|&term| sources[term] == sources[start]);
                    let followed =
                        repeats.filter(|&term| filter.is_none_or(|(it, types)| is_followed(it, types[term])));
                    into.extend(followed.max_by(|a, b| rank(a).total_cmp(&rank(b))).map(number));
                }
            }
            (_, None) => into.extend(number(run.start)..number(run.end)),
            (_, Some((wanted, types))) => {
                let each = types[run.clone()].iter().rev();
                let mut bits =
                    each.fold(0u64, |bits, &found| bits << 1 | u64::from(is_followed(wanted, found)));
                while bits != 0 {
                    into.push(number(run.start + bits.trailing_zeros() as usize));
                    bits &= bits - 1;
                }
            }
        }
    }
}
