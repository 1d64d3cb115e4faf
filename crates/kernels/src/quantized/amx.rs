//! Intel's Advanced Matrix Extensions, which take most of an 8-bit product's integer sums where a processor has them.
//!
//! Its plain twin is the loop that a [`Multiplier`](super::multiplier::Multiplier) runs for whatever does not fill its registers.

use std::mem::MaybeUninit;
use std::sync::{LazyLock, OnceLock};

use super::product::{Line, PANEL};
use crate::isa::Isa;
use crate::random::Stream;

/// The left rows that it multiplies at once.
pub(super) const ROWS: usize = 32;

/// It takes a multiple of this many lines of a panel.
pub(super) const LINES: usize = 16;

/// The integer sums of [`ROWS`] rows and a panel.
#[repr(align(64))]
pub(super) struct Sums([Line; ROWS]);

/// A panel of [`LINES`] lines, turned so that each column's words are side by side.
#[repr(align(64))]
pub(super) struct Turned(pub [[u32; LINES]; PANEL]);

/// Proof that this process may use AMX, and that the integer kernels run with VNNI.
#[derive(Clone, Copy, Debug)]
pub(super) struct Amx(());

/// The matrix registers, while a thread uses them. Released, they cost a signal or a switch of threads nothing.
pub(super) struct Registers(());

/// With a smaller matrix, VNNI is as fast: see journal/products-at-the-limit.md.
const LEAST_ENTRIES: usize = 128 * 128;

static CHOSEN: OnceLock<Option<Amx>> = OnceLock::new();

/// Whether it gives a plain loop's sums, if any product has asked for it. Other runs do not wake it only for this.
pub(crate) fn amx_is_sound() -> bool {
    CHOSEN.get().copied().flatten().is_none_or(Amx::is_sound)
}

impl Amx {
    /// For a matrix of weights of so many `entries`. None if `STRATUM_ISA` names a lesser set, `avx512` included.
    pub fn chosen(entries: usize) -> Option<Self> {
        let choose = || match std::env::var("STRATUM_ISA").as_deref() {
            Ok("avx512") => None,
            _ => Self::beside(Isa::chosen()),
        };
        if entries >= LEAST_ENTRIES { *CHOSEN.get_or_init(choose) } else { None }
    }

    /// Multiplies some columns of a panel by all of them.
    fn is_sound(self) -> bool {
        static KNOWN: LazyLock<(Vec<Line>, Vec<Line>)> = LazyLock::new(|| {
            let line = |k: usize| std::array::from_fn(|c| Stream::new(k as u64).bits(c as u32));
            let lines: Vec<Line> = (0..LINES).map(line).collect();
            let dot = |r: usize, c: usize| {
                let bytes = lines
                    .iter()
                    .flat_map(|line| line[r].to_ne_bytes().into_iter().zip(line[c].to_ne_bytes()));
                bytes.map(|(a, b)| i32::from(a as i8) * i32::from(b)).sum::<i32>() as u32
            };
            let sums = (0..ROWS).map(|r| std::array::from_fn(|c| dot(r, c))).collect();
            (lines, sums)
        });
        let ((lines, due), registers) = (&*KNOWN, self.registers());
        let (mut turned, mut sums) = (Turned([[0; LINES]; PANEL]), MaybeUninit::uninit());
        registers.turn(&mut turned, lines.first_chunk().expect("there are that many"));
        registers.multiply(&mut sums, turned.0.as_flattened(), LINES, lines) == due
    }

    /// Asks the system for the use of it beside `isa`.
    pub fn beside(isa: Isa) -> Option<Self> {
        (isa == Isa::Avx512 && instructions::are_granted()).then_some(Self(()))
    }

    /// A thread holds one at a time.
    pub fn registers(self) -> Registers {
        // SAFETY: they were granted.
        unsafe { instructions::configure() };
        Registers(())
    }
}

impl Registers {
    /// Multiplies [`ROWS`] rows of signed bytes, which are `row_step` words apart, by a panel's unsigned ones.
    #[inline(always)]
    pub fn multiply<'s>(
        &self,
        sums: &'s mut MaybeUninit<Sums>,
        left: &[u32],
        row_step: usize,
        lines: &[Line],
    ) -> &'s [Line] {
        assert!(lines.len().is_multiple_of(LINES) && (ROWS - 1) * row_step + lines.len() <= left.len());
        // SAFETY: the registers are configured, and the shapes were checked. It writes every sum.
        unsafe {
            instructions::multiply(sums.as_mut_ptr(), left, row_step, lines);
            &sums.assume_init_ref().0
        }
    }

    /// Makes left rows of a panel's columns.
    pub fn turn(&self, turned: &mut Turned, lines: &[Line; LINES]) {
        // SAFETY: AMX is used only beside AVX-512.
        unsafe { instructions::turn(turned, lines) }
    }
}

impl Drop for Registers {
    fn drop(&mut self) {
        // SAFETY: they were granted.
        unsafe { instructions::release() }
    }
}

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod instructions {
    use std::arch::asm;
    use std::arch::x86_64::*;

    use super::{LINES, Line, PANEL, Sums, Turned};

    /// Linux refuses if it is older than 5.16, or if some thread's stack for signals has no room for the registers.
    pub fn are_granted() -> bool {
        const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
        const XFEATURE_XTILEDATA: libc::c_long = 18;
        const AMX_TILE_AND_INT8: u32 = 3 << 24;
        // SAFETY: a processor with AVX-512 has that leaf, and the call takes no memory.
        unsafe {
            is_x86_feature_detected!("avx512vnni")
                && __cpuid_count(7, 0).edx & AMX_TILE_AND_INT8 == AMX_TILE_AND_INT8
                && libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA) == 0
        }
    }

    /// Makes each of the eight registers 16 rows of 64 bytes.
    pub unsafe fn configure() {
        static SHAPES: [u8; 64] = {
            let (mut bytes, mut register) = ([0; 64], 0);
            bytes[0] = 1;
            while register < 8 {
                (bytes[16 + 2 * register], bytes[48 + register]) = (64, 16);
                register += 1;
            }
            bytes
        };
        unsafe { asm!("ldtilecfg [{}]", in(reg) &SHAPES, options(nostack, preserves_flags)) }
    }

    pub unsafe fn release() {
        unsafe { asm!("tilerelease", options(nostack, preserves_flags)) }
    }

    /// Registers 0 to 3 hold a square of 32 sums, 4 and 5 the left rows, and 6 and 7 the right columns. The compiler
    /// uses none of them, so they last from one statement to the next.
    #[inline(always)]
    pub unsafe fn multiply(sums: *mut Sums, left: &[u32], row_step: usize, lines: &[Line]) {
        for column in [0, PANEL / 2] {
            unsafe {
                asm!("tilezero tmm0", "tilezero tmm1", "tilezero tmm2", "tilezero tmm3", options(nostack));
                for k in (0..lines.len()).step_by(LINES) {
                    asm!(
                        "tileloadd tmm4, [{upper} + 4 * {row_step}]",
                        "tileloadd tmm6, [{right} + {line}]",
                        "tdpbsud tmm0, tmm4, tmm6",
                        "tileloadd tmm7, [{right} + {line} + 64]",
                        "tdpbsud tmm1, tmm4, tmm7",
                        "tileloadd tmm5, [{lower} + 4 * {row_step}]",
                        "tdpbsud tmm2, tmm5, tmm6",
                        "tdpbsud tmm3, tmm5, tmm7",
                        upper = in(reg) left.as_ptr().add(k),
                        lower = in(reg) left.as_ptr().add(16 * row_step + k),
                        row_step = in(reg) row_step,
                        right = in(reg) lines.as_ptr().add(k).cast::<u32>().add(column),
                        line = in(reg) size_of::<Line>(),
                        options(nostack),
                    );
                }
                asm!(
                    "tilestored [{sums} + {line}], tmm0",
                    "tilestored [{sums} + {line} + 64], tmm1",
                    "tilestored [{sums} + {line} + {lower}], tmm2",
                    "tilestored [{sums} + {line} + {lower} + 64], tmm3",
                    sums = in(reg) sums.cast::<u32>().add(column),
                    line = in(reg) size_of::<Line>(),
                    lower = const 16 * size_of::<Line>(),
                    options(nostack),
                );
            }
        }
    }

    /// Four perfect shuffles transpose a square of 16.
    #[target_feature(enable = "avx512f")]
    pub unsafe fn turn(turned: &mut Turned, lines: &[Line; LINES]) {
        let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        let halves = [low, _mm512_add_epi32(low, _mm512_set1_epi32(8))];
        for (rows, first) in turned.0.chunks_exact_mut(LINES).zip((0..).step_by(LINES)) {
            let mut square = [low; LINES];
            for (row, line) in square.iter_mut().zip(lines) {
                *row = unsafe { _mm512_loadu_si512(line[first..][..LINES].as_ptr().cast()) };
            }
            for _ in 0..4 {
                let old = square;
                for (at, row) in square.iter_mut().enumerate() {
                    *row = _mm512_permutex2var_epi32(old[at / 2], halves[at % 2], old[at / 2 + LINES / 2]);
                }
            }
            for (row, words) in rows.iter_mut().zip(square) {
                unsafe { _mm512_storeu_si512(row.as_mut_ptr().cast(), words) };
            }
        }
    }
}

/// Elsewhere they are never granted, so nothing else is called.
#[cfg(not(all(target_arch = "x86_64", target_os = "linux")))]
mod instructions {
    use super::{LINES, Line, Sums, Turned};

    pub fn are_granted() -> bool {
        false
    }
    pub unsafe fn configure() {}
    pub unsafe fn release() {}
    pub unsafe fn multiply(_: *mut Sums, _: &[u32], _: usize, _: &[Line]) {}
    pub unsafe fn turn(_: &mut Turned, _: &[Line; LINES]) {}
}

#[test]
fn where_there_is_one_it_is_sound() {
    assert!(Amx::beside(Isa::chosen()).is_none_or(Amx::is_sound));
}
