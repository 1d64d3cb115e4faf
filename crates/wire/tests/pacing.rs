//! A link that was crowded for a while, in a network namespace whose connections use BBR.

mod common;

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use common::firewall::{in_a_namespace, shell, with_rule};
use common::{credentials, join, listen, wait_until};
use stratum_base::timeouts::SILENCE;

const LINKS: usize = 16;
const FRAME_BYTES: usize = 1000;
const FRAMES: usize = 400;

#[test]
fn a_link_is_fast_again_soon_after_it_has_cleared() {
    in_a_namespace(|| {
        if !shell("echo bbr > /proc/sys/net/ipv4/tcp_congestion_control") {
            return eprintln!("skipped: needs BBR");
        }
        assert!(shell("ip link set lo mtu 1500 gso_max_segs 1"));
        let credentials = credentials();
        let links = [(); LINKS].map(|()| (join(&listen(&credentials), &credentials), AtomicUsize::new(0)));
        let cleared_at = thread::scope(|scope| {
            with_rule("meta length > 500 meter each { tcp sport limit rate over 8/second } drop", || {
                for ((sender, receiver), received) in &links {
                    scope.spawn(|| {
                        (0..FRAMES).try_for_each(|_| sender.send(0, &[0; FRAME_BYTES])).unwrap();
                        sender.recv(0).unwrap();
                    });
                    scope.spawn(|| {
                        while received.fetch_add(1, SeqCst) < FRAMES {
                            receiver.recv(FRAME_BYTES).unwrap();
                        }
                        receiver.send(0, &[]).unwrap();
                    });
                }
                let received = || links.iter().map(|(_, received)| received.load(SeqCst)).sum::<usize>();
                wait_until("they have crawled for a while", || received() > LINKS * FRAMES / 10);
            });
            Instant::now()
        });
        assert!(cleared_at.elapsed() < SILENCE, "it crawled on for {:?}", cleared_at.elapsed());
    });
}
