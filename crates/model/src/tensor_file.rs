//! Safetensors files of float32 tensors, read and written a piece at a time.
//!
//! The `safetensors` crate takes whole tensors and bounds the header. Here memory grows only with the number of
//! tensors, so a file may be far larger than the process that handles it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use safetensors::Dtype;
use safetensors::tensor::TensorInfo;
use serde::de::{Deserializer, MapAccess, Visitor};

/// The most numbers in a piece.
pub(crate) const PIECE_ENTRIES: usize = 16 << 10;

/// The name of the one tensor that holds `u32`s. They are passed around as the bits of floats.
pub(crate) const IDS: &str = "__ids__";

fn dtype_of(name: &str) -> Dtype {
    if name == IDS { Dtype::U32 } else { Dtype::F32 }
}

const METADATA: &str = "__metadata__";

/// The one key of the metadata that is used. A single key keeps a file's bytes reproducible.
const NOTE: &str = "stratum";

/// Takes a tensor's pieces in order.
pub(crate) type Sink<'a> = &'a mut dyn FnMut(&[f32]) -> Result<()>;

/// Has `fill` make each piece of a tensor of `entries` numbers, given the piece's place in it.
pub(crate) fn in_pieces(
    entries: usize,
    mut fill: impl FnMut(usize, &mut [f32]) -> Result<()>,
    sink: Sink,
) -> Result<()> {
    let mut buffer = vec![0.0; entries.min(PIECE_ENTRIES)];
    (0..entries).step_by(PIECE_ENTRIES).try_for_each(|first| {
        let piece = &mut buffer[..PIECE_ENTRIES.min(entries - first)];
        fill(first, piece).and_then(|()| sink(piece))
    })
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
    file: File,
    data_start: u64,
}

impl TensorFile {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut file, mut length) = (File::open(path)?, [0; 8]);
        file.read_exact(&mut length)?;
        let (header_bytes, rest_bytes) = (u64::from_le_bytes(length), file.metadata()?.len() - 8);
        ensure!(header_bytes <= rest_bytes, "it is not a safetensors file");
        // The header is parsed as it is read, so a damaged length allocates nothing.
        let mut header = serde_json::Deserializer::from_reader(BufReader::new((&file).take(header_bytes)));
        let (mut tensors, note) = header.deserialize_map(Header)?;
        header.end()?;

        tensors.sort_unstable_by_key(|tensor| (tensor.span.start, tensor.span.end));
        let end = tensors.iter().try_fold(0, |end, Tensor { dtype, shape, span, .. }| {
            let bits = shape.iter().try_fold(dtype.bitsize(), |bits, &side| bits.checked_mul(side))?;
            (*span == (end..end.checked_add(bits / 8)?)).then_some(span.end)
        });
        ensure!(end == Some((rest_bytes - header_bytes) as usize), "its size disagrees with its header");
        tensors.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(Self { tensors, note, file, data_start: 8 + header_bytes })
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
        in_pieces(
            self.tensors[index].span.len() / 4,
            |first, piece| self.read_from(index, first, piece),
            sink,
        )
    }

    /// Reads the entries of a tensor from number `first` on.
    pub fn read_from(&self, index: usize, first: usize, into: &mut [f32]) -> Result<()> {
        let Tensor { name, dtype, span, .. } = &self.tensors[index];
        ensure!(*dtype == dtype_of(name), "a tensor has the wrong type");
        let offset = self.data_start + (span.start + 4 * first) as u64;
        Ok(self.file.read_exact_at(bytemuck::cast_slice_mut(into), offset)?)
    }
}

/// Parses a header into its tensors and its note.
struct Header;

impl<'de> Visitor<'de> for Header {
    type Value = (Vec<Tensor>, Option<String>);

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a safetensors header")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (mut tensors, mut note) = (Vec::new(), None);
        while let Some(name) = map.next_key::<String>()? {
            if name == METADATA {
                note = map
                    .next_value::<Option<BTreeMap<String, String>>>()?
                    .and_then(|mut all| all.remove(NOTE));
            } else {
                let TensorInfo { dtype, shape, data_offsets: (start, end) } = map.next_value()?;
                tensors.push(Tensor { name, dtype, shape, span: start..end });
            }
        }
        Ok((tensors, note))
    }
}

/// Writes tensors to an empty `file`, without syncing it. Each has a name, a shape, and what `stream` makes it from.
pub(crate) fn write<T>(
    file: &File,
    note: Option<&str>,
    tensors: &[(String, Vec<usize>, T)],
    stream: impl Fn(&T, Sink) -> Result<()>,
) -> Result<()> {
    let (mut out, mut end) = (BufWriter::with_capacity(4 * PIECE_ENTRIES, file), 0);
    out.write_all(&[0; 8])?;
    let metadata = BTreeMap::from_iter(note.map(|note| (NOTE, note)));
    write!(out, "{{\"{METADATA}\":{}", serde_json::to_string(&metadata)?)?;
    for (name, shape, _) in tensors {
        let data_offsets = (end, end + 4 * shape.iter().product::<usize>());
        let info = TensorInfo { dtype: dtype_of(name), shape: shape.clone(), data_offsets };
        write!(out, ",{}:{}", serde_json::to_string(name)?, serde_json::to_string(&info)?)?;
        end = data_offsets.1;
    }
    out.write_all(b"}")?;
    let unpadded = out.stream_position()?;
    let data_start = unpadded.next_multiple_of(8);
    out.write_all(&[b' '; 8][..(data_start - unpadded) as usize])?;
    file.write_all_at(&(data_start - 8).to_le_bytes(), 0)?;
    for (_, _, source) in tensors {
        stream(source, &mut |piece| Ok(out.write_all(bytemuck::cast_slice(piece))?))?;
    }
    ensure!(out.stream_position()? == data_start + end as u64, "a tensor does not fill its shape");
    Ok(())
}
