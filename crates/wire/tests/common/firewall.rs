//! A network namespace of a test's own, and nftables' rules in it.

use std::process::Command;
use std::thread;

const OUTER_NAMESPACE: &str = "STRATUM_TEST_OUTER_NAMESPACE";

pub fn shell(command: &str) -> bool {
    Command::new("sh").args(["-c", command]).status().is_ok_and(|status| status.success())
}

/// Runs the current test again in a new namespace, and there runs `test`.
pub fn in_a_namespace(test: impl FnOnce()) {
    let namespace = std::fs::read_link("/proc/self/ns/net").unwrap();
    if std::env::var_os(OUTER_NAMESPACE).is_some_and(|outer| outer != namespace) {
        assert!(shell("ip link set lo up"));
        return test();
    }
    if !shell("unshare --net sh -c 'ip link set lo up && nft list ruleset'") {
        return eprintln!("skipped: needs root, iproute2 and nftables");
    }
    let mut again = Command::new("unshare");
    again.arg("--net").arg(std::env::current_exe().unwrap()).env(OUTER_NAMESPACE, namespace);
    assert!(
        again.args(["--nocapture", "--exact", thread::current().name().unwrap()]).status().unwrap().success()
    );
}

/// Adds a firewall's `rule` for as long as `during` runs.
pub fn with_rule(rule: &str, during: impl FnOnce()) {
    assert!(shell(&format!(
        "nft 'table inet cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}'"
    )));
    during();
    assert!(shell("nft delete table inet cut"));
}
