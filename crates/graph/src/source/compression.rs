//! Unpacks a table that is text, within the memory cap.

use std::io::{self, BufReader, Cursor, ErrorKind, Read};
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{bad_input, lock};

use super::npy::{cause_of, check_is_one_archive, unpack};
use super::parts::Part;
use super::text::unreadable;
use crate::workspace::{Cap, Workspace};

/// So much of a file names its compression and its window.
const MAGIC_BYTES: u64 = 1 << 10;
/// The window of xz and of Zstandard at their usual levels, for which any cap has room.
const USUAL_WINDOW_BYTES: u64 = 8 << 20;
const MOST_WINDOW_BYTES: u64 = 1 << 31;
/// A larger window is filled by so much between two looks at the memory.
const STEP_BYTES: u64 = 1 << 20;

pub(super) type Text = Box<dyn Read + Send>;

/// The text of a part, whose first bytes name its compression; and whether it had to be unpacked whole.
pub(super) fn decompressed(workspace: &Workspace, part: &Part) -> Result<(Text, bool)> {
    let (mut file, mut magic, place) = (part.open(workspace)?, Vec::new(), part.path.display().to_string());
    let damaged = |error: std::io::Error| unreadable(&part.path, error.into());
    file.by_ref().take(MAGIC_BYTES).read_to_end(&mut magic).map_err(damaged)?;
    if magic.is_empty() {
        bad_input!("{place} is empty; write or download it again");
    }
    if magic.starts_with(b"PK\x03\x04") {
        let mut archive = zip::ZipArchive::new(file).map_err(|error| damaged(cause_of(error)))?;
        check_is_one_archive(&part.path, &mut archive)?;
        let names =
            (0..archive.len()).filter_map(|at| Some(archive.by_index_raw(at).ok()?.name_raw().to_vec()));
        let names = names.map(|it| String::from_utf8_lossy(&it).into_owned());
        let member =
            match &Vec::from_iter(names.filter(|it| !it.ends_with('/') && !it.starts_with("__MACOSX")))[..] {
                [only] => unpack(workspace, &mut archive, only, &place)?,
                _ => None,
            };
        let Some(member) = member else {
            bad_input!(
                "{place} is a workbook or an archive of several files; save or unpack the table by itself"
            )
        };
        return Ok((Box::new(BufReader::with_capacity(1 << 16, member.reader())), true));
    }
    let whole = Cursor::new(magic.clone()).chain(file);
    let text: Text = match magic[..] {
        [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(whole)),
        // The second is a frame to skip, which `pzstd` puts first.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Windowed::Zstandard.open(workspace, part, &magic, whole)?
        }
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', ..] => Box::new(bzip2::read::MultiBzDecoder::new(whole)),
        [0xfd, b'7', b'z', b'X', b'Z', ..] => Windowed::Xz.open(workspace, part, &magic, whole)?,
        [b'A', b'R', b'R', b'O', b'W', b'1', 0, ..] => {
            bad_input!("{place} is a Feather file; save it as Parquet")
        }
        _ => Box::new(whole),
    };
    Ok((text, false))
}

/// Whether a decoder has failed for the size of its window.
pub(super) fn is_for_lack_of_memory(error: &io::Error) -> bool {
    error.kind() == ErrorKind::OutOfMemory || error.to_string().contains("too much memory")
}

/// The formats whose writer chooses how much of the text a reader must hold.
#[derive(Clone, Copy)]
enum Windowed {
    Xz,
    Zstandard,
}

impl Windowed {
    fn decoder(self, packed: impl Read + Send + 'static, most_window_bytes: u64) -> io::Result<Text> {
        Ok(match self {
            Self::Xz => {
                let limit_kib = (most_window_bytes >> 10) as u32 + 1024;
                Box::new(lzma_rust2::XzReader::new_mem_limit(BufReader::new(packed), true, limit_kib))
            }
            Self::Zstandard => {
                let mut decoder = zstd::Decoder::new(packed)?;
                decoder.window_log_max(most_window_bytes.ilog2())?;
                Box::new(decoder)
            }
        })
    }

    /// The window of a file that begins so. The libraries tell it only by refusing a lower limit.
    fn window_bytes(self, magic: &[u8]) -> u64 {
        let is_enough = |&bytes: &u64| {
            let read = self.decoder(Cursor::new(magic.to_vec()), bytes).and_then(|mut it| it.read(&mut [0]));
            !read.is_err_and(|it| is_for_lack_of_memory(&it))
        };
        let mut sizes = (USUAL_WINDOW_BYTES.ilog2()..MOST_WINDOW_BYTES.ilog2()).map(|it| 1 << it);
        sizes.find(is_enough).unwrap_or(MOST_WINDOW_BYTES)
    }

    fn open(
        self,
        workspace: &Workspace,
        part: &Part,
        magic: &[u8],
        packed: impl Read + Send + 'static,
    ) -> io::Result<Text> {
        let Some(cap) = Cap::of(workspace.options) else { return self.decoder(packed, MOST_WINDOW_BYTES) };
        let window_bytes = self.window_bytes(magic);
        // Files that were joined may have a larger window further on.
        let text = self.decoder(packed, (cap.bytes / 3).clamp(window_bytes, MOST_WINDOW_BYTES))?;
        if window_bytes == USUAL_WINDOW_BYTES {
            return Ok(text);
        }
        workspace
            .watch_cap(unreadable(&part.path, io::Error::from(ErrorKind::OutOfMemory).into()).to_string());
        Ok(Box::new(Filling { text, format: self, cap, window_bytes, read_bytes: 0 }))
    }
}

/// A decoder whose window takes memory only as the text fills it. It fails before that would pass the cap.
struct Filling {
    text: Text,
    format: Windowed,
    cap: Cap,
    window_bytes: u64,
    read_bytes: u64,
}

impl Read for Filling {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let held_after = |bytes: u64| match self.format {
            Windowed::Xz => bytes.next_power_of_two().min(self.window_bytes),
            Windowed::Zstandard => bytes.next_multiple_of(STEP_BYTES).min(self.window_bytes),
        };
        let more_bytes = held_after(self.read_bytes + into.len() as u64) - held_after(self.read_bytes);
        // Parts are read side by side. xz takes all of its step within this read, and Zstandard only over the next ones.
        static GROWING: Mutex<()> = Mutex::new(());
        let turn = (more_bytes > 0).then(|| lock(&GROWING));
        if turn.is_some() && !self.cap.has_room_for(more_bytes + self.cap.bytes / 100) {
            return Err(ErrorKind::OutOfMemory.into());
        }
        self.text.read(into).inspect(|&count| self.read_bytes += count as u64)
    }
}
