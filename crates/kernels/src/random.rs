//! Random numbers that are a function of a key and a counter, so anyone can draw any of them again.

use crate::lanes::Lanes;

/// Names a sequence of random numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stream(u64);

impl Stream {
    /// The root of a run's streams.
    pub fn new(seed: u64) -> Self {
        Self(0).split(seed)
    }

    /// An independent stream for each `key`, by SplitMix64's finaliser.
    #[inline(always)]
    pub fn split(self, key: u64) -> Self {
        let x = self.0.wrapping_add(key.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(x ^ x >> 31)
    }

    /// Number `counter` of the stream. It takes only 32-bit multiplies, so a row's draws vectorise.
    #[inline(always)]
    pub fn bits(self, counter: u32) -> u32 {
        let x = counter.wrapping_mul(0x9e37_79b9).wrapping_add(self.0 as u32);
        let x = (x ^ x >> 16).wrapping_mul(0x21f0_aaad) ^ (self.0 >> 32) as u32;
        let x = (x ^ x >> 15).wrapping_mul(0x735a_2d97);
        let x = (x ^ x >> 15).wrapping_mul(0x846c_a68b);
        x ^ x >> 16
    }

    /// [`Stream::bits`] for each lane's counter.
    ///
    /// # Safety
    /// As for any method of [`Lanes`].
    #[inline(always)]
    pub(crate) unsafe fn bits_of_lanes<L: Lanes>(self, counters: L) -> L {
        unsafe {
            let x = counters.mul(L::splat(0x9e37_79b9)).add(L::splat(self.0 as u32));
            let x =
                x.xor(x.shr(L::splat(16))).mul(L::splat(0x21f0_aaad)).xor(L::splat((self.0 >> 32) as u32));
            let x = x.xor(x.shr(L::splat(15))).mul(L::splat(0x735a_2d97));
            let x = x.xor(x.shr(L::splat(15))).mul(L::splat(0x846c_a68b));
            x.xor(x.shr(L::splat(16)))
        }
    }

    /// Number `counter` of the stream, uniform between -1 and 1.
    pub fn signed_unit(self, counter: u32) -> f32 {
        (self.bits(counter) >> 8) as f32 / (1 << 23) as f32 - 1.0
    }
}

pub(crate) fn test_numbers(seed: u64, count: usize) -> Vec<f32> {
    (0..count as u32).map(|i| Stream::new(seed).signed_unit(i) * 0.7).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbouring_rows_and_columns_are_uncorrelated() {
        let draw = |row: u32, column| f64::from(Stream::new(0).split(row.into()).signed_unit(column));
        let mean =
            |f: &dyn Fn(u32, u32) -> f64| (0..250_000).map(|i| f(i / 500, i % 500)).sum::<f64>() / 25e4;
        assert!(mean(&draw).abs() < 0.005);
        assert!((mean(&|r, c| draw(r, c) * draw(r, c)) - 1.0 / 3.0).abs() < 0.003);
        assert!(mean(&|r, c| draw(r, c) * draw(r + 1, c)).abs() < 0.003);
        assert!(mean(&|r, c| draw(r, c) * draw(r, c + 1)).abs() < 0.003);
    }
}
