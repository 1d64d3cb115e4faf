//! Whatever befalls an import's scratch files at any step, a confirmed dataset is a clean import's.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, Once};

use anyhow::{Result, ensure};
use stratum_base::lock;
use stratum_graph::{Observer, Options, Recipe, generate};

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// All files in a folder and below it, by their paths from there.
fn files(folder: &Path) -> Result<Files> {
    let all = glob::glob(&format!("{}/**/*", folder.display()))?.flatten().filter(|it| it.is_file());
    all.map(|it| Ok((it.strip_prefix(folder)?.into(), fs::read(it)?))).collect()
}

fn make(parent: &Path, observer: &Observer) -> Result<Files> {
    let recipe =
        Recipe { vertices: 600, edges: 5000, features: 8, classes: 3, mixing: 0.2, hubs: 1, seed: 0 };
    let options = Options { threads: Some(1), progress: Some(observer), ..Options::default() };
    generate(&recipe, &parent.join("data"), &options)?;
    files(&parent.join("data"))
}

/// Damages the scratch files that have `part` in their paths.
fn damage(parent: &Path, (part, spoil): (&str, fn(&mut Vec<u8>))) -> Result<()> {
    let hidden = parent.join(".data.importing");
    for (name, mut bytes) in
        files(&hidden)?.into_iter().filter(|it| it.0.iter().any(|it| it == part) && !it.1.is_empty())
    {
        spoil(&mut bytes);
        fs::write(hidden.join(name), bytes)?;
    }
    Ok(())
}

#[test]
fn damaged_scratch_files_never_reach_a_dataset() -> Result<()> {
    let steps = Mutex::new(std::collections::BTreeSet::new());
    let clean = make(tempfile::tempdir()?.path(), &|it| Ok(_ = lock(&steps).insert(it.step.to_owned())))?;
    let [flip, empty]: [fn(&mut Vec<u8>); 2] = [|it| it[0] ^= 1, Vec::clear];
    for step in steps.into_inner()? {
        for harm in [("done", empty), ("done", flip), ("out", flip), ("out", empty), ("new", flip)] {
            let parent = tempfile::tempdir()?;
            let stop = make(parent.path(), &|it| {
                ensure!(it.step != step, "stopped");
                Ok(())
            });
            assert!(stop.is_err());
            damage(parent.path(), harm)?;
            assert!(make(parent.path(), &|_| Ok(()))? == clean, "{} after {step}", harm.0);

            let once = Once::new();
            let meanwhile = make(parent.path(), &|it| {
                if it.step == step {
                    once.call_once(|| damage(parent.path(), harm).expect("they are this test's files"));
                }
                Ok(())
            });
            assert!(meanwhile.err().is_none_or(|it| format!("{it:#}").contains("import again")));
            assert!(files(&parent.path().join("data"))? == clean, "{} during {step}", harm.0);
        }
    }
    Ok(())
}
