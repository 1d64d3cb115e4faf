//! NumPy's files: a folder of `.npy` arrays, or an `.npz` archive of them.
//!
//! The header is parsed here because a reader must not trust it: the libraries allocate whatever length it
//! claims and multiply its shape unchecked.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use stratum_base::bad_input;
use stratum_base::input::open_plain;
use zip::ZipArchive;
use zip::result::ZipError;

use super::array::{Array, Element};
use super::faults::{fault_or, unopened};
use super::parts::joined;
use super::warn_of_unused;
use crate::import::version_of;
use crate::scratch::ScratchFile;
use crate::tasks::ReadAt;
use crate::workspace::Workspace;

const MAGIC: &[u8] = b"\x93NUMPY";
/// NumPy itself refuses longer headers.
const MAX_HEADER_BYTES: u64 = 10_000;

/// Something that holds arrays by name.
pub(crate) enum Arrays<'a> {
    Folder(&'a Path),
    Archive(&'a Path, ZipArchive<File>),
}

impl<'a> Arrays<'a> {
    pub fn open(workspace: &Workspace, path: &'a Path) -> Result<Self> {
        if path.is_dir() {
            return Ok(Self::Folder(path));
        }
        let mut archive = ZipArchive::new(open_unchanged(workspace, path)?).map_err(|error| {
            let mistake = format!(
                "{} is truncated or is not an .npz file ({error}); write it again with numpy.savez, \
                 or name a folder of .npy files (a table of vertices needs --edges)",
                path.display()
            );
            fault_or(path.display(), &cause_of(error), mistake)
        })?;
        check_is_one_archive(path, &mut archive).map(|()| Self::Archive(path, archive))
    }

    /// Warns of the arrays that are not among `used`, and returns their names.
    pub fn warn_of_others(&self, used: &[&str]) -> Vec<String> {
        let (path, files): (_, BTreeSet<String>) = match self {
            Self::Folder(path) => {
                let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
                (path, entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect())
            }
            Self::Archive(path, archive) => {
                (path, archive.file_names().flatten().map(String::from).collect())
            }
        };
        // Such as `edge_weight.npy.gz` or `val_mask.csv`.
        let is_misnamed = |file: &&str| {
            file.split_once('.')
                .is_some_and(|(it, _)| used.contains(&it) && !files.contains(&format!("{it}.npy")))
        };
        let names =
            files.iter().filter_map(|file| file.strip_suffix(".npy").or(Some(&**file).filter(is_misnamed)));
        let others = names.filter(|name| !used.contains(name));
        warn_of_unused(path, others.clone(), &format!("it reads {}", used.join(", ")));
        others.map(String::from).collect()
    }

    /// The array called `name`, if there is one.
    pub fn find(&mut self, workspace: &Workspace, name: &str) -> Result<Option<Array>> {
        let file_name = format!("{name}.npy");
        match self {
            Self::Folder(folder) => {
                let path = folder.join(file_name);
                if !is_given(&path) {
                    return workspace.check_source(&path, None).map(|()| None);
                }
                let file = open_unchanged(workspace, &path)?;
                read_array(workspace, file.metadata()?.len(), file, path.display().to_string()).map(Some)
            }
            Self::Archive(path, archive) => {
                let place = format!("{}: {name}", path.display());
                let file = unpack(workspace, archive, &file_name, &place)?;
                file.map(|file| read_array(workspace, file.bytes(), file, place)).transpose()
            }
        }
    }

    /// The array called `name`, which the source must have.
    pub fn get(&mut self, workspace: &Workspace, name: &str) -> Result<Array> {
        let Some(array) = self.find(workspace, name)? else {
            let (Self::Folder(path) | Self::Archive(path, _)) = self;
            bad_input!(
                "{} has no {name}.npy; a source needs edge_index, x, y and train_mask, named as in PyTorch Geometric, \
                 or train_edge_index in place of the last two",
                path.display()
            )
        };
        Ok(array)
    }
}

/// Opens a file that the user named.
pub(crate) fn open_file(path: &Path, open: fn(&Path) -> io::Result<File>) -> Result<File> {
    open(path).map_err(|error| unopened(path.display(), &error))
}

fn open_unchanged(workspace: &Workspace, path: &Path) -> Result<File> {
    let file = open_file(path, open_plain)?;
    workspace.check_source(path, Some(&version_of(&file.metadata()?))).map(|()| file)
}

/// Whether a source has an optional file. One that is out of reach, as behind a dangling link, is not absent.
pub(super) fn is_given(path: &Path) -> bool {
    !path
        .symlink_metadata()
        .is_err_and(|it| matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory))
}

/// Refuses an archive that does not list its first member, since a later one of that name, or a later archive, hides it.
pub(super) fn check_is_one_archive(
    path: &Path,
    archive: &mut ZipArchive<impl Read + io::Seek>,
) -> Result<()> {
    // A damaged member is refused when it is read.
    let starts = (0..archive.len()).map(|at| archive.by_index_raw(at).map_or(0, |it| it.header_start()));
    anyhow::ensure!(starts.min().unwrap_or(0) == 0, joined(path));
    Ok(())
}

/// The library's own conversion hides the system's error code.
pub(super) fn cause_of(error: ZipError) -> io::Error {
    match error {
        ZipError::Io(cause) => cause,
        other => other.into(),
    }
}

/// Copies a member to a scratch file, where it can be read by position. This also checks its CRC.
pub(super) fn unpack(
    workspace: &Workspace,
    archive: &mut ZipArchive<impl Read + io::Seek>,
    name: &str,
    place: &str,
) -> Result<Option<ScratchFile>> {
    let damaged =
        |error: &io::Error| fault_or(place, error, format!("{place} is damaged ({error}); write it again"));
    let mut member = match archive.by_name(name) {
        Err(ZipError::FileNotFound) => return Ok(None),
        other => other.map_err(|error| damaged(&cause_of(error)))?,
    };
    let (mut file, mut buffer, mut done) = (workspace.scratch_file()?, vec![0; 1 << 20], 0);
    loop {
        workspace.report("unpacking", done, member.size())?;
        match member.read(&mut buffer).map_err(|error| damaged(&error))? {
            0 => return Ok(Some(file)),
            count => {
                io::Write::write_all(&mut file, &buffer[..count])?;
                done += count as u64;
            }
        }
    }
}

fn read_array(
    workspace: &Workspace,
    file_bytes: u64,
    file: impl ReadAt + 'static,
    place: String,
) -> Result<Array> {
    let mut start = vec![0; file_bytes.min(MAX_HEADER_BYTES) as usize];
    file.fill(&mut start, 0).with_context(|| format!("cannot read {place}"))?;
    let Some(Header { descr, fortran_order, shape, data_offset }) = Header::parse(&start) else {
        bad_input!("{place} is truncated or is not an .npy array of numbers; write it again with numpy.save")
    };
    let Some((element, big_endian)) = parse_descr(descr) else {
        bad_input!("{place} has the dtype {descr:?}; convert it to a bool, integer or float type")
    };
    // Empty axes count as 1 here, so that no product of some axes can overflow either.
    let bound = shape.iter().try_fold(element.bytes(), |bytes, &axis| bytes.checked_mul(axis.max(1)));
    let Some(needed) = bound.map(|bytes| if shape.contains(&0) { 0 } else { bytes }) else {
        bad_input!("{place} claims the impossible shape {shape:?}; write it again with numpy.save")
    };
    if needed > file_bytes - data_offset {
        let found = file_bytes - data_offset;
        bad_input!(
            "{place} is truncated: shape {shape:?} needs {needed} bytes and it has {found}; write or copy it again"
        );
    }
    if let surplus @ 1.. = file_bytes - data_offset - needed {
        bad_input!(
            "{place} has {surplus} bytes after its array of shape {shape:?}, as when several are saved to one open file; \
             join them, and save them as one"
        );
    }
    let must_transpose = fortran_order && shape.len() == 2 && shape.iter().all(|&axis| axis > 1);
    let array = Array { place, shape, element, big_endian, file: Arc::new(file), offset: data_offset };
    if must_transpose { array.transposed_copy(workspace) } else { Ok(array) }
}

struct Header<'a> {
    descr: &'a str,
    fortran_order: bool,
    shape: Vec<u64>,
    data_offset: u64,
}

impl<'a> Header<'a> {
    /// Parses the likes of `{'descr': '<f4', 'fortran_order': False, 'shape': (3, 4), }`.
    fn parse(start: &'a [u8]) -> Option<Self> {
        let (length, rest) = match start.strip_prefix(MAGIC)? {
            [1, _, a, b, rest @ ..] => (u32::from_le_bytes([*a, *b, 0, 0]), rest),
            [2 | 3, _, a, b, c, d, rest @ ..] => (u32::from_le_bytes([*a, *b, *c, *d]), rest),
            _ => return None,
        };
        let text = str::from_utf8(rest.get(..length as usize)?).ok()?;
        let value = |key: &str| Some(text.split_once(key)?.1.split_once(':')?.1.trim_start());
        let axes = value("shape")?.strip_prefix('(')?.split_once(')')?.0.split(',').map(str::trim);
        Some(Self {
            descr: value("descr")?.strip_prefix(['\'', '"'])?.split_once(['\'', '"'])?.0,
            fortran_order: match value("fortran_order")?.split([',', '}', ' ']).next()? {
                "True" => true,
                "False" => false,
                _ => return None,
            },
            shape: axes
                .filter(|axis| !axis.is_empty())
                .map(|axis| axis.parse().ok())
                .collect::<Option<_>>()?,
            data_offset: (start.len() - rest.len() + text.len()) as u64,
        })
    }
}

/// The type of element, and whether it is big-endian.
fn parse_descr(descr: &str) -> Option<(Element, bool)> {
    let element = match descr.strip_prefix(['<', '>', '|', '='])? {
        "b1" | "u1" => Element::U8,
        "u2" => Element::U16,
        "u4" => Element::U32,
        "u8" => Element::U64,
        "i1" => Element::I8,
        "i2" => Element::I16,
        "i4" => Element::I32,
        "i8" => Element::I64,
        "f2" => Element::F16,
        "f4" => Element::F32,
        "f8" => Element::F64,
        _ => return None,
    };
    Some((element, descr.starts_with('>')))
}
