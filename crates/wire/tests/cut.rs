//! Real cuts of channels under load, made with nftables in a network namespace of each test's own.

mod common;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use common::firewall::{in_a_namespace, shell, with_rule};
use common::{End, PATIENCE, channel, wait_until};
use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE};
use stratum_wire::Channel;

/// TCP retries 6.5 s into a cut, and then not until 13 s.
const CUT: Duration = Duration::from_secs(7);

/// What a cut may cost beyond its own length.
const RECOVERY: Duration = Duration::from_secs(3);

const MOST_FRAME_BYTES: usize = 300_000;

/// Columns of the kernel's table of what devices have received.
const BYTES: usize = 0;
const PACKETS: usize = 1;

fn loopback_count(column: usize) -> u64 {
    let devices = std::fs::read_to_string("/proc/thread-self/net/dev").unwrap();
    devices.split_once("lo:").unwrap().1.split_whitespace().nth(column).unwrap().parse().unwrap()
}

/// Frames of many sizes go both ways on a plain and an encrypted channel, and each is checked as it arrives.
struct Load {
    ends: Vec<End>,
    received: [AtomicU64; 4],
    is_reading: AtomicBool,
}

impl Load {
    fn run(faults: impl FnOnce(&Self) + Send) {
        let ends = [false, true].into_iter().flat_map(channel).collect();
        let load = &Self { ends, received: Default::default(), is_reading: true.into() };
        let bytes = &Vec::from_iter((0..2 * MOST_FRAME_BYTES).map(|at| (at % 251) as u8));
        let frame = |tag: u64| &bytes[tag as usize % 251..][..(tag as usize * 7919) % MOST_FRAME_BYTES];
        thread::scope(|scope| {
            for (end, received) in load.ends.iter().zip(&load.received) {
                scope.spawn(move || (0..).try_for_each(|tag| end.send(tag, frame(tag))));
                scope.spawn(move || {
                    let mut room = vec![0; MOST_FRAME_BYTES];
                    while let Ok((tag, length)) = end.recv(&mut room) {
                        assert!(tag == received.fetch_add(1, SeqCst) && room[..length] == *frame(tag));
                        thread::sleep(Duration::from_micros(tag % 7 * 300));
                        wait_until("reading goes on", || load.is_reading.load(SeqCst));
                    }
                });
            }
            let outcome = scope.spawn(|| faults(load)).join();
            load.ends.iter().for_each(|end| end.close());
            outcome.unwrap();
        });
    }

    /// Waits until every peer is heard, and more has arrived from each than the kernel could have been holding.
    fn recover(&self) {
        let before = self.received.each_ref().map(|count| count.load(SeqCst));
        let took = wait_until("all are heard", || self.ends.iter().all(|end| end.silent_for() < LATE));
        assert!(took < RECOVERY, "the peers were heard after {took:?}");
        let has_moved = |(count, before): (&AtomicU64, u64)| count.load(SeqCst) > before + 500;
        wait_until("frames flow", || self.received.iter().zip(before).all(has_moved));
    }

    fn cut(&self, rule: &str) {
        self.recover();
        with_rule(rule, || {
            thread::sleep(CUT);
            assert!(self.ends.iter().all(|end| end.silent_for() >= SILENCE), "the cut went unnoticed");
        });
        self.recover();
    }
}

#[test]
fn a_cut_is_noticed_and_costs_little_more_than_its_length() {
    in_a_namespace(|| Load::run(|load| load.cut("drop")));
}

#[test]
fn so_it_is_if_a_firewall_answers_for_the_peer() {
    in_a_namespace(|| Load::run(|load| load.cut("meta l4proto tcp reject")));
}

#[test]
fn so_it_is_if_only_large_packets_are_lost() {
    in_a_namespace(|| Load::run(|load| load.cut("meta length > 1400 drop")));
}

#[test]
fn what_waited_unread_through_two_cuts_is_not_lost() {
    in_a_namespace(|| {
        Load::run(|load| {
            load.recover();
            load.is_reading.store(false, SeqCst);
            for _ in 0..2 {
                thread::sleep(Duration::from_millis(500));
                with_rule("drop", || {
                    wait_until("all are late", || load.ends.iter().all(|end| end.silent_for() >= LATE));
                });
                wait_until("all are heard", || load.ends.iter().all(|end| end.silent_for() < LATE));
            }
            load.is_reading.store(true, SeqCst);
            load.recover();
        })
    });
}

#[test]
fn connections_that_are_reset_again_and_again_lose_and_repeat_nothing() {
    in_a_namespace(|| {
        Load::run(|load| {
            let rule = "meta length > 20000 numgen random mod 200 0 meta l4proto tcp reject with tcp reset";
            with_rule(rule, || thread::sleep(CUT));
            load.recover();
        })
    });
}

#[test]
fn a_mark_overtakes_unread_data_and_crosses_no_cut() {
    in_a_namespace(|| {
        Load::run(|load| {
            let say = |mark| load.ends.iter().for_each(|end| end.say([mark; 16]));
            let hearers = |mark, patience| {
                let deadline = Instant::now() + patience;
                load.ends.iter().filter(|end| end.hears([mark; 16], deadline)).count()
            };
            load.is_reading.store(false, SeqCst);
            for mark in 1..100 {
                say(mark);
                assert_eq!(hearers(mark, PATIENCE), 4);
            }
            with_rule("drop", || {
                say(100);
                assert_eq!(hearers(100, LATE), 0);
            });
            assert_eq!(hearers(100, PATIENCE), 4);
            load.is_reading.store(true, SeqCst);
            load.recover();
        })
    });
}

#[test]
fn a_mark_crosses_no_link_that_has_lost_large_packets() {
    in_a_namespace(|| {
        let mut has_crossed = false;
        Load::run(|load| {
            load.recover();
            with_rule("meta length > 1400 drop", || {
                // A sender whose receiver is behind has lost nothing yet.
                wait_until("all are held up", || {
                    load.ends.iter().all(|end| end.silent_for() >= 2 * HEARTBEAT)
                });
                load.ends.iter().for_each(|end| end.say([1; 16]));
                let deadline = Instant::now() + SILENCE;
                has_crossed = load.ends.iter().any(|end| end.hears([1; 16], deadline));
            });
            assert!(load.ends.iter().all(|end| end.hears([1; 16], Instant::now() + PATIENCE)));
        });
        assert!(!has_crossed, "a mark has crossed");
    });
}

/// No data tries an idle link, so the mark must.
#[test]
fn a_mark_crosses_no_link_that_loses_only_large_packets() {
    in_a_namespace(|| {
        let (ends, mut has_crossed) = (channel(true), false);
        wait_until("they are connected", || ends.iter().all(|end| end.is_connected()));
        with_rule("meta length > 1400 drop", || {
            ends.iter().for_each(|end| end.say([1; 16]));
            has_crossed = ends.iter().any(|end| end.hears([1; 16], Instant::now() + SILENCE));
        });
        assert!(!has_crossed, "a mark has crossed");
    });
}

#[test]
fn a_mark_fills_one_packet_of_any_size() {
    in_a_namespace(|| {
        for (packet_bytes, tls) in [(1500, false), (1500, true), (9000, false), (9000, true)] {
            assert!(shell(&format!("ip link set lo mtu {packet_bytes} gso_max_segs 1")));
            let ends = channel(tls);
            let hearers = |mark, patience| {
                ends.iter().for_each(|end| end.say([mark; 16]));
                let deadline = Instant::now() + patience;
                ends.iter().filter(|end| end.hears([mark; 16], deadline)).count()
            };
            let before = loopback_count(BYTES);
            (1..=100).for_each(|mark| assert_eq!(hearers(mark, PATIENCE), 2));
            let mark_bytes = (loopback_count(BYTES) - before) / 200;
            assert!(
                (packet_bytes..packet_bytes + 500).contains(&mark_bytes),
                "a mark took {mark_bytes} bytes"
            );
            with_rule(&format!("meta length >= {packet_bytes} drop"), || {
                assert_eq!(hearers(101, HEARTBEAT), 0)
            });
            assert_eq!(hearers(101, PATIENCE), 2);
        }
    });
}

#[test]
fn a_resting_channel_sends_little_and_still_shows_a_cut() {
    rests_and_shows_a_cut(Channel::rest_when_idle);
}

#[test]
fn so_does_one_that_always_rests() {
    rests_and_shows_a_cut(Channel::rest_always);
}

fn rests_and_shows_a_cut(rest: fn(&Channel)) {
    in_a_namespace(|| {
        let ends @ [left, right] = &channel(true);
        let packets_in = |span| {
            let before = loopback_count(PACKETS);
            thread::sleep(span);
            loopback_count(PACKETS) - before
        };
        left.send(1, b"before").unwrap();
        assert_eq!(right.recv(&mut [0; 6]).unwrap(), (1, 6));
        let awake = packets_in(SILENCE);
        ends.iter().for_each(|end| rest(end));
        assert!(2 * packets_in(SILENCE) < awake);
        assert!(ends.iter().all(|end| end.silent_for() < LATE), "the rest was counted as silence");
        with_rule("drop", || {
            let shown = wait_until("the cut shows", || ends.iter().all(|end| end.silent_for() >= SILENCE));
            assert!(shown < SILENCE + LATE);
            left.send(2, b"during").unwrap();
        });
        assert!(wait_until("it is heard", || left.silent_for() < LATE) < RECOVERY);
        assert_eq!(right.recv(&mut [0; 6]).unwrap(), (2, 6));
    });
}
