//! Links over real sockets.

mod common;

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::Duration;

use common::{PATIENCE, credentials, join, listen};
use stratum_wire::{Credentials, Link, Listener};

#[test]
fn frames_of_any_size_arrive_and_the_last_outlives_its_sender() {
    let payloads =
        [0, 1, 65_536, 20_000_000, 3].map(|length| Vec::from_iter((0..length).map(|i| (i % 251) as u8)));
    let credentials = credentials();
    let (left, right) = join(&listen(&credentials), &credentials);
    thread::scope(|scope| {
        scope
            .spawn(|| payloads.iter().try_for_each(move |payload| left.send(u64::MAX - 1, payload)).unwrap());
        for payload in &payloads {
            assert!(right.recv(payload.len()).unwrap() == (u64::MAX - 1, payload.clone()));
        }
    });
    assert_eq!(right.recv(8).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn other_credentials_are_turned_away() {
    let (listener, theirs) = (listen(&credentials()), credentials());
    thread::scope(|scope| {
        let caller = scope.spawn(|| Link::connect(listener.local_addr(), &theirs, b"", PATIENCE).err());
        while !caller.is_finished() {
            assert!(listener.accept(Duration::from_millis(10)).unwrap().is_none());
        }
        assert_eq!(caller.join().unwrap().unwrap().kind(), ErrorKind::ConnectionAborted);
    });
}

#[test]
fn strangers_learn_nothing_and_hold_up_nobody() {
    let credentials = credentials();
    let listener = listen(&credentials);
    let mut strangers = Vec::from_iter((0..400).map(|_| TcpStream::connect(listener.local_addr()).unwrap()));
    for (number, stranger) in strangers.iter_mut().enumerate() {
        stranger.write_all(&vec![number as u8; number % 100]).unwrap();
    }
    join(&listener, &credentials);
    drop(listener);
    assert!(strangers.iter_mut().all(|stranger| stranger.read(&mut [0]).unwrap_or(0) == 0));
}

#[test]
fn replayed_hellos_keep_nobody_out() {
    let credentials = credentials();
    let (tap, mut hello) = (TcpListener::bind("127.0.0.1:0").unwrap(), [0; 2000]);
    let length = thread::scope(|scope| {
        scope.spawn(|| drop(Link::connect(tap.local_addr().unwrap(), &credentials, b"", PATIENCE)));
        tap.accept().unwrap().0.read(&mut hello).unwrap()
    });
    let listener = listen(&credentials);
    let mut strangers = Vec::from_iter((0..200).map(|_| TcpStream::connect(listener.local_addr()).unwrap()));
    strangers.iter_mut().for_each(|stranger| stranger.write_all(&hello[..length]).unwrap());
    join(&listener, &credentials);
    assert!(listener.accept(Duration::from_millis(100)).unwrap().is_none());
}

#[test]
fn hellos_without_credentials_hold_no_place() {
    let credentials = credentials();
    let (tap, mut hello) = (TcpListener::bind("127.0.0.1:0").unwrap(), [0; 2000]);
    let length = thread::scope(|scope| {
        scope.spawn(|| drop(Link::connect(tap.local_addr().unwrap(), &common::credentials(), b"", PATIENCE)));
        tap.accept().unwrap().0.read(&mut hello).unwrap()
    });
    let listener = listen(&credentials);
    let mut strangers = Vec::from_iter((0..800).map(|_| TcpStream::connect(listener.local_addr()).unwrap()));
    for (number, stranger) in strangers.iter_mut().enumerate() {
        // One in eight sends too little to be judged.
        stranger.write_all(&hello[..if number % 8 == 0 { 3 } else { length }]).unwrap();
    }
    // If each held a place for two seconds, the queue would be twenty seconds long.
    thread::scope(|scope| {
        let caller =
            scope.spawn(|| Link::connect(listener.local_addr(), &credentials, b"", PATIENCE).map(drop));
        assert!(listener.accept(Duration::from_secs(8)).unwrap().is_some());
        caller.join().unwrap().unwrap();
    });
}

#[test]
fn damage_to_any_byte_of_the_last_frame_is_found_without_waiting_for_more() {
    let (credentials, payload) = (credentials(), [7; 40]);
    let (listener, meddler) = (listen(&credentials), TcpListener::bind("127.0.0.1:0").unwrap());
    for place in 0.. {
        let (sender, receiver, mut near, mut far) = join_through(&meddler, &listener, &credentials);
        sender.send(0, &payload).unwrap();
        let mut bytes = [0; 1000];
        let length = near.read(&mut bytes).unwrap();
        let Some(byte) = bytes[..length].get_mut(place) else { break };
        *byte = byte.wrapping_add(1);
        far.write_all(&bytes[..length]).unwrap();
        receiver.set_timeout(Duration::from_secs(2));
        assert_eq!(receiver.recv(payload.len()).unwrap_err().kind(), ErrorKind::InvalidData, "byte {place}");
    }
}

#[test]
fn a_trickle_of_packets_does_not_put_off_the_timeout() {
    let (credentials, payload) = (credentials(), [7; 200]);
    let (listener, meddler) = (listen(&credentials), TcpListener::bind("127.0.0.1:0").unwrap());
    let (sender, receiver, mut near, mut far) = join_through(&meddler, &listener, &credentials);
    sender.send(0, &payload).unwrap();
    let mut bytes = [0; 1000];
    let length = near.read(&mut bytes).unwrap();
    receiver.set_timeout(Duration::from_millis(300));
    let receiving = thread::spawn(move || receiver.recv(payload.len()));
    for byte in bytes[..length].iter().take_while(|_| !receiving.is_finished()) {
        let _ = far.write_all(&[*byte]);
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(receiving.join().unwrap().unwrap_err().kind(), ErrorKind::TimedOut);
}

/// A caller's link and the listener's, and the meddler's connection to each, on which it has stopped passing bytes.
fn join_through(
    meddler: &TcpListener,
    listener: &Listener,
    credentials: &Credentials,
) -> (Link, Link, TcpStream, TcpStream) {
    thread::scope(|scope| {
        let caller = scope.spawn(|| Link::connect(meddler.local_addr().unwrap(), credentials, b"", PATIENCE));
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
    let credentials = credentials();
    let listener = listen(&credentials);
    thread::scope(|scope| {
        for _ in 0..200 {
            scope.spawn(|| Link::connect(listener.local_addr(), &credentials, b"", PATIENCE).unwrap());
        }
        (0..200).for_each(|_| drop(listener.accept(PATIENCE).unwrap().unwrap()));
    });
}

#[test]
fn a_taken_port_is_passed_over() {
    let credentials = credentials();
    let first = listen(&credentials);
    let (ip, port) = (first.local_addr().ip(), first.local_addr().port());
    assert!(
        Listener::bind_within(ip, port..=u16::MAX, credentials.clone()).unwrap().local_addr().port() > port
    );
    assert_eq!(
        Listener::bind_within(ip, port..=port, credentials).err().unwrap().kind(),
        ErrorKind::AddrInUse
    );
}

#[test]
fn credentials_are_private_and_made_once() {
    let dir = tempfile::tempdir().unwrap();
    let [made, again] = [(); 2].map(|()| Credentials::create(&dir.path().join("made")).unwrap());
    let files = made.dir().read_dir().unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([made.dir().to_owned()]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
    join(&listen(&made), &again);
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
