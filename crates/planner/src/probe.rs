//! Measures the machine that this process runs on, in a few hundredths of a second.
//!
//! Each rate is the best of many short trials, which other work disturbs least.

use std::fs::File;
use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use stratum_base::BadInput;
use stratum_kernels::{Pages, dense};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use crate::pool::pool;
use crate::resources::Hardware;

/// Taken for a link until someone measures or states it: 10 Gbit/s.
const ASSUMED_LINK_BYTES_PER_SECOND: f64 = 1.25e9;

/// The same for a round trip, and for the processor time of a kernel's own TCP.
const ASSUMED_ROUND_TRIP_SECONDS: f64 = 0.3e-3;
const ASSUMED_LINK_CORE_SECONDS_PER_BYTE: f64 = 0.2e-9;

/// The share of free memory and disk offered to a plan. The rest is for agents, etcd and logs.
const OFFERED_SHARE: f64 = 0.9;

/// A short write lands in the disk's caches, which a spill of many gigabytes outlasts.
const SUSTAINED_SHARE: f64 = 0.5;

const CORES_TRIED: usize = 8;

impl Hardware {
    /// Measures this machine, with the disk that holds `folder` or its nearest existing parent.
    ///
    /// A link takes two machines to measure, so its figures are guesses for the caller to replace.
    pub fn probe(folder: &Path) -> Result<Self> {
        let folder = folder.ancestors().find(|parent| parent.is_dir()).unwrap_or(Path::new("."));
        let measuring = || format!("measuring the disk of {}", folder.display());
        let free_bytes = free_disk_bytes(folder).with_context(measuring)?;
        let trial = tempfile::tempfile_in(folder)
            .map_err(|error| BadInput(format!("cannot write to {}: {error}", folder.display())))?;
        Ok(Self {
            cores: std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32),
            memory_bytes: offered(available_memory_bytes()),
            disk_bytes: offered(free_bytes),
            disk: None,
            rack: None,
            uplink_bytes_per_second: None,
            core_flops: core_flops()?,
            steal: std::fs::read_to_string("/proc/stat").ok().and_then(|it| steal(&it)).unwrap_or(0.0),
            disk_bytes_per_second: disk_bytes_per_second(&trial).with_context(measuring)?,
            link_bytes_per_second: ASSUMED_LINK_BYTES_PER_SECOND,
            round_trip_seconds: ASSUMED_ROUND_TRIP_SECONDS,
            link_core_seconds_per_byte: ASSUMED_LINK_CORE_SECONDS_PER_BYTE,
        })
    }
}

/// [`Hardware::steal`] since the machine started, by the kernel's counts. A trial would be too short to meet any.
fn steal(stat: &str) -> Option<f64> {
    let ticks = Vec::from_iter(stat.split_whitespace().skip(1).map_while(|it| it.parse::<f64>().ok()));
    let &[user, nice, system, _idle, _waiting, hard, soft, stolen] = ticks.first_chunk()?;
    Some(stolen / (user + nice + system + hard + soft).max(stolen).max(1.0))
}

/// The part of what is free that a plan may use.
pub(crate) fn offered(bytes: u64) -> u64 {
    (bytes as f64 * OFFERED_SHARE) as u64
}

/// What the kernel could give us now, within a scheduler's cgroup limit if there is one.
pub fn available_memory_bytes() -> u64 {
    let memory = RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram());
    let system = System::new_with_specifics(memory);
    system.available_memory().min(own_cgroup_limit_bytes().unwrap_or(u64::MAX))
}

pub(crate) fn own_cgroup_limit_bytes() -> Option<u64> {
    cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &std::fs::read_to_string("/proc/self/cgroup").ok()?)
}

/// What the disk that holds `folder` has free.
pub fn free_disk_bytes(folder: &Path) -> std::io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// How many cores the rest of this machine keeps busy during `work`: the kernel, tunnels and other processes.
pub fn cores_taken_during<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let own_seconds = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let mut system = System::new();
    system.refresh_cpu_usage();
    let (began, own_before) = (Instant::now(), own_seconds());
    let outcome = work();
    system.refresh_cpu_usage();
    let busy = f64::from(system.global_cpu_usage()) / 100.0 * system.cpus().len() as f64;
    (busy - (own_seconds() - own_before) / began.elapsed().as_secs_f64(), outcome)
}

/// The bytes that have been received and sent on the interface that leads to `peer`, unless that is loopback.
pub fn link_bytes_towards(peer: SocketAddr) -> Option<[u64; 2]> {
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    // Connecting sends nothing. It only chooses the route.
    let socket = UdpSocket::bind((any, 0)).ok()?;
    let own = socket.connect(peer).and_then(|()| socket.local_addr()).ok()?.ip();
    let interface = if_addrs::get_if_addrs().ok()?.into_iter().find(|it| it.ip() == own)?;
    // A further address may have a label, as in `eth0:1`.
    let name = interface.name.split(':').next()?;
    let is_loopback = own == peer.ip() || name == "lo";
    // In a network namespace, /sys may show the host's interface of the same name.
    let counters = std::fs::read_to_string("/proc/net/dev").ok().filter(|_| !is_loopback)?;
    let line = counters.lines().find_map(|line| line.trim_start().strip_prefix(name)?.strip_prefix(':'))?;
    let column = |at| line.split_whitespace().nth(at)?.parse().ok();
    Some([column(0)?, column(8)?])
}

/// The least limit from our own cgroup up. A container's is at the root, but Slurm's is on the job's group.
fn cgroup_limit_bytes(mount: &Path, membership: &str) -> Option<u64> {
    let limit_files =
        membership.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
            ("", group) => Some((mount.to_owned(), group, "memory.max")),
            ("memory", group) => Some((mount.join("memory"), group, "memory.limit_in_bytes")),
            _ => None,
        });
    let files = limit_files.flat_map(|(root, group, name)| {
        Path::new(group).ancestors().map(move |group| root.join(group).join(name))
    });
    files.filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

fn least_seconds(trials: usize, mut work: impl FnMut()) -> f64 {
    let timed = |_| {
        let start = Instant::now();
        stratum_base::progress::bounded(&mut work);
        start.elapsed().as_secs_f64()
    };
    (0..trials).map(timed).fold(f64::INFINITY, f64::min)
}

/// Several threads try, since any one may be sharing its core's hardware with other work.
fn core_flops() -> Result<f64> {
    const SIDE: usize = 256;
    let seconds = pool(CORES_TRIED)?.broadcast(|thread| {
        let (mut input, mut output) = (Pages::new(SIDE * SIDE)?, Pages::new(SIDE * SIDE)?);
        input.fill(0.5);
        // They stop one by one, so that the last ones have the machine to themselves.
        let product = || _ = dense::product(black_box(&mut output), &input, &input, SIDE);
        Ok(stratum_base::progress::watched(|| least_seconds(16 * (thread.index() + 1) + 32, product)))
    });
    let seconds = seconds.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(2.0 * SIDE.pow(3) as f64 / seconds.into_iter().fold(f64::INFINITY, f64::min))
}

/// Rounded to a power of two, so that noise seldom makes one job's plan differ from run to run.
fn disk_bytes_per_second(file: &File) -> std::io::Result<f64> {
    let block = vec![0xa5; 4 << 20];
    let mut outcome = Ok(());
    let seconds = least_seconds(3, || {
        if outcome.is_ok() {
            outcome = file.write_all_at(&block, 0).and_then(|()| file.sync_data());
        }
    });
    outcome.map(|()| (SUSTAINED_SHARE * block.len() as f64 / seconds).log2().round().exp2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_on_any_enclosing_cgroup_counts() -> Result<()> {
        let mount = tempfile::tempdir()?;
        let limits = [
            ("slurm/job_7/memory.max", "4000\n"),
            ("slurm/job_7/step_0/memory.max", "max\n"),
            ("memory/job_8/memory.limit_in_bytes", "3000\n"),
        ];
        for (name, text) in limits {
            let file = mount.path().join(name);
            std::fs::create_dir_all(file.parent().unwrap())?;
            std::fs::write(file, text)?;
        }
        assert_eq!(cgroup_limit_bytes(mount.path(), "0::/slurm/job_7/step_0\n"), Some(4000));
        assert_eq!(cgroup_limit_bytes(mount.path(), "5:cpu:/\n4:memory:/job_8/task\n"), Some(3000));
        assert_eq!(cgroup_limit_bytes(mount.path(), "0::/user\n"), None);
        Ok(())
    }
}

#[test]
fn steal_is_a_share_of_the_time_worked() {
    assert_eq!(steal("cpu  60 5 25 900 7 1 9 20 0 0\ncpu0 1 2 3 4 5 6 7 8"), Some(0.2));
    assert_eq!([steal("cpu 0 0 0 0 0 0 0 0"), steal("cpu 1 2 3 4\ncpu0 1 2 3 4")], [Some(0.0), None]);
}
