//! Links over real sockets, plain and encrypted.

mod common;

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::Duration;

use common::{PATIENCE, join, listen, pairs, security};
use stratum_wire::{Credentials, Link, Listener, Security};

#[test]
fn frames_go_both_ways_at_once() {
    let payloads =
        [0, 1, 65_536, 20_000_000, 3].map(|length| Vec::from_iter((0..length).map(|i| (i % 251) as u8)));
    for (left, right) in pairs() {
        thread::scope(|scope| {
            for link in [&left, &right] {
                scope.spawn(|| payloads.iter().for_each(|payload| link.send(u64::MAX - 1, payload).unwrap()));
                scope.spawn(|| {
                    for payload in &payloads {
                        assert!(link.recv_vec(payload.len()).unwrap() == (u64::MAX - 1, payload.clone()));
                    }
                });
            }
        });
    }
}

#[test]
fn the_last_frame_outlives_its_sender() {
    for (left, right) in pairs() {
        left.send(1, b"bye").unwrap();
        drop(left);
        assert_eq!(right.recv(&mut [0; 8]).unwrap(), (1, 3));
        assert_eq!(right.recv(&mut [0; 8]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}

#[test]
fn closing_unblocks() {
    for (left, _right) in pairs() {
        thread::scope(|scope| {
            let sender = scope.spawn(|| left.send(0, &vec![0; 64 << 20]));
            let receiver = scope.spawn(|| left.recv(&mut []));
            thread::sleep(Duration::from_millis(300));
            left.close();
            assert!(sender.join().unwrap().is_err() && receiver.join().unwrap().is_err());
        });
    }
}

#[test]
fn other_credentials_are_turned_away() {
    let ours = security(true);
    let listener = listen(&ours);
    for theirs in [true, false].map(security) {
        thread::scope(|scope| {
            let caller = scope.spawn(|| Link::connect(listener.local_addr(), &theirs, b"", PATIENCE).err());
            while !caller.is_finished() {
                assert!(listener.accept(Duration::from_millis(10)).unwrap().is_none());
            }
            assert_eq!(caller.join().unwrap().unwrap().kind(), ErrorKind::ConnectionAborted);
        });
    }
}

#[test]
fn strangers_learn_nothing_and_hold_up_nobody() {
    let security = security(false);
    let listener = listen(&security);
    let mut strangers = Vec::from_iter((0..400).map(|_| TcpStream::connect(listener.local_addr()).unwrap()));
    for (number, stranger) in strangers.iter_mut().enumerate() {
        stranger.write_all(&vec![number as u8; number % 100]).unwrap();
    }
    join(&listener, &security);
    drop(listener);
    assert!(strangers.iter_mut().all(|stranger| stranger.read(&mut [0]).unwrap_or(0) == 0));
}

#[test]
fn replayed_hellos_keep_nobody_out() {
    let security = security(false);
    let (tap, mut hello) = (TcpListener::bind("127.0.0.1:0").unwrap(), [0; 2000]);
    let length = thread::scope(|scope| {
        scope.spawn(|| drop(Link::connect(tap.local_addr().unwrap(), &security, b"", PATIENCE)));
        tap.accept().unwrap().0.read(&mut hello).unwrap()
    });
    let listener = listen(&security);
    let mut strangers = Vec::from_iter((0..200).map(|_| TcpStream::connect(listener.local_addr()).unwrap()));
    strangers.iter_mut().for_each(|stranger| stranger.write_all(&hello[..length]).unwrap());
    join(&listener, &security);
    assert!(listener.accept(Duration::from_millis(100)).unwrap().is_none());
}

#[test]
fn damage_to_any_byte_of_the_last_frame_is_found_without_waiting_for_more() {
    for tls in [false, true] {
        let (security, payload) = (security(tls), [7; 40]);
        let (listener, meddler) = (listen(&security), TcpListener::bind("127.0.0.1:0").unwrap());
        for place in 0.. {
            let (sender, receiver, mut near, mut far) = join_through(&meddler, &listener, &security);
            sender.send(0, &payload).unwrap();
            let mut bytes = [0; 1000];
            let length = near.read(&mut bytes).unwrap();
            let Some(byte) = bytes[..length].get_mut(place) else { break };
            *byte = byte.wrapping_add(1);
            far.write_all(&bytes[..length]).unwrap();
            receiver.set_timeout(Some(Duration::from_secs(2))).unwrap();
            match receiver.recv_vec(payload.len()) {
                // TLS ignores the version in a record's header.
                Ok(frame) => assert_eq!(frame, (0, payload.into())),
                Err(error) => assert_eq!(error.kind(), ErrorKind::InvalidData, "byte {place} with tls {tls}"),
            }
        }
    }
}

/// A caller's link and the listener's, and the meddler's connection to each, on which it has stopped passing bytes.
fn join_through(
    meddler: &TcpListener,
    listener: &Listener,
    security: &Security,
) -> (Link, Link, TcpStream, TcpStream) {
    thread::scope(|scope| {
        let caller = scope.spawn(|| Link::connect(meddler.local_addr().unwrap(), security, b"", PATIENCE));
        let answerer = scope.spawn(|| listener.accept(PATIENCE));
        let (near, far) = (meddler.accept().unwrap().0, TcpStream::connect(listener.local_addr()).unwrap());
        while !answerer.is_finished() {
            for (mut from, mut to) in [(&near, &far), (&far, &near)] {
                let mut bytes = Vec::new();
                from.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
                from.read_to_end(&mut bytes).unwrap_err();
                to.write_all(&bytes).unwrap();
            }
        }
        near.set_read_timeout(None).unwrap();
        (caller.join().unwrap().unwrap(), answerer.join().unwrap().unwrap().unwrap().0, near, far)
    })
}

#[test]
fn a_crowd_of_callers_all_get_in() {
    let security = security(true);
    let listener = listen(&security);
    thread::scope(|scope| {
        for _ in 0..200 {
            scope.spawn(|| Link::connect(listener.local_addr(), &security, b"", PATIENCE).unwrap());
        }
        (0..200).for_each(|_| drop(listener.accept(PATIENCE).unwrap().unwrap()));
    });
}

#[test]
fn a_taken_port_is_passed_over() {
    let security = security(false);
    let first = listen(&security);
    let (ip, port) = (first.local_addr().ip(), first.local_addr().port());
    assert!(Listener::bind_within(ip, port..=u16::MAX, security.clone()).unwrap().local_addr().port() > port);
    assert_eq!(Listener::bind_within(ip, port..=port, security).err().unwrap().kind(), ErrorKind::AddrInUse);
}

#[test]
fn credentials_are_private_and_made_once() {
    let dir = tempfile::tempdir().unwrap();
    let [made, again] = [(); 2].map(|()| Credentials::create(&dir.path().join("made")).unwrap());
    let files = made.dir().read_dir().unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([made.dir().to_owned()]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
    join(&listen(&Security { credentials: made, tls: true }), &Security { credentials: again, tls: true });
}

#[test]
fn credentials_that_lack_any_file_are_refused_at_once() {
    let dir = tempfile::tempdir().unwrap();
    let (made, aside) = (dir.path().join("made"), dir.path().join("aside"));
    Credentials::create(&made).unwrap();
    for path in Vec::from_iter(made.read_dir().unwrap().map(|entry| entry.unwrap().path())) {
        std::fs::rename(&path, &aside).unwrap();
        assert!(Credentials::load(&made).is_err(), "{path:?}");
        std::fs::rename(&aside, &path).unwrap();
    }
}
