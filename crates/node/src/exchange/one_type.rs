//! Sums of rows over the edges of one type, as a relation's are. Its edges are picked out a window at a time, and then go
//! through the plain sums' kernel.
//!
//! They are picked twice: for the scales, and to be summed. Each time, those that were used add to one of the
//! [digests](Exchange::digests), which must agree. See journal/one-relation.md.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use stratum_kernels::neighbours::{NARROW_TERMS, Scale};
use stratum_kernels::strips::{self, scrambled};
use stratum_model::Edges;

use super::Exchange;
use super::batch::ROOM;
use crate::routes::{EVERY_TYPE, Lists};

/// The terms that are looked through at once. The kernel prefetches no row beyond them.
const WINDOW_TERMS: usize = 1024;

/// Some lists' terms, and the type of those that count.
#[derive(Clone, Copy)]
pub(super) struct OfType<'a> {
    sources: &'a [u32],
    types: &'a [u16],
    wanted: u16,
}

/// Goes through some lists' terms in order. A thread has one at work at a time.
pub(super) struct Picker<'a> {
    /// The terms that have been looked through, and the picked edges that are yet to be used.
    window: Range<usize>,
    unused: Range<usize>,
    digest: u32,
    total: &'a AtomicU32,
}

impl<'a> Picker<'a> {
    /// It adds its digest to the `total` when it is dropped.
    pub fn new(total: &'a AtomicU32) -> Self {
        Self { window: 0..0, unused: 0..0, digest: 0, total }
    }

    /// Shows `take` a list of sources, and the part of it that some `terms` have of one type. Those are at most
    /// [`NARROW_TERMS`], and no later call goes beyond the term `end`.
    #[inline]
    pub fn with<T>(
        &mut self,
        of_type: OfType,
        (terms, end): (Range<usize>, usize),
        take: impl FnOnce(&[u32], Range<usize>) -> T,
    ) -> T {
        ROOM.with_borrow_mut(|(_, room)| {
            // The picked edges' terms, counted from the window's first, and their sources. Any batch's rows take more.
            let room: &mut [u32] = bytemuck::cast_slice_mut(strips::room(room, 2 * WINDOW_TERMS));
            let (numbers, sources) = room.split_at_mut(WINDOW_TERMS);
            if terms.end > self.window.end {
                self.window = terms.start..end.max(terms.end).min(terms.start + WINDOW_TERMS);
                self.unused = 0..pick([numbers, sources], of_type, self.window.clone());
            }
            let (first, count) = (self.window.start, self.unused.end);
            let until = |from: usize, term: usize| {
                from + numbers[from..count].iter().take_while(|&&it| first + (it as usize) < term).count()
            };
            let start = until(self.unused.start, terms.start);
            self.unused.start = until(start, terms.end);
            let taken = take(&sources[..count], start..self.unused.start);
            for (&number, &source) in numbers[start..self.unused.start].iter().zip(&sources[start..]) {
                let term = (first as u32).wrapping_add(number);
                self.digest = self.digest.wrapping_add(scrambled(term.wrapping_add(source)));
            }
            taken
        })
    }
}

impl Drop for Picker<'_> {
    fn drop(&mut self) {
        if self.digest != 0 {
            self.total.fetch_add(self.digest, Relaxed);
        }
    }
}

/// Returns how many of some `terms` have the type.
fn pick(
    [numbers, sources]: [&mut [u32]; 2],
    OfType { sources: all, types, wanted }: OfType,
    terms: Range<usize>,
) -> usize {
    let mut count = 0;
    // Each is written, and kept only if it counts. A branch on its type could not be predicted.
    for (number, (&found, &source)) in (0..).zip(types[terms.clone()].iter().zip(&all[terms])) {
        (numbers[count], sources[count]) = (number, source);
        count += usize::from((found == wanted) | (found == EVERY_TYPE));
    }
    count
}

impl Exchange<'_> {
    /// Which terms of some `lists` count, if it follows one type of edge and they are simply rows, on one scale.
    #[inline]
    pub(super) fn one_type<'l>(&self, lists: &'l Lists) -> Option<OfType<'l>> {
        let all = Edges { edge_type: None, ..self.edges };
        let are_rows = all.are_plain() && !all.loops.are_all() && self.messages.is_none();
        let wanted = self.edges.edge_type.filter(|_| are_rows && self.formula.is_none())?;
        Some(OfType { sources: &lists.sources, types: lists.types.as_deref()?, wanted })
    }

    /// Sets the scales of some lists, whose `terms` lie before `end`. Returns their checksum.
    pub(super) fn fit_of_type(
        &self,
        scales: &mut [Scale],
        of_type: OfType,
        (terms, end): (impl Iterator<Item = Range<usize>>, usize),
    ) -> u32 {
        let (mut picker, mut checksum) = (Picker::new(&self.digests[0]), 0u32);
        for (scale, terms) in scales.iter_mut().zip(terms) {
            let greatest = terms.clone().step_by(NARROW_TERMS).map(|first| {
                picker.with(of_type, (first..terms.end.min(first + NARROW_TERMS), end), |sources, own| {
                    sources[own].iter().map(|&it| self.peaks[it as usize].abs().to_bits()).fold(0, u32::max)
                })
            });
            let mut fitted = Scale::default();
            let added = fitted.raise(Scale::holding(f32::from_bits(greatest.fold(0, u32::max))));
            (*scale, checksum) = (fitted, checksum.wrapping_add(added));
        }
        checksum
    }
}

#[test]
fn a_flip_in_a_picked_edge_changes_the_digest_unless_the_same_edges_are_used() {
    const LIST_TERMS: usize = 50;
    let sources = Vec::from_iter((0..3000).map(|term| term * 7 % 500));
    let types = Vec::from_iter((0..3000).map(|term| [0, 1, 1, EVERY_TYPE, 2][term * term % 13 % 5]));
    let (of_type, starts) =
        (OfType { sources: &sources, types: &types, wanted: 1 }, (0..3000).step_by(LIST_TERMS));
    let run = |word: usize, bits: u32| {
        let total = AtomicU32::new(0);
        let mut picker = Picker::new(&total);
        let used = Vec::from_iter(starts.clone().map(|first| {
            let used = picker.with(of_type, (first..first + LIST_TERMS, 3000), |all, own| all[own].to_vec());
            ROOM.with_borrow_mut(|(_, room)| {
                let room: &mut [u32] = bytemuck::cast_slice_mut(strips::room(room, 2 * WINDOW_TERMS));
                room[word] ^= if first == 0 { bits } else { 0 };
            });
            used
        }));
        drop(picker);
        (used, total.into_inner())
    };
    let (sound, digest) = run(0, 0);
    let counted = |first| (first..first + LIST_TERMS).filter(|&at| [1, EVERY_TYPE].contains(&types[at]));
    assert!(
        starts.clone().map(|first| Vec::from_iter(counted(first).map(|at| sources[at]))).eq(sound.clone())
    );
    let flips = (0..2 * WINDOW_TERMS).step_by(3).map(|word| run(word, 1 << (word % 32)));
    let harmful = Vec::from_iter(flips.filter(|(used, _)| *used != sound));
    assert!(harmful.len() > 100 && harmful.iter().all(|it| it.1 != digest));
}
