//! An agent's part in measuring the machines. All do it at the same time, so links are busy both ways as in an exchange.

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stratum_base::Room;
use stratum_cluster::net::{Client, Query};
use stratum_cluster::process::background;
use stratum_planner::{Disk, Hardware, available_memory_bytes, cores_taken_during, link_bytes_towards};

use crate::context::AgentContext;

/// Enough that the round trip between two requests hardly counts.
const FILLER_BYTES: u64 = 4 << 20;

/// How long round trips are timed, and the rest before each, in which idle cores fall asleep as they do in a run.
const ROUND_TRIPS_FOR: Duration = Duration::from_millis(300);
const REST: Duration = Duration::from_millis(10);

/// When a link is timed. A new connection is slow, and a plan is priced by the slowest link.
const MEASURED: Range<Duration> = Duration::from_millis(400)..Duration::from_millis(1400);

/// While a run uses the link too, it is timed over so many spells, one after another.
const SPELLS: u32 = 2;

/// This machine's hardware. If there are no neighbours or one fails, the planner's guesses for the link stand.
pub fn measure(context: &AgentContext, neighbours: &[SocketAddr]) -> io::Result<Hardware> {
    // The link comes first, as the rest takes each machine its own time, and a link is only as busy as its peers keep it.
    let link = time_link(&context.client, neighbours);
    let hardware = Hardware::probe(&context.store.0.root).map_err(io::Error::other)?.on(disk(context)?);
    let hardware = Hardware { rack: context.options.rack, ..hardware };
    Ok(link.and_then(|with_link| with_link(hardware)).unwrap_or(hardware))
}

/// What the machine has for the run, if it has no nodes.
pub fn room(context: &AgentContext) -> Option<(Room, u64)> {
    let disk = disk(context).ok()?;
    Some((
        Room { memory_bytes: available_memory_bytes(), disk_bytes: disk.free_bytes + disk.held_bytes },
        disk.free_bytes,
    ))
}

fn disk(context: &AgentContext) -> io::Result<Disk> {
    stratum_cluster::disk::measure(&context.dir, std::slice::from_ref(&context.dir))
}

/// Returns what adds its findings to the rest of the hardware.
fn time_link(
    client: &Client,
    neighbours: &[SocketAddr],
) -> Option<impl FnOnce(Hardware) -> Option<Hardware>> {
    let first = *neighbours.first()?;
    let (idle_cores, round_trips) =
        cores_taken_during(|| with_each(neighbours, |it| round_trip_seconds(client, it), || ()));
    let round_trip_seconds = round_trips.0.ok()?.iter().sum::<f64>() / neighbours.len() as f64;

    let started = Instant::now();
    let count_at = |moment| counted_at(moment, started, first);
    let (pulled, (before, (busy_cores, after))) = with_each(
        neighbours,
        |neighbour| pull(client, neighbour, started),
        || (count_at(MEASURED.start), cores_taken_during(|| count_at(MEASURED.end))),
    );
    let pulled = pulled.ok()?.iter().sum::<u64>() as f64 / (MEASURED.end - MEASURED.start).as_secs_f64();
    Some(move |hardware: Hardware| {
        let (rate, link_cores) = match before.zip(after) {
            // A run may be using the link too. So where the kernel counts its bytes, the rate is that of its slower way.
            Some(((before, start), (after, end))) => {
                let [received, sent] = [0, 1].map(|way| after[way].saturating_sub(before[way]));
                let link_cores = (busy_cores - idle_cores).clamp(0.0, hardware.cores.into());
                (received.min(sent) as f64 / (end - start).as_secs_f64(), link_cores)
            }
            // Over loopback the rest of the machine is the other agents.
            None => (pulled, 0.0),
        };
        // On a host that is busy with other work, the link's part is lost in the noise.
        let is_clear = before.is_none() || idle_cores < (2.0 * link_cores).max(1.0);
        let link_core_seconds_per_byte =
            if is_clear { link_cores / rate } else { hardware.link_core_seconds_per_byte };
        (rate > 0.0).then_some(Hardware {
            link_bytes_per_second: rate,
            round_trip_seconds,
            link_core_seconds_per_byte,
            ..hardware
        })
    })
}

/// The rate of a link that a run is using, in its slower way. Peers that dial late leave it idle, so each way's best spell counts.
pub fn link_rate(context: &Arc<AgentContext>, neighbours: &[SocketAddr]) -> Option<f64> {
    let (first, started) = (*neighbours.first()?, Instant::now());
    let count =
        |spell| counted_at(MEASURED.start + (MEASURED.end - MEASURED.start) * spell / SPELLS, started, first);
    // On a full link, the last of them may take seconds more to end.
    for &neighbour in neighbours {
        let context = context.clone();
        background("pull", move || pull(&context.client, neighbour, started));
    }
    let counts = Option::<Vec<_>>::from_iter((0..=SPELLS).map(count))?;
    let best = |way: usize| {
        let rate = |pair: &[([u64; 2], Duration)]| {
            pair[1].0[way].saturating_sub(pair[0].0[way]) as f64 / (pair[1].1 - pair[0].1).as_secs_f64()
        };
        // An agent that was held up takes two counts at once.
        counts.windows(2).filter(|pair| pair[1].1 - pair[0].1 > 10 * REST).map(rate).fold(0.0, f64::max)
    };
    Some(best(0).min(best(1))).filter(|&rate| rate > 0.0)
}

/// Waits for a `moment` after `started`, and reads the counters of the link towards `peer`.
fn counted_at(moment: Duration, started: Instant, peer: SocketAddr) -> Option<([u64; 2], Duration)> {
    std::thread::sleep(moment.saturating_sub(started.elapsed()));
    link_bytes_towards(peer).map(|bytes| (bytes, started.elapsed()))
}

/// Does `work` with all neighbours at once, and something else `meanwhile`.
fn with_each<T: Send, U>(
    neighbours: &[SocketAddr],
    work: impl Fn(SocketAddr) -> io::Result<T> + Sync,
    meanwhile: impl FnOnce() -> U,
) -> (io::Result<Vec<T>>, U) {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(neighbours.iter().map(|neighbour| scope.spawn(|| work(*neighbour))));
        let other = meanwhile();
        (threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect(), other)
    })
}

/// The bytes a second that come from `neighbours`. A rack's machines share their uplink unevenly, so only their sum tells.
pub fn inflow(client: &Client, neighbours: &[SocketAddr]) -> io::Result<f64> {
    // Many connections take a while to be made through one uplink that the first have filled.
    let started = Instant::now() + MEASURED.end;
    let received_at = |moment: Duration| {
        std::thread::sleep((started + moment).saturating_duration_since(Instant::now()));
        link_bytes_towards(*neighbours.first()?).map(|[received, _]| (received, Instant::now()))
    };
    let (pulled, counted) = with_each(
        neighbours,
        |neighbour| pull(client, neighbour, started),
        || received_at(MEASURED.start).zip(received_at(MEASURED.end)),
    );
    // A slow stream's chunks are too coarse for a second, so the kernel's count is better.
    let pulled = pulled?.iter().sum::<u64>() as f64 / (MEASURED.end - MEASURED.start).as_secs_f64();
    Ok(counted.map_or(pulled, |((before, start), (after, end))| {
        after.saturating_sub(before) as f64 / (end - start).as_secs_f64()
    }))
}

/// The mean of some, of which none has to connect.
fn round_trip_seconds(client: &Client, neighbour: SocketAddr) -> io::Result<f64> {
    let (started, mut times) = (Instant::now(), Vec::new());
    client.bytes(neighbour, &Query::Filler(0))?;
    while times.is_empty() || started.elapsed() < ROUND_TRIPS_FOR {
        std::thread::sleep(REST);
        let asked = Instant::now();
        client.bytes(neighbour, &Query::Filler(0))?;
        times.push(asked.elapsed().as_secs_f64());
    }
    Ok(times.iter().sum::<f64>() / times.len() as f64)
}

/// The bytes that a neighbour delivers within [`MEASURED`].
fn pull(client: &Client, neighbour: SocketAddr, started: Instant) -> io::Result<u64> {
    let mut meter = Meter { started, bytes: 0 };
    loop {
        match client.stream(neighbour, &Query::Filler(FILLER_BYTES), &mut meter) {
            _ if started.elapsed() >= MEASURED.end => return Ok(meter.bytes as u64),
            outcome => outcome?,
        }
    }
}

/// Counts the bytes that arrive within [`MEASURED`], and takes none after.
struct Meter {
    started: Instant,
    bytes: usize,
}

impl Write for Meter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if MEASURED.contains(&self.started.elapsed()) {
            self.bytes += bytes.len();
        }
        if self.started.elapsed() < MEASURED.end { Ok(bytes.len()) } else { Err(ErrorKind::TimedOut.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
