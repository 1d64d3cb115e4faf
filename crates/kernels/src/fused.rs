//! Runs a chain of entry-wise operations in registers, and takes the checksums of what it reads and writes there too.
//!
//! This is an interpreter with one accumulator, which holds as much of a row as the registers can. An operation is
//! looked up once for all of those entries, so that costs little. See journal/fused-passes.md.

use std::cell::Cell;

use crate::isa::{Isa, Kernel, Prefetcher, Vector};
use crate::lanes::{LANES, Lanes, Words};
use crate::quantized::{Bits, Entry, with_entry};
use crate::random::Stream;

/// How far ahead the rows of a matrix are asked for.
const WORDS_AHEAD: usize = 2048;

/// A float that equals another if their bits do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number(u32);

impl From<f32> for Number {
    fn from(x: f32) -> Self {
        Self(x.to_bits())
    }
}

/// What is done to the accumulator `a`. `x` is what the operation's buffer has for the same entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Op {
    /// `a = c`
    Fill(Number),
    /// `a = x`
    Load,
    /// The same from rounded rows.
    LoadRounded(Bits),
    /// The same from one number a row.
    LoadScalar,
    /// `a = c a`
    Scale(Number),
    /// `a = a + c`
    Shift(Number),
    /// `a = a a`
    Square,
    /// `a = p a + q x`
    Combine(Number, Number),
    /// The same with rounded rows.
    CombineRounded(Bits, Number, Number),
    /// `a = a x`
    Multiply,
    /// The same with one number a row.
    MultiplyScalar,
    /// The same with one row for all.
    Gain,
    /// `a = a + x`, with one row for all.
    Bias,
    /// As [`gate`](crate::signs::gate), with this slope.
    Gate(Number),
    /// As [`dropout`](crate::entries::dropout). Each row splits the stream by its word in the buffer.
    Dropout {
        /// The least draw that keeps an entry.
        threshold: u32,
        /// What it is then multiplied by.
        scale: Number,
        /// The stream of all rows.
        stream: Stream,
    },
    /// Writes as [`positive`](crate::signs::positive) does.
    Positive,
    /// Writes as [`peaks`](crate::entries::peaks) does.
    Peak,
    /// Writes each row's sum, as [`sum_groups`](crate::entries::sum_groups) does.
    Sum,
    /// `x = a`
    Store,
}

/// How an operation finds a row in its buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// A float for each entry.
    Floats,
    /// A [rounded row](crate::quantized).
    Rounded(Bits),
    /// A bit for each entry.
    Bits,
    /// One word, which is read.
    Scalar,
    /// One float, which is written when the row ends. A chain has one such operation at most.
    Total,
    /// All rows share the same floats.
    Shared,
}

impl Op {
    /// That of its buffer, if it has one.
    pub fn layout(self) -> Option<Layout> {
        Some(match self {
            Op::Fill(_) | Op::Scale(_) | Op::Shift(_) | Op::Square => return None,
            Op::Load | Op::Combine(..) | Op::Multiply | Op::Store => Layout::Floats,
            Op::LoadRounded(bits) | Op::CombineRounded(bits, ..) => Layout::Rounded(bits),
            Op::Gate(_) | Op::Positive => Layout::Bits,
            Op::LoadScalar | Op::MultiplyScalar | Op::Dropout { .. } => Layout::Scalar,
            Op::Peak | Op::Sum => Layout::Total,
            Op::Gain | Op::Bias => Layout::Shared,
        })
    }

    /// Whether it writes its buffer.
    pub fn writes(self) -> bool {
        matches!(self, Op::Positive | Op::Peak | Op::Sum | Op::Store)
    }
}

/// Rows that a chain works on. All of a buffer's operations must have the same [`Layout`].
pub enum Buffer<'a> {
    /// They are only read. The rows that follow them will be read next.
    Read(&'a [f32]),
    /// They may be written and read.
    Write(&'a mut [f32]),
    /// They are written and not read again soon, so they may go past the caches.
    Stream(&'a mut [f32]),
}

/// Takes `rows` of `columns` through `chain`, where each operation has the position of its buffer.
///
/// Returns for each operation the [checksum](crate::checksum::words) of the words that it read or wrote, as they were
/// in registers. It is zero for a shared row.
///
/// It is all done twice, and returns nothing if the two differ, as they do when the processor slips. The first time stores
/// only what the chain reads later, so the chain must be [repeatable](is_repeatable).
pub fn run(chain: &[(Op, usize)], buffers: &mut [Buffer], rows: usize, columns: usize) -> Option<Vec<u32>> {
    let [first, second] =
        [true, false].map(|is_trial| run_on(Isa::chosen(), chain, buffers, [rows, columns], is_trial));
    (first == second).then_some(second)
}

/// Whether a buffer that goes through these operations gives them the same when they [`run`] for the second time.
pub fn is_repeatable(ops: &[Op]) -> bool {
    let kept = ops.iter().rposition(|&op| op != Op::Store).map_or(0, |last| last + 1);
    ops.first().is_some_and(|op| op.writes()) || !ops[..kept].iter().any(|op| op.writes())
}

// Two inlined copies would be free to give a NaN different bits.
#[inline(never)]
fn run_on(
    isa: Isa,
    chain: &[(Op, usize)],
    buffers: &mut [Buffer],
    [rows, columns]: [usize; 2],
    is_trial: bool,
) -> Vec<u32> {
    let totals = chain.iter().filter(|(op, _)| op.layout() == Some(Layout::Total));
    assert!(totals.count() <= 1, "a chain has one register for totals");
    let mut links = LINKS.take();
    links.clear();
    links.extend(chain.iter().map(|&(op, at)| Link::new(op, buffers, at, rows, columns)));
    for (position, link) in links.iter_mut().enumerate().filter(|_| is_trial) {
        link.stores = chain[position..].iter().any(|&(op, at)| at == chain[position].1 && !op.writes());
    }
    isa.run(Chain { links: &mut links, rows, columns });
    let checksums = links.iter().map(Link::checksum).collect();
    LINKS.set(links);
    checksums
}

thread_local! {
    /// Room that starts on a cache line is slow to allocate.
    static LINKS: Cell<Vec<Link>> = const { Cell::new(Vec::new()) };
}

/// An operation at work.
#[repr(C, align(64))]
struct Link {
    /// The sums of the words so far, or for rounded rows of their entries, by lane.
    lane_sums: Words,
    op: Op,
    start: *mut u32,
    /// The words from one row to the next.
    stride: usize,
    /// The sum of the words that are in no lane.
    sum: u32,
    stores: bool,
    streams: bool,
    /// Whether its rows come from memory, and are asked for ahead.
    fetches: bool,
}

impl Link {
    fn new(op: Op, buffers: &mut [Buffer], at: usize, rows: usize, columns: usize) -> Self {
        let link = Self {
            lane_sums: [0; LANES],
            op,
            start: std::ptr::null_mut(),
            stride: 0,
            sum: 0,
            stores: true,
            streams: false,
            fetches: false,
        };
        let Some(layout) = op.layout() else { return link };
        let (start, words) = match &mut buffers[at] {
            Buffer::Read(_) if op.writes() => panic!("{op:?} has a buffer that it may not write"),
            Buffer::Read(words) => (words.as_ptr().cast_mut(), words.len()),
            Buffer::Write(words) | Buffer::Stream(words) => (words.as_mut_ptr(), words.len()),
        };
        let stride = match layout {
            Layout::Floats => columns,
            Layout::Rounded(bits) => bits.row_words(columns),
            Layout::Bits => columns.div_ceil(32),
            Layout::Scalar | Layout::Total => 1,
            Layout::Shared => 0,
        };
        let due = if layout == Layout::Shared { columns } else { rows * stride };
        assert!(words == due, "{op:?} has a buffer of another shape");
        let is_in_lines = start.addr().is_multiple_of(size_of::<Words>()) && columns.is_multiple_of(LANES);
        Self {
            start: start.cast(),
            stride,
            fetches: layout == Layout::Floats && matches!(buffers[at], Buffer::Read(_)),
            streams: is_in_lines && matches!(buffers[at], Buffer::Stream(_)),
            ..link
        }
    }

    fn checksum(&self) -> u32 {
        self.sum.wrapping_add(match self.op.layout() {
            Some(Layout::Rounded(bits)) => bits.checksum_of_lanes(self.lane_sums),
            _ => self.lane_sums.into_iter().fold(0, u32::wrapping_add),
        })
    }
}

struct Chain<'a> {
    links: &'a mut [Link],
    rows: usize,
    columns: usize,
}

/// The part of a row that is in the accumulator.
#[derive(Clone, Copy)]
struct Piece {
    row: usize,
    column: usize,
    /// The row's.
    columns: usize,
    prefetcher: Prefetcher,
}

impl Kernel for Chain<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let (Self { links, rows, columns }, prefetcher) = (self, Prefetcher::chosen());
        // SAFETY: this is a kernel, `Link::new` has checked the buffers' shapes, and the pieces lie within them.
        unsafe {
            for row in 0..rows {
                let (mut piece, mut total) =
                    (Piece { row, column: 0, columns, prefetcher }, V::Lanes::splat(0));
                while V::ROOMY && piece.column + 16 * LANES <= columns {
                    run_piece::<V::Lanes, 16, false>(links, &mut piece, &mut total);
                }
                while piece.column + 4 * LANES <= columns {
                    run_piece::<V::Lanes, 4, false>(links, &mut piece, &mut total);
                }
                if piece.column + 2 * LANES <= columns {
                    run_piece::<V::Lanes, 2, false>(links, &mut piece, &mut total);
                }
                if piece.column + LANES <= columns {
                    run_piece::<V::Lanes, 1, false>(links, &mut piece, &mut total);
                }
                if piece.column < columns {
                    run_piece::<V::Lanes, 1, true>(links, &mut piece, &mut total);
                }
            }
            if links.iter().any(|link| link.streams) {
                V::Lanes::end_streams();
            }
        }
    }
}

/// Repeats a statement for each index below `N`. With a loop, the accumulator might be left in memory.
macro_rules! unrolled {
    ($i:ident => $body:expr) => { unrolled!($i => $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
    ($i:ident => $body:expr, $($index:literal)*) => {{ $(if $index < N { let $i: usize = $index % N; $body; })* }};
}

/// Takes `N` times sixteen entries through the chain, or if `SHORT` the fewer that end a row, and moves `piece` on.
///
/// A number that a whole row shares is counted when the row ends. A flip that bore on any piece is still there then.
#[inline(always)]
unsafe fn run_piece<L: Lanes, const N: usize, const SHORT: bool>(
    links: &mut [Link],
    piece: &mut Piece,
    total: &mut L,
) {
    let Piece { row, column, columns, prefetcher } = *piece;
    piece.column += N * LANES;
    let (is_last, length) = (piece.column >= columns, if SHORT { columns - column } else { LANES });
    let used_bits = ((1u32 << length) - 1) as u16;
    // SAFETY: as the caller vouches.
    unsafe {
        let (zero, used) = (L::splat(0), L::mask(used_bits));
        let (first_entry, first_bits) =
            (row * columns + column, row * 2 * columns.div_ceil(32) + column / LANES);
        let mut a = [zero; N];
        for link in links {
            let (floats, shared) = (link.start.wrapping_add(first_entry), link.start.wrapping_add(column));
            let bits = link.start.cast::<u16>().wrapping_add(first_bits);
            // Sets each part of the accumulator from what was read for it, and counts that.
            macro_rules! read {
                ($i:ident, $x:ident = $read:expr, $counted:expr => $result:expr) => {{
                    let mut sum = L::load(&link.lane_sums);
                    unrolled!($i => {
                        let $x = $read;
                        (sum, a[$i]) = (sum.add($counted).opaque(), $result);
                    });
                    link.lane_sums = sum.words();
                }};
            }
            macro_rules! load {
                ($from:ident, $i:ident) => {
                    if SHORT { L::load_some($from, used) } else { L::load(&*$from.add($i * LANES).cast()) }
                };
            }
            macro_rules! floats {
                ($i:ident) => {{
                    if $i == 0 && link.fetches {
                        prefetcher.fetch(floats.wrapping_add(WORDS_AHEAD), N * LANES);
                    }
                    load!(floats, $i)
                }};
            }
            macro_rules! entries {
                ($entry:ident, $i:ident) => {{
                    let entries = link.start.add(row * link.stride).cast::<$entry>().add(column + $i * LANES);
                    // Rounded rows nearly always come from memory.
                    if ($i * size_of::<[$entry; LANES]>()).is_multiple_of(size_of::<Words>()) {
                        prefetcher.fetch(entries.wrapping_add(WORDS_AHEAD), 1);
                    }
                    if SHORT {
                        let words = (length * size_of::<$entry>()).div_ceil(4);
                        let words = L::load_some(entries.cast(), L::mask((1 << words) - 1));
                        $entry::to_lanes::<L>(&*words.words().as_ptr().cast())
                    } else {
                        $entry::to_lanes::<L>(&*entries.cast())
                    }
                }};
            }
            // The last word of a row of so many.
            macro_rules! last_word {
                ($stride:expr) => {{
                    let word = link.start.add((row + 1) * $stride - 1).read();
                    if is_last {
                        link.sum = link.sum.wrapping_add(word);
                    }
                    word
                }};
            }
            macro_rules! write_total {
                ($word:expr) => {
                    if is_last {
                        let word: u32 = $word;
                        link.sum = link.sum.wrapping_add(word);
                        link.start.add(row).write(word);
                    }
                };
            }
            match link.op {
                Op::Fill(c) => a = [L::splat(c.0); N],
                Op::Load => read!(i, x = floats!(i), x => x),
                Op::LoadRounded(bits) => with_entry!(bits, E => {
                    let (step, low) = (L::splat(last_word!(link.stride)), L::splat(E::WIDTH.mask()));
                    read!(i, x = entries!(E, i), x.and(low) => x.to_floats().mul_floats(step))
                }),
                Op::LoadScalar => a = [L::splat(last_word!(1)); N],
                Op::Scale(c) => unrolled!(i => a[i] = a[i].mul_floats(L::splat(c.0))),
                Op::Shift(c) => unrolled!(i => a[i] = a[i].add_floats(L::splat(c.0))),
                Op::Square => unrolled!(i => a[i] = a[i].mul_floats(a[i])),
                Op::Combine(p, q) => {
                    let (p, q) = (L::splat(p.0), L::splat(q.0));
                    read!(i, x = floats!(i), x => a[i].mul_floats(p).add_floats(x.mul_floats(q)))
                }
                Op::CombineRounded(bits, p, q) => with_entry!(bits, E => {
                    let (p, q, step) = (L::splat(p.0), L::splat(q.0), L::splat(last_word!(link.stride)));
                    read!(i, x = entries!(E, i), x.and(L::splat(E::WIDTH.mask()))
                        => a[i].mul_floats(p).add_floats(x.to_floats().mul_floats(step).mul_floats(q)))
                }),
                Op::Multiply => read!(i, x = floats!(i), x => a[i].mul_floats(x)),
                Op::MultiplyScalar => {
                    let factor = L::splat(last_word!(1));
                    unrolled!(i => a[i] = a[i].mul_floats(factor))
                }
                Op::Gain => unrolled!(i => a[i] = a[i].mul_floats(load!(shared, i))),
                Op::Bias => unrolled!(i => a[i] = a[i].add_floats(load!(shared, i))),
                Op::Gate(slope) if N == 1 => {
                    let kept = bits.read();
                    link.sum = link.sum.wrapping_add(u32::from(kept) << (column % 32));
                    a[0] = L::select(L::mask(kept), a[0], a[0].mul_floats(L::splat(slope.0)));
                }
                // A piece of two parts or more starts on a word of bits.
                Op::Gate(slope) => {
                    let (mut sum, mut kept, slope) = (link.sum, [used; 2], L::splat(slope.0));
                    unrolled!(i => {
                        if i.is_multiple_of(2) {
                            let word = bits.add(i).cast::<u32>().read();
                            (sum, kept) = (sum.wrapping_add(word), L::pair_of_masks(word));
                        }
                        a[i] = L::select(kept[i % 2], a[i], a[i].mul_floats(slope));
                    });
                    link.sum = sum;
                }
                Op::Dropout { threshold, scale, stream } => {
                    // The compiler would otherwise begin these draws before every chain, with a dropout or not.
                    let column = std::hint::black_box(column);
                    let (stream, lanes) = (stream.split(last_word!(1).into()), L::load(&LANE_NUMBERS));
                    unrolled!(i => {
                        let draws = stream.bits_of_lanes(lanes.add(L::splat((column + i * LANES) as u32)));
                        a[i] = a[i].mul_floats(L::select(draws.at_least(L::splat(threshold)), L::splat(scale.0), zero));
                    })
                }
                Op::Positive if N == 1 => {
                    let signs = L::bits(a[0].positive()) & used_bits;
                    link.sum = link.sum.wrapping_add(u32::from(signs) << (column % 32));
                    bits.write(signs);
                    if is_last && column.is_multiple_of(32) {
                        bits.add(1).write(0);
                    }
                }
                Op::Positive => {
                    let mut sum = link.sum;
                    unrolled!(i => if i % 2 == 1 {
                        let word = L::bits_of_pair([a[i / 2 * 2].positive(), a[i].positive()]);
                        sum = sum.wrapping_add(word);
                        bits.add(i / 2 * 2).cast::<u32>().write(word);
                    });
                    link.sum = sum;
                }
                Op::Peak => {
                    let magnitude = L::select(used, L::splat(u32::MAX >> 1), zero);
                    unrolled!(i => *total = total.greater(a[i].and(magnitude)));
                    write_total!(total.words().into_iter().fold(0, u32::max));
                }
                Op::Sum => {
                    if !SHORT {
                        unrolled!(i => *total = total.add_floats(a[i]));
                    }
                    let (chains, rest) = (total.words(), a[0].words());
                    write_total!({
                        let terms = chains.iter().chain(&rest[..length % LANES]);
                        terms.map(|&term| f32::from_bits(term)).sum::<f32>().to_bits()
                    });
                }
                Op::Store => {
                    let mut sum = L::load(&link.lane_sums);
                    unrolled!(i => sum = sum.add(L::select(used, a[i], zero)).opaque());
                    link.lane_sums = sum.words();
                    if !link.stores {
                        continue;
                    }
                    if SHORT {
                        a[0].store_some(floats, used);
                    } else if link.streams {
                        unrolled!(i => a[i].stream(floats.add(i * LANES)));
                    } else {
                        unrolled!(i => floats.add(i * LANES).cast::<Words>().write(a[i].words()));
                    }
                }
            }
        }
    }
}

const LANE_NUMBERS: Words = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;
    use crate::{Pages, checksum, entries, signs};

    const ROWS: usize = 3;

    /// Does what `op` does with the plain kernels, to whole matrices.
    fn run_plainly(op: Op, a: &mut [f32], x: &mut [f32], columns: usize) {
        let (before, number) = (a.to_vec(), |it: Number| f32::from_bits(it.0));
        let floats = match op.layout() {
            Some(Layout::Rounded(bits)) => {
                bits.dequantize(a, x, columns);
                a.to_vec()
            }
            Some(Layout::Scalar) => x.iter().flat_map(|&x| vec![x; columns]).collect(),
            Some(Layout::Shared) => x.repeat(ROWS),
            _ => x.to_vec(),
        };
        match op {
            Op::Fill(c) => a.fill(number(c)),
            Op::Load | Op::LoadRounded(_) | Op::LoadScalar => a.copy_from_slice(&floats),
            Op::Scale(c) => entries::map(a, &before, |a| number(c) * a),
            Op::Shift(c) => entries::map(a, &before, |a| a + number(c)),
            Op::Square => entries::map(a, &before, |a| a * a),
            Op::Combine(p, q) | Op::CombineRounded(_, p, q) => {
                entries::zip(a, &before, &floats, |a, x| number(p) * a + number(q) * x)
            }
            Op::Multiply | Op::MultiplyScalar | Op::Gain => entries::zip(a, &before, &floats, |a, x| a * x),
            Op::Bias => entries::zip(a, &before, &floats, |a, x| a + x),
            Op::Gate(slope) => signs::gate(a, &before, bytemuck::cast_slice(x), number(slope), columns),
            Op::Dropout { stream, .. } => {
                for ((a, row), key) in a.chunks_mut(columns).zip(before.chunks(columns)).zip(x) {
                    entries::dropout(a, row, 0.3, stream.split(key.to_bits().into()));
                }
            }
            Op::Positive => signs::positive(bytemuck::cast_slice_mut(x), a, columns),
            Op::Peak => entries::peaks(x, a),
            Op::Sum => entries::sum_groups(x, a),
            Op::Store => x.copy_from_slice(a),
        }
    }

    fn buffer_for(op: Op, seed: u64, columns: usize) -> Vec<f32> {
        let words = match op.layout() {
            Some(Layout::Rounded(bits)) => return bits.test_rows(seed, ROWS, columns),
            Some(Layout::Bits) => ROWS * columns.div_ceil(32),
            Some(Layout::Scalar | Layout::Total) => ROWS,
            Some(Layout::Shared) => columns,
            Some(Layout::Floats) | None => ROWS * columns,
        };
        let mut buffer = test_numbers(seed, words);
        if matches!(op, Op::Gate(_)) {
            signs::positive(
                bytemuck::cast_slice_mut(&mut buffer),
                &test_numbers(seed, ROWS * columns),
                columns,
            );
        }
        buffer
    }

    #[test]
    fn a_chain_has_the_bits_and_checksums_of_its_operations_one_by_one() -> std::io::Result<()> {
        use Op::*;
        let ((threshold, scale), [p, q]) = (entries::dropout_rule(0.3), [0.9, -0.37].map(Number::from));
        let dropout = Dropout { threshold, scale: scale.into(), stream: Stream::new(1) };
        let chains: [&[Op]; 5] = [
            &[Load, MultiplyScalar, Combine(p, q), Store, Positive, Gate(q), dropout, Shift(p), Peak, Store],
            &[LoadRounded(Bits::Sixteen), CombineRounded(Bits::Sixteen, p, q), Store],
            &[
                LoadRounded(Bits::Eight),
                Gain,
                Bias,
                CombineRounded(Bits::Eight, p, q),
                Multiply,
                Shift(q),
                Sum,
                Store,
            ],
            &[LoadScalar, Scale(q), Square, Positive, Store],
            &[Fill(q), Peak, Store],
        ];
        let widths = [1, 7, 16, 17, 32, 40, 48, 63, 64, 100, 256, 301, 624];
        for (isa, columns) in Isa::all().flat_map(|isa| widths.map(|columns| (isa, columns))) {
            for (ops, streams) in chains.iter().flat_map(|&ops| [(ops, false), (ops, true)]) {
                let (mut a, mut found, mut plain) = (vec![0.0; ROWS * columns], Vec::new(), Vec::new());
                for (&op, seed) in ops.iter().zip(0..) {
                    let mut buffer = buffer_for(op, seed, columns);
                    let mut pages = Pages::new(buffer.len())?;
                    pages.copy_from_slice(&buffer);
                    run_plainly(op, &mut a, &mut buffer, columns);
                    found.push(pages);
                    plain.push(buffer);
                }
                let lend = if streams { Buffer::Stream } else { Buffer::Write };
                let mut buffers = Vec::from_iter(found.iter_mut().map(|it| lend(it)));
                let chain = Vec::from_iter(ops.iter().copied().zip(0..));
                let checksums = run_on(isa, &chain, &mut buffers, [ROWS, columns], false);
                for (((op, found), plain), checksum) in ops.iter().zip(found).zip(plain).zip(checksums) {
                    let [found, plain]: [&[u32]; 2] = [&found[..], &plain].map(bytemuck::cast_slice);
                    assert_eq!(found, plain, "{isa:?} {columns} {op:?}");
                    let is_counted = !matches!(op.layout(), None | Some(Layout::Shared));
                    assert_eq!(
                        checksum,
                        if is_counted { checksum::words(plain) } else { 0 },
                        "{columns} {op:?}"
                    );
                }
            }
        }
        Ok(())
    }
}
