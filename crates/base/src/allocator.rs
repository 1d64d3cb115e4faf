//! The system's allocator, with a refusal in place of an abort for threads that have asked for that.
//!
//! Work such as planning allocates in too many places for each to be fallible, and an allocator must not unwind.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::Write;

use crate::Refused;

thread_local!(static REASON: Cell<&'static [&'static str]> = const { Cell::new(&[]) });

/// If this thread is denied memory from now on, the process ends as it would for [`Refused`], with these words.
pub fn refuse_on_failure(reason: &'static [&'static str]) {
    REASON.set(reason);
}

/// The allocator that heeds [`refuse_on_failure`].
pub struct Refusing;

#[inline]
fn granted(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        refuse();
    }
    block
}

/// It allocates nothing. Other threads that fail wait for the lock, so the reason is given once.
#[cold]
fn refuse() {
    if let reason @ [_, ..] = REASON.get() {
        let mut stderr = std::io::stderr().lock();
        let _ = ["error: "]
            .iter()
            .chain(reason)
            .chain(&["\n"])
            .try_for_each(|it| stderr.write_all(it.as_bytes()));
        std::process::exit(Refused::EXIT_CODE.into());
    }
}

// SAFETY: each call goes to the system's allocator, whose answer is returned unchanged or not at all.
unsafe impl GlobalAlloc for Refusing {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        granted(unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        granted(unsafe { System.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        granted(unsafe { System.realloc(block, layout, new_size) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}
