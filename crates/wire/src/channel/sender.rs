//! The sending end of one direction: it keeps what is not yet acknowledged, and judges the heartbeats.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use socket2::SockRef;
use stratum_base::timeouts::{HANDSHAKE, HEARTBEAT, RECONNECT, RESTING_HEARTBEAT};

use super::ring::Ring;
use super::{BUSY, Blocked, JUMBO_BYTES, Mark};
use crate::Incoming;
use crate::connection::{Connection, Interest};
use crate::connector::stop_timing;

/// With less room than this in the window, a write is not worth its system calls.
const LEAST_ROOM_BYTES: usize = 32 << 10;

/// No socket tells when an acknowledgement frees the window, so it is looked at again. A round trip frees all of it,
/// and it is looked at this often in each, but no sooner than [`WINDOW_CHECK`].
const CHECKS_A_ROUND_TRIP: u32 = 16;
const WINDOW_CHECK: Duration = Duration::from_micros(500);

/// Offsets count bytes from the start of the stream.
pub(crate) struct Sender {
    current: Option<Current>,
    /// The offset up to which bytes have been taken from the caller.
    pub taken: u64,
    /// The last bytes before `taken`, which may have to be sent again. It never outgrows the window.
    unacknowledged: Ring,
    window_bytes: usize,
    /// When a heartbeat last showed that the stream is sound, or else when the peer was first dialled.
    heard: Instant,
    peer: Peer,
    /// Whether fewer heartbeats are due while all that was sent has been read.
    pub rests: bool,
    /// How long after a heartbeat its silence begins, as the next ones are left out.
    pub grace: Duration,
    /// The last that the peer has said.
    pub mark: Mark,
    /// When this end last said one, and the offset up to which bytes were under way then, until those have arrived.
    owed: Option<(Instant, u64)>,
}

/// What is known of the other process.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Peer {
    /// It has yet to be dialled, and so owes no sign of life.
    Undialled,
    Present,
    /// Its connection was reset. Either it has died or a firewall did that, and the next dial will tell.
    Reset,
    HungUp,
}

/// The connection in use.
struct Current {
    connection: Connection,
    /// When it was opened, and later when it was accepted.
    since: Instant,
    /// The offset up to which it has been given bytes.
    written: u64,
    /// Whether a heartbeat has come. Until then the receiver may still turn it away, so it is given no bytes.
    is_accepted: bool,
    fell_silent: bool,
    heartbeat: Incoming,
    /// What that carries.
    payload: Vec<u8>,
    /// When the last one came.
    beat_at: Instant,
    /// The greatest offset that a heartbeat has named.
    read: u64,
    /// What had been taken by the last heartbeat, and so should have arrived by the next.
    due: u64,
}

impl Current {
    /// Whether it has yet to give its socket some of the bytes before `offset`.
    fn is_behind(&self, offset: u64) -> bool {
        self.written < offset || self.connection.has_unsent()
    }
}

impl Sender {
    pub fn new(window_bytes: usize) -> Self {
        Self {
            current: None,
            taken: 0,
            unacknowledged: Ring::new(window_bytes),
            window_bytes,
            heard: Instant::now(),
            peer: Peer::Undialled,
            rests: false,
            grace: Duration::ZERO,
            mark: Mark::default(),
            owed: None,
        }
    }

    pub fn widen(&mut self, more_bytes: usize) {
        self.window_bytes += more_bytes;
        self.unacknowledged.grow(self.window_bytes);
    }

    pub fn is_accepted(&self) -> bool {
        self.current.as_ref().is_some_and(|current| current.is_accepted)
    }

    pub fn has_hung_up(&self) -> bool {
        self.peer == Peer::HungUp
    }

    pub fn silent_for(&self) -> Duration {
        if matches!(self.peer, Peer::Undialled | Peer::HungUp) {
            Duration::ZERO
        } else {
            self.heard.elapsed()
        }
    }

    /// Notes the bytes that are under way. Those that wait for room at the receiver are not.
    pub fn note_owed(&mut self) {
        // What is left is sent when the socket has room.
        let _ = self.flush();
        let accepted = self.current.as_ref().filter(|current| current.is_accepted);
        let in_flight = accepted.map_or(usize::MAX, |it| it.connection.bytes_in_flight());
        let waiting = self.bytes_at_risk().saturating_sub(in_flight);
        self.owed = Some((Instant::now(), self.taken.saturating_sub(waiting as u64)));
    }

    /// Whether those have yet to arrive.
    pub fn owes(&mut self) -> bool {
        let (arrived, has_hung_up) =
            (self.taken.saturating_sub(self.bytes_at_risk() as u64), self.has_hung_up());
        let read = self.current.as_ref().map_or(0, |current| current.read);
        self.owed.take_if(|&mut (_, offset)| has_hung_up || arrived.max(read) >= offset);
        self.owed.is_some()
    }

    /// Takes in that a dial begins.
    pub fn begin(&mut self) {
        if self.peer == Peer::Undialled {
            (self.peer, self.heard) = (Peer::Present, Instant::now());
        }
    }

    /// Once it does, it does until it gets one. Old heartbeats may come through long before the data moves again.
    pub fn needs_a_connection(&mut self) -> bool {
        let Some(current) = &mut self.current else { return !self.has_hung_up() };
        // The kernel still times one that is not yet accepted, and another would only burden a peer that is busy.
        let patience = if current.is_accepted { RECONNECT } else { HANDSHAKE };
        current.fell_silent |= self.heard.max(current.since).elapsed() >= patience;
        current.fell_silent
    }

    /// Moves the stream to the connection that `open` makes, given the offset at which it will start.
    pub fn resume(&mut self, open: impl FnOnce(u64) -> io::Result<Connection>) -> io::Result<()> {
        self.release();
        let start = self.taken - self.unacknowledged.len() as u64;
        let new = Current {
            connection: open(start)?,
            since: Instant::now(),
            written: start,
            is_accepted: false,
            fell_silent: false,
            heartbeat: Incoming::default(),
            payload: Vec::new(),
            beat_at: Instant::now(),
            read: start,
            due: self.taken,
        };
        if let Some(old) = self.current.replace(new) {
            // What its kernel still holds would only be sent twice.
            let _ = SockRef::from(old.connection.socket()).set_linger(Some(Duration::ZERO));
        }
        Ok(())
    }

    /// Takes in a dial that found nothing listening.
    pub fn refused(&mut self) {
        if self.peer == Peer::Reset {
            self.peer = Peer::HungUp;
        }
    }

    /// Reads the heartbeats that have come.
    pub fn listen(&mut self) {
        while let Ok(offset) =
            self.with_current(|it| it.heartbeat.read_vec(&mut it.connection, JUMBO_BYTES, &mut it.payload))
        {
            let Some(current) = &mut self.current else { return };
            if offset >= current.due || offset > current.read {
                self.heard = Instant::now() + self.grace;
            }
            if let Some(mark) = std::mem::take(&mut current.payload).first_chunk() {
                self.mark = *mark;
            }
            if offset != BUSY {
                current.read = offset;
            } else {
                // A kernel may drop what it has no room for, and the reader may itself be waiting for a save.
                self.owed.take_if(|(since, _)| since.elapsed() >= RECONNECT);
            }
            if !std::mem::replace(&mut current.is_accepted, true) {
                current.since = Instant::now();
                stop_timing(&current.connection);
            }
            (current.heartbeat, current.beat_at, current.due) =
                (Incoming::default(), Instant::now(), self.taken);
            self.peer = Peer::Present;
        }
        self.rest();
    }

    /// A resting stream's silence does not count the heartbeats that are left out.
    fn rest(&mut self) {
        let resting =
            self.current.as_ref().filter(|it| self.rests && it.is_accepted && it.read == self.taken);
        if let Some(current) = resting {
            self.heard = self.heard.max(Instant::now().min(current.beat_at + RESTING_HEARTBEAT - HEARTBEAT));
        }
    }

    /// What the thread that keeps it connected should wake for. Heartbeats that bring no news can wait for its next round.
    pub fn interest(&self) -> Option<Interest> {
        let current = self.current.as_ref()?;
        let mut events = PollFlags::RDHUP;
        events.set(PollFlags::IN, !current.is_accepted || self.silent_for() >= RECONNECT);
        events.set(PollFlags::OUT, current.is_accepted && current.is_behind(self.taken));
        Some(current.connection.interest(events))
    }

    /// What to sleep on until a heartbeat comes.
    pub fn next_heartbeat(&self) -> Option<Interest> {
        Some(self.current.as_ref()?.connection.interest(PollFlags::IN))
    }

    /// Sends the start of `pieces`, and copies only those bytes that are still unacknowledged afterwards.
    pub fn write(&mut self, pieces: &[IoSlice], is_followed: bool) -> io::Result<usize> {
        self.rest();
        self.flush()?;
        let mut room = self.room().ok_or(ErrorKind::WouldBlock)?;
        let mut fitting = [IoSlice::new(&[]); 2];
        for (fits, piece) in fitting.iter_mut().zip(pieces) {
            *fits = IoSlice::new(&piece[..piece.len().min(room)]);
            room -= fits.len();
        }
        // What is held back is never acknowledged, so it must not be what fills the window.
        let is_followed = is_followed && room >= LEAST_ROOM_BYTES;
        let written = self.with_current(|current| {
            current
                .connection
                .send(&fitting, is_followed)
                .inspect(|&written| current.written += written as u64)
        })?;
        self.taken += written as u64;

        let kept = self.bytes_at_risk().min(self.unacknowledged.len() + written);
        self.unacknowledged.keep_last(kept.saturating_sub(written));
        let (mut from, mut to) = (written.saturating_sub(kept), written);
        for piece in &fitting {
            self.unacknowledged.push(&piece[from.min(piece.len())..to.min(piece.len())]);
            (from, to) = (from.saturating_sub(piece.len()), to.saturating_sub(piece.len()));
        }
        Ok(written)
    }

    /// Gives the connection all that has been taken, some of which a new one has yet to see.
    pub fn flush(&mut self) -> io::Result<()> {
        let current = self.current.as_mut().filter(|it| it.is_accepted).ok_or(ErrorKind::WouldBlock)?;
        let mut replay = || {
            while current.written < self.taken {
                let rest = self.unacknowledged.start_of_last((self.taken - current.written) as usize);
                current.written += current.connection.write(rest)? as u64;
            }
            current.connection.flush()
        };
        replay().map_err(|error| self.lose_connection(error))
    }

    pub fn blocked(&mut self, longest: Duration) -> Blocked {
        let has_room = self.room().is_some();
        match self.current.as_ref().filter(|current| current.is_accepted) {
            // Only the socket can hold up a connection that has bytes to be given.
            Some(current) if has_room || current.is_behind(self.taken) => {
                (Some(current.connection.interest(PollFlags::OUT)), longest)
            }
            Some(current) => {
                let nap = WINDOW_CHECK.max(current.connection.round_trip() / CHECKS_A_ROUND_TRIP);
                (None, nap.max(self.silent_for().saturating_sub(RECONNECT)).min(longest))
            }
            None => (None, longest),
        }
    }

    pub fn close(&mut self) {
        self.peer = Peer::HungUp;
        self.current.take().map(|current| current.connection.socket().shutdown(Shutdown::Both));
    }

    /// How much the window has room for, if that is enough.
    fn room(&mut self) -> Option<usize> {
        if self.unacknowledged.len() > self.window_bytes / 2 {
            self.release();
        }
        Some(self.window_bytes - self.unacknowledged.len()).filter(|&room| room >= LEAST_ROOM_BYTES)
    }

    /// How many of the last bytes taken the receiver may not have.
    fn bytes_at_risk(&self) -> usize {
        let accepted = self.current.as_ref().filter(|current| current.is_accepted);
        accepted.map_or(usize::MAX, |it| {
            (self.taken - it.written) as usize + it.connection.unacknowledged_bytes()
        })
    }

    /// Forgets what has been acknowledged.
    fn release(&mut self) {
        self.unacknowledged.keep_last(self.bytes_at_risk());
    }

    fn with_current<T>(&mut self, work: impl FnOnce(&mut Current) -> io::Result<T>) -> io::Result<T> {
        work(self.current.as_mut().ok_or(ErrorKind::WouldBlock)?).map_err(|error| self.lose_connection(error))
    }

    /// Gives up a connection that has failed. To the caller that is only a reason to wait.
    fn lose_connection(&mut self, error: io::Error) -> io::Error {
        if error.kind() != ErrorKind::WouldBlock
            && let Some(lost) = self.current.take()
            && lost.is_accepted
        {
            self.peer = match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe => Peer::HungUp,
                ErrorKind::ConnectionReset => Peer::Reset,
                _ => Peer::Present,
            };
        }
        ErrorKind::WouldBlock.into()
    }
}
