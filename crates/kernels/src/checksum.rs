//! A checksum for data in memory, cheap enough to take while the data passes through the cache.

use crate::isa::vectorized;

/// What is noted beside a block of rows: its checksum with a bit set above it, or zero if none was taken.
pub type Seal = u64;

/// The wrapping sum of some 32-bit words. Any one flipped bit changes it.
pub fn words<T: bytemuck::Pod>(data: &[T]) -> u32 {
    let mut sum = 0u32;
    vectorized! {
        sum = bytemuck::cast_slice::<T, u32>(data).iter().fold(0, |sum, &word| sum.wrapping_add(word));
    }
    sum
}

/// Has `write` fill `out` twice, and returns the checksum of the first filling.
///
/// A checksum taken after the only filling would bless a bit that had flipped meanwhile, or a processor's slip.
pub fn twice(out: &mut [f32], mut write: impl FnMut(&mut [f32])) -> u32 {
    // Two inlined copies would be free to give a NaN different bits.
    let write: &mut dyn FnMut(&mut [f32]) = std::hint::black_box(&mut write);
    write(out);
    let checksum = words(out);
    write(out);
    checksum
}

/// What to add to a checksum so that it fails if two others differ. It is zero if they agree, and is otherwise
/// unlikely to cancel what a flipped bit did.
#[inline(always)]
pub fn spoiled_unless_equal(a: u32, b: u32) -> u32 {
    (a ^ b).wrapping_mul(0x9e37_79b1)
}

/// For data that may not fill whole words: the wrapping sum of its bytes.
#[inline]
pub fn bytes<T: bytemuck::Pod>(data: &[T]) -> u32 {
    // Every processor adds up a register's bytes in one instruction, so short rows need not pay for choosing a kernel.
    let total = |bytes: &[u8]| bytes.iter().fold(0u32, |sum, &byte| sum.wrapping_add(byte.into()));
    let (whole, rest) = bytemuck::cast_slice::<T, u8>(data).as_chunks::<32>();
    whole.iter().fold(total(rest), |sum, bytes| sum.wrapping_add(total(bytes)))
}

/// The wrapping sums of some integers and of their high halves. Two sums of 32 bits are quicker than one of 64.
#[derive(Clone, Copy, Default)]
pub(crate) struct Halves(pub i32, pub i32);

/// The most integers that [`Halves`] has room for.
pub(crate) const CHECKED_AT_ONCE: usize = 1 << 15;

impl Halves {
    #[inline(always)]
    pub fn with(self, x: i32) -> Self {
        Self(self.0.wrapping_add(x), self.1.wrapping_add(x >> 16))
    }

    /// The exact sum. The low halves' sum is what the high halves' leaves.
    #[inline(always)]
    pub fn total(self) -> i64 {
        (i64::from(self.1) << 16) + i64::from(self.0.wrapping_sub(self.1 << 16))
    }
}

/// The exact sum of a row of integers. The checksum of a sum of rows is then the sum of their checksums.
pub fn narrow(row: &[i32]) -> i64 {
    let mut sum = 0;
    vectorized! {
        for part in row.chunks(CHECKED_AT_ONCE) {
            sum += part.iter().fold(Halves::default(), |halves, &x| halves.with(x)).total();
        }
    }
    sum
}

/// The same for a row of 64-bit integers.
pub fn wide(row: &[i64]) -> i64 {
    let mut sum = 0;
    vectorized! {
        sum = row.iter().fold(0, |sum: i64, &x| sum.wrapping_add(x));
    }
    sum
}

#[test]
fn narrow_and_wide_rows_of_the_same_integers_agree() {
    for row in [vec![i32::MIN; 70_000], vec![i32::MAX; 70_000], vec![-1; 70_000], vec![5, -70_000, 1 << 30]] {
        assert_eq!(narrow(&row), wide(&Vec::from_iter(row.iter().map(|&x| i64::from(x)))));
    }
}
