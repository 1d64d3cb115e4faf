//! A second home for a machine's store, on a file system that other machines see.
//!
//! A Slurm job that is requeued may get none of its machines back, and gets no time to fetch from them. So all that
//! such a machine stores is also written to its mirror before it counts as stored, and whichever host next takes the
//! machine's name starts from there. While the agent runs, the mirror is read only to find rot in it, and
//! for a copy that could not be read at the start.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use stratum_base::timeouts::SCRUB_REST;
use stratum_protocol::Epoch;
use stratum_protocol::store::{Checksum, Contents, Disk, Manifest, Store, is_verdict, shard_path};

use super::{Folder, create_private, piece_at, store_at};
use crate::process::background;

/// After reading a mirrored copy back, an agent rests this many times as long.
const REST_PER_READ: u32 = 200;

/// Where a store is mirrored.
#[derive(Debug)]
pub struct Mirror {
    folder: PathBuf,
    is_lost: AtomicBool,
}

impl Mirror {
    /// Repeats a change that the store has just taken.
    pub fn change(&self, change: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        change(&self.folder).map_err(|error| {
            self.is_lost.fetch_or(error.kind() == io::ErrorKind::NotFound, Ordering::Relaxed);
            // The kind is dropped: what is missing only here must not be taken for missing in the store.
            io::Error::other(format!("{}: {error}", self.folder.display()))
        })
    }

    /// Whether it was found to lack something that the store has. Opening the store again restores it.
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }
}

/// The store in `own`, with `mirror` as its mirror. Each first gets what only the other has. An error of reading
/// that hides which is the later changes neither.
pub fn mirrored(own: &Path, mirror: &Path) -> io::Result<Store<Folder>> {
    create_private(mirror)?;
    let sides = [mirror, own].map(store_at);
    let [in_mirror, in_own] = sides.each_ref().map(|side| side.survey(0));
    // What cannot be read may be the later of the two. Only a whole mirror is known to have all that counted as stored.
    let is_whole = in_mirror.commit_log_intact && in_mirror.commit_log.next_epoch() > 0;
    if in_mirror.is_partial || (in_own.is_partial && !is_whole) {
        let folder = if in_mirror.is_partial { mirror } else { own }.display();
        return Err(io::Error::other(format!("the ledger or the epochs in {folder} cannot be read")));
    }
    let standing = |found: &Contents| (found.commit_log.next_epoch(), found.commit_log_intact);
    let [ahead, behind] =
        if standing(&in_mirror) < standing(&in_own) { [&sides[1], &sides[0]] } else { sides.each_ref() };
    // A host that has been away has no room for both its old epochs and the new, and the mirror no use for the old.
    if is_whole && standing(&in_own) < standing(&in_mirror) {
        let old = &behind.epochs() - &ahead.epochs();
        old.into_iter().filter(|&it| is_past(it, &in_mirror)).try_for_each(|it| behind.discard(it))?;
    }
    // Checkpoints come first, so that no record is ever without its own.
    for epoch in &ahead.epochs() | &behind.epochs() {
        merge(&sides, epoch)?;
    }
    copy_files(&ahead.0.root, &behind.0.root)?;
    let mirror = Arc::new(Mirror { folder: mirror.into(), is_lost: false.into() });
    let watched = Arc::downgrade(&mirror);
    background("mirror", move || scrub(&sides, &watched));
    Ok(Store(Folder { root: own.into(), mirror: Some(mirror) }))
}

/// Whether the run has gone on so far beyond `epoch`, by what is in a `mirror`, that it no longer keeps that.
pub(super) fn is_past(epoch: Epoch, mirror: &Contents) -> bool {
    mirror.commit_log.latest().is_some_and(|it| epoch < it.epoch && !it.keeps(epoch))
}

/// Gives each side every good shard of `epoch` that either has. Of two copies that differ, the mirror's is taken.
fn merge(sides: &[Store<Folder>; 2], epoch: Epoch) -> io::Result<()> {
    let checks = sides.each_ref().map(|side| side.check(epoch));
    if let [Err(mirrored), Err(own)] = &checks
        && !is_verdict(mirrored)
    {
        return if is_verdict(own) { link(sides, epoch) } else { Ok(()) };
    }
    let is_good = |(side, check): (_, &io::Result<Manifest>)| {
        Some((side, check.as_ref().ok().cloned().or_else(|| Store::good_part(side, epoch))?, check.is_ok()))
    };
    let mut good = Vec::from_iter(sides.iter().zip(&checks).filter_map(is_good));
    good.sort_by_key(|&(.., is_all)| !is_all);
    let Some((_, first, _)) = good.first() else { return Ok(()) };
    let is_alike = |it: &Manifest| {
        it == first
            || (it.layout().is_some()
                && (it.layout(), &it.weights_sha256) == (first.layout(), &first.weights_sha256))
    };
    let alike = good.iter().rev().filter(|(_, it, _)| is_alike(it));
    let shards = BTreeMap::from_iter(
        alike.flat_map(|(side, it, _)| it.checksums().map(move |(shard, sum)| (shard, (side, sum)))),
    );
    let checksums = shards.iter().map(|(&shard, &(_, sum))| (shard, sum)).collect();
    let manifest =
        first.layout().map_or(first.clone(), |layout| first.clone().with_shards(layout, checksums));
    for (side, _) in sides.iter().zip(&checks).filter(|(_, found)| found.as_ref().ok() != Some(&manifest)) {
        side.begin_copy(epoch)?;
        for (&shard, &(source, checksum)) in &shards {
            let copy = side.0.path(side.receive(epoch, shard, &[])?);
            copy_shard(&source.0.path(shard_path(epoch, shard)), &copy, checksum)?;
        }
        side.keep(&manifest)?;
    }
    Ok(())
}

/// Lets a mirrored copy that cannot be read stand in for the store's own. The store then has a copy that is unreadable,
/// not none, and a good one once the errors pass.
fn link([mirror, own]: &[Store<Folder>; 2], epoch: Epoch) -> io::Result<()> {
    let shard = shard_path(epoch, 0);
    let (copy, _) = shard.rsplit_once('/').expect("a shard lies in its copy's folder");
    let (copies, _) = copy.rsplit_once('/').expect("the copies share a folder");
    own.0.create_folder(copies)?;
    own.discard(epoch)?;
    std::os::unix::fs::symlink(std::path::absolute(mirror.0.path(copy))?, own.0.path(copy))
}

/// Reads one mirrored copy after another back, for as long as the store is open. The file system serves a whole site,
/// so it mostly rests.
fn scrub([mirror, own]: &[Store<Folder>; 2], watched: &Weak<Mirror>) {
    let (mut epoch, mut rest, mut is_suspect) = (Epoch::MAX, SCRUB_REST, false);
    loop {
        std::thread::sleep(rest);
        let (Some(watched), began) = (watched.upgrade(), Instant::now()) else { return };
        if !is_suspect {
            let epochs = own.epochs();
            epoch = epochs.range(..epoch).next_back().or(epochs.last()).copied().unwrap_or(Epoch::MAX);
        }
        // Any error is left for the next turn. A copy that is missing only once was on its way in.
        let is_missing = matches!(mend(own, mirror, epoch), Ok(false));
        watched.is_lost.fetch_or(is_missing && is_suspect, Ordering::Relaxed);
        is_suspect = is_missing;
        rest = SCRUB_REST.max(REST_PER_READ * began.elapsed());
    }
}

/// Replaces the mirror's bad shards of `epoch`, each in one step. Returns false if its manifest is damaged or
/// missing and the store's own copy is good, which only opening the store again mends.
fn mend(own: &Store<Folder>, mirror: &Store<Folder>, epoch: Epoch) -> io::Result<bool> {
    let manifest = own.manifest(epoch)?;
    match mirror.manifest(epoch) {
        Ok(found) if found == manifest => {}
        Err(error) if is_verdict(&error) => return own.check(epoch).map(|_| false),
        // The copy is being replaced.
        found => return found.map(|_| true),
    }
    for (stage, checksum) in manifest.checksums() {
        let path = shard_path(epoch, stage);
        if mirror.check_shard(epoch, stage, checksum).is_err() {
            let draft = mirror.0.path("shard.new");
            copy_shard(&own.0.path(&path), &draft, checksum)?;
            File::open(&draft)?.sync_all()?;
            std::fs::rename(&draft, mirror.0.path(&path))?;
        }
    }
    Ok(true)
}

/// Fails unless what was written has the `checksum`.
fn copy_shard(from: &Path, to: &Path, checksum: Checksum) -> io::Result<()> {
    std::fs::copy(from, to)?;
    let copy = File::open(to)?;
    checksum.verify(&to.to_string_lossy(), |offset| piece_at(&copy, offset))
}

/// Copies the commit log and the store's other files that lie directly in its folder.
fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && !entry.file_name().as_encoded_bytes().contains(&b'.') {
            let copy = |draft: &Path| Ok(std::fs::copy(entry.path(), draft).map(drop)?);
            super::replace_durably(&to.join(entry.file_name()), copy).map_err(io::Error::other)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stratum_protocol::{Facts, Record};

    use super::*;

    #[test]
    fn local_shards_are_not_mirrored() -> io::Result<()> {
        use stratum_protocol::store::LocalShards;
        let folder = tempfile::tempdir()?;
        let [own, mirror] = ["own", "mirror"].map(|name| folder.path().join(name));
        let store = create_private(&own).and_then(|()| mirrored(&own, &mirror))?;
        store
            .keep_local(&LocalShards::among(1, &[Checksum::of(b"shard")], [0]), |_, _| Ok(b"shard".into()))?;
        assert_eq!([&own, &mirror].map(|side| store_at(side).survey(usize::MAX).local.len()), [1, 0]);
        Ok(())
    }

    #[test]
    fn either_side_restores_the_other() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [own, mirror] = ["own", "mirror"].map(|name| folder.path().join(name));
        let open = || create_private(&own).and_then(|()| mirrored(&own, &mirror));
        let mut latest = None;
        for (epoch, lost) in (0..).zip([&own, &mirror, &own]) {
            let store = open()?;
            store.keep_shard(epoch, b"weights", "w")?;
            latest = Some(Record::after(
                latest.as_ref(),
                &Default::default(),
                "w".into(),
                Vec::new(),
                Facts::default(),
            ));
            store.record(latest.as_slice())?;
            std::fs::remove_dir_all(lost)?;
        }
        open()?;
        std::fs::write(own.join(shard_path(2, 0)), "rot")?;
        open()?;
        // An older epoch and the log rot in the mirror, first between two agents and then under one.
        std::fs::write(mirror.join(shard_path(1, 0)), "rot")?;
        let log = std::fs::read(mirror.join("ledger"))?;
        std::fs::write(mirror.join("ledger"), [b"x", &log[1..]].concat())?;
        open()?;
        std::fs::write(mirror.join(shard_path(0, 0)), "rot")?;
        assert!(mend(&store_at(&own), &store_at(&mirror), 0)?);
        for found in [&own, &mirror].map(|side| store_at(side).survey(usize::MAX)) {
            assert_eq!((found.copies.len(), found.commit_log.since(0).len()), (3, 3));
        }
        Ok(())
    }

    #[test]
    fn a_host_that_comes_back_brings_no_epoch_that_is_past_keeping() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [first, second, mirror] = ["first", "second", "mirror"].map(|name| folder.path().join(name));
        let open = |host: &Path| create_private(host).and_then(|()| mirrored(host, &mirror));
        let mut latest = None;
        for (host, epochs) in [(&first, 0..3), (&second, 3..6)] {
            let store = open(host)?;
            for epoch in epochs {
                store.keep_shard(epoch, b"weights", "w")?;
                let next = Record::after(
                    latest.as_ref(),
                    &Default::default(),
                    "w".into(),
                    Vec::new(),
                    Facts::default(),
                );
                store.record(&[latest
                    .insert(Record { kept_from: epoch.saturating_sub(1), ..next })
                    .clone()])?;
            }
        }
        // The mirror has also lost epoch 0, which is kept.
        (0..4).try_for_each(|epoch| store_at(&mirror).discard(epoch))?;
        open(&first)?;
        assert_eq!([&first, &mirror].map(|it| Vec::from_iter(store_at(it).epochs())), [[0, 4, 5]; 2]);
        Ok(())
    }

    #[test]
    fn the_good_shards_of_a_partly_rotten_share_reach_a_new_host() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [old, new, mirror] = ["old", "new", "mirror"].map(|name| folder.path().join(name));
        let open = |host: &Path| create_private(host).and_then(|()| mirrored(host, &mirror));
        let (store, sums) = (open(&old)?, [Checksum::of(b"rows"); 3]);
        (0..2).try_for_each(|shard| store.receive(1, shard, b"rows").map(drop))?;
        let manifest = Manifest { epoch: 1, ..Manifest::default() };
        store.keep(&manifest.with_shards(stratum_protocol::Layout::of(&sums), (0..2).zip(sums).collect()))?;
        std::fs::write(mirror.join(shard_path(1, 0)), "rot")?;
        assert_eq!(Vec::from_iter(open(&new)?.check(1)?.checksums()), [(1, sums[1])]);
        Ok(())
    }

    /// A link to itself gives an error of reading, even to root, and can be renamed over like any file.
    fn make_unreadable(path: &Path) -> io::Result<()> {
        std::fs::remove_file(path)?;
        std::os::unix::fs::symlink(path, path)
    }

    #[test]
    fn a_mirrored_copy_that_cannot_be_read_is_not_absent_on_a_new_host() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [old, new, other, mirror] =
            ["old", "new", "other", "mirror"].map(|name| folder.path().join(name));
        let open = |host: &Path| create_private(host).and_then(|()| mirrored(host, &mirror));
        let keep = |store: &Store<Folder>| store.keep_shard(0, b"weights", "w");
        keep(&open(&old)?)?;
        let shard = mirror.join(shard_path(0, 0));
        make_unreadable(&shard)?;
        open(&new)?;
        let store = open(&new)?;
        assert_eq!(store.recover().unreadable, [0].into());
        // The errors pass.
        std::fs::remove_file(&shard)?;
        std::fs::write(&shard, "weights")?;
        store.check(0)?;
        // Or they last, and the copy is fetched again, or is no longer wanted.
        make_unreadable(&shard)?;
        keep(&store)?;
        std::fs::remove_dir_all(&mirror)?;
        open(&new)?.check(0)?;
        make_unreadable(&shard)?;
        open(&other)?.discard(0)?;
        assert!([&other, &mirror].iter().all(|side| store_at(side).epochs().is_empty()));
        Ok(())
    }

    #[test]
    fn a_stale_ledger_replaces_no_mirrored_one_that_cannot_be_read() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [stale, own, mirror] = ["stale", "own", "mirror"].map(|name| folder.path().join(name));
        let open = |host: &Path| create_private(host).and_then(|()| mirrored(host, &mirror));
        let mut latest = None;
        for host in [&stale, &own] {
            let (settings, facts) = Default::default();
            latest = Some(Record::after(latest.as_ref(), &settings, "w".into(), Vec::new(), facts));
            open(host)?.record(latest.as_slice())?;
        }
        let ledger = mirror.join("ledger");
        let lines = std::fs::read(&ledger)?;
        make_unreadable(&ledger)?;
        let outcome = open(&stale);
        assert!(ledger.is_symlink(), "the mirror's ledger was replaced");
        assert!(outcome.is_err() && open(&folder.path().join("empty")).is_err());
        std::fs::remove_file(&ledger)?;
        std::fs::write(&ledger, &lines)?;
        // A host's own has nothing that counted as stored and is not in the mirror.
        make_unreadable(&own.join("ledger"))?;
        for host in [&stale, &own] {
            assert_eq!(open(host)?.0.read("ledger")?, lines);
        }
        // That holds only while the mirror is whole.
        make_unreadable(&own.join("ledger"))?;
        std::fs::write(&ledger, [&lines[..lines.len() - 2], b"x\n"].concat())?;
        assert!(open(&own).is_err() && own.join("ledger").is_symlink());
        Ok(())
    }
}
