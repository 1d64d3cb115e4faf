//! Sixteen 32-bit integers side by side, on any processor. [`packing`](crate::packing) is written in these.

/// How many there are. It is part of the format on the wire, and so the same for every set of instructions.
pub const LANES: usize = 16;

/// One word for each lane.
pub(crate) type Words = [u32; LANES];

/// One signed byte for each lane.
pub(crate) type Bytes = [i8; LANES];

/// A 16-bit integer for each lane.
pub(crate) type Shorts = [i16; LANES];

/// The lanes in registers. A shift by 32 or more gives zero.
///
/// # Safety
/// Methods may be called only inside a [`Kernel`](crate::isa::Kernel) whose vector has this type for its lanes.
pub(crate) trait Lanes: Copy {
    /// A choice of lanes. If it is a vector, only each lane's top bit counts.
    type Mask: Copy;

    unsafe fn splat(x: u32) -> Self;
    unsafe fn load(from: &Words) -> Self;
    unsafe fn words(self) -> Words;
    unsafe fn widen(from: &Bytes) -> Self;
    /// A bit for each of the `bytes` that is not `from`.
    unsafe fn differing(bytes: &Bytes, from: i8) -> u16;
    /// Each lane as the nearest signed byte.
    unsafe fn narrow(self) -> Bytes;
    /// The same for two vectors at once.
    #[inline(always)]
    unsafe fn narrow_pair([first, second]: [Self; 2]) -> [Bytes; 2] {
        unsafe { [first.narrow(), second.narrow()] }
    }
    /// Widening and narrowing for 16-bit integers.
    unsafe fn widen_i16(from: &Shorts) -> Self;
    unsafe fn narrow_i16(self) -> Shorts;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn mul(self, other: Self) -> Self;
    unsafe fn sub(self, other: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    unsafe fn or(self, other: Self) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn shl(self, bits: Self) -> Self;
    unsafe fn shr(self, bits: Self) -> Self;
    /// Shifts right by less than 32, keeping the sign.
    unsafe fn sar(self, bits: Self) -> Self;
    /// The lesser, as unsigned numbers.
    unsafe fn lesser(self, other: Self) -> Self;
    /// The integer that is nearest to each float32, ties to even, or the least one if that is out of range.
    unsafe fn to_integers(self) -> Self;
    /// `self + a * b` in float32, rounded once.
    unsafe fn add_product(self, a: Self, b: Self) -> Self;
    /// The sum of the floats, by adding the upper half to the lower until one is left.
    unsafe fn float_total(self) -> f32;
    /// The lanes of both in turn: those of their lower halves, and then those of the upper.
    unsafe fn interleave(self, other: Self) -> [Self; 2];
    /// All ones where the top bit is set.
    unsafe fn signs(self) -> Self;
    /// The lanes that are at least `other`'s, as unsigned numbers.
    unsafe fn at_least(self, other: Self) -> Self::Mask;
    unsafe fn mask(bits: u16) -> Self::Mask;
    unsafe fn bits(mask: Self::Mask) -> u16;
    unsafe fn select(mask: Self::Mask, chosen: Self, others: Self) -> Self;
    /// Writes the chosen lanes side by side. What follows them is unspecified.
    unsafe fn compress(self, mask: u16, to: &mut Words);
    /// Deals the first words out to the chosen lanes. The others are zero.
    unsafe fn expand(from: &Words, mask: u16) -> Self;
    /// The lanes whose top bit is set.
    #[inline(always)]
    unsafe fn negative(self) -> Self::Mask {
        unsafe { self.at_least(Self::splat(1 << 31)) }
    }
    /// The lanes that are greater than `other`'s, as signed numbers.
    unsafe fn exceeds(self, other: Self) -> Self::Mask;
    /// The lanes that are zero.
    unsafe fn zeros(self) -> Self::Mask;
    /// How many lanes are chosen.
    #[inline(always)]
    unsafe fn count(mask: Self::Mask) -> usize {
        unsafe { Self::bits(mask) }.count_ones() as usize
    }
    /// [`Lanes::bits`] and [`Lanes::mask`] for two vectors at once.
    #[inline(always)]
    unsafe fn bits_of_pair([first, second]: [Self::Mask; 2]) -> u32 {
        unsafe { u32::from(Self::bits(first)) | u32::from(Self::bits(second)) << LANES }
    }
    #[inline(always)]
    unsafe fn pair_of_masks(bits: u32) -> [Self::Mask; 2] {
        unsafe { [Self::mask(bits as u16), Self::mask((bits >> LANES) as u16)] }
    }
    /// [`Lanes::compress`] by a mask that is at hand.
    #[inline(always)]
    unsafe fn compress_by(self, mask: Self::Mask, to: &mut Words) {
        unsafe { self.compress(Self::bits(mask), to) }
    }
    /// Deals the first words out to the chosen lanes. The others stay.
    #[inline(always)]
    unsafe fn refill(self, mask: Self::Mask, from: &Words) -> Self {
        unsafe { Self::select(mask, Self::expand(from, Self::bits(mask)), self) }
    }
    /// Shifts all lanes alike.
    #[inline(always)]
    unsafe fn shl_by(self, bits: u32) -> Self {
        unsafe { self.shl(Self::splat(bits)) }
    }
    #[inline(always)]
    unsafe fn shr_by(self, bits: u32) -> Self {
        unsafe { self.shr(Self::splat(bits)) }
    }
    /// The same lanes, of which the compiler then knows nothing. It takes no instruction. A compiler that knows a shift's
    /// range makes three of it, and one that sees a sum's terms may add them up long before it is sure to be needed.
    #[inline(always)]
    unsafe fn opaque(self) -> Self {
        self
    }
    /// The greater of each pair, as unsigned numbers.
    unsafe fn greater(self, other: Self) -> Self;
    /// The lesser and the greater of each pair, as signed numbers.
    unsafe fn lesser_signed(self, other: Self) -> Self;
    unsafe fn greater_signed(self, other: Self) -> Self;
    /// The greatest lane, as an unsigned number.
    unsafe fn greatest(self) -> u32;
    /// What `work` gives, if it keeps the lanes apart. Where they take two registers it runs once for each, with the other
    /// left out by the compiler, so that twice as many running sums fit.
    #[inline(always)]
    unsafe fn by_register<const N: usize>(work: impl Fn() -> [Self; N]) -> [Self; N] {
        work()
    }
    /// Each signed integer as the bits of a float.
    unsafe fn to_floats(self) -> Self;
    unsafe fn add_floats(self, other: Self) -> Self;
    unsafe fn mul_floats(self, other: Self) -> Self;
    /// The lanes whose floats are positive or NaN.
    unsafe fn positive(self) -> Self::Mask;
    /// Reads the chosen lanes alone. The others are zero.
    unsafe fn load_some(from: *const u32, mask: Self::Mask) -> Self;
    /// Writes the chosen lanes alone.
    unsafe fn store_some(self, to: *mut u32, mask: Self::Mask);
    /// Writes a whole cache line, past the caches. Nothing may use it before [`Lanes::end_streams`].
    unsafe fn stream(self, to: *mut u32);
    unsafe fn end_streams();
}

/// Defines methods that are always inlined, and whose bodies may use the processor's instructions.
macro_rules! methods {
    ($(fn $name:ident($($arguments:tt)*) $(-> $result:ty)? $body:block)*) => {
        $(#[inline(always)]
        #[allow(unused_unsafe)]
        unsafe fn $name($($arguments)*) $(-> $result)? {
            unsafe { $body }
        })*
    };
}

#[inline(always)]
fn each(lane: impl FnMut(usize) -> u32) -> Words {
    std::array::from_fn(lane)
}

/// How many lanes before this one are chosen.
#[inline(always)]
const fn rank(mask: u32, lane: usize) -> usize {
    (mask & ((1 << lane) - 1)).count_ones() as usize
}

impl Lanes for Words {
    type Mask = u16;

    methods! {
        fn splat(x: u32) -> Self { [x; LANES] }
        fn load(from: &Words) -> Self { *from }
        fn words(self) -> Words { self }
        fn widen(from: &Bytes) -> Self { each(|i| from[i] as u32) }
        fn differing(bytes: &Bytes, from: i8) -> u16 { (0..LANES).map(|i| u16::from(bytes[i] != from) << i).sum() }
        fn widen_i16(from: &Shorts) -> Self { each(|i| from[i] as u32) }
        fn narrow_i16(self) -> Shorts { self.map(|x| (x as i32).clamp(-32_768, 32_767) as i16) }
        fn narrow(self) -> Bytes { self.map(|x| (x as i32).clamp(-128, 127) as i8) }
        fn add(self, other: Self) -> Self { each(|i| self[i].wrapping_add(other[i])) }
        fn mul(self, other: Self) -> Self { each(|i| self[i].wrapping_mul(other[i])) }
        fn sub(self, other: Self) -> Self { each(|i| self[i].wrapping_sub(other[i])) }
        fn and(self, other: Self) -> Self { each(|i| self[i] & other[i]) }
        fn or(self, other: Self) -> Self { each(|i| self[i] | other[i]) }
        fn xor(self, other: Self) -> Self { each(|i| self[i] ^ other[i]) }
        fn shl(self, bits: Self) -> Self { each(|i| self[i].unbounded_shl(bits[i])) }
        fn shr(self, bits: Self) -> Self { each(|i| self[i].unbounded_shr(bits[i])) }
        fn sar(self, bits: Self) -> Self { each(|i| (self[i] as i32 >> bits[i]) as u32) }
        fn lesser(self, other: Self) -> Self { each(|i| self[i].min(other[i])) }
        fn to_integers(self) -> Self {
            let fits = |x: f32| x.abs() < (1u32 << 31) as f32;
            self.map(f32::from_bits).map(|x| if fits(x) { crate::neighbours::round(x) } else { i32::MIN } as u32)
        }
        fn add_product(self, a: Self, b: Self) -> Self {
            each(|i| f32::from_bits(a[i]).mul_add(f32::from_bits(b[i]), f32::from_bits(self[i])).to_bits())
        }
        fn float_total(self) -> f32 {
            let mut floats = self.map(f32::from_bits);
            for half in [8, 4, 2, 1] {
                (0..half).for_each(|i| floats[i] += floats[i + half]);
            }
            floats[0]
        }
        fn interleave(self, other: Self) -> [Self; 2] { [0, 8].map(|half| each(|i| [self, other][i % 2][half + i / 2])) }
        fn signs(self) -> Self { each(|i| (self[i] as i32 >> 31) as u32) }
        fn at_least(self, other: Self) -> u16 { (0..LANES).map(|i| u16::from(self[i] >= other[i]) << i).sum() }
        fn exceeds(self, other: Self) -> u16 { (0..LANES).map(|i| u16::from(self[i] as i32 > other[i] as i32) << i).sum() }
        fn zeros(self) -> u16 { !self.at_least([1; LANES]) }
        fn mask(bits: u16) -> u16 { bits }
        fn bits(mask: u16) -> u16 { mask }
        fn select(mask: u16, chosen: Self, others: Self) -> Self {
            each(|i| if mask >> i & 1 == 1 { chosen[i] } else { others[i] })
        }
        fn compress(self, mask: u16, to: &mut Words) { (0..LANES).for_each(|i| to[rank(mask.into(), i)] = self[i]) }
        fn expand(from: &Words, mask: u16) -> Self { each(|i| from[rank(mask.into(), i)] * u32::from(mask >> i & 1)) }
        fn greater(self, other: Self) -> Self { each(|i| self[i].max(other[i])) }
        fn lesser_signed(self, other: Self) -> Self { each(|i| (self[i] as i32).min(other[i] as i32) as u32) }
        fn greater_signed(self, other: Self) -> Self { each(|i| (self[i] as i32).max(other[i] as i32) as u32) }
        fn greatest(self) -> u32 { self.into_iter().fold(0, u32::max) }
        fn to_floats(self) -> Self { self.map(|x| (x as i32 as f32).to_bits()) }
        fn add_floats(self, other: Self) -> Self { each(|i| (f32::from_bits(self[i]) + f32::from_bits(other[i])).to_bits()) }
        fn mul_floats(self, other: Self) -> Self { each(|i| (f32::from_bits(self[i]) * f32::from_bits(other[i])).to_bits()) }
        fn positive(self) -> u16 { crate::signs::plain_bits(&self.map(f32::from_bits)) as u16 }
        fn load_some(from: *const u32, mask: u16) -> Self { each(|i| if mask >> i & 1 == 1 { from.add(i).read() } else { 0 }) }
        fn store_some(self, to: *mut u32, mask: u16) {
            (0..LANES).filter(|i| mask >> i & 1 == 1).for_each(|i| to.add(i).write(self[i]))
        }
        fn stream(self, to: *mut u32) { to.cast::<Words>().write(self) }
        fn end_streams() {}
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{Bytes, Lanes, Shorts, Words, rank};

    macro_rules! opaque {
        ($name:ident, $type:ty, $feature:literal, $class:ident) => {
            #[inline]
            #[target_feature(enable = $feature)]
            fn $name(mut register: $type) -> $type {
                // SAFETY: it is only a comment.
                unsafe {
                    std::arch::asm!("/* {0} */", inout($class) register, options(pure, nomem, nostack, preserves_flags))
                };
                register
            }
        };
    }
    opaque!(opaque_whole, __m512i, "avx512f", zmm_reg);
    opaque!(opaque_half, __m256i, "avx2", ymm_reg);

    impl Lanes for __m512i {
        type Mask = u16;

        methods! {
            fn splat(x: u32) -> Self { _mm512_set1_epi32(x as i32) }
            fn load(from: &Words) -> Self { _mm512_loadu_si512(from.as_ptr().cast()) }
            fn words(self) -> Words { transmute::<Self, Words>(self) }
            fn widen(from: &Bytes) -> Self { _mm512_cvtepi8_epi32(_mm_loadu_si128(from.as_ptr().cast())) }
            fn differing(bytes: &Bytes, from: i8) -> u16 { <[__m256i; 2]>::differing(bytes, from) }
            fn widen_i16(from: &Shorts) -> Self { _mm512_cvtepi16_epi32(_mm256_loadu_si256(from.as_ptr().cast())) }
            fn narrow_i16(self) -> Shorts { transmute::<__m256i, Shorts>(_mm512_cvtsepi32_epi16(self)) }
            fn narrow(self) -> Bytes { transmute::<__m128i, Bytes>(_mm512_cvtsepi32_epi8(self)) }
            fn add(self, other: Self) -> Self { _mm512_add_epi32(self, other) }
            fn mul(self, other: Self) -> Self { _mm512_mullo_epi32(self, other) }
            fn sub(self, other: Self) -> Self { _mm512_sub_epi32(self, other) }
            fn and(self, other: Self) -> Self { _mm512_and_si512(self, other) }
            fn or(self, other: Self) -> Self { _mm512_or_si512(self, other) }
            fn xor(self, other: Self) -> Self { _mm512_xor_si512(self, other) }
            fn shl(self, bits: Self) -> Self { _mm512_sllv_epi32(self, bits) }
            fn shr(self, bits: Self) -> Self { _mm512_srlv_epi32(self, bits) }
            fn sar(self, bits: Self) -> Self { _mm512_srav_epi32(self, bits) }
            fn lesser(self, other: Self) -> Self { _mm512_min_epu32(self, other) }
            fn to_integers(self) -> Self { _mm512_cvtps_epi32(_mm512_castsi512_ps(self)) }
            fn add_product(self, a: Self, b: Self) -> Self {
                let [sum, a, b] = transmute::<[Self; 3], [__m512; 3]>([self, a, b]);
                _mm512_castps_si512(_mm512_fmadd_ps(a, b, sum))
            }
            fn float_total(self) -> f32 { transmute::<Self, [__m256i; 2]>(self).float_total() }
            fn interleave(self, other: Self) -> [Self; 2] {
                let low = Self::load(&[0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
                [_mm512_permutex2var_epi32(self, low, other), _mm512_permutex2var_epi32(self, low.add(Self::splat(8)), other)]
            }
            fn signs(self) -> Self { _mm512_srai_epi32::<31>(self) }
            fn at_least(self, other: Self) -> u16 { _mm512_cmpge_epu32_mask(self, other) }
            fn exceeds(self, other: Self) -> u16 { _mm512_cmpgt_epi32_mask(self, other) }
            fn zeros(self) -> u16 { _mm512_testn_epi32_mask(self, self) }
            fn refill(self, mask: u16, from: &Words) -> Self { _mm512_mask_expand_epi32(self, mask, Self::load(from)) }
            fn shl_by(self, bits: u32) -> Self { self.shl(Self::splat(bits).opaque()) }
            fn shr_by(self, bits: u32) -> Self { self.shr(Self::splat(bits).opaque()) }
            fn opaque(self) -> Self { opaque_whole(self) }
            fn mask(bits: u16) -> u16 { bits }
            fn bits(mask: u16) -> u16 { mask }
            fn select(mask: u16, chosen: Self, others: Self) -> Self { _mm512_mask_blend_epi32(mask, others, chosen) }
            // The form that writes to memory itself is very slow on some processors.
            fn compress(self, mask: u16, to: &mut Words) { *to = _mm512_mask_compress_epi32(self, mask, self).words() }
            fn expand(from: &Words, mask: u16) -> Self { _mm512_maskz_expand_epi32(mask, Self::load(from)) }
            fn greater(self, other: Self) -> Self { _mm512_max_epu32(self, other) }
            fn lesser_signed(self, other: Self) -> Self { _mm512_min_epi32(self, other) }
            fn greater_signed(self, other: Self) -> Self { _mm512_max_epi32(self, other) }
            fn greatest(self) -> u32 { _mm512_reduce_max_epu32(self) }
            fn to_floats(self) -> Self { _mm512_castps_si512(_mm512_cvtepi32_ps(self)) }
            fn add_floats(self, other: Self) -> Self {
                _mm512_castps_si512(_mm512_add_ps(_mm512_castsi512_ps(self), _mm512_castsi512_ps(other)))
            }
            fn mul_floats(self, other: Self) -> Self {
                _mm512_castps_si512(_mm512_mul_ps(_mm512_castsi512_ps(self), _mm512_castsi512_ps(other)))
            }
            fn positive(self) -> u16 { _mm512_cmp_ps_mask::<_CMP_NLE_UQ>(_mm512_castsi512_ps(self), _mm512_setzero_ps()) }
            fn load_some(from: *const u32, mask: u16) -> Self { _mm512_maskz_loadu_epi32(mask, from.cast()) }
            fn store_some(self, to: *mut u32, mask: u16) { _mm512_mask_storeu_epi32(to.cast(), mask, self) }
            fn stream(self, to: *mut u32) { _mm512_stream_si512(to.cast(), self) }
            fn end_streams() { _mm_sfence() }
        }
    }

    /// For each choice among eight lanes, where compressing takes each lane from, and where expanding does.
    /// A lane that gets nothing is negative.
    static ORDERS: [[[u8; 8]; 256]; 2] = {
        let (mut orders, mut at) = ([[[u8::MAX; 8]; 256]; 2], 0);
        while at < 256 * 8 {
            let (mask, lane) = (at / 8, at % 8);
            orders[0][mask][rank(mask as u32, lane)] = lane as u8;
            if mask >> lane & 1 == 1 {
                orders[1][mask][lane] = rank(mask as u32, lane) as u8;
            }
            at += 1;
        }
        orders
    };

    /// The bits of each half of a mask, which are under 256.
    type Choices = [usize; 2];

    #[inline(always)]
    unsafe fn orders(way: usize, [low, high]: Choices) -> [__m256i; 2] {
        let [low, high] = [ORDERS[way][low % 256].as_ptr().cast(), ORDERS[way][high % 256].as_ptr().cast()];
        unsafe { [_mm256_cvtepi8_epi32(_mm_loadl_epi64(low)), _mm256_cvtepi8_epi32(_mm_loadl_epi64(high))] }
    }

    #[inline(always)]
    fn choices(bits: u16) -> Choices {
        [usize::from(bits) % 256, usize::from(bits) / 256]
    }

    #[inline(always)]
    unsafe fn choices_of([low, high]: [__m256i; 2]) -> Choices {
        unsafe {
            [
                _mm256_movemask_ps(_mm256_castsi256_ps(low)) as u32 as usize,
                _mm256_movemask_ps(_mm256_castsi256_ps(high)) as u32 as usize,
            ]
        }
    }

    #[inline(always)]
    unsafe fn compress_halves(halves: [__m256i; 2], choices: Choices, to: &mut Words) {
        unsafe {
            let (orders, first) = (orders(0, choices), to.as_mut_ptr());
            _mm256_storeu_si256(first.cast(), _mm256_permutevar8x32_epi32(halves[0], orders[0]));
            let second = first.add(choices[0].count_ones() as usize);
            _mm256_storeu_si256(second.cast(), _mm256_permutevar8x32_epi32(halves[1], orders[1]));
        }
    }

    /// Deals the first words out to the chosen lanes. The others get any, and are negative in the second result.
    #[inline(always)]
    unsafe fn expand_halves(from: &Words, choices: Choices) -> [[__m256i; 2]; 2] {
        unsafe {
            let (orders, first) = (orders(1, choices).opaque(), from.as_ptr());
            let second = first.add(choices[0].count_ones() as usize);
            let low = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(first.cast()), orders[0]);
            [[low, _mm256_permutevar8x32_epi32(_mm256_loadu_si256(second.cast()), orders[1])], orders]
        }
    }

    macro_rules! halves {
        ($instruction:expr, $($lanes:expr),*) => { [$instruction($($lanes[0]),*), $instruction($($lanes[1]),*)] };
    }

    impl Lanes for [__m256i; 2] {
        type Mask = Self;

        #[inline(always)]
        unsafe fn by_register<const N: usize>(work: impl Fn() -> [Self; N]) -> [Self; N] {
            let (mut results, highs) = (work(), work());
            for (result, [_, high]) in results.iter_mut().zip(highs) {
                result[1] = high;
            }
            results
        }

        methods! {
            fn splat(x: u32) -> Self { [_mm256_set1_epi32(x as i32); 2] }
            fn load(from: &Words) -> Self { from.as_ptr().cast::<Self>().read_unaligned() }
            fn words(self) -> Words { transmute::<Self, Words>(self) }
            fn widen(from: &Bytes) -> Self {
                let eights = halves!(_mm_loadl_epi64, [from.as_ptr().cast(), from.as_ptr().add(8).cast()]);
                halves!(_mm256_cvtepi8_epi32, eights)
            }
            fn differing(bytes: &Bytes, from: i8) -> u16 {
                !_mm_movemask_epi8(_mm_cmpeq_epi8(_mm_loadu_si128(bytes.as_ptr().cast()), _mm_set1_epi8(from))) as u16
            }
            fn widen_i16(from: &Shorts) -> Self {
                let eights = halves!(_mm_loadu_si128, [from.as_ptr().cast(), from.as_ptr().add(8).cast()]);
                halves!(_mm256_cvtepi16_epi32, eights)
            }
            fn narrow_i16(self) -> Shorts {
                let shorts = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(self[0], self[1]));
                transmute::<__m256i, Shorts>(shorts)
            }
            fn narrow(self) -> Bytes {
                let shorts = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(self[0], self[1]));
                let bytes = _mm_packs_epi16(_mm256_castsi256_si128(shorts), _mm256_extracti128_si256::<1>(shorts));
                transmute::<__m128i, Bytes>(bytes)
            }
            fn add(self, other: Self) -> Self { halves!(_mm256_add_epi32, self, other) }
            fn mul(self, other: Self) -> Self { halves!(_mm256_mullo_epi32, self, other) }
            fn sub(self, other: Self) -> Self { halves!(_mm256_sub_epi32, self, other) }
            fn and(self, other: Self) -> Self { halves!(_mm256_and_si256, self, other) }
            fn or(self, other: Self) -> Self { halves!(_mm256_or_si256, self, other) }
            fn xor(self, other: Self) -> Self { halves!(_mm256_xor_si256, self, other) }
            fn shl(self, bits: Self) -> Self { halves!(_mm256_sllv_epi32, self, bits) }
            fn shr(self, bits: Self) -> Self { halves!(_mm256_srlv_epi32, self, bits) }
            fn sar(self, bits: Self) -> Self { halves!(_mm256_srav_epi32, self, bits) }
            fn lesser(self, other: Self) -> Self { halves!(_mm256_min_epu32, self, other) }
            fn to_integers(self) -> Self { halves!(_mm256_cvtps_epi32, transmute::<Self, [__m256; 2]>(self)) }
            fn add_product(self, a: Self, b: Self) -> Self {
                let [sum, a, b] = transmute::<[Self; 3], [[__m256; 2]; 3]>([self, a, b]);
                transmute::<[__m256; 2], Self>(halves!(_mm256_fmadd_ps, a, b, sum))
            }
            fn float_total(self) -> f32 {
                let [low, high] = transmute::<Self, [__m256; 2]>(self);
                let eight = _mm256_add_ps(low, high);
                let four = _mm_add_ps(_mm256_castps256_ps128(eight), _mm256_extractf128_ps::<1>(eight));
                let two = _mm_add_ps(four, _mm_movehl_ps(four, four));
                _mm_cvtss_f32(_mm_add_ss(two, _mm_movehdup_ps(two)))
            }
            fn interleave(self, other: Self) -> [Self; 2] {
                let (low, high) = (halves!(_mm256_unpacklo_epi32, self, other), halves!(_mm256_unpackhi_epi32, self, other));
                let first = halves!(_mm256_permute2x128_si256::<0x20>, low, high);
                let second = halves!(_mm256_permute2x128_si256::<0x31>, low, high);
                [[first[0], second[0]], [first[1], second[1]]]
            }
            fn signs(self) -> Self { halves!(_mm256_srai_epi32::<31>, self) }
            fn at_least(self, other: Self) -> Self {
                let most = halves!(_mm256_max_epu32, self, other);
                halves!(_mm256_cmpeq_epi32, most, self)
            }
            fn negative(self) -> Self { self }
            fn exceeds(self, other: Self) -> Self { halves!(_mm256_cmpgt_epi32, self, other) }
            fn zeros(self) -> Self { halves!(_mm256_cmpeq_epi32, self, Self::splat(0)) }
            fn mask(bits: u16) -> Self { Self::pair_of_masks(bits.into())[0] }
            fn pair_of_masks(bits: u32) -> [Self; 2] {
                let (bits, to_top) = (Self::splat(bits), Self::load(&std::array::from_fn(|lane| 31 - lane as u32)));
                [bits.shl(to_top), bits.shl(to_top.sub(Self::splat(16)))]
            }
            fn bits(mask: Self) -> u16 {
                let [low, high] = choices_of(mask);
                (low | high << 8) as u16
            }
            fn count(mask: Self) -> usize {
                let [low, high] = choices_of(mask);
                low.count_ones() as usize + high.count_ones() as usize
            }
            fn narrow_pair([[a, b], [c, d]]: [Self; 2]) -> [Bytes; 2] {
                let bytes = _mm256_packs_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d));
                let order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
                transmute::<__m256i, [Bytes; 2]>(_mm256_permutevar8x32_epi32(opaque_half(bytes), order))
            }
            fn bits_of_pair(masks: [Self; 2]) -> u32 {
                _mm256_movemask_epi8(transmute::<[Bytes; 2], __m256i>(Self::narrow_pair(masks))) as u32
            }
            fn shl_by(self, bits: u32) -> Self { halves!(_mm256_sll_epi32, self, [_mm_cvtsi32_si128(bits as i32); 2]) }
            fn shr_by(self, bits: u32) -> Self { halves!(_mm256_srl_epi32, self, [_mm_cvtsi32_si128(bits as i32); 2]) }
            fn opaque(self) -> Self { halves!(opaque_half, self) }
            fn select(mask: Self, chosen: Self, others: Self) -> Self {
                let [others, chosen, mask] = transmute::<[Self; 3], [[__m256; 2]; 3]>([others, chosen, mask]);
                transmute::<[__m256; 2], Self>(halves!(_mm256_blendv_ps, others, chosen, mask))
            }
            fn compress(self, mask: u16, to: &mut Words) { compress_halves(self, choices(mask), to) }
            fn compress_by(self, mask: Self, to: &mut Words) { compress_halves(self, choices_of(mask), to) }
            fn expand(from: &Words, mask: u16) -> Self {
                let [dealt, others] = expand_halves(from, choices(mask));
                Self::select(others, Self::splat(0), dealt)
            }
            fn refill(self, mask: Self, from: &Words) -> Self {
                Self::select(mask, expand_halves(from, choices_of(mask))[0], self)
            }
            fn greater(self, other: Self) -> Self { halves!(_mm256_max_epu32, self, other) }
            fn lesser_signed(self, other: Self) -> Self { halves!(_mm256_min_epi32, self, other) }
            fn greater_signed(self, other: Self) -> Self { halves!(_mm256_max_epi32, self, other) }
            fn greatest(self) -> u32 {
                let eight = _mm256_max_epu32(self[0], self[1]);
                let four = _mm_max_epu32(_mm256_castsi256_si128(eight), _mm256_extracti128_si256::<1>(eight));
                let two = _mm_max_epu32(four, _mm_unpackhi_epi64(four, four));
                _mm_cvtsi128_si32(_mm_max_epu32(two, _mm_srli_epi64::<32>(two))) as u32
            }
            fn to_floats(self) -> Self { transmute::<[__m256; 2], Self>(halves!(_mm256_cvtepi32_ps, self)) }
            fn add_floats(self, other: Self) -> Self {
                let [a, b] = transmute::<[Self; 2], [[__m256; 2]; 2]>([self, other]);
                transmute::<[__m256; 2], Self>(halves!(_mm256_add_ps, a, b))
            }
            fn mul_floats(self, other: Self) -> Self {
                let [a, b] = transmute::<[Self; 2], [[__m256; 2]; 2]>([self, other]);
                transmute::<[__m256; 2], Self>(halves!(_mm256_mul_ps, a, b))
            }
            fn positive(self) -> Self {
                let [x, zero] = transmute::<[Self; 2], [[__m256; 2]; 2]>([self, Self::splat(0)]);
                transmute::<[__m256; 2], Self>(halves!(_mm256_cmp_ps::<_CMP_NLE_UQ>, x, zero))
            }
            fn load_some(from: *const u32, mask: Self) -> Self {
                halves!(_mm256_maskload_epi32, [from.cast(), from.wrapping_add(8).cast()], mask)
            }
            fn store_some(self, to: *mut u32, mask: Self) {
                _mm256_maskstore_epi32(to.cast(), mask[0], self[0]);
                _mm256_maskstore_epi32(to.wrapping_add(8).cast(), mask[1], self[1]);
            }
            fn stream(self, to: *mut u32) {
                _mm256_stream_si256(to.cast(), self[0]);
                _mm256_stream_si256(to.add(8).cast(), self[1]);
            }
            fn end_streams() { _mm_sfence() }
        }
    }
}
