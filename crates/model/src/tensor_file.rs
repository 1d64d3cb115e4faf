//! Safetensors files of float32 tensors, read and written a piece at a time.
//!
//! The `safetensors` crate takes whole tensors and bounds the header. Here memory grows only with the number of
//! tensors, so a file may be far larger than the process that handles it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use safetensors::Dtype;
use safetensors::tensor::TensorInfo;
use serde::de::{Deserializer, MapAccess, Visitor};

/// The most numbers in a piece.
pub(crate) const PIECE_ENTRIES: usize = 16 << 10;

/// The same from another machine, where each piece costs a round trip.
pub(crate) const FAR_PIECE_ENTRIES: usize = 256 << 10;

/// The most ranges that are read at once.
const MOST_RANGES: usize = 4096;

/// The name of the tensor that lists whose rows a file has.
pub(crate) const IDS: &str = "__ids__";

/// Tensors with names like that hold `u32`s. They are passed around as the bits of floats.
fn dtype_of(name: &str) -> Dtype {
    if name.starts_with("__") && name.ends_with("__") { Dtype::U32 } else { Dtype::F32 }
}

const METADATA: &str = "__metadata__";

/// The one key of the metadata that is used. A single key keeps a file's bytes reproducible.
const NOTE: &str = "stratum";

/// Takes a tensor's pieces in order.
pub(crate) type Sink<'a> = &'a mut dyn FnMut(&[f32]) -> Result<()>;

/// Has `fill` make each piece of a tensor of `entries` numbers, given the piece's place in it.
pub(crate) fn in_pieces(
    entries: usize,
    fill: impl FnMut(usize, &mut [f32]) -> Result<()>,
    sink: Sink,
) -> Result<()> {
    in_pieces_of(PIECE_ENTRIES, entries, fill, sink)
}

fn in_pieces_of(
    most: usize,
    entries: usize,
    mut fill: impl FnMut(usize, &mut [f32]) -> Result<()>,
    sink: Sink,
) -> Result<()> {
    let mut buffer = vec![0.0; entries.min(most)];
    (0..entries).step_by(most).try_for_each(|first| {
        let piece = &mut buffer[..most.min(entries - first)];
        fill(first, piece).and_then(|()| sink(piece))
    })
}

/// A file's bytes, which may be on another machine.
pub trait ShardBytes: Send + Sync {
    /// Fills `into` with those in `ranges`, one range after another.
    fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()>;
}

impl ShardBytes for File {
    fn read(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        ranges.iter().try_for_each(|&Range { start, end }| {
            let part = into
                .split_off_mut(..end.saturating_sub(start) as usize)
                .ok_or(io::ErrorKind::InvalidInput)?;
            self.read_exact_at(part, start)
        })
    }
}

/// Reads what is left of a range.
struct Within<'a>(&'a dyn ShardBytes, Range<u64>);

impl Read for Within<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Self(bytes, left) = self;
        let (start, count) = (left.start, into.len().min((left.end - left.start) as usize));
        left.start += count as u64;
        bytes.read(std::slice::from_ref(&(start..left.start)), &mut into[..count]).map(|()| count)
    }
}

/// What the header says of one tensor.
pub(crate) struct Tensor {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    /// Its bytes, counted from the end of the header.
    span: Range<usize>,
}

/// An open file whose header agrees with its size.
pub(crate) struct TensorFile {
    /// In the order of their names.
    pub tensors: Vec<Tensor>,
    pub note: Option<String>,
    /// As in a file that was written here without a note. Others write no metadata then.
    pub has_empty_metadata: bool,
    /// The most numbers that are read at once.
    pub piece_entries: usize,
    bytes: Box<dyn ShardBytes>,
    data_start: u64,
}

impl TensorFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path)?;
        Self::parse(Some(file.metadata()?.len()), Box::new(file))
    }

    /// One on another machine, whose size is not known.
    pub fn over(bytes: Box<dyn ShardBytes>) -> Result<Self> {
        Ok(Self { piece_entries: FAR_PIECE_ENTRIES, ..Self::parse(None, bytes)? })
    }

    fn parse(size: Option<u64>, bytes: Box<dyn ShardBytes>) -> Result<Self> {
        let mut length = [0; 8];
        Within(&*bytes, 0..8).read_exact(&mut length)?;
        let data_start = u64::from_le_bytes(length).saturating_add(8);
        ensure!(size.is_none_or(|size| data_start <= size), "it is not a safetensors file");
        // The header is parsed as it is read, so a damaged length allocates nothing.
        let mut header =
            serde_json::Deserializer::from_reader(BufReader::new(Within(&*bytes, 8..data_start)));
        let (mut tensors, metadata) = header.deserialize_map(Header)?;
        header.end()?;

        tensors.sort_unstable_by_key(|tensor| (tensor.span.start, tensor.span.end));
        let end = tensors.iter().try_fold(0, |end, Tensor { dtype, shape, span, .. }| {
            let bits = shape.iter().try_fold(dtype.bitsize(), |bits, &side| bits.checked_mul(side))?;
            (*span == (end..end.checked_add(bits / 8)?)).then_some(span.end)
        });
        let fills = |end: usize| size.is_none_or(|size| end as u64 == size - data_start);
        ensure!(end.is_some_and(fills), "its size disagrees with its header");
        tensors.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        let has_empty_metadata = metadata.as_ref().is_some_and(BTreeMap::is_empty);
        let note = metadata.and_then(|mut all| all.remove(NOTE));
        Ok(Self { tensors, note, has_empty_metadata, piece_entries: PIECE_ENTRIES, bytes, data_start })
    }

    /// The place of a tensor in `tensors`.
    pub fn find(&self, name: &str) -> Option<usize> {
        self.tensors.binary_search_by(|tensor| tensor.name.as_str().cmp(name)).ok()
    }

    /// Reads a whole tensor.
    pub fn read(&self, index: usize, into: &mut [f32]) -> Result<()> {
        ensure!(self.tensors[index].span.len() == size_of_val(into), "a tensor has the wrong size");
        self.read_from(index, 0, into)
    }

    /// Reads a tensor a piece at a time.
    pub fn stream(&self, index: usize, sink: Sink) -> Result<()> {
        in_pieces_of(
            self.piece_entries,
            self.tensors[index].span.len() / 4,
            |first, piece| self.read_from(index, first, piece),
            sink,
        )
    }

    /// Reads the entries of a tensor from number `first` on.
    pub fn read_from(&self, index: usize, first: usize, into: &mut [f32]) -> Result<()> {
        let range = self.place_of(index, first..first + into.len())?;
        Ok(self.bytes.read(&[range], bytemuck::cast_slice_mut(into))?)
    }

    /// Reads some `rows` of a matrix, which ascend, a piece at a time.
    pub fn stream_rows(&self, index: usize, rows: &[u32], sink: Sink) -> Result<()> {
        let (&[_, width @ (1..)], mut piece) = (&self.tensors[index].shape[..], Vec::new()) else {
            bail!("{} is no matrix", self.tensors[index].name)
        };
        rows.chunks((self.piece_entries / width).clamp(1, MOST_RANGES)).try_for_each(|rows| {
            let place = |run: &[u32]| {
                self.place_of(index, run[0] as usize * width..(run[0] as usize + run.len()) * width)
            };
            let ranges =
                rows.chunk_by(|row, next| row + 1 == *next).map(place).collect::<Result<Vec<_>>>()?;
            piece.resize(rows.len() * width, 0.0);
            self.bytes.read(&ranges, bytemuck::cast_slice_mut(&mut piece))?;
            sink(&piece)
        })
    }

    /// Where some `entries` of a tensor are in the file.
    fn place_of(&self, index: usize, entries: Range<usize>) -> Result<Range<u64>> {
        let Tensor { name, dtype, span, .. } = &self.tensors[index];
        ensure!(*dtype == dtype_of(name), "a tensor has the wrong type");
        let offset = |entry: usize| self.data_start + (span.start + 4 * entry) as u64;
        Ok(offset(entries.start)..offset(entries.end))
    }
}

/// Parses a header into its tensors and its metadata.
struct Header;

impl<'de> Visitor<'de> for Header {
    type Value = (Vec<Tensor>, Option<BTreeMap<String, String>>);

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a safetensors header")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (mut tensors, mut metadata) = (Vec::new(), None);
        while let Some(name) = map.next_key::<String>()? {
            if name == METADATA {
                metadata = map.next_value()?;
            } else {
                let TensorInfo { dtype, shape, data_offsets: (start, end) } = map.next_value()?;
                tensors.push(Tensor { name, dtype, shape, span: start..end });
            }
        }
        Ok((tensors, metadata))
    }
}

/// The bytes of a `file` as [`write`] would have made it without its note. Any other file's are its own.
pub(crate) fn without_note(file: File) -> io::Result<impl Read> {
    let mut header = Vec::new();
    let parsed = TensorFile::parse(Some(file.metadata()?.len()), Box::new(file.try_clone()?));
    if let Ok(TensorFile { note: Some(note), data_start, .. }) = parsed {
        (&file).take(data_start).read_to_end(&mut header)?;
        if let Some(rest) = header[8..].strip_prefix(opening(Some(&note))?.as_bytes()) {
            let mut text = [opening(None)?.as_bytes(), rest.trim_ascii_end()].concat();
            text.resize(text.len().next_multiple_of(8), b' ');
            header = [&(text.len() as u64).to_le_bytes()[..], &text].concat();
        }
    }
    Ok(io::Cursor::new(header).chain(file))
}

/// A header up to its first tensor.
fn opening(note: Option<&str>) -> serde_json::Result<String> {
    let metadata = BTreeMap::from_iter(note.map(|note| (NOTE, note)));
    Ok(format!("{{\"{METADATA}\":{}", serde_json::to_string(&metadata)?))
}

/// Writes tensors at the end of `file`, without syncing it. Each has a name, a shape, and what `stream` makes it from.
pub(crate) fn write<T>(
    file: &File,
    note: Option<&str>,
    tensors: &[(String, Vec<usize>, T)],
    stream: impl Fn(&T, Sink) -> Result<()>,
) -> Result<()> {
    let (mut out, mut end) = (BufWriter::with_capacity(4 * PIECE_ENTRIES, file), 0);
    let start = out.stream_position()?;
    out.write_all(&[0; 8])?;
    out.write_all(opening(note)?.as_bytes())?;
    for (name, shape, _) in tensors {
        let data_offsets = (end, end + 4 * shape.iter().product::<usize>());
        let info = TensorInfo { dtype: dtype_of(name), shape: shape.clone(), data_offsets };
        write!(out, ",{}:{}", serde_json::to_string(name)?, serde_json::to_string(&info)?)?;
        end = data_offsets.1;
    }
    out.write_all(b"}")?;
    let unpadded = out.stream_position()?;
    let data_start = start + (unpadded - start).next_multiple_of(8);
    out.write_all(&[b' '; 8][..(data_start - unpadded) as usize])?;
    file.write_all_at(&(data_start - start - 8).to_le_bytes(), start)?;
    for (_, _, source) in tensors {
        stream(source, &mut |piece| Ok(out.write_all(bytemuck::cast_slice(piece))?))?;
    }
    ensure!(out.stream_position()? == data_start + end as u64, "a tensor does not fill its shape");
    Ok(())
}
