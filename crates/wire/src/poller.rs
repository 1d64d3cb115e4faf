//! Tells threads which of many channels can move, and lets them wake each other.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;

use crate::Channel;

/// The most channels that one wait names.
const MOST_EVENTS: usize = 64;

/// The token of a wake.
const WOKEN: u64 = u64::MAX;

/// One direction of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// What this end sends.
    Out,
    /// What it receives.
    In,
}

/// Any number of threads may wait on it. Each piece of news goes to one of them.
pub struct Poller {
    epoll: OwnedFd,
    waker: OwnedFd,
}

impl Poller {
    /// One that watches nothing.
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        epoll::add(&epoll, &waker, EventData::new_u64(WOKEN), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, waker })
    }

    /// Has `token` named once, when a channel that was blocked may be able to move. Not every reason shows on a
    /// socket, so it returns how soon the channel should be tried again in any case.
    pub fn watch(&self, channel: &Channel, way: Way, token: u32) -> io::Result<Duration> {
        let ((interest, longest), events) = match way {
            Way::Out => (channel.blocked_sending(), EventFlags::OUT),
            Way::In => (channel.blocked_receiving(), EventFlags::IN),
        };
        if let Some((socket, _)) = interest {
            let (data, events) = (EventData::new_u64(token.into()), events | EventFlags::ONESHOT);
            match epoll::modify(&self.epoll, &socket, data, events) {
                Err(Errno::NOENT) => epoll::add(&self.epoll, &socket, data, events),
                outcome => outcome,
            }
            // Another thread has just added it.
            .or_else(|error| if error == Errno::EXIST { Ok(()) } else { Err(error) })?;
        }
        Ok(longest)
    }

    /// Ends one wait that is under way, or else the next.
    pub fn wake(&self) {
        // It fails only after 2^64 wakes.
        let _ = rustix::io::write(&self.waker, &1u64.to_ne_bytes());
    }

    /// Sleeps for at most `timeout`, until there is news. Adds to `tokens`, and returns whether it was woken.
    pub fn wait(&self, timeout: Duration, tokens: &mut Vec<u32>) -> io::Result<bool> {
        let (mut room, mut is_woken) = ([const { MaybeUninit::uninit() }; MOST_EVENTS], false);
        let events = match epoll::wait(&self.epoll, &mut room, timeout.try_into().ok().as_ref()) {
            Err(Errno::INTR) => return Ok(false),
            outcome => outcome?.0,
        };
        for event in events {
            match event.data.u64() {
                WOKEN => is_woken = true,
                token => tokens.push(token as u32),
            }
        }
        Ok(is_woken)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn early_wakes_end_the_next_wait_and_no_other() -> io::Result<()> {
        let (poller, nap, forever) = (Poller::new()?, Duration::from_millis(20), Duration::from_secs(60));
        let began = Instant::now();
        poller.wake();
        poller.wake();
        assert!(poller.wait(forever, &mut Vec::new())?);

        let napped = Instant::now();
        assert!(!poller.wait(nap, &mut Vec::new())?);
        assert!(napped.elapsed() >= nap);
        std::thread::scope(|scope| {
            scope.spawn(|| poller.wait(forever, &mut Vec::new()));
            std::thread::sleep(nap);
            poller.wake();
        });
        assert!(began.elapsed() < forever);
        Ok(())
    }
}
