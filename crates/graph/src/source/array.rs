//! Numeric arrays on disk, read by position and converted from whatever type they are stored in.

use std::fmt;
use std::io::{BufWriter, Write};
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytemuck::{Pod, cast_slice, cast_slice_mut};

use crate::scratch::ScratchFile;
use crate::tasks::{Blob, ReadAt};
use crate::workspace::{Workspace, ranges};

/// The types of element that a source may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Element {
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F16,
    F32,
    F64,
}

impl Element {
    pub fn bytes(self) -> u64 {
        match self {
            Self::U8 | Self::I8 => 1,
            Self::U16 | Self::I16 | Self::F16 => 2,
            Self::U32 | Self::I32 | Self::F32 => 4,
            Self::U64 | Self::I64 | Self::F64 => 8,
        }
    }

    /// What -1 becomes in an unsigned type, if that could pass for a class.
    pub fn minus_one(self) -> Option<u32> {
        matches!(self, Self::U8 | Self::U16).then(|| (1 << (8 * self.bytes())) - 1)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Self::F16 | Self::F32 | Self::F64)
    }
}

/// An array in row-major order.
#[derive(Clone, Debug)]
pub(crate) struct Array {
    /// What messages call it.
    pub place: String,
    pub shape: Vec<u64>,
    pub element: Element,
    pub big_endian: bool,
    pub file: Arc<dyn ReadAt>,
    pub offset: u64,
}

/// Defines a method that reads ranges of rows as one type.
macro_rules! reader {
    ($(#[$doc:meta])* $name:ident -> $output:ty) => {
        $(#[$doc])*
        #[allow(clippy::unnecessary_cast)]
        pub fn $name(&self, rows: &[Range<u64>]) -> Result<Vec<$output>> {
            match self.element {
                Element::U8 => self.read_as(rows, |value: u8| value as $output),
                Element::U16 => self.read_as(rows, |value: u16| value as $output),
                Element::U32 => self.read_as(rows, |value: u32| value as $output),
                Element::U64 => self.read_as(rows, |value: u64| value.min(i64::MAX as u64) as $output),
                Element::I8 => self.read_as(rows, |value: i8| value as $output),
                Element::I16 => self.read_as(rows, |value: i16| value as $output),
                Element::I32 => self.read_as(rows, |value: i32| value as $output),
                Element::I64 => self.read_as(rows, |value: i64| value as $output),
                Element::F16 => self.read_as(rows, |value: half::f16| value.to_f32() as $output),
                Element::F32 => self.read_as(rows, |value: f32| value as $output),
                Element::F64 => self.read_as(rows, |value: f64| value as $output),
            }
        }
    };
}

impl Array {
    reader! {
        /// Reads rows as integers.
        integers -> i64
    }
    reader! {
        /// Reads rows rounded to `f32`.
        floats -> f32
    }

    /// What some tasks have written, in rows of `width`.
    pub fn stored<T: Stored>(place: &str, values: Blob, width: usize) -> Self {
        let len = values.bytes() / size_of::<T>() as u64;
        Self::in_file::<T>(place, Arc::new(values), len, width)
    }

    /// The first `len` values of a file, in rows of `width`.
    pub fn in_file<T: Stored>(place: &str, file: Arc<dyn ReadAt>, len: u64, width: usize) -> Self {
        let shape = if width == 1 { vec![len] } else { vec![len / width.max(1) as u64, width as u64] };
        Self { place: place.into(), shape, element: T::ELEMENT, big_endian: false, file, offset: 0 }
    }

    /// An array of which `read` gives any rows whenever they are asked for.
    pub fn computed<T: Stored>(
        place: &str,
        rows: u64,
        width: usize,
        read: impl Fn(Range<u64>) -> Result<Vec<T>> + Send + Sync + 'static,
    ) -> Self {
        let row_bytes = (width * size_of::<T>()).max(1) as u64;
        let fill = move |into: &mut [u8], offset: u64| {
            into.copy_from_slice(cast_slice(&read(
                offset / row_bytes..(offset + into.len() as u64) / row_bytes,
            )?));
            Ok(())
        };
        Self::in_file::<T>(place, Arc::new(Computed(fill)), rows * width as u64, width)
    }

    /// A column of zeros, which takes no room.
    pub fn zeros(workspace: &Workspace, place: &str, rows: u64) -> Result<Self> {
        let file = Arc::new(workspace.unchecked_file()?);
        file.set_len(rows)?;
        Ok(Self {
            place: place.into(),
            shape: vec![rows, 1],
            element: Element::U8,
            big_endian: false,
            file,
            offset: 0,
        })
    }

    /// Elements in each row.
    pub fn width(&self) -> u64 {
        self.shape.iter().skip(1).product()
    }

    /// One row, as an array of its own.
    pub fn row(&self, row: u64) -> Self {
        let offset = self.offset + row * self.width() * self.element.bytes();
        Self { place: format!("{}[{row}]", self.place), shape: vec![self.width()], offset, ..self.clone() }
    }

    /// A row-major copy of a matrix whose file is column-major.
    pub fn transposed_copy(self, workspace: &Workspace) -> Result<Self> {
        let (rows, columns, size) = (self.shape[0], self.width(), self.element.bytes());
        let file = workspace.scratch_file()?;
        let block_elements = workspace.task_bytes / size;
        let block_rows = rows.min((block_elements / columns).max(block_elements.isqrt()));
        let column_ranges = ranges(columns, block_elements / block_rows);
        let blocks: Vec<_> = ranges(rows, block_rows)
            .into_iter()
            .flat_map(|rows| column_ranges.iter().map(move |columns| (rows.clone(), columns.clone())))
            .collect();
        let copy = |(down, across): &(Range<u64>, Range<u64>)| {
            let (height, width) = ((down.end - down.start) as usize, (across.end - across.start) as usize);
            let mut by_column = vec![0; height * width * size as usize];
            for (at, piece) in pieces(&mut by_column, across, down, rows) {
                self.file.fill(piece, self.offset + at * size)?;
            }
            let mut by_row = vec![0; by_column.len()];
            for (index, element) in by_row.chunks_mut(size as usize).enumerate() {
                let from = (index % width * height + index / width) * element.len();
                element.copy_from_slice(&by_column[from..][..element.len()]);
            }
            for (at, piece) in pieces(&mut by_row, down, across, columns) {
                file.write_at(piece, at * size)?;
            }
            Ok(())
        };
        workspace.map_in_order("reordering a Fortran array", &blocks, copy, Ok)?;
        Ok(Self { file: Arc::new(file), offset: 0, ..self })
    }

    /// The task's output that has the middle of some rows, if one has.
    pub fn file_of(&self, rows: &Range<u64>) -> Option<&str> {
        self.file.file_at(self.offset + rows.start.midpoint(rows.end) * self.width() * self.element.bytes())
    }

    fn read_as<S: Pod, T>(&self, rows: &[Range<u64>], convert: impl Fn(S) -> T) -> Result<Vec<T>> {
        let row_bytes = self.width() * self.element.bytes();
        let count: u64 = rows.iter().map(|range| range.end - range.start).sum();
        let mut stored = vec![S::zeroed(); (count * self.width()) as usize];
        let bytes: &mut [u8] = cast_slice_mut(&mut stored);
        let mut filled = 0;
        for range in rows {
            let piece = &mut bytes[filled..][..((range.end - range.start) * row_bytes) as usize];
            let offset = self.offset + range.start * row_bytes;
            self.file.fill(piece, offset).with_context(|| format!("cannot read {}", self.place))?;
            filled += piece.len();
        }
        if self.big_endian {
            bytes.chunks_mut(size_of::<S>()).for_each(<[u8]>::reverse);
        }
        Ok(stored.into_iter().map(convert).collect())
    }
}

/// Only whole rows of it are read.
struct Computed<F>(F);

impl<F> fmt::Debug for Computed<F> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Computed")
    }
}

impl<F: Fn(&mut [u8], u64) -> Result<()> + Send + Sync> ReadAt for Computed<F> {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        self.0(into, offset)
    }
}

/// The contiguous pieces of a block of a matrix, each with its first element's position in the matrix. The
/// block takes the stretch `within` from each of `lines`.
fn pieces<'a>(
    block: &'a mut [u8],
    lines: &Range<u64>,
    within: &Range<u64>,
    line_length: u64,
) -> impl Iterator<Item = (u64, &'a mut [u8])> + use<'a> {
    let count = if within.end - within.start == line_length { 1 } else { lines.end - lines.start };
    let starts = (lines.start * line_length + within.start..).step_by(line_length as usize);
    starts.zip(block.chunks_mut(block.len() / count as usize))
}

/// A type that [`ArrayWriter`] can store.
pub(crate) trait Stored: Pod {
    const ELEMENT: Element;
}

impl Stored for u8 {
    const ELEMENT: Element = Element::U8;
}
impl Stored for u32 {
    const ELEMENT: Element = Element::U32;
}
impl Stored for i64 {
    const ELEMENT: Element = Element::I64;
}
impl Stored for f32 {
    const ELEMENT: Element = Element::F32;
}

/// Builds an [`Array`] in a scratch file, for sources that are not arrays already.
pub(crate) struct ArrayWriter<T> {
    file: BufWriter<ScratchFile>,
    len: u64,
    element: PhantomData<T>,
}

impl<T: Stored> ArrayWriter<T> {
    pub fn new(workspace: &Workspace) -> Result<Self> {
        Ok(Self {
            file: BufWriter::with_capacity(1 << 16, workspace.scratch_file()?),
            len: 0,
            element: PhantomData,
        })
    }

    /// An array that holds `values`.
    pub fn array_of(workspace: &Workspace, place: &str, values: &[T], width: usize) -> Result<Array> {
        let mut writer = Self::new(workspace)?;
        writer.extend(values)?;
        writer.finish(place, width)
    }

    pub fn extend(&mut self, values: &[T]) -> Result<()> {
        self.len += values.len() as u64;
        Ok(self.file.write_all(cast_slice(values))?)
    }

    /// The array of all that was written, in rows of `width`.
    pub fn finish(self, place: &str, width: usize) -> Result<Array> {
        Ok(Array::in_file::<T>(place, Arc::new(self.file.into_inner()?), self.len, width))
    }
}
