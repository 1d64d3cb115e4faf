//! How a machine's processors lie, as the kernel tells it. A *processor* is a hardware thread.

use std::collections::BTreeSet;
use std::path::Path;

/// The kernel's folder of processors.
pub const PROCESSORS: &str = "/sys/devices/system/cpu";

/// How many cores the processors of these `numbers` are on. One whose place is hidden has a core to itself.
pub fn cores(processors: &Path, numbers: impl Iterator<Item = usize>) -> usize {
    let core_of = |number: usize| {
        let siblings = processors.join(format!("cpu{number}/topology/thread_siblings_list"));
        std::fs::read_to_string(siblings).unwrap_or(number.to_string())
    };
    BTreeSet::from_iter(numbers.map(core_of)).len()
}

/// The NUMA node of one processor, unless that is hidden.
pub fn numa_node(processors: &Path, number: usize) -> Option<usize> {
    let mut entries = std::fs::read_dir(processors.join(format!("cpu{number}"))).ok()?;
    entries.find_map(|entry| entry.ok()?.file_name().to_str()?.strip_prefix("node")?.parse().ok())
}
