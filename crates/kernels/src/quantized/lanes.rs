//! The integer instructions that rounded rows need, on each kind of processor. All give the same integers.

use super::terms::ShortTerm;
use crate::isa::{Isa, Plain, Vector};

/// A register seen as 32-bit integers, as twice as many of 16 bits, or as four times as many bytes.
///
/// # Safety
/// Methods may be called only inside an [`IntegerKernel`] run with this type, and pointers must reach as many
/// entries as are loaded.
pub(super) trait Integers: Vector {
    /// What is added to each byte of a product's right side. VNNI takes one side as unsigned.
    const RIGHT_OFFSET: u8;
    /// Adds to each 32-bit lane the products of its four bytes in `left` and in `right`.
    unsafe fn add_dots(self, left: Self, right: Self) -> Self;
    /// [`Self::add_biased_dots`] adds this many times each left byte too much, or times [`Self::MOST_BIASED`] if that is less.
    const BIAS: i32 = Self::RIGHT_OFFSET as i32;
    const MOST_BIASED: i8 = i8::MAX;
    /// A quicker [`Self::add_dots`], whose error depends on `left` alone. That must have no negative byte unless it is `SIGNED`.
    #[inline(always)]
    unsafe fn add_biased_dots<const SIGNED: bool>(self, left: Self, right: Self) -> Self {
        unsafe { self.add_dots(left, right) }
    }
    /// Each byte, or [`Self::MOST_BIASED`] if that is less.
    #[inline(always)]
    unsafe fn biased_bytes(self) -> Self {
        self
    }
    /// Its 32-bit integers as floats.
    unsafe fn to_floats(self) -> Self;
    /// `self * other`, as floats.
    unsafe fn times(self, other: Self) -> Self;
    /// A byte for each 32-bit lane.
    unsafe fn load_bytes(from: *const i8) -> Self;
    /// `round(byte * 2^shift * fraction / 2^15)` in 16-bit lanes, for its even bytes and for its odd ones. Ties go up.
    /// Each word of `picks` has `2^shift` in the bytes that it stands for, and zero in the others.
    unsafe fn short_terms(self, picks: [u32; 2], fraction: i16) -> [Self; 2];
    /// The 16-bit lanes of two registers in turns.
    unsafe fn interleave_shorts(pair: [Self; 2]) -> [Self; 2];
    /// `self + other`, in 16-bit lanes.
    unsafe fn add_shorts(self, other: Self) -> Self;
    /// Its 16-bit lanes in 32 bits.
    unsafe fn widen_shorts(self) -> [Self; 2];
    /// Zeroes the 16-bit lanes whose bit is clear.
    unsafe fn keep_shorts(self, bits: u32) -> Self;
    /// Adds to each 32-bit lane its two 16-bit lanes in `shorts`.
    unsafe fn add_pairs(self, shorts: Self) -> Self;
    /// Adds the terms of the even 16-bit lanes of `shorts` to one of two sums, and those of the odd ones to the other.
    unsafe fn add_short_terms(sums: [Self; 2], shorts: Self, term: ShortTerm) -> [Self; 2];
    /// The 32-bit lanes of two registers in turns.
    unsafe fn interleave_words(pair: [Self; 2]) -> [Self; 2];
    /// The sum of its 32-bit lanes.
    unsafe fn total(self) -> i32;
}

/// Work that is compiled once for each set of integer instructions. `run` must be `#[inline(always)]`.
pub(super) trait IntegerKernel {
    fn run<V: Integers>(self);
}

impl Isa {
    /// How many 16-bit lanes there are in eight of the registers that [`Isa::run_integers`] uses.
    #[inline(always)]
    pub(super) fn most_shorts(self) -> usize {
        match self {
            #[cfg(target_arch = "x86_64")]
            Isa::Avx512 if is_x86_feature_detected!("avx512vnni") => 256,
            Isa::Avx512 | Isa::Avx2 => 128,
            Isa::Portable => 64,
        }
    }

    /// Like [`Isa::run`]. A processor with AVX-512 but without VNNI uses AVX2.
    #[inline(always)]
    pub(super) fn run_integers(self, kernel: impl IntegerKernel) {
        match self {
            // SAFETY: the processor has these features.
            #[cfg(target_arch = "x86_64")]
            Isa::Avx512 if is_x86_feature_detected!("avx512vnni") => unsafe { x86::with_vnni(kernel) },
            #[cfg(target_arch = "x86_64")]
            Isa::Avx512 | Isa::Avx2 => unsafe { x86::with_avx2(kernel) },
            _ => with_plain(kernel),
        }
    }
}

/// Inlined, it would slow its callers down on processors that never run it.
#[inline(never)]
fn with_plain(kernel: impl IntegerKernel) {
    kernel.run::<Plain>()
}

impl Integers for Plain {
    const RIGHT_OFFSET: u8 = 0;

    #[inline(always)]
    unsafe fn add_dots(self, left: Self, right: Self) -> Self {
        let [left, right]: [[[i8; 4]; 4]; 2] = bytemuck::cast([left.0, right.0]);
        let mut sums: [i32; 4] = bytemuck::cast(self.0);
        for ((sum, left), right) in sums.iter_mut().zip(left).zip(right) {
            *sum += left.into_iter().zip(right).map(|(a, b)| i32::from(a) * i32::from(b)).sum::<i32>();
        }
        Self(bytemuck::cast(sums))
    }
    #[inline(always)]
    unsafe fn to_floats(self) -> Self {
        Self(self.0.map(|x| x.to_bits() as i32 as f32))
    }
    #[inline(always)]
    unsafe fn times(self, other: Self) -> Self {
        Self(std::array::from_fn(|i| self.0[i] * other.0[i]))
    }
    #[inline(always)]
    unsafe fn load_bytes(from: *const i8) -> Self {
        Self(bytemuck::cast(unsafe { from.cast::<[i8; 4]>().read() }.map(i32::from)))
    }
    #[inline(always)]
    unsafe fn short_terms(self, picks: [u32; 2], fraction: i16) -> [Self; 2] {
        let term = |byte: i8| {
            ((i32::from(byte) * i32::from(picks[0] as u8) * i32::from(fraction) + (1 << 14)) >> 15) as i16
        };
        let pairs: [[i8; 2]; 8] = bytemuck::cast(self.0);
        [0, 1].map(|odd| Self(bytemuck::cast(pairs.map(|pair| term(pair[odd])))))
    }
    #[inline(always)]
    unsafe fn interleave_shorts([even, odd]: [Self; 2]) -> [Self; 2] {
        let both: [[i16; 8]; 2] = bytemuck::cast([even.0, odd.0]);
        bytemuck::cast::<[i16; 16], [[f32; 4]; 2]>(std::array::from_fn(|i| both[i % 2][i / 2])).map(Self)
    }
    #[inline(always)]
    unsafe fn add_shorts(self, other: Self) -> Self {
        let [a, b]: [[i16; 8]; 2] = bytemuck::cast([self.0, other.0]);
        Self(bytemuck::cast::<[i16; 8], _>(std::array::from_fn(|i| a[i].wrapping_add(b[i]))))
    }
    #[inline(always)]
    unsafe fn widen_shorts(self) -> [Self; 2] {
        let halves: [[i16; 4]; 2] = bytemuck::cast(self.0);
        halves.map(|half| Self(bytemuck::cast(half.map(i32::from))))
    }
    #[inline(always)]
    unsafe fn keep_shorts(self, bits: u32) -> Self {
        let shorts: [i16; 8] = bytemuck::cast(self.0);
        Self(bytemuck::cast::<[i16; 8], _>(std::array::from_fn(|i| shorts[i] * (bits >> i & 1) as i16)))
    }
    #[inline(always)]
    unsafe fn add_pairs(self, shorts: Self) -> Self {
        let (sums, pairs): ([i32; 4], [[i16; 2]; 4]) = (bytemuck::cast(self.0), bytemuck::cast(shorts.0));
        let add = |i: usize| sums[i] + i32::from(pairs[i][0]) + i32::from(pairs[i][1]);
        Self(bytemuck::cast::<[i32; 4], _>(std::array::from_fn(add)))
    }
    #[inline(always)]
    unsafe fn add_short_terms(sums: [Self; 2], shorts: Self, term: ShortTerm) -> [Self; 2] {
        let pairs: [[i16; 2]; 4] = bytemuck::cast(shorts.0);
        [0, 1].map(|odd| unsafe {
            sums[odd].add_integers(Self(bytemuck::cast(pairs.map(|it| term.of(it[odd])))))
        })
    }
    #[inline(always)]
    unsafe fn interleave_words(pair: [Self; 2]) -> [Self; 2] {
        [0, 2].map(|first| Self(std::array::from_fn(|i| pair[i % 2].0[first + i / 2])))
    }
    #[inline(always)]
    unsafe fn total(self) -> i32 {
        bytemuck::cast::<_, [i32; 4]>(self.0).iter().sum()
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{IntegerKernel, Integers, ShortTerm};

    #[target_feature(enable = "avx2,fma,avx512f,avx512dq,avx512bw,avx512vl,avx512vnni")]
    pub fn with_vnni(kernel: impl IntegerKernel) {
        kernel.run::<__m512>()
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn with_avx2(kernel: impl IntegerKernel) {
        kernel.run::<__m256>()
    }

    impl Integers for __m512 {
        const RIGHT_OFFSET: u8 = 128;

        #[inline(always)]
        unsafe fn add_dots(self, left: Self, right: Self) -> Self {
            unsafe {
                let (left, right) = (_mm512_castps_si512(left), _mm512_castps_si512(right));
                _mm512_castsi512_ps(_mm512_dpbusd_epi32(_mm512_castps_si512(self), right, left))
            }
        }
        #[inline(always)]
        unsafe fn to_floats(self) -> Self {
            unsafe { _mm512_cvtepi32_ps(_mm512_castps_si512(self)) }
        }
        #[inline(always)]
        unsafe fn times(self, other: Self) -> Self {
            unsafe { _mm512_mul_ps(self, other) }
        }
        #[inline(always)]
        unsafe fn load_bytes(from: *const i8) -> Self {
            unsafe { _mm512_castsi512_ps(_mm512_cvtepi8_epi32(_mm_loadu_si128(from.cast()))) }
        }
        #[inline(always)]
        unsafe fn short_terms(self, picks: [u32; 2], fraction: i16) -> [Self; 2] {
            unsafe {
                let (bytes, fraction) = (_mm512_castps_si512(self), _mm512_set1_epi16(fraction));
                // One instruction picks every other byte, widens it and shifts it.
                let even = _mm512_maddubs_epi16(_mm512_set1_epi32(picks[0] as i32), bytes);
                let odd = _mm512_maddubs_epi16(_mm512_set1_epi32(picks[1] as i32), bytes);
                [
                    _mm512_castsi512_ps(_mm512_mulhrs_epi16(even, fraction)),
                    _mm512_castsi512_ps(_mm512_mulhrs_epi16(odd, fraction)),
                ]
            }
        }
        #[inline(always)]
        unsafe fn interleave_shorts([even, odd]: [Self; 2]) -> [Self; 2] {
            unsafe {
                let (even, odd) = (_mm512_castps_si512(even), _mm512_castps_si512(odd));
                let (low, high) = (_mm512_unpacklo_epi16(even, odd), _mm512_unpackhi_epi16(even, odd));
                let first = _mm512_permutex2var_epi64(low, _mm512_setr_epi64(0, 1, 8, 9, 2, 3, 10, 11), high);
                let second =
                    _mm512_permutex2var_epi64(low, _mm512_setr_epi64(4, 5, 12, 13, 6, 7, 14, 15), high);
                [_mm512_castsi512_ps(first), _mm512_castsi512_ps(second)]
            }
        }
        #[inline(always)]
        unsafe fn add_shorts(self, other: Self) -> Self {
            unsafe {
                _mm512_castsi512_ps(_mm512_add_epi16(_mm512_castps_si512(self), _mm512_castps_si512(other)))
            }
        }
        #[inline(always)]
        unsafe fn widen_shorts(self) -> [Self; 2] {
            unsafe {
                let shorts = _mm512_castps_si512(self);
                let (low, high) = (_mm512_castsi512_si256(shorts), _mm512_extracti64x4_epi64::<1>(shorts));
                [
                    _mm512_castsi512_ps(_mm512_cvtepi16_epi32(low)),
                    _mm512_castsi512_ps(_mm512_cvtepi16_epi32(high)),
                ]
            }
        }
        #[inline(always)]
        unsafe fn keep_shorts(self, bits: u32) -> Self {
            unsafe { _mm512_castsi512_ps(_mm512_maskz_mov_epi16(bits, _mm512_castps_si512(self))) }
        }
        #[inline(always)]
        unsafe fn add_pairs(self, shorts: Self) -> Self {
            unsafe {
                let pairs = _mm512_madd_epi16(_mm512_castps_si512(shorts), _mm512_set1_epi16(1));
                _mm512_castsi512_ps(_mm512_add_epi32(_mm512_castps_si512(self), pairs))
            }
        }
        #[inline(always)]
        unsafe fn add_short_terms([even, odd]: [Self; 2], shorts: Self, term: ShortTerm) -> [Self; 2] {
            unsafe {
                let terms =
                    _mm512_mulhrs_epi16(_mm512_castps_si512(shorts), _mm512_set1_epi16(term.fraction));
                let (even, odd) = (_mm512_castps_si512(even), _mm512_castps_si512(odd));
                let low = _mm512_set1_epi32(term.power.into());
                let high = _mm512_slli_epi32::<16>(low);
                [
                    _mm512_castsi512_ps(_mm512_dpwssd_epi32(even, terms, low)),
                    _mm512_castsi512_ps(_mm512_dpwssd_epi32(odd, terms, high)),
                ]
            }
        }
        #[inline(always)]
        unsafe fn interleave_words([even, odd]: [Self; 2]) -> [Self; 2] {
            unsafe {
                let first = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
                let second = _mm512_add_epi32(first, _mm512_set1_epi32(8));
                [_mm512_permutex2var_ps(even, first, odd), _mm512_permutex2var_ps(even, second, odd)]
            }
        }
        #[inline(always)]
        unsafe fn total(self) -> i32 {
            unsafe { _mm512_reduce_add_epi32(_mm512_castps_si512(self)) }
        }
    }

    impl Integers for __m256 {
        const RIGHT_OFFSET: u8 = 0;
        const BIAS: i32 = 1;
        const MOST_BIASED: i8 = 0;

        /// For a negative `a`, `|a| * !b` is `a * b + a`. Unlike negating, inverting takes no port from the multiplications.
        #[inline(always)]
        unsafe fn add_biased_dots<const SIGNED: bool>(self, left: Self, right: Self) -> Self {
            unsafe {
                let (mut left, mut right) = (_mm256_castps_si256(left), _mm256_castps_si256(right));
                if SIGNED {
                    let negative = _mm256_cmpgt_epi8(_mm256_setzero_si256(), left);
                    (left, right) = (_mm256_abs_epi8(left), _mm256_xor_si256(right, negative));
                }
                self.add_pairs(_mm256_castsi256_ps(_mm256_maddubs_epi16(left, right)))
            }
        }
        #[inline(always)]
        unsafe fn biased_bytes(self) -> Self {
            unsafe { _mm256_castsi256_ps(_mm256_min_epi8(_mm256_castps_si256(self), _mm256_setzero_si256())) }
        }
        /// `vpmaddubsw` saturates a pair's sum at 16 bits. With the sign moved to one side, it is at most 2 * 127².
        #[inline(always)]
        unsafe fn add_dots(self, left: Self, right: Self) -> Self {
            unsafe {
                let (left, right) = (_mm256_castps_si256(left), _mm256_castps_si256(right));
                let pairs = _mm256_maddubs_epi16(_mm256_abs_epi8(left), _mm256_sign_epi8(right, left));
                let dots = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
                _mm256_castsi256_ps(_mm256_add_epi32(_mm256_castps_si256(self), dots))
            }
        }
        #[inline(always)]
        unsafe fn to_floats(self) -> Self {
            unsafe { _mm256_cvtepi32_ps(_mm256_castps_si256(self)) }
        }
        #[inline(always)]
        unsafe fn times(self, other: Self) -> Self {
            unsafe { _mm256_mul_ps(self, other) }
        }
        #[inline(always)]
        unsafe fn load_bytes(from: *const i8) -> Self {
            unsafe { _mm256_castsi256_ps(_mm256_cvtepi8_epi32(_mm_loadl_epi64(from.cast()))) }
        }
        #[inline(always)]
        unsafe fn short_terms(self, picks: [u32; 2], fraction: i16) -> [Self; 2] {
            unsafe {
                let (bytes, fraction) = (_mm256_castps_si256(self), _mm256_set1_epi16(fraction));
                // One instruction picks every other byte, widens it and shifts it.
                let even = _mm256_maddubs_epi16(_mm256_set1_epi32(picks[0] as i32), bytes);
                let odd = _mm256_maddubs_epi16(_mm256_set1_epi32(picks[1] as i32), bytes);
                [
                    _mm256_castsi256_ps(_mm256_mulhrs_epi16(even, fraction)),
                    _mm256_castsi256_ps(_mm256_mulhrs_epi16(odd, fraction)),
                ]
            }
        }
        #[inline(always)]
        unsafe fn interleave_shorts([even, odd]: [Self; 2]) -> [Self; 2] {
            unsafe {
                let (even, odd) = (_mm256_castps_si256(even), _mm256_castps_si256(odd));
                let (low, high) = (_mm256_unpacklo_epi16(even, odd), _mm256_unpackhi_epi16(even, odd));
                let first = _mm256_permute2x128_si256::<0x20>(low, high);
                let second = _mm256_permute2x128_si256::<0x31>(low, high);
                [_mm256_castsi256_ps(first), _mm256_castsi256_ps(second)]
            }
        }
        #[inline(always)]
        unsafe fn add_shorts(self, other: Self) -> Self {
            unsafe {
                _mm256_castsi256_ps(_mm256_add_epi16(_mm256_castps_si256(self), _mm256_castps_si256(other)))
            }
        }
        #[inline(always)]
        unsafe fn widen_shorts(self) -> [Self; 2] {
            unsafe {
                let shorts = _mm256_castps_si256(self);
                let (low, high) = (_mm256_castsi256_si128(shorts), _mm256_extracti128_si256::<1>(shorts));
                [
                    _mm256_castsi256_ps(_mm256_cvtepi16_epi32(low)),
                    _mm256_castsi256_ps(_mm256_cvtepi16_epi32(high)),
                ]
            }
        }
        #[inline(always)]
        unsafe fn keep_shorts(self, bits: u32) -> Self {
            unsafe {
                let own = _mm256_loadu_si256(std::array::from_fn::<u16, 16, _>(|i| 1 << i).as_ptr().cast());
                let kept = _mm256_cmpeq_epi16(_mm256_and_si256(_mm256_set1_epi16(bits as i16), own), own);
                _mm256_and_ps(self, _mm256_castsi256_ps(kept))
            }
        }
        #[inline(always)]
        unsafe fn add_pairs(self, shorts: Self) -> Self {
            unsafe {
                let pairs = _mm256_madd_epi16(_mm256_castps_si256(shorts), _mm256_set1_epi16(1));
                _mm256_castsi256_ps(_mm256_add_epi32(_mm256_castps_si256(self), pairs))
            }
        }
        #[inline(always)]
        unsafe fn add_short_terms([even, odd]: [Self; 2], shorts: Self, term: ShortTerm) -> [Self; 2] {
            unsafe {
                let terms =
                    _mm256_mulhrs_epi16(_mm256_castps_si256(shorts), _mm256_set1_epi16(term.fraction));
                let (even, odd) = (_mm256_castps_si256(even), _mm256_castps_si256(odd));
                let low = _mm256_set1_epi32(term.power.into());
                let high = _mm256_slli_epi32::<16>(low);
                [
                    _mm256_castsi256_ps(_mm256_add_epi32(even, _mm256_madd_epi16(terms, low))),
                    _mm256_castsi256_ps(_mm256_add_epi32(odd, _mm256_madd_epi16(terms, high))),
                ]
            }
        }
        #[inline(always)]
        unsafe fn interleave_words([even, odd]: [Self; 2]) -> [Self; 2] {
            unsafe {
                let (low, high) = (_mm256_unpacklo_ps(even, odd), _mm256_unpackhi_ps(even, odd));
                [_mm256_permute2f128_ps::<0x20>(low, high), _mm256_permute2f128_ps::<0x31>(low, high)]
            }
        }
        #[inline(always)]
        unsafe fn total(self) -> i32 {
            unsafe { std::mem::transmute::<Self, [i32; 8]>(self) }.iter().sum()
        }
    }
}
