//! A partition's own terms are summed ahead of an exchange's rounds, for a *band* of many rounds at a time.
//!
//! A thread goes through a band's lists once for every few columns. So it needs only that part of each neighbour's row,
//! and a large community's parts all stay in cache until the last list has had them. The totals wait in place for
//! their round. See journal/memory-is-the-limit.md.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use stratum_base::{lock, progress};
use stratum_kernels::neighbours::{Sources, SweptList};

use crate::exchange::{Exchange, Requests};
use crate::long_lists::LongSum;
use crate::routes::List;
use crate::seals::{Blocks, Verifier};

/// A round's rows, with its own terms summed.
struct Summed<'o> {
    round: usize,
    rows: Blocks<'o>,
    /// Where its wide totals are in its band's.
    wide: Range<usize>,
    checksum: i64,
    /// For each block, what the totals were written over.
    replaced: Vec<Verifier>,
}

/// Those of a band's rounds that have yet to be taken. With none, its room is free.
struct Band<'a, 'o> {
    wide: &'a mut [i64],
    rounds: Vec<Summed<'o>>,
}

enum Round<'o> {
    Untouched(Blocks<'o>),
    InBand(usize),
    Taken,
}

struct Rounds<'o> {
    all: Vec<Round<'o>>,
    /// From this one on, all are untouched.
    next: usize,
    bands_begun: usize,
}

/// The owned rows of one exchange's result, round by round.
pub(crate) struct Bands<'a, 'o> {
    exchange: &'a Exchange<'a>,
    requests: &'a Requests<'a>,
    long: &'a [LongSum],
    rounds: Mutex<Rounds<'o>>,
    /// They are used in turn.
    bands: Vec<Mutex<Band<'a, 'o>>>,
}

impl<'a, 'o> Bands<'a, 'o> {
    /// `wide` is room for all bands' wide totals.
    pub fn new(
        exchange: &'a Exchange<'a>,
        (requests, long): (&'a Requests<'a>, &'a [LongSum]),
        owned: Blocks<'o>,
        wide: &'a mut [i64],
    ) -> Self {
        let rooms = wide.chunks_exact_mut(exchange.replicas.workers.banding.wide_sums.max(1));
        let rooms = rooms.filter(|_| exchange.has_bands());
        let all = owned.runs(exchange.round_tiles).map(Round::Untouched).collect();
        Self {
            exchange,
            requests,
            long,
            rounds: Mutex::new(Rounds { all, next: 0, bands_begun: 0 }),
            bands: rooms.map(|wide| Mutex::new(Band { wide, rounds: Vec::new() })).collect(),
        }
    }

    /// Takes a round's rows. If they hold its own terms, it also returns their checksum and fills the start of `wide`.
    /// It may wait for a thread that is summing them, which itself waits for nothing.
    pub fn take(&self, round: usize, wide: &mut [i64]) -> Result<(Blocks<'o>, Option<i64>)> {
        let mut rounds = lock(&self.rounds);
        rounds.next = rounds.next.max(round + 1);
        let found = std::mem::replace(&mut rounds.all[round], Round::Taken);
        drop(rounds);
        let mut band = match found {
            Round::Untouched(rows) => return Ok((rows, None)),
            Round::InBand(band) => lock(&self.bands[band]),
            Round::Taken => unreachable!("a round is taken once"),
        };
        let position = band.rounds.iter().position(|it| it.round == round).expect("it is in its band");
        let summed = band.rounds.swap_remove(position);
        summed.replaced.iter().try_for_each(Verifier::finish)?;
        wide[..summed.wide.len()].copy_from_slice(&band.wide[summed.wide]);
        Ok((summed.rows, Some(summed.checksum)))
    }

    /// Sums the next band, if there is room for it. The caller should have no round, or that would hold up its links.
    pub fn sum_ahead(&self) {
        if let Some(mut band) = self.begin_band() {
            let Band { wide, rounds } = &mut *band;
            for columns in Sources::sweeps(self.exchange.width) {
                rounds.iter_mut().for_each(|round| self.sweep(round, wide, columns.clone()));
            }
        }
    }

    /// A band ends early if its wide totals would not fit.
    fn begin_band(&self) -> Option<MutexGuard<'_, Band<'a, 'o>>> {
        let (exchange, Rounds { all, next, bands_begun }) = (self.exchange, &mut *lock(&self.rounds));
        let number = bands_begun.checked_rem(self.bands.len())?;
        let mut band = self.bands[number].try_lock().ok().filter(|band| band.rounds.is_empty())?;
        let (round_rows, mut wide) = (exchange.round_tiles * exchange.part.tile_rows, 0..0);
        *bands_begun += 1;
        for (round, state) in
            all.iter_mut().enumerate().skip(*next).take(exchange.replicas.workers.banding.rounds)
        {
            let rows = round * round_rows..exchange.part.owned_rows().min((round + 1) * round_rows);
            wide = wide.end..wide.end + exchange.width * rows.filter(|&row| exchange.is_wide(row)).count();
            if wide.end > band.wide.len() {
                break;
            }
            let Round::Untouched(rows) = std::mem::replace(state, Round::InBand(number)) else {
                unreachable!("it is after the last that was touched")
            };
            let replaced = rows.seals.iter_mut().map(|seal| Verifier::new(std::mem::take(seal))).collect();
            band.rounds.push(Summed { round, rows, wide: wide.clone(), checksum: 0, replaced });
            *next = round + 1;
        }
        Some(band)
    }

    fn sweep(&self, round: &mut Summed, wide: &mut [i64], columns: Range<usize>) {
        let (exchange, width) = (self.exchange, self.exchange.width);
        let sources = Sources { rows: exchange.x, list: &exchange.routes().local.sources };
        let mut wide = wide[round.wide.clone()].chunks_exact_mut(width);
        let blocks = round.rows.rows.chunks_mut(round.rows.block_words).zip(&mut round.replaced);
        for ((rows, replaced), tile) in blocks.zip(round.round * exchange.round_tiles..) {
            progress::note();
            let mut of_long = 0i64;
            let totals = bytemuck::cast_slice_mut(rows);
            let swept = sources.sweep(
                totals,
                width,
                columns.clone(),
                #[inline(always)]
                |at| {
                    let row = tile * exchange.part.tile_rows + at;
                    let (request, mut terms) =
                        (self.requests.of(List::Local(row)), exchange.local_terms(row));
                    let mut wide = exchange.is_wide(row).then(|| wide.next()).flatten();
                    if let Some(wide) = &mut wide {
                        match self.long.iter().find(|made| made.list == List::Local(row)) {
                            Some(made) => {
                                wide[columns.clone()].copy_from_slice(&made.sum[columns.clone()]);
                                of_long =
                                    of_long.wrapping_add(if columns.start == 0 { made.checksum } else { 0 });
                                terms.start = terms.end;
                            }
                            None => wide[columns.clone()].fill(0),
                        }
                    }
                    SweptList { terms, scale: request.scales[0], wanted: request.wanted, wide }
                },
            );
            replaced.add(swept.replaced);
            round.checksum = round.checksum.wrapping_add(swept.checksum).wrapping_add(of_long);
        }
    }
}
