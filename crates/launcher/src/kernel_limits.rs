//! Settings of the kernel whose defaults slow a run down or cut it, and say so nowhere that a user looks.
//!
//! Only this host's can be read before the machines have come. A site's hosts are mostly set up alike.

use std::path::Path;

/// A link's buffer for receiving is seldom larger.
const LINK_BUFFER_BYTES: u64 = 8 << 20;

/// What to tell the user of a job of so many `machines`, given the folder of the `settings`, which is `/proc/sys`.
pub(crate) fn warnings(settings: &Path, machines: u64) -> Vec<String> {
    let read =
        |name: &str| std::fs::read_to_string(settings.join(name.replace('.', "/"))).unwrap_or_default();
    let release = read("kernel.osrelease");
    let version = Vec::from_iter(release.split(['.', '-']).take(2).filter_map(|it| it.parse::<u32>().ok()));
    // From then on a socket can keep a buffer that it has grown, by `SO_BUF_LOCK`.
    let lacks_buffer_lock = version.len() == 2 && version[..] < [5, 14][..];
    let (neighbours, forgets) = (machines + machines / 8, "machines cannot all reach each other");
    let needs = [
        ("net.ipv4.neigh.default.gc_thresh3", neighbours, forgets),
        ("net.ipv6.neigh.default.gc_thresh3", neighbours, forgets),
        (
            "net.core.somaxconn",
            machines,
            "calls that come together are dropped, and starts take seconds longer",
        ),
        // The kernel doubles it.
        (
            "net.core.rmem_max",
            u64::from(lacks_buffer_lock) * LINK_BUFFER_BYTES / 2,
            "links may run below their rate",
        ),
    ];
    let warning = |(name, needed, harm): (&str, u64, &str)| {
        let value = read(name).trim().parse::<u64>().ok().filter(|&value| value < needed)?;
        Some(format!("{name} is {value} here, so {harm}; have it set to at least {needed} on all machines"))
    };
    needs.into_iter().filter_map(warning).collect()
}

#[test]
fn only_settings_that_are_too_low_for_the_job_and_the_kernel_are_named() -> std::io::Result<()> {
    let settings = tempfile::tempdir()?;
    let set = |name: &str, value: &str| {
        let file = settings.path().join(name);
        std::fs::create_dir_all(file.with_file_name(""))?;
        std::fs::write(file, format!("{value}\n"))
    };
    let named = |machines| {
        let warnings = warnings(settings.path(), machines);
        Vec::from_iter(
            warnings.iter().filter_map(|it| Some(it.split_once(' ')?.0.rsplit_once('.')?.1.to_owned())),
        )
    };
    set("net/ipv4/neigh/default/gc_thresh3", "1024")?;
    set("net/core/somaxconn", "128")?;
    set("net/core/rmem_max", "212992")?;
    set("kernel/osrelease", "5.14.0-427.el9.x86_64")?;
    assert!(named(128).is_empty());
    assert_eq!(named(1000), ["gc_thresh3", "somaxconn"]);
    set("kernel/osrelease", "4.18.0-553.el8.x86_64")?;
    assert_eq!(named(11), ["rmem_max"]);
    Ok(())
}
