//! The stores that a Slurm host has had under other names.
//!
//! Names go by a host's place in the allocation, so a requeue may change them. A plan counts on the whole disk, and
//! nothing reads a former name's store, as whoever has that name now starts from its [mirror](super::mirror).

use std::fs::{self, File};
use std::io;
use std::path::Path;

use stratum_base::private;
use stratum_protocol::store::{LOCAL_FOLDER, shard_path};

use super::mirror::is_past;
use super::{remove, store_at};

/// Names the host that last had the store, since several may share one `scratch`. The dot keeps it out of the mirror.
const HOST: &str = "slurm.host";

/// Marks the locked store `SCRATCH/NAME/RUN` as that of `host`, and frees the room of those that it had before.
pub fn take_place_of_former(own: &Path, mirror: &Path, host: &str) -> io::Result<()> {
    let (Some(scratch), Some(run)) = (own.ancestors().nth(2), own.file_name()) else { return Ok(()) };
    // A full disk takes the new mark only afterwards.
    remove(&own.join(HOST))?;
    for name in fs::read_dir(scratch).into_iter().flatten().flatten() {
        let former = name.path().join(run);
        if [name.path(), former.clone()].iter().all(|it| private::check_owner(it).is_ok()) {
            _ = clear(&former, &mirror.with_file_name(name.file_name()), host);
        }
    }
    fs::write(own.join(HOST), host)
}

/// Leaves the small files, and any copy that may be kept and that the `mirror` cannot give.
fn clear(former: &Path, mirror: &Path, host: &str) -> io::Result<()> {
    let is_ours = || fs::read(former.join(HOST)).is_ok_and(|it| it == host.as_bytes());
    // The lock would hold up an agent that starts there.
    if !is_ours() {
        return Ok(());
    }
    let lock = File::open(former)?;
    lock.try_lock()?;
    if !is_ours() {
        return Ok(());
    }
    let (store, mirror) = (store_at(former), store_at(mirror));
    let in_mirror = mirror.survey(0);
    for epoch in store.list()? {
        if is_past(epoch, &in_mirror)
            || mirror.check(epoch).is_ok_and(|it| store.manifest(epoch).is_ok_and(|own| own == it))
        {
            store.discard(epoch)?;
        }
    }
    // No mirror has local shards.
    store
        .list_local()?
        .into_iter()
        .filter(|&it| is_past(it, &in_mirror))
        .try_for_each(|it| store.discard_local(it))?;
    let holds_copies =
        |folder: &Path| folder.ends_with(LOCAL_FOLDER) || former.join(shard_path(0, 0)).starts_with(folder);
    let entries = fs::read_dir(former)?.flatten().map(|it| it.path());
    entries.filter(|it| it.is_dir() && !holds_copies(it)).try_for_each(|it| remove(&it))
}

#[test]
fn a_host_keeps_of_its_former_stores_only_what_no_mirror_has() -> io::Result<()> {
    use stratum_protocol::store::{Checksum, LocalShards};

    let root = tempfile::tempdir()?;
    let own = |name: &str| root.path().join("scratch").join(name).join("run");
    let mirror = |name: &str| root.path().join("machines").join(name);
    for (name, host) in [("m1", "here"), ("m2", "elsewhere")] {
        super::create_private(&own(name).join("dataset"))?;
        take_place_of_former(&own(name), &mirror(name), host)?;
        let store = super::mirror::mirrored(&own(name), &mirror(name))?;
        (0..3).try_for_each(|epoch| store.keep_shard(epoch, b"weights", "w").map(drop))?;
    }
    let local = LocalShards::among(2, &[Checksum::of(b"shard")], [0]);
    store_at(own("m1")).keep_local(&local, |_, _| Ok(b"shard".into()))?;
    fs::write(mirror("m1").join(shard_path(1, 0)), "rot")?;
    super::create_private(&own("m0"))?;
    take_place_of_former(&own("m0"), &mirror("m0"), "here")?;
    let left = |name| (Vec::from_iter(store_at(own(name)).epochs()), own(name).join("dataset").exists());
    assert_eq!(["m1", "m2"].map(left), [(vec![1], false), (vec![0, 1, 2], true)]);
    assert_eq!(store_at(own("m1")).list_local()?, [2].into());
    Ok(())
}
