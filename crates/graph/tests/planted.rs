//! A path at which another user may put a dataset of their own.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use stratum_graph::Dataset;
use stratum_graph::partial::Origin;
use stratum_graph::testing::{self, InMemoryGraph};

/// It takes root. Returns whether it could.
fn give_away(path: &Path) -> bool {
    lchown(path, Some(65534), None).is_ok()
}

#[test]
fn a_strangers_dataset_never_opens_however_it_comes_and_goes() {
    let public = tempfile::tempdir().unwrap();
    let [here, away, own, link] = ["here", "away", "own", "link"].map(|name| public.path().join(name));
    for folder in [&here, &own] {
        testing::dataset(folder, &InMemoryGraph::awkward(0));
    }
    symlink("own", &link).unwrap();
    if !give_away(&here) {
        return;
    }
    for mode in [0o1777, 0o775] {
        fs::set_permissions(public.path(), Permissions::from_mode(mode)).unwrap();
        assert!(Dataset::open(&here).is_ok() && Dataset::open_not_planted(&link).is_ok());
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    fs::rename(&here, &away).and_then(|()| fs::rename(&away, &here)).unwrap();
                }
            });
            let opened = (0..20_000).filter(|_| Dataset::open_not_planted(&here).is_ok()).count();
            is_done.store(true, Ordering::Relaxed);
            assert_eq!(opened, 0);
        });
    }
    assert!(give_away(&link) && Dataset::open_not_planted(&link).is_err());
    fs::set_permissions(&own, Permissions::from_mode(0o777)).unwrap();
    assert!(give_away(&own.join("labels.bin")) && Dataset::open_not_planted(&own).is_err());
}

#[test]
fn an_open_dataset_serves_its_own_manifest_after_another_has_taken_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = [0, 1].map(|seed| testing::dataset(folder.path(), &InMemoryGraph::awkward(seed)));
    assert_ne!(first.meta(), second.meta());
    assert_eq!(first.describe().unwrap().0, *first.meta());
}
