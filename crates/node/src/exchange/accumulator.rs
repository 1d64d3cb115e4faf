//! A chunk's integer totals, while partial sums are added to them in any order.
//!
//! Narrow totals build up in the result itself if that is float32, and all others in [pages](super::pages). The
//! first contribution may write over what was there, which saves clearing it.
//!
//! A wide total has its row of such a result as a narrow *part*. Most of a vertex's neighbours are in its own partition,
//! so the others' sums nearly always fit there, and adding them moves half the bytes.

use std::ops::Range;

use anyhow::Result;
use bytemuck::cast_slice_mut;
use stratum_kernels::scaled;

use super::pages::{FreePages, Page};
use crate::seals::{Blocks, Verifier};

/// How many rows ahead a total is asked for.
pub(super) const ROWS_AHEAD: usize = 3;

/// A row's total.
pub(super) enum Total<'a> {
    Narrow(&'a mut [i32]),
    Wide(&'a mut [i64]),
}

impl Total<'_> {
    /// Asks memory for it.
    #[inline(always)]
    pub fn fetch(self) {
        match self {
            Self::Narrow(total) => scaled::fetch_all(total),
            Self::Wide(total) => scaled::fetch_all(total),
        }
    }
}

/// Which of a row's sums may not fit 32 bits together.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Overflow {
    None,
    /// All do. Those of other partitions alone fit.
    WithOwnTerms,
    Any,
}

/// Where a row's total is: a page's number, and then two bits for one of these.
#[derive(Clone, Copy, PartialEq)]
struct Place(u32);

impl Place {
    const SECOND_HALF: u32 = 1;
    const WIDE: u32 = 2;
    /// It is wide, and other partitions' sums go to its narrow part.
    const WIDE_FOR_OWN: u32 = 3;
    const IN_THE_RESULT: Self = Self(u32::MAX << 2);

    #[inline(always)]
    fn is_wide(self) -> bool {
        self.0 & Self::WIDE != 0
    }
}

/// The totals that are in pages.
#[derive(Default)]
pub(super) struct Aside<'a> {
    pages: Vec<Page<'a>>,
    /// By row, unless there are no pages.
    places: Vec<Place>,
}

impl<'a> Aside<'a> {
    #[inline(always)]
    fn place(&self, at: usize) -> Place {
        self.places.get(at).copied().unwrap_or(Place::IN_THE_RESULT)
    }

    #[inline(always)]
    pub fn total(&mut self, at: usize) -> Option<Total<'_>> {
        let place = self.place(at);
        let page = &mut **self.pages.get_mut(place.0 as usize >> 2)?;
        let width = page.len();
        Some(match place.0 & 3 {
            Place::WIDE | Place::WIDE_FOR_OWN => Total::Wide(page),
            half => Total::Narrow(&mut cast_slice_mut(page)[half as usize * width..][..width]),
        })
    }

    /// Asks memory for a row's total, if it is here.
    #[inline(always)]
    pub fn fetch(&mut self, at: usize) {
        self.total(at).into_iter().for_each(Total::fetch);
    }

    /// Gives each row's wide total, if it has one. They must be asked for in order, with the narrow ones in the result.
    pub fn wide_totals<'s>(&'s mut self) -> impl FnMut(usize) -> Option<&'s mut [i64]> + use<'a, 's> {
        let (places, mut pages) = (&self.places, self.pages.iter_mut());
        move |at| places.get(at).filter(|it| it.is_wide()).and_then(|_| pages.next()).map(|page| &mut **page)
    }
}

pub(super) struct Accumulator<'a, 'o> {
    pub rows: Range<usize>,
    width: usize,
    /// An owner's rows of the result, until they are finished.
    pub out: Option<Blocks<'o>>,
    /// Whether the narrow totals build up there. Each of its blocks then has a check of what they replace.
    is_in_place: bool,
    pub replaced: Vec<Verifier>,
    pub aside: Aside<'a>,
    is_open: bool,
    /// The narrow totals' columns from this one on are still stale.
    pub first_stale: usize,
}

impl<'a, 'o> Accumulator<'a, 'o> {
    pub fn new(rows: Range<usize>, width: usize, out: Option<Blocks<'o>>, is_in_place: bool) -> Self {
        let (replaced, aside) = Default::default();
        Self { rows, width, out, is_in_place, replaced, aside, is_open: false, first_stale: 0 }
    }

    /// The pages for so many `rows`, of which some are `wide`.
    pub fn pages(rows: usize, wide: usize, is_in_place: bool) -> usize {
        wide + if is_in_place { 0 } else { (rows - wide).div_ceil(2) }
    }

    /// Takes its pages, unless it has. Wide totals begin as zeros.
    pub fn open(&mut self, free: &FreePages<'a>, overflow: impl Fn(usize) -> Overflow) -> Result<()> {
        if std::mem::replace(&mut self.is_open, true) {
            return Ok(());
        }
        let seals = self.out.iter_mut().filter(|_| self.is_in_place).flat_map(|out| &mut *out.seals);
        self.replaced = seals.map(|seal| Verifier::new(std::mem::take(seal))).collect();
        let (mut count, mut half_empty) = (0, None);
        let mut new_page = || {
            count += 1;
            (count - 1) << 2
        };
        let places = Vec::from_iter(self.rows.clone().map(|row| match (overflow(row), half_empty) {
            (Overflow::WithOwnTerms, _) if self.is_in_place => Place(new_page() | Place::WIDE_FOR_OWN),
            (Overflow::WithOwnTerms | Overflow::Any, _) => Place(new_page() | Place::WIDE),
            _ if self.is_in_place => Place::IN_THE_RESULT,
            (_, None) => Place(*half_empty.insert(new_page())),
            (_, Some(page)) => {
                half_empty = None;
                Place(page | Place::SECOND_HALF)
            }
        }));
        if count > 0 {
            let mut pages = free.take(count as usize)?;
            places.iter().filter(|it| it.is_wide()).for_each(|it| pages[it.0 as usize >> 2].fill(0));
            self.aside = Aside { pages, places };
        }
        Ok(())
    }

    /// Gives its pages back.
    pub fn close(&mut self, free: &FreePages<'a>) -> Result<()> {
        free.give_back(std::mem::take(&mut self.aside).pages);
        std::mem::take(&mut self.replaced).iter().try_for_each(Verifier::finish)
    }

    /// The row in this place of the result, if totals build up there.
    #[inline(always)]
    fn in_the_result(&mut self, at: usize) -> Option<&mut [i32]> {
        let out = self.out.as_mut().filter(|_| self.is_in_place)?;
        Some(cast_slice_mut(&mut out.rows[at * self.width..][..self.width]))
    }

    /// The total of the row in this place.
    #[inline(always)]
    pub fn total(&mut self, at: usize) -> Total<'_> {
        self.total_or_part(at, self.aside.place(at) == Place::IN_THE_RESULT)
    }

    /// What another partition's sum for it is added to.
    #[inline(always)]
    pub fn total_of_others(&mut self, at: usize) -> Total<'_> {
        let place = self.aside.place(at);
        self.total_or_part(at, place == Place::IN_THE_RESULT || place.0 & 3 == Place::WIDE_FOR_OWN)
    }

    #[inline(always)]
    fn total_or_part(&mut self, at: usize, is_in_the_result: bool) -> Total<'_> {
        let total =
            if is_in_the_result { self.in_the_result(at).map(Total::Narrow) } else { self.aside.total(at) };
        total.expect("every row has its place")
    }

    /// Asks memory for a row's total, if it has such a row.
    #[inline(always)]
    pub fn fetch(&mut self, at: usize) {
        if at < self.rows.len() {
            self.total(at).fetch();
        }
    }

    /// Makes a wide total's narrow part zeros.
    #[inline(always)]
    pub fn clear_part(&mut self, at: usize) {
        if self.aside.place(at).is_wide() {
            self.in_the_result(at).into_iter().for_each(|part| part.fill(0));
        }
    }

    /// Checks the stale columns of a row of the result, which are about to be written over.
    #[inline(always)]
    pub fn replace(&mut self, at: usize) {
        if let Some(out) = self.out.as_ref().filter(|_| self.is_in_place) {
            scaled::fetch(out.rows, at + ROWS_AHEAD, self.width);
            let stale = &out.rows[at * self.width..][self.first_stale..self.width];
            self.replaced[at * self.width / out.block_words].read(stale);
        }
    }

    /// Makes the stale columns zeros.
    pub fn clear(&mut self) {
        let first = self.first_stale;
        for at in 0..if first < self.width { self.rows.len() } else { 0 } {
            self.replace(at);
            if let Total::Narrow(total) = self.total_or_part(at, self.is_in_place) {
                total[first..].fill(0);
            }
        }
        self.first_stale = self.width;
    }
}
