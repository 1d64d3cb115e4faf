//! The arithmetic of one list of neighbours: the scale that holds its terms, and their sum.

use std::ops::Range;

use bytemuck::Pod;
use stratum_base::{Partition, progress};
use stratum_kernels::neighbours::{self as sums, NARROW_TERMS, Scale, Sources};
use stratum_kernels::packing::Packer;
use stratum_model::twice::{alike_twice, digest, twice};

use super::Exchange;
use super::batch::Ahead;
use super::requests::Request;
use crate::routes::Lists;

/// A plain sum is made only once if its width is a multiple of this.
const REGISTER_COLUMNS: usize = 16;

impl Exchange<'_> {
    /// Has `fill` make `out` twice, and returns the checksum that it gave the second time. A difference ends the
    /// generation. This is for what builds up in memory, or from messages and factors that pass through it.
    pub fn fill_twice<T: Pod, C: Default>(&self, out: &mut [T], mut fill: impl FnMut(&mut [T]) -> C) -> C {
        let mut checksum = C::default();
        let outcome = twice("a vertex's messages", |_| {
            checksum = fill(out);
            Ok(digest(0, out))
        });
        outcome.unwrap_or_else(|error| self.replicas.generation.fail(&error));
        checksum
    }

    /// The same for work that returns checksums of all that it made.
    pub(super) fn alike_twice<T: PartialEq + Default>(&self, what: &str, work: impl FnMut(bool) -> T) -> T {
        alike_twice(what, work).inspect_err(|error| self.replicas.generation.fail(error)).unwrap_or_default()
    }

    /// Sets `sum`, and returns its checksum. A plain sum stays in registers until it has that.
    pub(super) fn narrow_sum(
        &self,
        sum: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        request: Request,
        ahead: &mut Ahead,
    ) -> i64 {
        if self.is_plain() {
            return self.sum_rows(sum, &lists.sources, terms, request);
        }
        let Some(of_type) = self.one_type(lists) else {
            return self.sum_in_batches(sum, lists, terms, ahead);
        };
        ahead.picker.with(of_type, (terms, ahead.end), |list, terms| self.sum_rows(sum, list, terms, request))
    }

    /// The same for the rows that some `terms` of a `list` name.
    #[inline(always)]
    fn sum_rows(&self, sum: &mut [i32], list: &[u32], terms: Range<usize>, request: Request) -> i64 {
        let (sources, scale) = (Sources { rows: self.x, list }, request.scales[0]);
        let mut make = |terms| match self.types.operand.bits() {
            // A term that is not finite would overflow its bits. Its scale alone makes the result NaN.
            _ if !scale.is_finite() => {
                sum.fill(0);
                0
            }
            None if self.is_sparse => sources.sum_sparse(sum, terms, scale, request.wanted, self.peaks),
            None => sources.sum(sum, terms, scale, request.wanted),
            Some(bits) => sources.sum_rounded(bits, sum, terms, scale, request.wanted),
        };
        if self.width.is_multiple_of(REGISTER_COLUMNS) {
            return make(terms);
        }
        self.alike_twice("a sum over neighbours", |_| make(terms.clone()))
    }

    /// Adds to `sum`, a narrow sum at a time, and returns the checksum of what it added.
    pub(super) fn add_terms(
        &self,
        sum: &mut [i64],
        narrow: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        request: Request,
        ahead: &mut Ahead,
    ) -> i64 {
        terms.clone().step_by(NARROW_TERMS).fold(0, |check: i64, start| {
            let more =
                self.narrow_sum(narrow, lists, start..terms.end.min(start + NARROW_TERMS), request, ahead);
            sums::add_to_wide(sum, narrow);
            progress::note();
            check.wrapping_add(more)
        })
    }

    /// Sets the scales of the lists that are `due` to the finest that hold their `terms`. Returns their checksum.
    pub fn fit_scales(
        &self,
        scales: &mut [Scale],
        lists: &Lists,
        due: Range<usize>,
        terms: impl Fn(usize) -> Range<usize>,
    ) -> u32 {
        if self.is_plain() {
            return Scale::fit_each(scales, self.peaks, &lists.sources, due.map(terms));
        }
        match self.one_type(lists) {
            Some(of_type) => self.fit_of_type(scales, of_type, (due.clone().map(terms), lists.span(due).end)),
            None => self.fit_in_batches(scales, lists, due),
        }
    }

    /// Whether the terms are simply rows, on one scale.
    pub(super) fn is_plain(&self) -> bool {
        self.edges.are_plain() && self.messages.is_none()
    }

    /// Whether it sums in bands. The terms must simply be float32 rows of several sweeps, few of them all
    /// zero, that are summed only once, and the totals must build up in place.
    pub fn has_bands(&self) -> bool {
        let is_rounded = self.types.operand.is_rounded() || self.types.result.is_rounded();
        let are_rows =
            self.is_plain() && !self.is_sparse && !is_rounded && self.width.is_multiple_of(REGISTER_COLUMNS);
        are_rows && self.width > sums::SWEEP_COLUMNS && self.sizes().band_chunks > 1
    }

    /// Begins a frame. Within a host, the last half bit of a value takes longer to save than to send.
    pub fn packer<'r>(&self, room: &'r mut [u32], to: Partition) -> Packer<'r> {
        Packer::new(room).with_rice(self.replicas.leaves_host(to) || self.references.is_some())
    }
}
