//! Lets a thread sleep until a channel can move, or until another thread wakes it.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};

use crate::Channel;
use crate::connection::wait;

/// One thread's means of being woken. A wake that comes before the wait is not lost.
pub struct Waker(OwnedFd);

impl Waker {
    /// A waker that has not been woken.
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    /// Ends the wait under way, or else the next.
    pub fn wake(&self) {
        // It fails only after 2^64 wakes with no wait.
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// Sleeps for at most `timeout`, until it is woken, one of `readable` may have data, or `writable` may have room.
    pub fn wait<'a>(
        &self,
        readable: impl IntoIterator<Item = &'a Channel>,
        writable: Option<&Channel>,
        mut timeout: Duration,
    ) -> io::Result<()> {
        let blocked = readable.into_iter().map(Channel::blocked_receiving);
        let mut interests = Vec::new();
        for (interest, longest) in blocked.chain(writable.map(Channel::blocked_sending)) {
            interests.extend(interest);
            timeout = timeout.min(longest);
        }
        if wait(Some(&self.0), &interests, timeout)? {
            rustix::io::read(&self.0, &mut [0; 8])?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn early_wakes_end_the_next_wait_and_no_other() -> io::Result<()> {
        let (waker, nap, forever) = (Waker::new()?, Duration::from_millis(20), Duration::from_secs(60));
        let began = Instant::now();
        waker.wake();
        waker.wake();
        waker.wait(None, None, forever)?;

        let napped = Instant::now();
        waker.wait(None, None, nap)?;
        assert!(napped.elapsed() >= nap);
        std::thread::scope(|scope| {
            scope.spawn(|| waker.wait(None, None, forever));
            std::thread::sleep(nap);
            waker.wake();
        });
        assert!(began.elapsed() < forever);
        Ok(())
    }
}
