//! The checksum that ends each line of the log, as white space which any reader of JSON passes over.
//!
//! The object is followed by a tab, and then by its CRC-32 from the lowest bit up: a tab for each one and a space for each
//! zero. Older releases wrote none, so a line without one counts. A flipped bit that hides it leaves the object as it was.

use stratum_protocol::store::Checksum;

fn ending_of(object: &[u8]) -> Vec<u8> {
    let bits = u64::from(Checksum::of(object).crc32) << 1 | 1;
    (0..33).map(|bit| if bits >> bit & 1 == 1 { b'\t' } else { b' ' }).collect()
}

/// The line for a JSON `object`.
pub(super) fn line_of(object: &[u8]) -> Vec<u8> {
    [object, &ending_of(object), b"\n"].concat()
}

/// Whether a line agrees with its checksum, if it has one.
pub(super) fn check(line: &[u8]) -> Option<bool> {
    let (object, ending) = line.split_at(line.trim_ascii_end().len());
    ending.starts_with(b"\t").then(|| ending.starts_with(&ending_of(object)))
}

/// What a line says, unless it is damaged or of another kind.
pub fn parse_line<T: serde::de::DeserializeOwned>(line: &[u8]) -> Option<T> {
    serde_json::from_slice(line).ok().filter(|_| check(line) != Some(false))
}
