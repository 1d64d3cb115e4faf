//! Measures the machine that this process runs on, in a few hundredths of a second.
//!
//! Each rate is the best of many short trials, which other work disturbs least.

use std::fs::File;
use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity};
use stratum_base::{BadInput, topology};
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

/// No trial begins after this. Without vector instructions, all of the cores' trials would take most of a minute.
const TRYING: Duration = Duration::from_secs(2);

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
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let allowed = sched_getaffinity(None).context("asking which processors may be used")?;
        let allowed = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it));
        Ok(Self {
            cores,
            memory_bytes: offered(available_memory_bytes()),
            disk_bytes: offered(free_bytes),
            disk: None,
            rack: None,
            uplink_bytes_per_second: None,
            core_flops: core_flops()? * share_of_a_core(Path::new(topology::PROCESSORS), allowed, cores),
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

/// What each of so many busy `threads` gets of a core, on the `allowed` processors. Two hardware threads of one core share
/// its multipliers, which one thread of a dense product fills by itself.
fn share_of_a_core(processors: &Path, allowed: impl Iterator<Item = usize>, threads: u32) -> f64 {
    (topology::cores(processors, allowed) as f64 / f64::from(threads)).min(1.0)
}

/// The part of what is free that a plan may use.
pub(crate) fn offered(bytes: u64) -> u64 {
    (bytes as f64 * OFFERED_SHARE) as u64
}

/// What the kernel could give us now, within what a container's or a scheduler's cgroup has left.
pub fn available_memory_bytes() -> u64 {
    let memory = RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram());
    let system = System::new_with_specifics(memory);
    system.available_memory().min(crate::cgroup::free_bytes().unwrap_or(u64::MAX))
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

fn least_seconds(trials: usize, mut work: impl FnMut()) -> f64 {
    let began = Instant::now();
    let timed = |_| {
        let start = Instant::now();
        stratum_base::progress::bounded(&mut work);
        start.elapsed().as_secs_f64()
    };
    (0..trials).take_while(|&at| at == 0 || began.elapsed() < TRYING).map(timed).fold(f64::INFINITY, f64::min)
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

#[test]
fn slow_trials_are_cut_short() {
    let mut made = 0;
    let seconds = least_seconds(100, || {
        made += 1;
        std::thread::sleep(TRYING);
    });
    assert_eq!((made, seconds >= TRYING.as_secs_f64()), (1, true));
}

#[test]
fn steal_is_a_share_of_the_time_worked() {
    assert_eq!(steal("cpu  60 5 25 900 7 1 9 20 0 0\ncpu0 1 2 3 4 5 6 7 8"), Some(0.2));
    assert_eq!([steal("cpu 0 0 0 0 0 0 0 0"), steal("cpu 1 2 3 4\ncpu0 1 2 3 4")], [Some(0.0), None]);
}

#[test]
fn hardware_threads_of_one_core_count_as_that_core() -> Result<()> {
    let processors = tempfile::tempdir()?;
    for (number, siblings) in ["0,2\n", "1,3\n", "0,2\n", "1,3\n"].into_iter().enumerate() {
        let topology = processors.path().join(format!("cpu{number}/topology"));
        std::fs::create_dir_all(&topology)?;
        std::fs::write(topology.join("thread_siblings_list"), siblings)?;
    }
    let share = |allowed, threads| share_of_a_core(processors.path(), allowed, threads);
    assert_eq!([share(0..4, 4), share(0..2, 2)], [0.5, 1.0]);
    assert_eq!(share(0..4, 2), 1.0, "a quota of two leaves each thread a core");
    assert_eq!(share(4..8, 4), 1.0, "the topology is hidden");
    Ok(())
}
