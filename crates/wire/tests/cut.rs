//! A real cut, made with nftables in a network namespace of the test's own.

mod common;

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use common::{join, pairs, security};
use stratum_wire::Listener;

const OUTER_NAMESPACE: &str = "STRATUM_TEST_OUTER_NAMESPACE";
const CUT: &str = "table inet cut { chain inward { type filter hook input priority 0; policy drop; }; }";
const HEAL: &str = "delete table inet cut";
const SILENCE: Duration = Duration::from_secs(5);

fn succeeds(program: &str, arguments: &[&str]) -> bool {
    Command::new(program).args(arguments).status().is_ok_and(|status| status.success())
}

#[test]
fn a_cut_makes_links_silent_a_crowd_brakes_them_and_a_trickle_makes_one_stuck() {
    let namespace = std::fs::read_link("/proc/self/ns/net").unwrap();
    if std::env::var_os(OUTER_NAMESPACE).is_some_and(|outer| outer != namespace) {
        cut_and_watch();
        cut_between_hosts();
        crowd_and_watch();
        return trickle_and_watch();
    }
    if !succeeds("unshare", &["--net", "sh", "-c", "ip link set lo up && nft list ruleset"]) {
        return eprintln!("skipped: needs root, iproute2 and nftables");
    }
    let this_test = std::env::current_exe().unwrap();
    assert!(
        Command::new("unshare")
            .arg("--net")
            .arg(this_test)
            .arg("--nocapture")
            .env(OUTER_NAMESPACE, namespace)
            .status()
            .unwrap()
            .success()
    );
}

fn cut_and_watch() {
    assert!(succeeds("ip", &["link", "set", "lo", "up"]));
    let [(idle, _idle_peer), (sender, receiver)] = pairs();
    assert!(succeeds("nft", &[CUT]));
    sender.send(0, b"lost").unwrap();
    let cut = Instant::now();
    while [&idle, &sender, &receiver].iter().any(|link| link.watch().silent_for() < SILENCE) {
        assert!(cut.elapsed() < 2 * SILENCE, "the cut went unnoticed");
        thread::sleep(Duration::from_millis(50));
    }
    eprintln!("noticed after {:?}", cut.elapsed());
}

/// While a link is cut, the kernel's own account of it must show that it would be quick to go on.
fn cut_between_hosts() {
    let route = "ip route replace local 192.0.2.2 dev lo src 192.0.2.1 table local";
    let hosts = format!("ip addr add 192.0.2.1 dev lo && ip addr add 192.0.2.2 dev lo && {route}");
    assert!(succeeds("nft", &[HEAL]) && succeeds("sh", &["-c", &hosts]));
    let security = security(false);
    let listener = Listener::bind(([192, 0, 2, 2], 0).into(), security.clone()).unwrap();
    let (sender, receiver) = join(&listener, &security);
    let shows =
        |pattern: &str| succeeds("sh", &["-c", &format!("ss -tin dst 192.0.2.2 | grep -qE '{pattern}'")]);
    let (mut watch, began) = (sender.watch(), Instant::now());
    while !watch.is_flowing() {
        assert!(began.elapsed() < SILENCE, "the link never flowed");
        receiver.send(0, &[]).unwrap();
    }
    assert!(succeeds("nft", &[CUT]));
    sender.send(0, b"lost").unwrap();
    while !(watch.is_in_trouble() && shows("backoff:[4-9]")) {
        assert!(began.elapsed() < 2 * SILENCE, "the link was never in trouble");
        thread::sleep(Duration::from_millis(100));
        watch.stuck_for();
    }
    assert!(!watch.is_flowing());
    watch.relieve();
    assert!(!shows("bbr"), "the link is still paced");
    let can_retry_often = std::fs::exists("/proc/sys/net/ipv4/tcp_rto_max_ms").unwrap();
    assert!(shows("rto:1000 ") || !can_retry_often, "the link waits for longer and longer");
}

/// Large packets overflow a slow network's queue. The kernel must be given a limit, and lose it when the crowding ends.
fn crowd_and_watch() {
    let (security, payload) = (security(false), vec![0; 1 << 20]);
    assert!(succeeds("nft", &[HEAL]));
    let listener = Listener::bind(([192, 0, 2, 2], 0).into(), security.clone()).unwrap();
    let links = Vec::from_iter((0..20).map(|_| join(&listener, &security)));
    let mut watches = Vec::from_iter(links.iter().map(|(sender, _)| sender.watch()));
    let mut comes_to = |is_braked: bool, limit: Duration| {
        (0..2 * limit.as_secs()).any(|_| {
            thread::sleep(Duration::from_millis(500));
            for watch in &mut watches {
                watch.stuck_for();
                watch.relieve();
            }
            succeeds("sh", &["-c", "ss -tin dst 192.0.2.2 | grep -qE 'pacing_rate [^ ]+/'"]) == is_braked
        })
    };
    let queue = "tc qdisc add dev lo root handle 1: tbf rate 25mbit burst 70kb latency 50ms";
    assert!(succeeds("sh", &["-c", &format!("{queue} && tc qdisc add dev lo parent 1:1 pfifo limit 16")]));
    let outcome = thread::scope(|scope| {
        for (sender, receiver) in &links {
            scope.spawn(|| (0..8).try_for_each(|_| sender.send(0, &payload)));
            scope.spawn(|| while receiver.recv_vec(payload.len()).is_ok() {});
        }
        let braked = comes_to(true, 6 * SILENCE);
        let freed = succeeds("tc", &["qdisc", "delete", "dev", "lo", "root"]) && comes_to(false, 2 * SILENCE);
        links.iter().flat_map(|(sender, receiver)| [sender, receiver]).for_each(|link| link.watch().close());
        (braked, freed)
    });
    assert_eq!(outcome, (true, true), "whether a link was braked, and whether all were freed");
}

/// One packet in a while gets through and is acknowledged, as when the kernel's pacing has collapsed.
fn trickle_and_watch() {
    assert!(succeeds("ip", &["link", "set", "lo", "mtu", "1500"]));
    let [(sender, receiver), _] = pairs();
    let limit = "meta length > 500 limit rate over 15/minute burst 2 packets drop";
    let rule =
        format!("table inet slow {{ chain inward {{ type filter hook input priority 0; {limit}; }}; }}");
    assert!(succeeds("ip", &["link", "set", "lo", "gso_max_segs", "1"]) && succeeds("nft", &[&rule]));
    let (mut watch, began) = (sender.watch(), Instant::now());
    thread::scope(|scope| {
        scope.spawn(|| sender.send(0, &vec![0; 1 << 20]));
        scope.spawn(|| receiver.recv(&mut vec![0; 1 << 20]));
        let mut is_stuck = false;
        while !is_stuck && began.elapsed() < 6 * SILENCE {
            thread::sleep(Duration::from_millis(500));
            is_stuck = watch.stuck_for() >= SILENCE;
        }
        [&sender, &receiver].iter().for_each(|link| link.watch().close());
        assert!(is_stuck, "the trickle went unnoticed");
    });
}
