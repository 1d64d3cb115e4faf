//! Appending to a log that several hosts add to, with no lock to hold and nothing to cut off.
//!
//! A writer puts its lines into a file of its own, and names that `RUN/slurm/OFFSET.jsonl`, after the place where it has
//! seen the log end. Only one file can get that name, so this *claim* settles what the log says there. Anyone may then
//! merge it into the log, which writes the same bytes to the same place however often and however late it is done. So a
//! writer that is frozen or lost has its lines finished by the next, and changes nothing when it thaws.
//!
//! Every step opens the log anew, as only that is sure to show what another host has written. The designs that lost are in
//! `journal/one-writer-a-log.md`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use stratum_base::input::read_plain;

use crate::disk;
use crate::run_folder::{SLURM, open_own};

/// Whole lines, and where in the log they are to go.
#[derive(Debug)]
pub struct Claim {
    offset: u64,
    lines: Vec<u8>,
}

impl Claim {
    /// Spaces at the end of the last line cover the `unfinished_bytes` that a crash has left at `offset`.
    pub fn new(offset: u64, mut lines: Vec<u8>, unfinished_bytes: usize) -> Self {
        lines.pop();
        lines.resize(lines.len().max(unfinished_bytes), b' ');
        lines.push(b'\n');
        Self { offset, lines }
    }

    /// The log's length with these lines.
    pub fn end(&self) -> u64 {
        self.offset + self.lines.len() as u64
    }

    /// Adds the lines to the `log`, unless another's have their place, and returns whether it has them. After an error they
    /// may yet get there, so the caller tries the same claim again.
    pub fn append_to(&self, log: &Path) -> io::Result<bool> {
        if folder_of(log).try_exists()? {
            self.publish(log)?;
            merge_up_to(log, self.offset)?;
        } else {
            // Only Slurm's runs have witnesses.
            self.merge_into(log)?;
        }
        Ok(read_from(log, self.offset)?.is_some_and(|rest| rest.starts_with(&self.lines)))
    }

    pub(super) fn publish(&self, log: &Path) -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(folder_of(log))?;
        draft.write_all(&self.lines)?;
        match draft.into_temp_path().persist_noclobber(path_of(log, self.offset)) {
            Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => Err(failed.error),
            _ => Ok(()),
        }
    }

    /// A name is free again once its claim is merged. One who takes it late is known by the other lines in that place.
    fn merge_into(&self, log: &Path) -> io::Result<()> {
        let is_due =
            read_from(log, self.offset)?.is_some_and(|rest| self.lines.starts_with(whole_lines(&rest)));
        if is_due { self.write(log) } else { Ok(()) }
    }

    pub(super) fn write(&self, log: &Path) -> io::Result<()> {
        open(log)?.write_all_at(&self.lines, self.offset)
    }
}

/// Finishes what any writer has begun to add to the `log`.
pub fn merge_claims(log: &Path) -> io::Result<()> {
    claimed_offsets(log)?.last().map_or(Ok(()), |&last| merge_up_to(log, last))
}

/// A claim that is half merged may have lured another into its midst. So they are merged in order, from a listing that begins
/// after the `last` was made, and thus misses none before it.
fn merge_up_to(log: &Path, last: u64) -> io::Result<()> {
    for offset in claimed_offsets(log)?.into_iter().filter(|&offset| offset <= last) {
        let path = path_of(log, offset);
        match read_plain(&path) {
            // Another has merged it.
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                continue;
            }
            Err(error) => return Err(error),
            // Claims are not synced, so a blackout may leave one cut short or with holes.
            Ok(lines) if !lines.ends_with(b"\n") || lines.contains(&0) => {}
            Ok(lines) => Claim { offset, lines }.merge_into(log)?,
        }
        disk::remove(&path)?;
    }
    Ok(())
}

/// In ascending order.
fn claimed_offsets(log: &Path) -> io::Result<Vec<u64>> {
    let entries = match fs::read_dir(folder_of(log)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let offset = |entry: &fs::DirEntry| entry.file_name().to_str()?.strip_suffix(".jsonl")?.parse().ok();
    let mut offsets = Vec::from_iter(entries.iter().filter_map(offset));
    offsets.sort_unstable();
    Ok(offsets)
}

fn folder_of(log: &Path) -> PathBuf {
    log.with_file_name(SLURM)
}

fn path_of(log: &Path, offset: u64) -> PathBuf {
    folder_of(log).join(format!("{offset}.jsonl"))
}

/// Opens the log, or creates it.
pub fn open(log: &Path) -> io::Result<File> {
    open_own(log, File::options().read(true).write(true).create(true))
}

/// What the `log` has from `offset` on, unless it is shorter than that.
pub fn read_from(log: &Path, offset: u64) -> io::Result<Option<Vec<u8>>> {
    let (mut file, mut rest) = (open(log)?, Vec::new());
    if file.metadata()?.len() < offset {
        return Ok(None);
    }
    file.seek(SeekFrom::Start(offset))?;
    file.read_to_end(&mut rest).map(|_| Some(rest))
}

/// `text` without a last line that is unfinished.
pub fn whole_lines(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shared_log() -> io::Result<(tempfile::TempDir, PathBuf)> {
        let folder = tempfile::tempdir()?;
        let log = folder.path().join("events.jsonl");
        fs::create_dir(folder_of(&log)).map(|()| (folder, log))
    }

    fn claim(offset: u64, lines: &str) -> Claim {
        Claim::new(offset, lines.into(), 0)
    }

    #[test]
    fn wherever_a_writer_stops_its_lines_are_finished_and_it_spoils_no_later_one() -> io::Result<()> {
        let first = claim(0, "one\ntwo\n");
        for written in 0..=first.lines.len() {
            let (_folder, log) = shared_log()?;
            first.publish(&log)?;
            fs::write(&log, &first.lines[..written])?;
            assert!(!claim(if written < 4 { 0 } else { 4 }, "rival\n").append_to(&log)?);
            assert!(claim(first.end(), "three\n").append_to(&log)?);
            first.write(&log)?;
            assert!(first.append_to(&log)? && !claim(0, "x\n").append_to(&log)?);
            assert_eq!(fs::read_to_string(&log)?, "one\ntwo\nthree\n");
            assert_eq!(fs::read_dir(folder_of(&log))?.count(), 0);
        }
        Ok(())
    }

    #[test]
    fn claims_that_a_blackout_has_spoilt_are_dropped() -> io::Result<()> {
        for (offset, lines) in [(0, ""), (0, "on"), (0, "\0\0e\n"), (4, "beyond the end\n")] {
            let (_folder, log) = shared_log()?;
            fs::write(path_of(&log, offset), lines)?;
            merge_claims(&log)?;
            assert!(claim(0, "one\n").append_to(&log)? && claim(4, "two\n").append_to(&log)?);
        }
        Ok(())
    }

    #[test]
    fn writers_that_race_get_each_of_their_lines_in_once_and_in_order() -> io::Result<()> {
        let (_folder, log) = shared_log()?;
        let lines_of = |writer, turn| format!("{writer} {turn} begins\n{writer} {turn} ends\n");
        let write = |writer| -> io::Result<()> {
            for turn in 0..200 {
                let end = || read_from(&log, 0).map(|all| whole_lines(&all.unwrap_or_default()).len() as u64);
                while !claim(end()?, &lines_of(writer, turn)).append_to(&log)? {}
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let writers = ['a', 'b', 'c', 'd'].map(|writer| scope.spawn(move || write(writer)));
            writers.into_iter().try_for_each(|writer| writer.join().expect("no panic"))
        })?;
        let all = fs::read_to_string(&log)?;
        for writer in ['a', 'b', 'c', 'd'] {
            let own = String::from_iter(all.split_inclusive('\n').filter(|line| line.starts_with(writer)));
            assert_eq!(own, String::from_iter((0..200).map(|turn| lines_of(writer, turn))));
        }
        Ok(())
    }
}
