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
        if readable.is_some_and(Link::has_read_ahead) {
            return Ok(());
        }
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

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Instant;

    use socket2::SockRef;

    use super::*;
    use crate::{Credentials, Incoming, Listener, Outgoing, Security};

    /// No wait that should end early lasts this long.
    const FOREVER: Duration = Duration::from_secs(60);

    /// Two ends that never block, with the least room to send from that the kernel allows.
    fn cramped_pair(tls: bool) -> anyhow::Result<[Link; 2]> {
        let folder = tempfile::tempdir()?;
        let security = Security { credentials: Credentials::create(&folder.path().join("keys"))?, tls };
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone())?;
        let address = listener.local_addr();
        let caller = thread::spawn(move || Link::connect(address, &security, b"", FOREVER));
        let ends = [listener.accept(FOREVER)?.expect("it was called").0, caller.join().expect("no panic")?];
        for end in &ends {
            SockRef::from(end.socket()).set_send_buffer_size(0)?;
            end.stop_blocking()?;
        }
        Ok(ends)
    }

    fn sleep(bell: &Bell, readable: Option<&Link>, writable: Option<&Link>) {
        let began = Instant::now();
        bell.wait(readable, writable, FOREVER).unwrap();
        assert!(began.elapsed() < FOREVER, "nothing woke the thread");
    }

    /// Sends and receives each payload at once, on one thread. Returns how often it had to sleep.
    fn swap(link: &Link, payloads: &[Vec<u8>]) -> io::Result<usize> {
        let (bell, mut sleeps) = (Bell::new()?, 0);
        for (tag, payload) in (0..).zip(payloads) {
            let (mut outgoing, mut incoming) = (Outgoing::new(tag, payload)?, Incoming::default());
            let (mut room, mut sent, mut received) = (vec![0; payload.len()], false, None);
            loop {
                sent = sent || link.try_send(&mut outgoing, payload)?;
                if received.is_none() {
                    received = link.try_recv(&mut incoming, &mut room)?;
                }
                if sent && received.is_some() {
                    break;
                }
                sleep(&bell, received.is_none().then_some(link), (!sent).then_some(link));
                sleeps += 1;
            }
            assert!(received == Some((tag, payload.len())) && room == *payload);
        }
        Ok(sleeps)
    }

    #[test]
    fn frames_far_larger_than_the_buffers_cross_both_ways_on_one_thread_an_end() -> anyhow::Result<()> {
        let payloads = [1, 300_000, 0, 19, 65_516, 65_517, 7]
            .map(|length| Vec::from_iter((0..length).map(|at| (at % 251) as u8)));
        for tls in [false, true] {
            let [left, right] = cramped_pair(tls)?;
            thread::scope(|scope| {
                let other = scope.spawn(|| swap(&left, &payloads).unwrap());
                assert!(swap(&right, &payloads).unwrap() + other.join().unwrap() > 0);
            });
        }
        Ok(())
    }

    #[test]
    fn a_frame_that_nobody_reads_stops_midway_and_closing_wakes_its_sender() -> anyhow::Result<()> {
        let payload = vec![7; 16 << 20];
        for tls in [false, true] {
            let ([sender, receiver], mut frame) = (cramped_pair(tls)?, Outgoing::new(0, &payload)?);
            assert_eq!(receiver.try_recv(&mut Incoming::default(), &mut [])?, None);
            assert!(!sender.try_send(&mut frame, &payload)?);
            sender.watch().close();
            sleep(&Bell::new()?, None, Some(&sender));
            assert!(sender.try_send(&mut frame, &payload).is_err());
        }
        Ok(())
    }

    #[test]
    fn a_frame_that_came_along_with_the_one_before_ends_the_wait() -> anyhow::Result<()> {
        for tls in [false, true] {
            let ([sender, receiver], bell) = (cramped_pair(tls)?, Bell::new()?);
            for tag in [0, 1] {
                assert!(sender.try_send(&mut Outgoing::new(tag, b"hi")?, b"hi")?);
            }
            for tag in [0, 1] {
                sleep(&bell, Some(&receiver), None);
                assert_eq!(receiver.try_recv(&mut Incoming::default(), &mut [0; 2])?, Some((tag, 2)));
            }
            assert!(!receiver.has_read_ahead(), "the next wait would spin");
        }
        Ok(())
    }

    #[test]
    fn early_rings_end_the_next_wait_and_no_other() -> io::Result<()> {
        let (bell, nap) = (Bell::new()?, Duration::from_millis(20));
        bell.ring();
        bell.ring();
        sleep(&bell, None, None);

        let began = Instant::now();
        bell.wait(None, None, nap)?;
        assert!(began.elapsed() >= nap);
        thread::scope(|scope| {
            scope.spawn(|| sleep(&bell, None, None));
            thread::sleep(nap);
            bell.ring();
        });
        Ok(())
    }
}
