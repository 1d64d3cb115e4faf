//! How deeply a Parquet file nests its columns. The library recurses once a level, so that is read here first.
//!
//! The footer is a struct in Thrift's compact protocol. Its schema lists the tree's elements, each before its children.

use std::io::{BufReader, Read, Seek, SeekFrom};

use super::pieces::Pieces;
use crate::tasks::Reader;

/// Far more than lists of lists need, and far less than a stack holds.
const MOST_LEVELS: usize = 100;
/// The ids of the footer's `schema`, and of an element's `num_children`.
const SCHEMA: u64 = 2;
const CHILDREN: u64 = 5;

/// Whether the schema has more than [`MOST_LEVELS`]. A footer that cannot be read is for the library to complain of.
pub(super) fn is_too_deep(file: &Pieces) -> bool {
    let (mut footer, mut length) = (Footer(file.reader()), [0; 4]);
    let mut read = || {
        footer.0.seek(SeekFrom::End(-8)).and_then(|_| footer.0.read_exact(&mut length)).ok()?;
        footer.0.seek(SeekFrom::End(-8 - i64::from(u32::from_le_bytes(length)))).ok()?;
        footer.seek_field(&mut 0, SCHEMA, 0)?.then_some(())?;
        // How many more children each open group has.
        let mut open = Vec::<u64>::new();
        for _ in 0..footer.list()?.0 {
            while open.pop_if(|left| *left == 0).is_some() {}
            open.last_mut().into_iter().for_each(|left| *left -= 1);
            let mut id = 0;
            while footer.seek_field(&mut id, CHILDREN, 0)? {
                open.push(footer.number()? / 2);
            }
            if open.len() > MOST_LEVELS {
                return Some(());
            }
        }
        None
    };
    read().is_some()
}

struct Footer(BufReader<Reader<Pieces>>);

impl Footer {
    fn byte(&mut self) -> Option<u8> {
        let mut byte = [0];
        self.0.read_exact(&mut byte).ok().map(|()| byte[0])
    }

    /// Seven bits a byte. A signed number is doubled.
    fn number(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    /// A list's length, and the type of its items.
    fn list(&mut self) -> Option<(u64, u8)> {
        let head = self.byte()?;
        Some((if head >> 4 == 15 { self.number()? } else { (head >> 4).into() }, head & 15))
    }

    /// Goes from the field `id` of a struct to the value of the `wanted` one, or else to the struct's end.
    fn seek_field(&mut self, id: &mut u64, wanted: u64, level: usize) -> Option<bool> {
        loop {
            let head = self.byte()?;
            *id = match head >> 4 {
                _ if head & 15 == 0 => return Some(false),
                0 => self.number()? / 2,
                step => *id + u64::from(step),
            };
            if *id == wanted {
                return Some(true);
            }
            self.skip(head & 15, level)?;
        }
    }

    /// Passes a value of one of the types that a schema has: a flag, a byte, a whole number, a string or a struct.
    fn skip(&mut self, kind: u8, level: usize) -> Option<()> {
        match kind {
            1 | 2 => Some(()),
            3 => self.byte().map(drop),
            4..=6 => self.number().map(drop),
            8 => self.number().and_then(|length| self.0.seek_relative(length.try_into().ok()?).ok()),
            12 if level < MOST_LEVELS => self.seek_field(&mut 0, u64::MAX, level + 1).map(drop),
            _ => None,
        }
    }
}
