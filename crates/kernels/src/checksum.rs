//! A checksum for data in memory, cheap enough to take while the data passes through the cache.

use crate::isa::vectorized;

/// What is noted beside a block of rows: its checksum with a bit set above it, or zero if none was taken.
pub type Seal = u64;

/// The wrapping sum of some 32-bit words. Any one flipped bit changes it.
///
/// It is linear, so the checksum of a sum of integer rows is the sum of their checksums.
pub fn words<T: bytemuck::Pod>(data: &[T]) -> u32 {
    let mut sum = 0u32;
    vectorized! {
        sum = bytemuck::cast_slice::<T, u32>(data).iter().fold(0, |sum, &word| sum.wrapping_add(word));
    }
    sum
}
