//! Refuses the parts of a table that another system keeps, or is still writing. Only that system knows which of them count.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Deserialize;
use stratum_base::bad_input;

/// A table's log lies no more folders above the path that names its parts, besides those that are called `KEY=VALUE`.
const MOST_PLAIN_LEVELS: usize = 4;
const LOGS: [(&str, &str); 2] = [("_delta_log", "Delta Lake"), (".hoodie", "Hudi")];
/// How the names begin under which Spark, Hadoop and Hive keep parts until their job is done.
const STAGING: [&str; 5] = ["_temporary", ".spark-staging", ".hive-staging", "_tmp.", "__magic"];
const COMMITS_AT_ONCE: usize = 32;

/// Whether it is called as Hive calls a whole version of a table: `base_0000002` or `base_0000002_v0000031`.
fn is_hive_base(name: &str) -> bool {
    let number = name.strip_prefix("base_").and_then(|it| it.split("_v").next());
    number.is_some_and(|it| it.len() == 7 && it.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Whether it is called as Iceberg calls a version's description: `v2.metadata.json` or `00002-UUID.gz.metadata.json`.
fn is_iceberg_metadata(name: &str) -> bool {
    let number = match name.strip_prefix('v') {
        Some(rest) => rest.split_once('.'),
        None => name.split_once('-').filter(|it| it.0.len() >= 5),
    };
    name.contains(".metadata.json") && number.is_some_and(|it| it.0.parse::<u64>().is_ok())
}

/// `folders` have the table's parts, and lie in `root`. A log further up than a partition's counts only if they `are_parquet`.
pub(super) fn check(
    root: &Path,
    folders: &BTreeSet<&Path>,
    are_parquet: bool,
    names_in: &dyn Fn(&Path) -> Result<Vec<String>>,
) -> Result<()> {
    let is_partition =
        |it: &&Path| it.file_name().is_some_and(|name| name.as_encoded_bytes().contains(&b'='));
    let top = root.ancestors().find(|it| !is_partition(it)).unwrap_or(root);
    let own = BTreeSet::from_iter(
        folders.iter().flat_map(|it| it.ancestors().take_while(|it| it.starts_with(top))),
    );
    let above = top.ancestors().skip(1).take(if are_parquet { MOST_PLAIN_LEVELS } else { 0 });
    for folder in own.iter().copied().chain(above) {
        let (names, place, is_own) = (names_in(folder)?, folder.display(), own.contains(folder));
        let has = |name: &str| names.iter().any(|it| it == name);
        let is_iceberg = has("metadata")
            && folders.iter().any(|it| it.starts_with(folder.join("data")))
            && names_in(&folder.join("metadata"))?.iter().any(|it| is_iceberg_metadata(it));
        let commits = |prefix| {
            let ids = names.iter().filter_map(move |it| it.strip_prefix(prefix)?.parse::<u64>().ok());
            BTreeSet::from_iter(ids.filter(|_| is_own))
        };
        let (started, committed) = (commits("_started_"), commits("_committed_"));
        let bases = names.iter().filter(|it| is_hive_base(it) && own.contains(folder.join(it).as_path()));
        let log = (LOGS.into_iter().find(|(name, _)| has(name)))
            .or(is_iceberg.then_some(("metadata folder", "Iceberg")))
            .or((is_own && has("_spark_metadata")).then_some(("_spark_metadata", "a Spark stream")))
            .or((bases.count() > 1).then_some(("base folder for each of several writes", "Hive")));
        if let Some((log, system)) = log {
            bad_input!(
                "{place} has a {log}, as from {system}, so some of its parts may be outdated; export the table as plain \
                 Parquet"
            );
        }
        let mut unfinished = started.difference(&committed).next().map(|id| format!("_started_{id}"));
        for name in names.iter().filter(|name| is_own && STAGING.iter().any(|it| name.starts_with(it))) {
            // Hadoop may leave an empty `_temporary/0` behind.
            let within = names_in(&folder.join(name))?;
            if within.iter().any(|it| it != "0") || !names_in(&folder.join(name).join("0"))?.is_empty() {
                unfinished = Some(name.clone());
            }
        }
        if let Some(name) = unfinished {
            bad_input!(
                "{place} has a {name}, so the job that writes it, such as Spark's, has not finished; wait for that, write \
                 the table again, or remove {name} if all parts are there"
            );
        }
    }
    Ok(())
}

/// What Databricks notes of a write in each folder that it has changed.
#[derive(Deserialize)]
struct Commit {
    removed: Vec<String>,
}

/// Refuses any of the `parts` in some `folders` that Databricks has replaced, and has not yet deleted.
pub(super) fn check_commits(
    folders: &BTreeSet<&Path>,
    parts: &BTreeSet<PathBuf>,
    names_in: &dyn Fn(&Path) -> Result<Vec<String>>,
    read: impl Fn(&[PathBuf]) -> Result<Vec<Option<Vec<u8>>>>,
) -> Result<()> {
    let mut commits = Vec::new();
    for folder in folders {
        let names = names_in(folder)?;
        let is_commit =
            |name: &&String| name.strip_prefix("_committed_").is_some_and(|it| it.parse::<u64>().is_ok());
        let own = Vec::from_iter(names.iter().filter(is_commit));
        commits.extend(own.iter().map(|name| (folder.join(name), own.len() == 1)));
    }
    for some in commits.chunks(COMMITS_AT_ONCE) {
        let contents = read(&Vec::from_iter(some.iter().map(|it| it.0.clone())))?;
        for ((path, is_alone), content) in some.iter().zip(contents) {
            let problem = match content.and_then(|it| serde_json::from_slice(&it).ok()) {
                Some(Commit { removed }) => {
                    (removed.iter().find(|it| parts.contains(&path.with_file_name(it))))
                        .map(|name| format!("says that {name} is outdated"))
                }
                None => (!is_alone).then(|| "cannot be read, so some parts may be outdated".into()),
            };
            if let Some(problem) = problem {
                bad_input!(
                    "{}, as from Databricks, {problem}; export the table as plain Parquet",
                    path.display()
                );
            }
        }
    }
    Ok(())
}
