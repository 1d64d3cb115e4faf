//! Finds a job of the user's own batch script that has yet to start, and so has left no trace in the run's folder.

use std::path::{Path, PathBuf};

use stratum_cluster::run_folder::RunFolder;
use stratum_cluster::slurm::{ask, on_cluster_of};
use stratum_job::Job;

/// The id of a waiting job whose script plainly trains the run.
///
/// One with fewer than the run's `machines` trains nothing itself, and a script that Slurm does not show is taken for another run's.
pub fn waiting_trainer(folder: &RunFolder, machines: usize) -> Option<String> {
    let options = ["--me", "--all", "--noheader", "--states=pending,configuring", "--format=%A %D %Z"];
    let (queue, run) =
        (ask(on_cluster_of(folder, "squeue").args(options)).ok()?, folder.0.canonicalize().ok()?);
    let is_ours = |file: &PathBuf| {
        file.is_file() && Job::load(file).is_ok_and(|job| job.run.canonicalize().is_ok_and(|it| it == run))
    };
    queue.lines().find_map(|line| {
        let [id, nodes, start] = Vec::from_iter(line.splitn(3, ' '))[..] else { return None };
        nodes.parse().ok().filter(|&nodes: &usize| nodes >= machines)?;
        let script = ask(on_cluster_of(folder, "scontrol").args(["write", "batch_script", id, "-"])).ok()?;
        job_files(&script, start.as_ref()).iter().any(is_ours).then(|| id.into())
    })
}

/// The words that follow `stratum train` in a `script` that begins in the folder `start`, as paths.
///
/// Only the shell knows what a variable holds, or where a `cd` has led.
fn job_files(script: &str, start: &Path) -> Vec<PathBuf> {
    let (mut files, mut has_moved) = (Vec::new(), false);
    for words in script.replace("\\\n", " ").lines().filter_map(shlex::split) {
        has_moved |= words.iter().any(|it| ["cd", "pushd"].contains(&it.trim_start_matches('(')));
        let command =
            words.windows(2).position(|it| Path::new(&it[0]).ends_with("stratum") && it[1] == "train");
        let arguments = command.map_or(&[][..], |at| &words[at + 2..]).iter().map(Path::new);
        let arguments =
            arguments.take_while(|it| it.to_str().is_some_and(|it| !it.contains(['&', '|', ';'])));
        files.extend(arguments.filter(|it| it.is_absolute() || !has_moved).map(|it| start.join(it)));
    }
    files
}

#[test]
fn only_a_file_that_a_script_plainly_trains_is_taken_from_it() {
    for (script, files) in [
        ("#!/bin/sh\n#SBATCH --nodes=2\nexec stratum train job.toml\n", &["/a/job.toml"][..]),
        ("/opt/bin/stratum train \\\n 'my job.toml' # and not b.toml", &["/a/my job.toml"]),
        ("cd b && stratum train job.toml\nstratum train /c/job.toml", &["/c/job.toml"]),
        ("stratum train b.toml && stratum plan job.toml", &["/a/b.toml"]),
        ("# stratum train job.toml\nstratum plan job.toml\npython train job.toml", &[]),
    ] {
        assert_eq!(
            job_files(script, "/a".as_ref()),
            Vec::from_iter(files.iter().map(PathBuf::from)),
            "{script}"
        );
    }
}
