//! Copies that go past the caches, for bytes that will seldom be read.

use crate::Isa;

/// A shorter copy is not worth the wait for its stores.
const LEAST_BYTES: usize = 4096;

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct Line([u8; 64]);

/// Does what `to.copy_from_slice(from)` does, and leaves the caches as they were. Where `to` is not in them, it is about
/// twice as fast.
pub fn copy(from: &[u8], to: &mut [u8]) {
    copy_with(Isa::chosen(), from, to);
}

/// Waits for this thread's stores that went past the caches.
pub(crate) fn end() {
    // SAFETY: every such processor has it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_sfence()
    }
}

fn copy_with(isa: Isa, from: &[u8], to: &mut [u8]) {
    if isa == Isa::Portable || to.len() < LEAST_BYTES {
        return to.copy_from_slice(from);
    }
    assert_eq!(from.len(), to.len());
    let (head, lines, tail) = bytemuck::pod_align_to_mut::<u8, Line>(to);
    let (first, rest) = from.split_at(head.len());
    let (middle, last) = rest.as_chunks();
    head.copy_from_slice(first);
    tail.copy_from_slice(last);
    // SAFETY: the processor has the set that was chosen.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        if isa == Isa::Avx512 { x86::with_avx512(middle, lines) } else { x86::with_avx2(middle, lines) }
    }
    #[cfg(not(target_arch = "x86_64"))]
    lines.iter_mut().zip(middle).for_each(|(line, &bytes)| line.0 = bytes);
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::Line;

    #[target_feature(enable = "avx512f")]
    pub fn with_avx512(from: &[[u8; 64]], to: &mut [Line]) {
        for (bytes, line) in from.iter().zip(to) {
            // SAFETY: both have 64 bytes, and a line is aligned.
            unsafe { _mm512_stream_si512((&raw mut *line).cast(), _mm512_loadu_si512(bytes.as_ptr().cast())) }
        }
        _mm_sfence();
    }

    #[target_feature(enable = "avx2")]
    pub fn with_avx2(from: &[[u8; 64]], to: &mut [Line]) {
        for (bytes, line) in from.iter().zip(to) {
            let (from, to) = (bytes.as_ptr().cast::<__m256i>(), (&raw mut *line).cast::<__m256i>());
            // SAFETY: likewise.
            (0..2).for_each(|half| unsafe {
                _mm256_stream_si256(to.add(half), _mm256_loadu_si256(from.add(half)))
            });
        }
        _mm_sfence();
    }
}

#[test]
fn a_copy_is_the_plain_one_at_any_alignment() {
    let bytes = Vec::from_iter((0..3 * LEAST_BYTES).map(|at| (at % 251) as u8 + 1));
    for (isa, skipped) in Isa::all().flat_map(|isa| (0..=64).map(move |skipped| (isa, skipped))) {
        for length in [0, 63, LEAST_BYTES, LEAST_BYTES + 1, 2 * LEAST_BYTES + 63] {
            let [mut found, mut due] = [(); 2].map(|()| vec![0; bytes.len()]);
            copy_with(isa, &bytes[7..][..length], &mut found[skipped..][..length]);
            due[skipped..][..length].copy_from_slice(&bytes[7..][..length]);
            assert!(found == due, "{isa:?} {skipped} {length}");
        }
    }
}
