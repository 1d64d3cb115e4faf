//! Frames between two nodes, in order and exactly once, across any number of cuts.
//!
//! Each direction is a stream of bytes with a connection of its own, which its [`sender`] dials. Data goes one way on
//! it, and the [`receiver`]'s heartbeats come back, so they never queue behind data. When the heartbeats stop, or show
//! that data is not arriving, the sender dials again. It goes on from the last byte that the other machine's kernel had
//! acknowledged, and the receiver reads the old connection up to that byte.
//!
//! Silence is never an error: threads wait, and [`Channel::silent_for`] says for how long. That takes seconds to show
//! a cut. Whoever must know at once has both ends [say](Channel::say) a new [`Mark`].

mod receiver;
mod ring;
mod sender;

use std::io::{self, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use stratum_base::timeouts::{HEARTBEAT, POLL, RESTING_HEARTBEAT};
use stratum_base::{NodeId, lock};

use self::receiver::Receiver;
use self::sender::Sender;
use crate::connection::{Interest, unless_blocked, wait};
use crate::frame::closed;
use crate::records::BATCH_BYTES;
use crate::{Incoming, Outgoing};

/// A heartbeat's tag is how far the receiver has read, or this if more has come that it has yet to read.
const BUSY: u64 = u64::MAX;

/// No socket tells of an acknowledgement, so one that is awaited is looked for this often.
const ARRIVAL_CHECK: Duration = Duration::from_millis(2);

/// What a heartbeat may carry. To hear one shows that the link has worked since it was made up.
pub type Mark = [u8; 16];

/// A mark is padded to fill a packet, since a link may lose only large ones. No network's are larger than this.
pub(crate) const JUMBO_BYTES: usize = 9216;

/// What a thread that cannot move should sleep on: a socket if there is one, for at most so long.
type Blocked = (Option<Interest>, Duration);

/// One node's end. Frames may go both ways at once, but only one at a time each way.
pub struct Channel {
    pub(crate) peer: NodeId,
    pub(crate) address: SocketAddr,
    pub(crate) tls: bool,
    /// It is first dialled, and can first be silent, once the node's channels of all lower waves have joined.
    pub wave: i8,
    /// Whether its marks fill a packet. Within one host there is no need.
    pub pads_marks: bool,
    pub(crate) sender: Mutex<Sender>,
    pub(crate) receiver: Mutex<Receiver>,
    closed: AtomicBool,
}

impl Channel {
    /// The most heap that a channel holds besides its window.
    pub const fn memory_bytes(tls: bool) -> u64 {
        // Handshakes and marks need a little. With TLS, one direction has a batch to send and the other a batch read ahead.
        (64 << 10) + if tls { 2 * BATCH_BYTES as u64 } else { 0 }
    }

    /// A channel to the node that listens at `address`, for [`keep_connected`](crate::keep_connected) to open.
    ///
    /// At most `window_bytes` are ever unacknowledged, and the channel has room for a copy of them. The kernel holds
    /// as many at most of those that wait to be read. With `tls` what it sends is encrypted.
    pub fn new(peer: NodeId, address: SocketAddr, window_bytes: usize, tls: bool) -> Self {
        let sender = Mutex::new(Sender::new(window_bytes));
        Self {
            peer,
            address,
            tls,
            wave: 0,
            pads_marks: true,
            sender,
            receiver: Mutex::new(Receiver::new(window_bytes)),
            closed: AtomicBool::new(false),
        }
    }

    /// Lets so many `bytes` wait to be read, in place of a window.
    pub fn allow_unread(&mut self, bytes: usize) {
        self.receiver = Mutex::new(Receiver::new(bytes));
    }

    /// Lets so many more bytes be unacknowledged, and makes room for their copy.
    pub fn widen_window(&self, more_bytes: usize) {
        lock(&self.sender).widen(more_bytes);
    }

    /// Has fewer heartbeats while it has nothing to deliver, so a cut shows a little later. Both ends must agree.
    pub fn rest_when_idle(&self) {
        lock(&self.sender).rests = true;
        lock(&self.receiver).rests = true;
    }

    /// The same whether it is idle or not. A node's channels take turns, so some still show its loss as soon as ever.
    /// It cannot replace [`Self::rest_when_idle`], since a cut shows later even under data, which a node with few channels cannot afford.
    pub fn rest_always(&self) {
        lock(&self.sender).grace = RESTING_HEARTBEAT - HEARTBEAT;
        lock(&self.receiver).seldom = Some(self.peer.0);
    }

    /// The node at the other end.
    pub fn peer(&self) -> NodeId {
        self.peer
    }

    /// Whether both directions have a connection, so that the peer would learn of a [`close`](Self::close).
    pub fn is_connected(&self) -> bool {
        let can_send = lock(&self.sender).is_accepted();
        can_send && lock(&self.receiver).is_connected()
    }

    /// Whether it is connected, or never will be.
    pub fn has_joined(&self) -> bool {
        self.is_connected() || self.has_ended()
    }

    /// Whether either end has hung up.
    pub fn has_ended(&self) -> bool {
        lock(&self.sender).has_hung_up()
    }

    /// How long the peer has given no sign that what is sent reaches it. One that has hung up is not silent.
    pub fn silent_for(&self) -> Duration {
        let mut sender = lock(&self.sender);
        // If this process was the one that stood still, the heartbeats are waiting.
        sender.listen();
        sender.silent_for()
    }

    /// Sends `mark` to the peer, ahead of any data, and again on each later connection.
    pub fn say(&self, mark: Mark) {
        let is_new = lock(&self.receiver).say(mark);
        if is_new {
            lock(&self.sender).note_owed();
        }
    }

    /// Waits until `mark` is the last that the peer has said, and returns whether it was by the `deadline`.
    ///
    /// A mark has the other direction's connection. So what was under way when this end said its own must have arrived too.
    pub fn hears(&self, mark: Mark, deadline: Instant) -> bool {
        loop {
            let mut sender = lock(&self.sender);
            sender.listen();
            let (is_heard, interest) = (sender.mark == mark, sender.next_heartbeat());
            let owes = sender.owes();
            drop(sender);
            if is_heard && !owes {
                return true;
            }
            let left = deadline.saturating_duration_since(Instant::now());
            // The mark may come on a connection that has yet to be made.
            let nap = left.min(if is_heard { ARRIVAL_CHECK } else { POLL });
            if left.is_zero() || wait(None, interest.as_slice(), nap).is_err() {
                return false;
            }
        }
    }

    /// Whether the peer has ever called.
    pub fn was_greeted(&self) -> bool {
        lock(&self.receiver).newest_dial > 0
    }

    /// How many bytes have been sent and received.
    pub fn bytes_moved(&self) -> u64 {
        let sent = lock(&self.sender).taken;
        sent + lock(&self.receiver).delivered
    }

    /// Sends as much more of a frame as there is room for, and returns whether that was all of it.
    /// Until it was, no other frame may be begun.
    pub fn try_send(&self, frame: &mut Outgoing, payload: &[u8]) -> io::Result<bool> {
        let sent = unless_blocked(frame.write(Sink(self, frame.is_followed), payload))?;
        sent.map_or_else(|| self.check().map(|()| false), |()| Ok(true))
    }

    /// Receives as much more of a frame as has come. Once that is all, it answers as [`recv`](Self::recv) does.
    pub fn try_recv(&self, frame: &mut Incoming, buffer: &mut [u8]) -> io::Result<Option<(u64, usize)>> {
        let found = unless_blocked(frame.read_into(Stream(self), buffer))?;
        found.map_or_else(|| self.check().map(|()| None), |found| Ok(Some(found)))
    }

    /// Sends one frame, waiting for as long as that takes.
    pub fn send(&self, tag: u64, payload: &[u8]) -> io::Result<()> {
        let mut frame = Outgoing::new(tag, payload)?;
        while !self.try_send(&mut frame, payload)? {
            let (interest, timeout) = self.blocked_sending();
            wait(None, interest.as_slice(), timeout)?;
        }
        Ok(())
    }

    /// Receives one frame straight into the start of `buffer`, and returns its tag and length.
    ///
    /// A frame that is damaged or too long gives `InvalidData`, and a channel that either end has closed `UnexpectedEof`.
    pub fn recv(&self, buffer: &mut [u8]) -> io::Result<(u64, usize)> {
        self.recv_frame(&mut Incoming::default(), buffer)
    }

    /// The same, and leaves its header in `frame`.
    pub fn recv_frame(&self, frame: &mut Incoming, buffer: &mut [u8]) -> io::Result<(u64, usize)> {
        loop {
            if let Some(found) = self.try_recv(frame, buffer)? {
                return Ok(found);
            }
            let (interest, timeout) = self.blocked_receiving();
            wait(None, interest.as_slice(), timeout)?;
        }
    }

    /// Hangs up, so that every thread that waits at either end returns with an error.
    pub fn close(&self) {
        self.closed.store(true, SeqCst);
        lock(&self.sender).close();
        lock(&self.receiver).close();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    fn check(&self) -> io::Result<()> {
        if self.has_ended() { Err(closed()) } else { Ok(()) }
    }

    /// A connection may be replaced meanwhile, so no thread sleeps on one for long.
    pub(crate) fn blocked_sending(&self) -> Blocked {
        lock(&self.sender).blocked(POLL)
    }

    pub(crate) fn blocked_receiving(&self) -> Blocked {
        lock(&self.receiver).blocked(POLL)
    }
}

/// A channel's bytes. The locks are taken for each call, so that a long frame does not hold up heartbeats.
struct Stream<'a>(&'a Channel);

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        lock(&self.0.receiver).read(buffer)
    }
}

/// The same for writing, with whether more is about to follow.
struct Sink<'a>(&'a Channel, bool);

impl Write for Sink<'_> {
    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        lock(&self.0.sender).write(pieces, self.1)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        lock(&self.0.sender).flush()
    }
}
