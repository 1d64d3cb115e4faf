//! Tells a cut link from a slow peer by asking the kernel.
//!
//! A peer's kernel acknowledges packets however busy, blocked or frozen its process is. So a link is silent only
//! when the network or the machine has failed, and no timeout has to guess how long an epoch may take.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};

use crate::brake::{Brake, Counts};
use crate::pacing;

/// A link that has got this much through is not stuck.
const HEADWAY_BYTES: u64 = 64 << 10;

/// A link that has something to send is held up if it has sent nothing for this long.
const PAUSE_MILLISECONDS: u32 = 250;

/// Only loss makes the kernel wait this long for an acknowledgement.
const BACKED_OFF_MICROSECONDS: u32 = 1_000_000;

/// A link that is merely congested waits this long only after four losses in a row.
const LONG_WAIT: Duration = Duration::from_secs(2);

/// A link that is held up for this long has lost more than the odd packet.
const TROUBLE: Duration = Duration::from_millis(900);

/// How long after its last trouble a link gets the host's own congestion control back.
const CALM: Duration = Duration::from_secs(20);

const PROBE_AGAIN: Duration = Duration::from_secs(1);

/// With packets no larger than this, TCP can slow down enough by itself.
const ORDINARY_PACKET_BYTES: u32 = 1500;

/// Checks on a [`Link`](crate::Link) from another thread, without keeping it open.
#[derive(Clone, Debug)]
pub struct Watch {
    socket: Weak<TcpStream>,
    /// Since when every look has found it held up, and how many bytes had been acknowledged by then.
    held_up: Option<(Instant, u64)>,
    /// When it was last in trouble, if it has had to give up BBR for that.
    unpaced: Option<Instant>,
    made: Instant,
    leaves_the_host: bool,
    brake: Brake,
    is_braked: bool,
}

impl Watch {
    pub(crate) fn new(socket: &Arc<TcpStream>) -> Self {
        Self {
            socket: Arc::downgrade(socket),
            held_up: None,
            unpaced: None,
            made: Instant::now(),
            leaves_the_host: pacing::leaves_the_host(socket),
            brake: Brake::default(),
            is_braked: false,
        }
    }

    /// Has the kernel probe an idle connection, so that an end that only waits also notices a cut.
    pub(crate) fn keep_probing(socket: &TcpStream) -> io::Result<()> {
        let probing = TcpKeepalive::new().with_time(Duration::from_secs(3)).with_interval(PROBE_AGAIN);
        SockRef::from(socket).set_tcp_keepalive(&probing.with_retries(120))
    }

    /// Closes the link, so that any thread in `send` or `recv` returns with an error.
    pub fn close(&self) {
        if let Some(socket) = self.socket.upgrade() {
            // This fails only if the connection is closed already.
            let _ = socket.shutdown(Shutdown::Both);
        }
    }

    /// How long the other machine has acknowledged nothing, if an acknowledgement is overdue, and else zero.
    ///
    /// One lost packet on an idle link can show as 3 seconds, so take no less than 5 as a cut.
    pub fn silent_for(&self) -> Duration {
        match self.info() {
            // A single probe may just be in flight.
            Some(info) if info.tcpi_retransmits > 0 || info.tcpi_probes > 1 => {
                Duration::from_millis(info.tcpi_last_ack_recv.into())
            }
            _ => Duration::ZERO,
        }
    }

    /// How long the link has made next to no headway, though it has bytes to send and the peer has room for them.
    /// It is zero unless the kernel is in for a long wait. Look at least once a second.
    ///
    /// After a short cut the kernel's estimates of a link can be so far off that it only trickles, for tens of
    /// seconds. It is never silent, and a new connection would do better.
    pub fn stuck_for(&mut self) -> Duration {
        let info = self.info().filter(is_held_up);
        self.held_up = info.map(|info| info.tcpi_bytes_acked).map(|bytes| {
            let ongoing = self.held_up.filter(|&(_, before)| bytes < before + HEADWAY_BYTES);
            ongoing.unwrap_or((Instant::now(), bytes))
        });
        self.held_up
            .filter(|_| info.as_ref().is_some_and(waits_long))
            .map_or(Duration::ZERO, |(since, _)| since.elapsed())
    }

    /// Whether [`stuck_for`](Self::stuck_for) last found it held up for a second or so, however short the kernel's wait.
    pub fn is_in_trouble(&self) -> bool {
        self.held_up.is_some_and(|(since, _)| since.elapsed() >= TROUBLE)
    }

    /// Whether data has come within the last second, and the link is in no trouble itself.
    pub fn is_flowing(&self) -> bool {
        !self.is_in_trouble() && self.info().is_some_and(|info| info.tcpi_last_data_recv < 1000)
    }

    /// Whether [`relieve`](Self::relieve) has lately found many of its large packets lost, while others arrived.
    pub fn is_crowded(&self) -> bool {
        self.brake.has_seen_crowding()
    }

    /// For a link that carries little: after a loss it tries again at the pace of its round trips.
    pub fn insist(&self) {
        self.socket.upgrade().inspect(|socket| pacing::insist(socket));
    }

    /// Keeps a link that is in trouble off BBR until it has been calm for a while. One that may lose packets is
    /// probed more often, and slowed if it loses many large ones. Call it after each look.
    ///
    /// BBR takes a cut for a very slow network, and does not yield on a crowded one.
    pub fn relieve(&mut self) {
        let Some(socket) = self.socket.upgrade() else { return };
        if self.is_in_trouble() {
            self.unpaced = (self.unpaced.is_some() || pacing::go_without(&socket)).then(Instant::now);
        } else if self.unpaced.take_if(|troubled| troubled.elapsed() >= CALM).is_some() {
            let _ = pacing::suit_to_the_network(&socket);
        }
        let Some(info) = tcp_info(&socket).filter(|_| self.leaves_the_host) else { return };
        let has_large_packets = info.tcpi_pmtu > ORDINARY_PACKET_BYTES;
        // Three probes in a row are easily lost. This brings the first forward, or sends one more now.
        if has_large_packets || info.tcpi_probes > 0 || info.tcpi_total_retrans > info.tcpi_dsack_dups {
            let _ = SockRef::from(&*socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AGAIN));
        }
        if has_large_packets {
            self.apply_brake(&socket, &info);
        }
    }

    fn apply_brake(&mut self, socket: &TcpStream, info: &libc::tcp_info) {
        let packet_bytes = f64::from(info.tcpi_pmtu);
        let limit = self.brake.look(Counts {
            seconds: self.made.elapsed().as_secs_f64(),
            arrived: info.tcpi_bytes_acked as f64 / packet_bytes,
            // Less those that turned out to have been only late.
            lost: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
            queue_seconds: f64::from(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt)) / 1e6,
        });
        if std::mem::replace(&mut self.is_braked, limit.is_some()) || self.is_braked {
            pacing::limit(socket, limit.map(|packets| packets * packet_bytes));
            pacing::bear_with(socket, self.is_braked && info.tcpi_unacked > 0);
        }
    }

    fn info(&self) -> Option<libc::tcp_info> {
        tcp_info(&*self.socket.upgrade()?)
    }
}

/// A bare connection to a listener that has yet to answer. It waits in the kernel's queue, and can be watched there.
#[derive(Debug)]
pub struct Tripwire(Arc<TcpStream>);

impl Tripwire {
    /// Fails unless the other machine's kernel takes the connection in time, as it does however busy the process is.
    pub fn lay(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let socket = TcpStream::connect_timeout(&address, timeout)?;
        Watch::keep_probing(&socket)?;
        Ok(Self(Arc::new(socket)))
    }

    /// A handle that shows silence if the way there is cut later on.
    pub fn watch(&self) -> Watch {
        Watch::new(&self.0)
    }
}

fn is_held_up(info: &libc::tcp_info) -> bool {
    let could_send =
        (info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0) && info.tcpi_snd_wnd >= info.tcpi_snd_mss;
    let is_backed_off = info.tcpi_retransmits > 0 || info.tcpi_rto >= BACKED_OFF_MICROSECONDS;
    could_send && (is_backed_off || info.tcpi_last_data_sent >= PAUSE_MILLISECONDS)
}

fn waits_long(info: &libc::tcp_info) -> bool {
    let waited = Duration::from_millis(info.tcpi_last_data_sent.max(info.tcpi_last_ack_recv).into());
    waited.max(Duration::from_micros(info.tcpi_rto.into())) >= LONG_WAIT
}

fn tcp_info(socket: &TcpStream) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is plain integers, for which zeros are valid, and the kernel writes at most `length` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) == 0)
            .then_some(info)
    }
}
