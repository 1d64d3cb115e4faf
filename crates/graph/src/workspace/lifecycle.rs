//! How an import begins, resumes and ends. Its work is kept until the dataset is published, or is known to be of no use.

use std::fs::{self, File};
use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use sha2::{Digest, Sha256};
use stratum_base::input::read_plain;
use stratum_base::private;
use stratum_base::{BadInput, bad_input, lock, say, warn};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LEAST_CAP_BYTES, Limits, MORE_FOR_BUCKET_BYTES, Progress, SourceStamp, Workspace};
use crate::hidden::{BUILT, Hidden, resolve};
use crate::import::{SourceState, source_changed};
use crate::replace::{check_made_since, check_replaceable, check_seal_stays};
use crate::tasks::{
    Attempt, BegunAnew, Ended, FolderStore, Inaccessible, LEADER_POLL, Outgoing, ReadAt, Sharing, Store,
    TASKS_FOLDER, TaskStore, UploadGone, WAIT_FOR_LEADER, is_damage,
};
use crate::{MANIFEST_FILE, NAME_LIST_FILE, Options, names};

/// How often one command begins its uploads anew.
const MOST_NEW_UPLOADS: u32 = 2;
/// How often a leader begins anew because its workers have lost something.
const MOST_NEW_ATTEMPTS: u32 = 2;
/// So many workers of one import can use one scratch folder.
const MOST_WORKERS_ON_A_HOST: u32 = 1000;

/// The user has stopped an import, and wants nothing of it kept.
#[derive(Debug, thiserror::Error)]
#[error("interrupted; nothing was written")]
pub struct Cancelled;

impl<'a> Workspace<'a> {
    /// Runs `build` on the workspace's threads, then gives the files that it wrote the name `destination`.
    ///
    /// What an earlier import of the same source has done is used again. If that is damaged, `build` runs once more.
    pub fn build<T: Send>(
        destination: &Path,
        options: &'a Options<'a>,
        stamp: &SourceStamp,
        build: impl Fn(&mut Self) -> Result<T> + Sync,
    ) -> Result<T> {
        // Before any work is done, a source that is out of reach is most likely misnamed.
        let misnamed = |error: anyhow::Error| {
            error.downcast().map_or_else(|it| it, |Inaccessible { why, .. }| BadInput(why).into())
        };
        let (destination, source) = (resolve(destination)?, stamp().map_err(misnamed)?);
        let identity = source.as_ref().map(|source| identity(options, source)).transpose()?;
        if identity.is_none() && options.sharing != Sharing::Alone {
            bad_input!("workers cannot share a source that is a pipe; save it to a file first");
        }
        let least_bytes =
            LEAST_CAP_BYTES + MORE_FOR_BUCKET_BYTES * if options.sharing == Sharing::Alone { 1 } else { 2 };
        if options.bucket.is_some() && options.is_memory_a_cap && options.memory_bytes < least_bytes {
            bad_input!(
                "writing to a bucket takes {}MB; raise --memory, or leave it out",
                least_bytes / 1_000_000
            );
        }
        if options.sharing == Sharing::Worker {
            return Self::work(&destination, options, (source, &identity), build);
        }

        let guarded = (!options.replace).then(|| destination.clone());
        check_replaceable(&destination)?;
        guarded.iter().try_for_each(|it| check_made_since(it, 0))?;
        let hidden = Hidden::claim(&destination)?;
        let scratch = options.scratch.map(|it| claim_scratch(it, &destination, 0)).transpose()?;
        let folders = [&*hidden.folder, &scratch.as_ref().unwrap_or(&hidden).folder];
        let (mut new_uploads, mut new_attempts) = (0..MOST_NEW_UPLOADS, 0..MOST_NEW_ATTEMPTS);
        loop {
            let attempt = Attempt::lead(options, folders, identity.clone(), Limits::task_sizes(options))?;
            let mut workspace = Self {
                source: source.clone(),
                guarded: guarded.clone(),
                ..Self::new(options, attempt, folders)?
            };
            let built = workspace.run(&build).and_then(|built| {
                ensure!(stamp()? == source, source_changed());
                Ok(built)
            });
            // A source that cannot be listed now, or is all gone, may be sound and only out of reach.
            let has_files = |state: &Option<SourceState>| state.as_ref().map(|it| !it.versions.is_empty());
            let is_in_reach = || stamp().is_ok_and(|now| has_files(&now) == has_files(&source));
            let is_refused = built.as_ref().is_err_and(|error| error.is::<BadInput>() && is_in_reach());
            let error = match built.and_then(|built| workspace.publish(&hidden).map(|()| built)) {
                Ok(built) => return Ok(built).inspect(|_| workspace.discard(true)),
                Err(error) => error,
            };
            let is_in_vain = is_refused || is_damage(&error) || error.is::<Cancelled>() || identity.is_none();
            if error.is::<UploadGone>() && identity.is_some() && new_uploads.next().is_some() {
                workspace.attempt.forget_uploads()?;
            } else if is_damage(&error) && workspace.attempt.team.is_some() && new_attempts.next().is_some() {
                say(format_args!("{error:#}\nthe import begins anew"));
                workspace.attempt.team.iter().for_each(|team| team.end(true));
                Attempt::remove_from(folders)?;
            } else if is_damage(&error) && workspace.attempt.is_resumed {
                say("the earlier import's work is damaged, so this one begins anew");
                Attempt::remove_from(folders)?;
            } else if is_in_vain {
                workspace.discard(false);
                return Err(error);
            } else {
                let has_work = |it: &&Hidden| it.folder.join(TASKS_FOLDER).exists();
                let places =
                    scratch.iter().chain([&hidden]).filter(has_work).map(|it| it.name.display().to_string());
                say_kept(Vec::from_iter(places).join(" and "));
                return Err(naming_full_disks(error, &destination, options.scratch));
            }
            drop(workspace);
            hidden.clear()?;
        }
    }

    /// A worker's part, in each attempt of the import.
    fn work<T: Send>(
        destination: &Path,
        options: &'a Options<'a>,
        (source, identity): (Option<SourceState>, &Option<String>),
        build: impl Fn(&mut Self) -> Result<T> + Sync,
    ) -> Result<T> {
        // It takes over the outputs of a worker that was killed here.
        let scratch = options.scratch.map_or_else(std::env::temp_dir, Into::into);
        let mut claims =
            (1..=MOST_WORKERS_ON_A_HOST).map(|place| claim_scratch(&scratch, destination, place));
        let own = claims.find(Result::is_ok).unwrap_or_else(|| claim_scratch(&scratch, destination, 1))?;
        let mut left = String::new();
        loop {
            let outcome = find_leader(destination, options, (identity, &mut left), &own.folder).and_then(
                |(attempt, _handle)| {
                    let mut workspace =
                        Self { source: source.clone(), ..Self::new(options, attempt, [&own.folder; 2])? };
                    let failure = workspace.run(&build).err().filter(|error| !error.is::<Ended>());
                    Err(workspace.attempt.team.as_ref().expect("a worker has one").stay(failure))
                },
            );
            if outcome.as_ref().is_err_and(|error| error.is::<Ended>() || error.is::<BegunAnew>()) {
                Attempt::remove_from([&own.folder; 2]).unwrap_or_else(warn_of_leftovers);
            } else if own.folder.join(TASKS_FOLDER).exists() {
                say_kept(own.name.display());
            }
            if !outcome.as_ref().is_err_and(|error| error.is::<BegunAnew>()) {
                return outcome.map_err(|error| naming_full_disks(error, destination, Some(&scratch)));
            }
            own.clear()?;
        }
    }

    fn publish(&self, hidden: &Hidden) -> Result<()> {
        self.report(
            if self.options.bucket.is_some() { "copying it to the bucket" } else { "syncing to disk" },
            0,
            1,
        )?;
        self.pool.install(|| self.check_created())?;
        let (created, uploads) = (std::mem::take(&mut *lock(&self.created)), lock(&self.uploads));
        let complete = || uploads.iter().try_for_each(|it| it.complete(&*self.attempt.home));
        let Some(bucket) = self.options.bucket else {
            drop(created);
            self.guarded.iter().try_for_each(|it| check_seal_stays(it, &self.output()))?;
            complete()?;
            return hidden
                .publish()
                .with_context(|| format!("cannot write {}", hidden.destination.display()));
        };
        let digest = |name| names::digest(&File::open(self.output().join(name))?);
        let digest = digest(MANIFEST_FILE)? + &digest(NAME_LIST_FILE)?;
        bucket.reserve(&digest)?;
        complete()?;
        let buffer_bytes = self.options.memory_bytes.saturating_sub(LEAST_CAP_BYTES) / 2;
        // Some of the dataset is in the bucket by now, and only this import can complete it.
        let go_on = || match self.report_again() {
            Err(error) if error.is::<Cancelled>() => anyhow::bail!("interrupted"),
            outcome => outcome,
        };
        let put = |name: &str, Outgoing { bytes, read }: Outgoing| {
            let read = &mut |piece: &mut [u8], offset| go_on().and_then(|()| read(piece, offset));
            bucket.put(&digest, name, Outgoing { bytes, read }, buffer_bytes)
        };
        for file in uploads.iter().filter(|_| self.options.shared_bucket().is_none()) {
            put(file.name, Outgoing { bytes: file.bytes, read: &mut file.reader(&self.output())? })?;
        }
        // The manifest comes last, so that the prefix has all of a dataset or none.
        let mut created = Vec::from_iter(created);
        created.sort_by_key(|(name, _)| name == MANIFEST_FILE);
        created.iter().try_for_each(|(name, file)| {
            put(name, Outgoing { bytes: file.bytes(), read: &mut |piece, offset| file.fill(piece, offset) })
        })
    }

    /// Ends the attempt, and removes its work. Once the dataset `is_whole`, a bucket needs that of no other import either.
    fn discard(&self, is_whole: bool) {
        self.attempt.team.iter().for_each(|team| team.end(false));
        let remove = || {
            match self.options.shared_bucket() {
                Some(bucket) if is_whole => bucket.remove(TASKS_FOLDER),
                Some(_) => self.attempt.withdraw(),
                None => Ok(()),
            }
            .and(Attempt::remove_from([&self.folder, &self.scratch]))
        };
        self.pool.install(remove).unwrap_or_else(warn_of_leftovers);
    }
}

/// Removes what an import left that was killed just after it had completed the dataset in a `bucket`, if there was one.
pub fn remove_finished_work(destination: &Path, scratch: Option<&Path>, bucket: &dyn Store) -> Result<bool> {
    let destination = resolve(destination)?;
    let staged = read_plain(&Hidden::name_for(&destination)?.join(BUILT).join(MANIFEST_FILE)).ok();
    if staged.is_none() || staged != bucket.get_one(MANIFEST_FILE)? {
        return Ok(false);
    }
    let hidden = Hidden::claim(&destination)?;
    let scratch = scratch.map(|it| claim_scratch(it, &destination, 0)).transpose()?;
    for Hidden { folder, .. } in scratch.iter().chain([&hidden]) {
        FolderStore::new(folder, Sharing::Alone).remove(TASKS_FOLDER)?;
    }
    bucket.remove(TASKS_FOLDER).unwrap_or_else(warn_of_leftovers);
    Ok(true)
}

/// The kernel does not say which disk is full. A full bucket has its own words.
fn naming_full_disks(error: anyhow::Error, destination: &Path, scratch: Option<&Path>) -> anyhow::Error {
    let is_full =
        |it: &io::Error| matches!(it.kind(), StorageFull | QuotaExceeded) && it.raw_os_error().is_some();
    if !error.chain().filter_map(|it| it.downcast_ref()).any(is_full) {
        return error;
    }
    let folders =
        Vec::from_iter(destination.parent().into_iter().chain(scratch).map(|it| it.display().to_string()));
    anyhow!(
        "{error:#}; make room on the disk of {}, or put the dataset or --scratch on another",
        folders.join(" or ")
    )
}

fn say_kept(place: impl std::fmt::Display) {
    say(format_args!("the work so far is kept for the same command; to give it up, remove {place}"));
}

fn warn_of_leftovers(error: anyhow::Error) {
    warn(format_args!("cannot remove {TASKS_FOLDER}, which is of no more use: {error:#}"));
}

/// A hidden folder, within one for scratch, of the import to `destination`. The leader's is in place 0.
fn claim_scratch(folder: &Path, destination: &Path, place: u32) -> Result<Hidden> {
    let folder = fs::canonicalize(folder).map_err(|error| unwritable(folder, error))?;
    let hash = xxh3_64_with_seed(destination.as_os_str().as_encoded_bytes(), place.into());
    Hidden::claim(&folder.join(format!("{hash:x}")))
}

/// A hash of all that an import's tasks depend on: the build, the source and the options.
fn identity(options: &Options, source: &SourceState) -> Result<String> {
    let Options {
        normalize_features,
        keep_order,
        undirected,
        directed,
        disjoint_train_ratio,
        ogb_split,
        task,
        like,
        fold,
        memory_bytes,
        is_memory_a_cap,
        scratch,
        sharing,
        threads: _,
        network: _,
        workers: _,
        replace: _,
        bucket: _,
        progress: _,
        seal: _,
    } = *options;
    let alone = (sharing == Sharing::Alone).then_some(scratch);
    let like = like.map(|it| it.identity()).transpose()?;
    let meaning = (
        normalize_features,
        keep_order,
        undirected,
        directed,
        disjoint_train_ratio,
        ogb_split,
        task,
        like,
        fold,
    );
    let build = names::digest(&File::open("/proc/self/exe")?)?;
    // Without a cap, memory differs from host to host and from one start to the next. The plan says how tasks are cut.
    let all = format!("{:?}", (build, source, meaning, is_memory_a_cap.then_some(memory_bytes), alone));
    Ok(format!("{:x}", Sha256::digest(all)))
}

/// Waits for a leader's attempt. Its folder is reached through the handle that comes with it.
fn find_leader(
    destination: &Path,
    options: &Options,
    (identity, left): (&Option<String>, &mut String),
    scratch: &Path,
) -> Result<(Attempt, Option<File>)> {
    let started = Instant::now();
    while started.elapsed() < WAIT_FOR_LEADER {
        let progress = Progress { step: "waiting for an import to join", done: 0.0 };
        options.progress.map_or(Ok(()), |report| report(progress))?;
        let (handle, folder) = private::open_own(&Hidden::name_for(destination)?).ok().unzip();
        let beside = || Some(Arc::new(FolderStore::new(&folder?, Sharing::Worker)) as Arc<dyn Store>);
        if let Some(home) = options.shared_bucket().or_else(beside)
            && let Some(attempt) = Attempt::join(options, (home, scratch), identity, left)?
        {
            return Ok((attempt, handle));
        }
        std::thread::sleep(LEADER_POLL);
    }
    bad_input!(
        "there is no import to join; start one with --share, and give each worker the same build, source, dataset, \
         options and --memory"
    )
}

fn unwritable(folder: &Path, error: io::Error) -> BadInput {
    BadInput(format!("cannot write to {}: {error}", folder.display()))
}
