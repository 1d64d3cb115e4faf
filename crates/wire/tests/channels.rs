//! Channels over real sockets, plain and encrypted. Cuts are in `cut.rs`.

mod common;

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use common::{End, PATIENCE, WINDOW_BYTES, channel, credentials, listen, wait_until};
use stratum_base::NodeId;
use stratum_base::timeouts::LATE;
use stratum_wire::{Channel, Incoming, Outgoing, Poller, Way, keep_connected};

/// Sends and receives each payload at once, on one thread.
fn swap(channel: &Channel, payloads: &[Vec<u8>]) -> io::Result<()> {
    let poller = Poller::new()?;
    for (tag, payload) in (0..).zip(payloads) {
        let (mut outgoing, mut incoming) = (Outgoing::new(tag, payload)?, Incoming::default());
        let (mut room, mut sent, mut received) = (vec![0; payload.len() + 9], false, None);
        loop {
            sent = sent || channel.try_send(&mut outgoing, payload)?;
            if received.is_none() {
                received = channel.try_recv(&mut incoming, &mut room)?;
            }
            if sent && received.is_some() {
                break;
            }
            let mut timeout = PATIENCE;
            for way in
                [received.is_none().then_some(Way::In), (!sent).then_some(Way::Out)].into_iter().flatten()
            {
                timeout = timeout.min(poller.watch(channel, way, 0)?);
            }
            poller.wait(timeout, &mut Vec::new())?;
        }
        assert!(received == Some((tag, payload.len())) && room[..payload.len()] == *payload);
    }
    Ok(())
}

#[test]
fn frames_far_larger_than_the_buffers_cross_both_ways_on_one_thread_an_end() {
    let payloads = [1, 40_000_000, 0, 19, 65_516, 65_517, 7]
        .map(|length| Vec::from_iter((0..length).map(|at| (at % 251) as u8)));
    for [left, right] in [false, true].map(channel) {
        thread::scope(|scope| {
            scope.spawn(|| swap(&left, &payloads).unwrap());
            swap(&right, &payloads).unwrap();
        });
    }
}

#[test]
fn a_peer_that_does_not_read_is_not_silent_and_closing_unblocks_both_ends() {
    let channels = [false, true].map(channel);
    thread::scope(|scope| {
        let ends = Vec::from_iter(channels.iter().flatten());
        let senders = Vec::from_iter(ends.iter().map(|end| scope.spawn(|| end.send(0, &vec![0; 64 << 20]))));
        thread::sleep(2 * LATE);
        let silence = ends.iter().map(|end| end.silent_for()).max().unwrap();
        channels.iter().for_each(|[left, _]| left.close());
        for sender in senders {
            assert_eq!(sender.join().unwrap().unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
        assert!(silence < LATE, "{silence:?}");
    });
}

#[test]
fn a_mark_is_heard_at_once_on_a_connection_that_is_younger_than_the_wait() {
    let credentials = credentials();
    let [left, right] = [(); 2].map(|()| listen(&credentials));
    let addresses = [left.local_addr(), right.local_addr()];
    let left = End::open(left, 1, [0, 1], addresses[1], false);
    let deadline = std::time::Instant::now() + PATIENCE;
    thread::scope(|scope| {
        let hearer = scope.spawn(|| left.hears([1; 16], deadline));
        thread::sleep(LATE / 10);
        let right = End::open(right, 1, [1, 0], addresses[0], false);
        right.say([1; 16]);
        assert!(hearer.join().unwrap() && std::time::Instant::now() < deadline);
    });
}

#[test]
fn the_last_frame_outlives_its_sender() {
    for [left, right] in [false, true].map(channel) {
        left.send(1, b"bye").unwrap();
        drop(left);
        wait_until("the peer is known to have hung up", || right.has_ended());
        assert_eq!(right.recv(&mut [0; 8]).unwrap(), (1, 3));
        assert_eq!(right.recv(&mut [0; 8]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}

#[test]
fn a_call_for_another_node_or_generation_is_turned_away_and_the_caller_is_left_unheard() {
    let credentials = credentials();
    let pairs = [(1, 2), (2, 1)].map(|(generation, node)| {
        let [left, right] = [(); 2].map(|()| listen(&credentials));
        let addresses = [left.local_addr(), right.local_addr()];
        [
            End::open(left, 1, [0, 1], addresses[1], false),
            End::open(right, generation, [node, 0], addresses[0], false),
        ]
    });
    for [left, right] in pairs {
        left.try_send(&mut Outgoing::new(0, &[]).unwrap(), &[]).unwrap();
        wait_until("the caller is late", || left.silent_for() > LATE);
        assert!(!left.is_connected());
        assert_eq!(right.try_recv(&mut Incoming::default(), &mut []).unwrap(), None);
    }
}

#[test]
fn a_peer_that_joins_late_is_waited_for() {
    let credentials = credentials();
    let [left, right] = [(); 2].map(|()| listen(&credentials));
    let (early, late) = (left.local_addr(), right.local_addr());
    let left = End::open(left, 1, [0, 1], late, true);
    wait_until("the peer is late", || left.silent_for() > 2 * LATE);
    let right = End::open(right, 1, [1, 0], early, true);
    left.send(7, b"hi").unwrap();
    assert_eq!(right.recv(&mut [0; 2]).unwrap(), (7, 2));
    wait_until("the peer is heard", || left.silent_for() < LATE);
}

/// Passes connections on to `to`. Once `place` is set, it damages that byte of what a caller sends next.
fn meddler(to: SocketAddr, place: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass = |mut from: TcpStream, mut to: TcpStream, place: Arc<AtomicUsize>| {
        let mut bytes = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            if let Some(byte) = bytes[..length].get_mut(place.swap(usize::MAX, SeqCst)) {
                *byte = byte.wrapping_add(1);
            }
            drop(to.write_all(&bytes[..length]));
        }
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let (Ok(far), place) = (TcpStream::connect(to), place.clone()) else { return };
            let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || pass(near, far, place));
            thread::spawn(move || pass(back.0, back.1, Arc::new(usize::MAX.into())));
        }
    });
    address
}

#[test]
fn damage_to_any_byte_of_the_last_frame_is_found_or_mended_without_waiting_for_more() {
    let payload = [7; 10];
    let damage = |tls, byte| {
        let (credentials, place) = (credentials(), Arc::new(AtomicUsize::new(usize::MAX)));
        let [left, right] = [(); 2].map(|()| listen(&credentials));
        let addresses = [left.local_addr(), meddler(right.local_addr(), place.clone())];
        let ends =
            [End::open(left, 1, [0, 1], addresses[1], tls), End::open(right, 1, [1, 0], addresses[0], tls)];
        wait_until("the channel is connected", || ends[0].is_connected());
        place.store(byte, SeqCst);
        ends[0].send(0, &payload).unwrap();
        let (mut frame, mut room) = (Incoming::default(), [0; 10]);
        wait_until("the frame is judged", || match ends[1].try_recv(&mut frame, &mut room) {
            Ok(found) => found.inspect(|&found| assert_eq!((found, room), ((0, 10), payload))).is_some(),
            Err(error) => error.kind() == ErrorKind::InvalidData,
        });
    };
    thread::scope(|scope| {
        for (tls, bytes) in [(false, 30), (true, 74)] {
            (0..bytes).for_each(|byte| drop(scope.spawn(move || damage(tls, byte))));
        }
    });
}

#[test]
fn a_channel_stays_within_its_declared_memory() {
    for tls in [false, true] {
        let (credentials, payload) = (credentials(), vec![7; 8 << 20]);
        let ([left, right], mut buffer) = ([(); 2].map(|()| listen(&credentials)), payload.clone());
        let address = right.local_addr();
        let echo = End::open(right, 1, [1, 0], left.local_addr(), tls);
        let channels = [Arc::new(Channel::new(NodeId(1), address, WINDOW_BYTES, tls))];
        thread::scope(|scope| {
            let echoing =
                scope.spawn(|| echo.recv(&mut payload.clone()).and_then(|_| echo.send(0, &payload)));
            let connecting = || keep_connected(&left, 1, NodeId(0), &channels).unwrap();
            let connecting = scope.spawn(move || allocation_counter::measure(connecting));
            let working = allocation_counter::measure(|| {
                channels[0].send(0, &payload).unwrap();
                channels[0].recv(&mut buffer).unwrap();
            });
            // A send fails if the other end hangs up before it returns, even with all of it delivered.
            echoing.join().unwrap().unwrap();
            channels[0].close();
            let heap = working.bytes_max + connecting.join().unwrap().bytes_max;
            assert!(heap <= Channel::memory_bytes(tls), "{heap} bytes with tls {tls}");
        });
    }
}

/// Reading fast is what makes a kernel widen its buffer.
#[test]
fn the_kernel_holds_at_most_two_windows_for_a_reader_that_stops() {
    let ([left, right], payload) = (channel(false), vec![7; 64 << 20]);
    thread::scope(|scope| {
        scope.spawn(|| left.send(0, &payload).unwrap());
        right.recv(&mut vec![0; payload.len()]).unwrap();
    });
    let (before, mut frame) = (left.bytes_moved(), Outgoing::new(1, &payload).unwrap());
    for _ in 0..500 {
        assert!(!left.try_send(&mut frame, &payload).unwrap());
        thread::sleep(std::time::Duration::from_millis(1));
    }
    let held = (left.bytes_moved() - before) as usize;
    assert!(held <= 2 * WINDOW_BYTES, "{held}");
}
