//! The frame format: a header, then the payload.
//!
//! | bytes | holds, little-endian |
//! |---|---|
//! | 0..8 | the tag, which means what the caller likes |
//! | 8..12 | the payload's length |
//! | 12..16 | CRC-32 of the payload |
//! | 16..20 | CRC-32 of the 16 bytes before |
//!
//! The header has a checksum of its own so that a damaged length fails at once. Otherwise the reader would
//! wait for bytes that never come.

use std::io::{self, ErrorKind, IoSlice, Read, Write};

const HEADER_BYTES: usize = 20;

/// What a frame adds to its payload on a plain link.
pub const FRAME_OVERHEAD_BYTES: u64 = HEADER_BYTES as u64;

/// Sends a frame, in one system call if the socket takes it all.
pub(crate) fn write(mut stream: impl Write, tag: u64, payload: &[u8]) -> io::Result<()> {
    let length = u32::try_from(payload.len())
        .map_err(|_| io::Error::new(ErrorKind::InvalidInput, "a frame holds less than 4 GiB"))?;
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(&tag.to_le_bytes());
    header[8..12].copy_from_slice(&length.to_le_bytes());
    header[12..16].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let header_crc = crc32fast::hash(&header[..16]);
    header[16..].copy_from_slice(&header_crc.to_le_bytes());

    let mut unsent = &mut [IoSlice::new(&header), IoSlice::new(payload)][..];
    while !unsent.is_empty() {
        match stream.write_vectored(unsent) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(sent) => IoSlice::advance_slices(&mut unsent, sent),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Receives a frame of at most `most_bytes` into the place that `room` gives for its length.
pub(crate) fn read<'a>(
    mut stream: impl Read,
    most_bytes: usize,
    room: impl FnOnce(usize) -> &'a mut [u8],
) -> io::Result<(u64, usize)> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).map_err(name_closing)?;
    let word = |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
    if crc32fast::hash(&header[..16]) != word(16) {
        return Err(invalid("a frame's header fails its checksum".into()));
    }
    let (tag, length) = (u64::from(word(0)) | u64::from(word(4)) << 32, word(8) as usize);
    if length > most_bytes {
        return Err(invalid(format!("a frame has {length} bytes, where at most {most_bytes} are expected")));
    }
    let payload = room(length);
    stream.read_exact(payload).map_err(name_closing)?;
    if crc32fast::hash(payload) != word(12) {
        return Err(invalid("a frame's payload fails its checksum".into()));
    }
    Ok((tag, length))
}

fn invalid(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}

fn name_closing(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::UnexpectedEof => io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"),
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const MOST_BYTES: usize = 300;

    fn encode(tag: u64, payload: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write(&mut bytes, tag, payload).unwrap();
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<(u64, Vec<u8>), ErrorKind> {
        let mut buffer = [0; MOST_BYTES];
        let room = &mut buffer;
        let (tag, length) =
            read(bytes, MOST_BYTES, move |length| &mut room[..length]).map_err(|e| e.kind())?;
        Ok((tag, buffer[..length].to_vec()))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_frame_arrives_whole_or_is_too_long(tag: u64, payload in vec(any::<u8>(), 0..2 * MOST_BYTES)) {
            let expected = if payload.len() <= MOST_BYTES { Ok((tag, payload.clone())) } else { Err(ErrorKind::InvalidData) };
            prop_assert_eq!(decode(&encode(tag, &payload)), expected);
        }

        #[test]
        fn any_damaged_byte_is_caught(payload in vec(any::<u8>(), 0..MOST_BYTES), place: Index, flips in 1..=255u8) {
            let mut bytes = encode(7, &payload);
            *place.get_mut(&mut bytes) ^= flips;
            prop_assert_eq!(decode(&bytes), Err(ErrorKind::InvalidData));
        }

        #[test]
        fn a_frame_cut_short_is_never_delivered(payload in vec(any::<u8>(), 0..MOST_BYTES), cut: Index) {
            let bytes = encode(7, &payload);
            prop_assert_eq!(decode(&bytes[..cut.index(bytes.len())]), Err(ErrorKind::UnexpectedEof));
        }

        #[test]
        fn noise_behind_a_sound_header_checksum_is_refused(mut bytes in vec(any::<u8>(), HEADER_BYTES..100)) {
            let header_crc = crc32fast::hash(&bytes[..16]);
            bytes[16..HEADER_BYTES].copy_from_slice(&header_crc.to_le_bytes());
            prop_assert!(decode(&bytes).is_err());
        }
    }
}
