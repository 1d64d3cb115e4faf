//! Lets a thread sleep until a link can move, or until another thread wakes it.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::Errno;

use crate::Link;

/// One thread's means of being woken. A ring that comes before the wait is not lost.
pub struct Bell(OwnedFd);

impl Bell {
    /// A silent bell.
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    /// Ends the wait under way, or else the next.
    pub fn ring(&self) {
        // It fails only if the bell has rung 2^64 times unheard.
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// Sleeps for at most `timeout`, until it rings, `readable` has data, or `writable` has room.
    pub fn wait(
        &self,
        readable: Option<&Link>,
        writable: Option<&Link>,
        timeout: Duration,
    ) -> io::Result<()> {
        let links = [(readable, PollFlags::IN), (writable, PollFlags::OUT)];
        let sockets =
            links.into_iter().filter_map(|(link, wanted)| Some(PollFd::new(link?.socket(), wanted)));
        let mut watched = Vec::from_iter([PollFd::new(&self.0, PollFlags::IN)].into_iter().chain(sockets));
        match poll(&mut watched, timeout.try_into().ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !watched[0].revents().is_empty() {
            rustix::io::read(&self.0, &mut [0; 8])?;
        }
        Ok(())
    }
}
