//! Sixty-four 16-bit integers side by side, on any processor. [`planes`](crate::planes) is written in these.

use crate::isa::Isa;
use crate::lanes::methods;

/// How many there are: one for each bit of a mask.
pub(crate) const SHORTS: usize = 64;

/// The lanes in registers.
///
/// # Safety
/// Methods may be called only inside a [`ShortKernel`] run with this type.
pub(crate) trait Shorts: Copy {
    unsafe fn splat(x: i16) -> Self;
    /// Numbers that do not fit become the nearest that do.
    unsafe fn narrow(from: &[i32; SHORTS]) -> Self;
    unsafe fn add_to(self, sums: &mut [i32; SHORTS]);
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    /// The greater, as unsigned numbers.
    unsafe fn max(self, other: Self) -> Self;
    /// Shifts right, keeping the sign.
    unsafe fn shr(self, bits: u32) -> Self;
    /// A bit for each lane that is greater than `other`'s.
    unsafe fn above(self, other: Self) -> u64;
    /// A bit for each lane that has the one bit of `other`'s.
    unsafe fn having(self, other: Self) -> u64;
    /// Adds `other` to the chosen lanes.
    unsafe fn add_where(self, chosen: u64, other: Self) -> Self;
    /// The greatest lane, as an unsigned number.
    unsafe fn greatest(self) -> u16;
    /// The sum of all lanes of `all`.
    unsafe fn total(all: &[Self]) -> i32;
    /// The `chosen` bits, side by side.
    unsafe fn extract(bits: u64, chosen: u64) -> u64;
    /// Deals the lowest bits out to the `chosen` places.
    unsafe fn deposit(bits: u64, chosen: u64) -> u64;
}

/// Work that is compiled once for each kind of [`Shorts`]. `run` must be `#[inline(always)]`.
pub(crate) trait ShortKernel {
    type Output;
    fn run<S: Shorts>(self) -> Self::Output;
}

impl Isa {
    /// Like [`Isa::run`].
    #[inline(always)]
    pub(crate) fn run_shorts<K: ShortKernel>(self, kernel: K) -> K::Output {
        match self {
            // SAFETY: the processor has these features.
            #[cfg(target_arch = "x86_64")]
            Isa::Avx512 if is_x86_feature_detected!("bmi2") => unsafe { x86::with_avx512(kernel) },
            #[cfg(target_arch = "x86_64")]
            Isa::Avx2 if is_x86_feature_detected!("bmi2") => unsafe { x86::with_avx2(kernel) },
            _ => with_plain(kernel),
        }
    }

    /// Whether [`Shorts::extract`] and [`Shorts::deposit`] take a few cycles, and not hundreds.
    pub(crate) fn moves_bits_quickly(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        return self > Isa::Portable && *x86::MOVES_BITS_QUICKLY;
        #[cfg(not(target_arch = "x86_64"))]
        false
    }
}

#[inline(never)]
fn with_plain<K: ShortKernel>(kernel: K) -> K::Output {
    kernel.run::<[i16; SHORTS]>()
}

/// The places of a mask's bits, from the lowest, each with its rank.
fn places(mask: u64) -> impl Iterator<Item = (usize, usize)> {
    (0..SHORTS).filter(move |at| mask >> at & 1 == 1).zip(0..)
}

impl Shorts for [i16; SHORTS] {
    methods! {
        fn splat(x: i16) -> Self { [x; SHORTS] }
        fn narrow(from: &[i32; SHORTS]) -> Self { from.map(|x| x.clamp(i16::MIN.into(), i16::MAX.into()) as i16) }
        fn add_to(self, sums: &mut [i32; SHORTS]) { *sums = std::array::from_fn(|i| sums[i].wrapping_add(self[i].into())) }
        fn add(self, other: Self) -> Self { std::array::from_fn(|i| self[i].wrapping_add(other[i])) }
        fn and(self, other: Self) -> Self { std::array::from_fn(|i| self[i] & other[i]) }
        fn xor(self, other: Self) -> Self { std::array::from_fn(|i| self[i] ^ other[i]) }
        fn max(self, other: Self) -> Self { std::array::from_fn(|i| (self[i] as u16).max(other[i] as u16) as i16) }
        fn shr(self, bits: u32) -> Self { self.map(|x| x >> bits) }
        fn above(self, other: Self) -> u64 { (0..SHORTS).map(|i| u64::from(self[i] > other[i]) << i).sum() }
        fn having(self, other: Self) -> u64 { (0..SHORTS).map(|i| u64::from(self[i] & other[i] != 0) << i).sum() }
        fn add_where(self, chosen: u64, other: Self) -> Self {
            self.add(std::array::from_fn(|i| other[i] * (chosen >> i & 1) as i16))
        }
        fn greatest(self) -> u16 { self.iter().fold(0, |most, &x| most.max(x as u16)) }
        fn total(all: &[Self]) -> i32 { all.as_flattened().iter().map(|&x| i32::from(x)).sum() }
        fn extract(bits: u64, chosen: u64) -> u64 { places(chosen).map(|(at, rank)| (bits >> at & 1) << rank).sum() }
        fn deposit(bits: u64, chosen: u64) -> u64 { places(chosen).map(|(at, rank)| (bits >> rank & 1) << at).sum() }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::sync::LazyLock;

    use super::{SHORTS, ShortKernel, Shorts, methods};

    /// AMD's processors before Zen 3, which is family 0x19, have the instructions only in microcode.
    pub static MOVES_BITS_QUICKLY: LazyLock<bool> = LazyLock::new(|| {
        let signature = __cpuid(1).eax;
        let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
        is_x86_feature_detected!("bmi2") && !(0x15..0x19).contains(&family)
    });

    #[target_feature(enable = "avx2,popcnt,bmi2,avx512f,avx512dq,avx512bw,avx512vl")]
    pub fn with_avx512<K: ShortKernel>(kernel: K) -> K::Output {
        kernel.run::<[__m512i; 2]>()
    }

    #[target_feature(enable = "avx2,popcnt,bmi2")]
    pub fn with_avx2<K: ShortKernel>(kernel: K) -> K::Output {
        kernel.run::<[__m256i; 4]>()
    }

    /// An array of `body` for each `i`. A closure would not be compiled with the kernel's instructions.
    macro_rules! each {
        ($i:ident in [$($at:literal),*] => $body:expr) => { [$({ let $i: usize = $at; $body }),*] };
    }

    #[inline(always)]
    unsafe fn greatest_of_sixteen(x: __m256i) -> u16 {
        unsafe {
            let most = _mm_max_epu16(_mm256_castsi256_si128(x), _mm256_extracti128_si256::<1>(x));
            !_mm_cvtsi128_si32(_mm_minpos_epu16(_mm_xor_si128(most, _mm_set1_epi8(-1)))) as u16
        }
    }

    impl Shorts for [__m512i; 2] {
        methods! {
            fn splat(x: i16) -> Self { [_mm512_set1_epi16(x); 2] }
            fn narrow(from: &[i32; SHORTS]) -> Self {
                let (words, order) = (from.as_ptr().cast::<[__m512i; 4]>().read_unaligned(), _mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7));
                each!(i in [0, 1] => _mm512_permutexvar_epi64(order, _mm512_packs_epi32(words[2 * i], words[2 * i + 1])))
            }
            fn add_to(self, sums: &mut [i32; SHORTS]) {
                for (i, quarter) in std::mem::transmute::<Self, [__m256i; 4]>(self).into_iter().enumerate() {
                    let sums = sums.as_mut_ptr().add(16 * i).cast();
                    _mm512_storeu_si512(sums, _mm512_add_epi32(_mm512_loadu_si512(sums), _mm512_cvtepi16_epi32(quarter)));
                }
            }
            fn add(self, other: Self) -> Self { each!(i in [0, 1] => _mm512_add_epi16(self[i], other[i])) }
            fn and(self, other: Self) -> Self { each!(i in [0, 1] => _mm512_and_si512(self[i], other[i])) }
            fn xor(self, other: Self) -> Self { each!(i in [0, 1] => _mm512_xor_si512(self[i], other[i])) }
            fn max(self, other: Self) -> Self { each!(i in [0, 1] => _mm512_max_epu16(self[i], other[i])) }
            fn shr(self, bits: u32) -> Self { each!(i in [0, 1] => _mm512_sra_epi16(self[i], _mm_cvtsi32_si128(bits as i32))) }
            fn above(self, other: Self) -> u64 {
                let [low, high] = each!(i in [0, 1] => u64::from(_mm512_cmpgt_epi16_mask(self[i], other[i])));
                _mm512_kunpackd(high, low)
            }
            fn having(self, other: Self) -> u64 {
                let [low, high] = each!(i in [0, 1] => u64::from(_mm512_test_epi16_mask(self[i], other[i])));
                _mm512_kunpackd(high, low)
            }
            fn add_where(self, chosen: u64, other: Self) -> Self {
                each!(i in [0, 1] => _mm512_mask_add_epi16(self[i], (chosen >> (32 * i)) as u32, self[i], other[i]))
            }
            fn greatest(self) -> u16 {
                let most = _mm512_max_epu16(self[0], self[1]);
                greatest_of_sixteen(_mm256_max_epu16(_mm512_castsi512_si256(most), _mm512_extracti64x4_epi64::<1>(most)))
            }
            fn total(all: &[Self]) -> i32 {
                let mut sums = _mm512_setzero_si512();
                for &shorts in all.as_flattened() {
                    sums = _mm512_add_epi32(sums, _mm512_madd_epi16(shorts, _mm512_set1_epi16(1)));
                }
                _mm512_reduce_add_epi32(sums)
            }
            fn extract(bits: u64, chosen: u64) -> u64 { _pext_u64(bits, chosen) }
            fn deposit(bits: u64, chosen: u64) -> u64 { _pdep_u64(bits, chosen) }
        }
    }

    /// A bit for each lane that is negative.
    #[inline(always)]
    unsafe fn signs(x: [__m256i; 4]) -> u64 {
        unsafe {
            let bytes = each!(i in [0, 1] => _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(x[2 * i], x[2 * i + 1])));
            u64::from(_mm256_movemask_epi8(bytes[0]) as u32) | (_mm256_movemask_epi8(bytes[1]) as u64) << 32
        }
    }

    impl Shorts for [__m256i; 4] {
        methods! {
            fn splat(x: i16) -> Self { [_mm256_set1_epi16(x); 4] }
            fn narrow(from: &[i32; SHORTS]) -> Self {
                let words = from.as_ptr().cast::<[__m256i; 8]>().read_unaligned();
                each!(i in [0, 1, 2, 3] => _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(words[2 * i], words[2 * i + 1])))
            }
            fn add_to(self, sums: &mut [i32; SHORTS]) {
                for (i, eighth) in std::mem::transmute::<Self, [__m128i; 8]>(self).into_iter().enumerate() {
                    let sums = sums.as_mut_ptr().add(8 * i).cast();
                    _mm256_storeu_si256(sums, _mm256_add_epi32(_mm256_loadu_si256(sums), _mm256_cvtepi16_epi32(eighth)));
                }
            }
            fn add(self, other: Self) -> Self { each!(i in [0, 1, 2, 3] => _mm256_add_epi16(self[i], other[i])) }
            fn and(self, other: Self) -> Self { each!(i in [0, 1, 2, 3] => _mm256_and_si256(self[i], other[i])) }
            fn xor(self, other: Self) -> Self { each!(i in [0, 1, 2, 3] => _mm256_xor_si256(self[i], other[i])) }
            fn max(self, other: Self) -> Self { each!(i in [0, 1, 2, 3] => _mm256_max_epu16(self[i], other[i])) }
            fn shr(self, bits: u32) -> Self { each!(i in [0, 1, 2, 3] => _mm256_sra_epi16(self[i], _mm_cvtsi32_si128(bits as i32))) }
            fn above(self, other: Self) -> u64 { signs(each!(i in [0, 1, 2, 3] => _mm256_cmpgt_epi16(self[i], other[i]))) }
            fn having(self, other: Self) -> u64 {
                signs(each!(i in [0, 1, 2, 3] => _mm256_cmpeq_epi16(_mm256_and_si256(self[i], other[i]), other[i])))
            }
            fn add_where(self, chosen: u64, other: Self) -> Self {
                let own = [std::mem::transmute::<[u16; 16], __m256i>(std::array::from_fn(|lane| 1 << lane)); 4];
                let bits = each!(i in [0, 1, 2, 3] => _mm256_set1_epi16((chosen >> (16 * i)) as i16)).and(own);
                self.add(other.and(each!(i in [0, 1, 2, 3] => _mm256_cmpeq_epi16(bits[i], own[i]))))
            }
            fn greatest(self) -> u16 {
                greatest_of_sixteen(_mm256_max_epu16(_mm256_max_epu16(self[0], self[1]), _mm256_max_epu16(self[2], self[3])))
            }
            fn total(all: &[Self]) -> i32 {
                let mut sums = _mm256_setzero_si256();
                for &shorts in all.as_flattened() {
                    sums = _mm256_add_epi32(sums, _mm256_madd_epi16(shorts, _mm256_set1_epi16(1)));
                }
                std::mem::transmute::<__m256i, [i32; 8]>(sums).iter().sum()
            }
            fn extract(bits: u64, chosen: u64) -> u64 { _pext_u64(bits, chosen) }
            fn deposit(bits: u64, chosen: u64) -> u64 { _pdep_u64(bits, chosen) }
        }
    }
}
