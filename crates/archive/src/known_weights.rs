//! Which names the weights were made for that this user has exported, by their values.
//!
//! torch reads an export without its names, and what it saves has none. So each export adds a line to a file in the
//! user's home, with a hash of each tensor. A tensor that a run was given before any had exported it is the user's own,
//! as a frozen one is that a seed draws again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stratum_base::input;
use stratum_cluster::places::in_state_home;
use stratum_model::shard::{Origin, tensor_hashes};

#[derive(Serialize, Deserialize)]
struct Line {
    /// None for the user's own.
    origin: Option<Origin>,
    hashes: BTreeSet<String>,
}

fn path() -> Option<PathBuf> {
    in_state_home("weights.jsonl")
}

/// One write, which begins a line of its own even after one that was cut short.
fn append(line: &Line) -> Result<()> {
    let path = path().context("there is no home")?;
    std::fs::create_dir_all(path.with_file_name(""))?;
    let text = format!("\n{}", serde_json::to_string(line)?);
    Ok(OpenOptions::new().create(true).append(true).open(path)?.write_all(text.as_bytes())?)
}

/// Notes the tensors of an `export` of `epoch`, which followed so many `sampled_steps`. Without a home to write in, the
/// export is good all the same.
pub fn note_export(export: File, (epoch, sampled_steps): (u64, u64), origin: &Origin) {
    // A seed draws untrained weights again for any dataset.
    if (epoch > 0 || sampled_steps > 0)
        && let Ok(hashes) = tensor_hashes(export)
    {
        _ = append(&Line { origin: Some(origin.clone()), hashes: hashes.into_values().collect() });
    }
}

/// For each tensor of a run's first weights that has been exported, the origins that it had. The others are the user's own
/// from now on.
pub fn origins_of_tensors(file: &Path) -> Result<BTreeMap<String, Vec<Origin>>> {
    let hashes = tensor_hashes(File::open(file)?)?;
    let mut found = BTreeMap::from_iter(hashes.values().map(|hash| (hash.clone(), Vec::new())));
    let known = path().and_then(|path| input::open_plain(&path).ok());
    for text in known.into_iter().flat_map(|it| BufReader::new(it).split(b'\n').map_while(Result::ok)) {
        let Ok(Line { origin, hashes }) = serde_json::from_slice(&text) else { continue };
        for hash in hashes {
            found
                .get_mut(&hash)
                .filter(|all| !all.contains(&origin))
                .into_iter()
                .for_each(|all| all.push(origin.clone()));
        }
    }
    let new =
        BTreeSet::from_iter(found.iter().filter(|(_, all)| all.is_empty()).map(|(hash, _)| hash.clone()));
    if !new.is_empty() {
        _ = append(&Line { origin: None, hashes: new });
    }
    let exported = |(name, hash): (String, String)| {
        let all = &found[&hash];
        matches!(all.first(), Some(Some(_))).then(|| (name, all.iter().flatten().cloned().collect()))
    };
    Ok(hashes.into_iter().filter_map(exported).collect())
}
