//! The memory that an import may not pass, held against what the kernel counts.

use stratum_base::peak_resident_bytes;

use super::LEAST_CAP_BYTES;
use crate::Options;

/// For the small buffers that nobody announces, and for the kernel's counts, which lag by some pages a core.
const SLACK_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Cap {
    pub bytes: u64,
}

impl Cap {
    pub fn of(options: &Options) -> Option<Self> {
        options.is_memory_a_cap.then_some(Self { bytes: options.memory_bytes.max(LEAST_CAP_BYTES) })
    }

    pub fn is_kept(self) -> bool {
        peak_resident_bytes().unwrap_or(0) <= self.bytes
    }

    /// Whether it would still be kept with so much more than the process holds now.
    pub fn has_room_for(self, more_bytes: u64) -> bool {
        self.is_kept() && resident_bytes().unwrap_or(0) + more_bytes + SLACK_BYTES <= self.bytes
    }
}

/// Has glibc return each large block once it is freed, which costs time. What it kept would count as taken.
pub(super) fn keep_no_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers and may be called at any time.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
}

fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
