//! Chooses the processor's instructions at run time. The choice changes speed, never a bit.

use std::sync::LazyLock;

use crate::lanes::{Lanes, Words};

/// A set of vector instructions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Isa {
    /// Whatever the build's target has.
    Portable,
    /// AVX2 with FMA.
    Avx2,
    /// AVX-512.
    Avx512,
}

impl Isa {
    /// The best that this processor has, or less if `STRATUM_ISA` is `avx2` or `portable`.
    #[inline]
    pub fn chosen() -> Self {
        static CHOSEN: LazyLock<Isa> = LazyLock::new(|| match std::env::var("STRATUM_ISA").as_deref() {
            Ok("portable") => Isa::Portable,
            Ok("avx2") => Isa::best().min(Isa::Avx2),
            _ => Isa::best(),
        });
        *CHOSEN
    }

    fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("popcnt")
        {
            let wide = is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vl");
            return if wide { Isa::Avx512 } else { Isa::Avx2 };
        }
        Isa::Portable
    }

    /// Every set that this processor can run.
    #[cfg(test)]
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        [Isa::Portable, Isa::Avx2, Isa::Avx512].into_iter().filter(|&isa| isa <= Isa::best())
    }

    /// Runs `kernel` compiled for this set, which must have come from [`Isa::chosen`] or `Isa::all`.
    #[inline(always)]
    pub(crate) fn run(self, kernel: impl Kernel) {
        match self {
            // SAFETY: `best` found these features.
            #[cfg(target_arch = "x86_64")]
            Isa::Avx512 => unsafe { x86::with_avx512(kernel) },
            #[cfg(target_arch = "x86_64")]
            Isa::Avx2 => unsafe { x86::with_avx2(kernel) },
            _ => run_portably(kernel),
        }
    }
}

/// If it were inlined, every caller would make room on the stack for a kernel that it hardly ever runs.
#[inline(never)]
fn run_portably(kernel: impl Kernel) {
    kernel.run::<Plain>()
}

/// Work that is compiled once for each set of instructions. `run` must be `#[inline(always)]`.
pub(crate) trait Kernel {
    fn run<V: Vector>(self);
}

/// Runs plain loops, which the compiler vectorises for the chosen instructions.
macro_rules! vectorized {
    ($($body:tt)*) => {
        $crate::isa::run_loops(#[inline(always)] || { $($body)* })
    };
}
pub(crate) use vectorized;

/// The bound makes the closure an `FnOnce`. Any other kind is called through a shim that may not be inlined,
/// and its loops are then compiled for the oldest processors.
#[inline(always)]
pub(crate) fn run_loops(loops: impl FnOnce()) {
    Isa::chosen().run(Loops(loops));
}

struct Loops<F>(F);

impl<F: FnOnce()> Kernel for Loops<F> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        self.0()
    }
}

/// A register of `LANES` 32-bit words.
///
/// # Safety
/// Methods may be called only inside a [`Kernel`] run with this type, and pointers must reach `LANES` words.
pub(crate) trait Vector: Copy {
    const LANES: usize;
    /// Whether there are 32 registers, and not 16.
    const ROOMY: bool;
    /// Sixteen integers in registers like it.
    type Lanes: Lanes;
    unsafe fn splat(x: f32) -> Self;
    unsafe fn load(from: *const f32) -> Self;
    unsafe fn store(self, to: *mut f32);
    /// The first `count` words, and then zeros. The pointer need reach only those.
    #[inline(always)]
    unsafe fn load_first(from: *const f32, count: usize) -> Self {
        let lanes: [f32; 16] =
            std::array::from_fn(|i| if i < count { unsafe { from.add(i).read_unaligned() } } else { 0.0 });
        unsafe { Self::load(lanes.as_ptr()) }
    }
    /// Writes the first `count` words, likewise.
    #[inline(always)]
    unsafe fn store_first(self, to: *mut f32, count: usize) {
        let mut lanes = [0.0; 16];
        unsafe { self.store(lanes.as_mut_ptr()) };
        (0..Self::LANES).filter(|&i| i < count).for_each(|i| unsafe { to.add(i).write(lanes[i]) });
    }
    /// `self + a * b`, rounded once.
    unsafe fn add_product(self, a: Self, b: Self) -> Self;
    /// `self + round(a * b)`, where `self` and the result hold integers.
    unsafe fn add_rounded(self, a: Self, b: Self) -> Self;
    /// Adds integers, and wraps.
    unsafe fn add_integers(self, other: Self) -> Self;
    /// Subtracts them.
    unsafe fn sub_integers(self, other: Self) -> Self;
    /// Each integer shifted down by 16 bits, with its sign.
    unsafe fn high_halves(self) -> Self;
    /// Zeroes the lanes whose bit is clear.
    unsafe fn keep(self, bits: u32) -> Self;
    /// The same by the bits from the `first` on, which is known when compiling.
    #[inline(always)]
    unsafe fn keep_from(self, bits: u32, first: usize) -> Self {
        unsafe { self.keep(bits >> first) }
    }
    /// The wrapping sum of the integers.
    #[inline(always)]
    unsafe fn integer_total(self) -> i32 {
        let mut lanes = [0; 16];
        unsafe { self.store(lanes.as_mut_ptr().cast()) };
        lanes[..Self::LANES].iter().fold(0, |total: i32, &lane| total.wrapping_add(lane))
    }
    /// The greatest magnitude's bits among some entries of a table. An index beyond it stands for its last entry.
    #[inline(always)]
    unsafe fn greatest(table: &[f32], indices: &[u32]) -> u32 {
        let entries = indices.iter().map(|&index| table[(index as usize).min(table.len() - 1)]);
        entries.fold(0, |most, entry| most.max(entry.abs().to_bits()))
    }
    /// A bit for each lane that is positive or NaN.
    unsafe fn positive_bits(self) -> u32;
    /// Multiplies by `slope` the lanes whose bit is clear.
    unsafe fn gate(self, bits: u32, slope: Self) -> Self;
}

#[derive(Clone, Copy)]
pub(crate) struct Plain(pub [f32; 4]);

impl Vector for Plain {
    const LANES: usize = 4;
    const ROOMY: bool = false;
    type Lanes = Words;

    #[inline(always)]
    unsafe fn splat(x: f32) -> Self {
        Self([x; 4])
    }
    #[inline(always)]
    unsafe fn load(from: *const f32) -> Self {
        Self(unsafe { from.cast::<[f32; 4]>().read_unaligned() })
    }
    #[inline(always)]
    unsafe fn store(self, to: *mut f32) {
        unsafe { to.cast::<[f32; 4]>().write(self.0) }
    }
    #[inline(always)]
    unsafe fn add_product(self, a: Self, b: Self) -> Self {
        Self(std::array::from_fn(|i| a.0[i].mul_add(b.0[i], self.0[i])))
    }
    #[inline(always)]
    unsafe fn add_rounded(self, a: Self, b: Self) -> Self {
        let term = |i: usize| crate::neighbours::round(a.0[i] * b.0[i]);
        Self(std::array::from_fn(|i| f32::from_bits(self.0[i].to_bits().wrapping_add_signed(term(i)))))
    }
    #[inline(always)]
    unsafe fn add_integers(self, other: Self) -> Self {
        Self(std::array::from_fn(|i| f32::from_bits(self.0[i].to_bits().wrapping_add(other.0[i].to_bits()))))
    }
    #[inline(always)]
    unsafe fn sub_integers(self, other: Self) -> Self {
        Self(std::array::from_fn(|i| f32::from_bits(self.0[i].to_bits().wrapping_sub(other.0[i].to_bits()))))
    }
    #[inline(always)]
    unsafe fn high_halves(self) -> Self {
        Self(self.0.map(|x| f32::from_bits((x.to_bits() as i32 >> 16) as u32)))
    }
    #[inline(always)]
    unsafe fn keep(self, bits: u32) -> Self {
        Self(std::array::from_fn(|i| f32::from_bits(self.0[i].to_bits() * (bits >> i & 1))))
    }
    #[inline(always)]
    unsafe fn positive_bits(self) -> u32 {
        crate::signs::plain_bits(&self.0)
    }
    #[inline(always)]
    unsafe fn gate(self, bits: u32, slope: Self) -> Self {
        Self(std::array::from_fn(|i| crate::signs::plain_gate(self.0[i], bits >> i, slope.0[i])))
    }
}

/// Asks for the cache lines of `items` from `address`, which need not be valid.
#[inline(always)]
pub(crate) fn prefetch<T>(address: *const T, items: usize) {
    Prefetcher::chosen().fetch(address, items);
}

/// How this processor is best asked for memory. A tight loop chooses it once.
///
/// AMD's processors fetch into the first-level cache half as fast again as into the second (journal/processor-time.md).
/// Intel's have room there for only a row's worth of misses.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Prefetcher {
    to_first_level: bool,
}

impl Prefetcher {
    /// For a few lines that are needed at once, and for short rows.
    pub const NEAR: Self = Self { to_first_level: true };

    /// For more than the first-level cache could keep until it is needed.
    pub const FAR: Self = Self { to_first_level: false };

    #[inline(always)]
    pub fn chosen() -> Self {
        #[cfg(target_arch = "x86_64")]
        return Self { to_first_level: is_x86_feature_detected!("sse4a") };
        #[cfg(not(target_arch = "x86_64"))]
        Self { to_first_level: false }
    }

    /// How many words should be on their way from memory.
    #[inline(always)]
    pub fn words_ahead(self) -> usize {
        if self.to_first_level { 1536 } else { 4096 }
    }

    /// Brings what was fetched a while ago into the first-level cache, unless it went there.
    #[inline(always)]
    pub fn lift<T>(self, address: *const T, items: usize) {
        if !self.to_first_level {
            Self::NEAR.fetch(address, items);
        }
    }

    /// See [`prefetch`].
    #[inline(always)]
    pub fn fetch<T>(self, address: *const T, items: usize) {
        let lines = (0..items * size_of::<T>()).step_by(64).map(|at| address.cast::<i8>().wrapping_add(at));
        // SAFETY: a prefetch never faults.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
            if self.to_first_level {
                lines.for_each(|line| _mm_prefetch::<_MM_HINT_T0>(line));
            } else {
                lines.for_each(|line| _mm_prefetch::<_MM_HINT_T1>(line));
            }
        }
        #[cfg(not(target_arch = "x86_64"))]
        drop((self.to_first_level, lines));
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Kernel, Vector};

    #[target_feature(enable = "avx2,fma,popcnt,avx512f,avx512dq,avx512bw,avx512vl")]
    pub fn with_avx512(kernel: impl Kernel) {
        kernel.run::<__m512>()
    }

    #[target_feature(enable = "avx2,fma,popcnt")]
    pub fn with_avx2(kernel: impl Kernel) {
        kernel.run::<__m256>()
    }

    macro_rules! vector {
        ($type:ty, $lanes:literal, $sixteen:ty, $splat:ident, $load:ident, $store:ident, $fma:ident, $mul:ident,
         $round:ident, $add:ident, $sub:ident, $shift:ident, $as_ints:ident, $as_floats:ident, $($own:item)*) => {
            impl Vector for $type {
                const LANES: usize = $lanes;
                const ROOMY: bool = $lanes == 16;
                type Lanes = $sixteen;

                #[inline(always)]
                unsafe fn splat(x: f32) -> Self {
                    unsafe { $splat(x) }
                }
                #[inline(always)]
                unsafe fn load(from: *const f32) -> Self {
                    unsafe { $load(from) }
                }
                #[inline(always)]
                unsafe fn store(self, to: *mut f32) {
                    unsafe { $store(to, self) }
                }
                #[inline(always)]
                unsafe fn add_product(self, a: Self, b: Self) -> Self {
                    unsafe { $fma(a, b, self) }
                }
                #[inline(always)]
                unsafe fn add_rounded(self, a: Self, b: Self) -> Self {
                    unsafe { $as_floats($add($as_ints(self), $round($mul(a, b)))) }
                }
                #[inline(always)]
                unsafe fn add_integers(self, other: Self) -> Self {
                    unsafe { $as_floats($add($as_ints(self), $as_ints(other))) }
                }
                #[inline(always)]
                unsafe fn sub_integers(self, other: Self) -> Self {
                    unsafe { $as_floats($sub($as_ints(self), $as_ints(other))) }
                }
                #[inline(always)]
                unsafe fn high_halves(self) -> Self {
                    unsafe { $as_floats($shift::<16>($as_ints(self))) }
                }
                $(#[inline(always)] $own)*
            }
        };
    }

    vector! {
        __m512, 16, __m512i, _mm512_set1_ps, _mm512_loadu_ps, _mm512_storeu_ps, _mm512_fmadd_ps, _mm512_mul_ps,
        _mm512_cvtps_epi32, _mm512_add_epi32, _mm512_sub_epi32, _mm512_srai_epi32, _mm512_castps_si512, _mm512_castsi512_ps,
        unsafe fn load_first(from: *const f32, count: usize) -> Self {
            unsafe { _mm512_maskz_loadu_ps(((1u32 << count) - 1) as u16, from) }
        }
        unsafe fn store_first(self, to: *mut f32, count: usize) {
            unsafe { _mm512_mask_storeu_ps(to, ((1u32 << count) - 1) as u16, self) }
        }
        unsafe fn greatest(table: &[f32], indices: &[u32]) -> u32 {
            // Indices have a sign, so they count from the middle of their range.
            let (last, middle) = (table.len().saturating_sub(1) as u32, table.as_ptr().wrapping_add(1 << 31));
            assert!(!table.is_empty() || indices.is_empty());
            unsafe {
                let (zero, sign) = (_mm512_setzero_si512(), _mm512_set1_epi32(i32::MIN));
                let mut most = zero;
                for some in indices.chunks(Self::LANES) {
                    let there = ((1u32 << some.len()) - 1) as u16;
                    let some = _mm512_maskz_loadu_epi32(there, some.as_ptr().cast());
                    let some = _mm512_xor_si512(_mm512_min_epu32(some, _mm512_set1_epi32(last as i32)), sign);
                    let entries = _mm512_mask_i32gather_epi32::<4>(zero, there, some, middle.cast());
                    most = _mm512_max_epu32(most, _mm512_andnot_si512(sign, entries));
                }
                _mm512_reduce_max_epu32(most)
            }
        }
        unsafe fn keep(self, bits: u32) -> Self {
            unsafe { _mm512_maskz_mov_ps(bits as u16, self) }
        }
        unsafe fn positive_bits(self) -> u32 {
            unsafe { _mm512_cmp_ps_mask::<_CMP_NLE_UQ>(self, _mm512_setzero_ps()).into() }
        }
        unsafe fn gate(self, bits: u32, slope: Self) -> Self {
            unsafe { _mm512_mask_mul_ps(self, !bits as u16, self, slope) }
        }
    }

    vector! {
        __m256, 8, [__m256i; 2], _mm256_set1_ps, _mm256_loadu_ps, _mm256_storeu_ps, _mm256_fmadd_ps, _mm256_mul_ps,
        _mm256_cvtps_epi32, _mm256_add_epi32, _mm256_sub_epi32, _mm256_srai_epi32, _mm256_castps_si256, _mm256_castsi256_ps,
        unsafe fn load_first(from: *const f32, count: usize) -> Self {
            unsafe { _mm256_maskload_ps(from, _mm256_castps_si256(as_signs((1 << count) - 1))) }
        }
        unsafe fn store_first(self, to: *mut f32, count: usize) {
            unsafe { _mm256_maskstore_ps(to, _mm256_castps_si256(as_signs((1 << count) - 1)), self) }
        }
        unsafe fn keep(self, bits: u32) -> Self {
            unsafe { _mm256_blendv_ps(_mm256_setzero_ps(), self, as_signs(bits)) }
        }
        unsafe fn keep_from(self, bits: u32, first: usize) -> Self {
            unsafe {
                let own = _mm256_sllv_epi32(_mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128), _mm256_set1_epi32(first as i32));
                let dropped = _mm256_cmpeq_epi32(_mm256_and_si256(_mm256_set1_epi32(bits as i32), own), _mm256_setzero_si256());
                _mm256_andnot_ps(_mm256_castsi256_ps(dropped), self)
            }
        }
        unsafe fn positive_bits(self) -> u32 {
            unsafe { _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_NLE_UQ>(self, _mm256_setzero_ps())) as u32 }
        }
        unsafe fn gate(self, bits: u32, slope: Self) -> Self {
            unsafe { _mm256_blendv_ps(_mm256_mul_ps(self, slope), self, as_signs(bits)) }
        }
    }

    /// Puts each of eight bits in its lane's sign.
    #[inline(always)]
    unsafe fn as_signs(bits: u32) -> __m256 {
        unsafe {
            let to_sign = _mm256_setr_epi32(31, 30, 29, 28, 27, 26, 25, 24);
            _mm256_castsi256_ps(_mm256_sllv_epi32(_mm256_set1_epi32(bits as i32), to_sign))
        }
    }
}
