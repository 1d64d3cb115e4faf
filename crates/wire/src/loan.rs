//! Lets another process of this machine copy bytes straight out of this one's memory.
//!
//! That is one copy, which any number of threads can share. A socket takes two, into pages that the kernel first
//! clears, and has one thread at each end.

use std::io;

use bytemuck::{Pod, Zeroable};

/// Where some bytes lie in a process. It must leave them there until it hears that they have been read.
///
/// A reader cannot tell whether it did, or is even alive. So what was read counts only once the lender has said so.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Loan {
    process: usize,
    address: usize,
    bytes: usize,
}

impl Loan {
    /// A loan of this process's `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        let address = bytes.as_ptr().expose_provenance();
        Self { process: std::process::id() as usize, address, bytes: bytes.len() }
    }

    /// Fills `into` with the bytes from `offset` on. Some hosts forbid it, with Yama or seccomp.
    pub fn read_at(&self, offset: usize, into: &mut [u8]) -> io::Result<()> {
        if offset + into.len() > self.bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let ours = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
        let start = std::ptr::without_provenance_mut(self.address.wrapping_add(offset));
        let theirs = libc::iovec { iov_base: start, ..ours };
        // SAFETY: the kernel writes only within `into`, and checks the other process's addresses itself.
        match unsafe { libc::process_vm_readv(self.process as libc::pid_t, &ours, 1, &theirs, 1, 0) } {
            ..0 => Err(io::Error::last_os_error()),
            read if read as usize == into.len() => Ok(()),
            _ => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}

#[test]
fn only_what_is_lent_and_still_mapped_can_be_read() -> io::Result<()> {
    let (bytes, mut found) = ([1, 2, 3, 4, 5], [0; 2]);
    let loan = Loan::of(&bytes[..4]);
    loan.read_at(2, &mut found)?;
    assert_eq!(found, [3, 4]);
    assert!(loan.read_at(3, &mut found).is_err());
    assert!(Loan { address: 8, ..loan }.read_at(0, &mut found).is_err());
    Ok(())
}
