//! The receiving end of one direction: it joins successive connections into one stream, and sends the heartbeats.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::time::Duration;

use rustix::event::PollFlags;
use stratum_base::timeouts::{HEARTBEAT, RESTING_HEARTBEAT};

use super::{BUSY, Blocked, Mark};
use crate::Outgoing;
use crate::connection::Connection;
use crate::frame::invalid;

/// Offsets count bytes from the start of the stream.
#[derive(Default)]
pub(crate) struct Receiver {
    /// Oldest first. Each holds at least the bytes before the next one's start.
    sources: VecDeque<Source>,
    /// The offset up to which bytes have been given to the caller.
    pub delivered: u64,
    /// Which of the sender's dials made the newest source.
    pub newest_dial: u64,
    /// Whether most heartbeats that would say nothing new are left out.
    pub rests: bool,
    /// If most are left out whatever they would say, how many have been due.
    pub seldom: Option<u32>,
    /// The most memory that the kernel may give to what has come on a connection.
    buffer_bytes: usize,
    /// The last that this end was to say.
    mark: Mark,
    /// The most bytes that the peer takes in a heartbeat, once it has called.
    pub most_mark_bytes: usize,
}

struct Source {
    connection: Connection,
    /// The offset of its next byte.
    offset: u64,
    /// One that the socket has not taken whole, and what it carries: a padded mark, or nothing.
    heartbeat: Option<(Outgoing, Vec<u8>)>,
    /// The tag of the last heartbeat, and the last mark that one carried.
    said: u64,
    mark: Mark,
    /// The time of those that have been left out since.
    rested: Duration,
}

impl Receiver {
    pub fn new(buffer_bytes: usize) -> Self {
        Self { buffer_bytes, ..Self::default() }
    }

    pub fn is_connected(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Takes a connection whose first byte is at `offset`, unless a later dial has overtaken it.
    pub fn adopt(&mut self, connection: Connection, dial: u64, offset: u64) {
        if dial > self.newest_dial {
            self.newest_dial = dial;
            connection.limit_receiving(self.buffer_bytes);
            self.sources.retain(|source| source.offset < offset);
            self.sources.push_back(Source {
                connection,
                offset,
                heartbeat: None,
                said: BUSY,
                mark: Mark::default(),
                rested: Duration::ZERO,
            });
            self.send_heartbeat();
        }
    }

    /// Returns whether `mark` is new.
    pub fn say(&mut self, mark: Mark) -> bool {
        let is_new = std::mem::replace(&mut self.mark, mark) != mark;
        if is_new {
            self.send_heartbeat();
        }
        is_new
    }

    /// Sends the heartbeat that is due, unless it is left out.
    pub fn beat(&mut self) {
        let period = (RESTING_HEARTBEAT.as_millis() / HEARTBEAT.as_millis()) as u32;
        self.seldom = self.seldom.map(|beats| (beats + 1) % period);
        let is_behind = self.sources.back().is_some_and(|it| it.heartbeat.is_some() || it.mark != self.mark);
        if is_behind || self.seldom.is_none_or(|beats| beats == 0) {
            self.send_heartbeat();
        }
    }

    fn send_heartbeat(&mut self) {
        let is_busy = self.sources.iter().any(|source| source.connection.has_unread());
        let Some(Source { connection, offset, heartbeat, said, mark, rested }) = self.sources.back_mut()
        else {
            return;
        };
        *rested += HEARTBEAT;
        let room = (*mark != self.mark).then_some(self.most_mark_bytes);
        let is_due =
            is_busy || room.is_some() || !self.rests || said != offset || *rested >= RESTING_HEARTBEAT;
        if heartbeat.is_none() && is_due {
            (*rested, *mark) = (Duration::ZERO, self.mark);
            *said = if is_busy { BUSY } else { *offset };
            let mut payload = mark.to_vec();
            payload.resize(room.map_or(0, |room| connection.segment_bytes().clamp(mark.len(), room)), 0);
            *heartbeat = Outgoing::new(*said, &payload).ok().map(|frame| (frame, payload));
        }
        heartbeat.take_if(|(frame, payload)| frame.write(connection, payload).is_ok());
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            while self.sources.get(1).is_some_and(|next| next.offset <= self.delivered) {
                self.sources.pop_front();
            }
            let is_newest = self.sources.len() == 1;
            let source = self.sources.front_mut().ok_or(ErrorKind::WouldBlock)?;
            // A new connection may start with bytes that the old one had delivered after all.
            let repeated = self.delivered.checked_sub(source.offset).ok_or_else(lost)? as usize;
            let outcome = match repeated {
                0 => source.connection.read(buffer),
                _ => source.connection.read(&mut [0; 4096][..repeated.min(4096)]),
            };
            match outcome {
                Ok(read) if read > 0 => {
                    source.offset += read as u64;
                    if repeated == 0 {
                        self.delivered = source.offset;
                        return Ok(read);
                    }
                }
                Err(error) if error.kind() == ErrorKind::InvalidData => return Err(error),
                _ if !is_newest => return Err(lost()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(error),
                // The sender has hung up or will dial again. Only the other direction can tell which.
                _ => self.sources.clear(),
            }
        }
    }

    pub fn blocked(&self, longest: Duration) -> Blocked {
        match self.sources.front() {
            Some(source) if source.connection.has_read_ahead() || self.sources.len() > 1 => {
                (None, Duration::ZERO)
            }
            source => (source.map(|source| source.connection.interest(PollFlags::IN)), longest),
        }
    }

    pub fn close(&mut self) {
        self.newest_dial = u64::MAX;
        self.sources.drain(..).for_each(|source| drop(source.connection.socket().shutdown(Shutdown::Both)));
    }
}

fn lost() -> io::Error {
    invalid("bytes that were acknowledged never arrived")
}
