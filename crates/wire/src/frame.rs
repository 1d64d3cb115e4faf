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

/// A frame on its way out. If its stream would block, it can be taken up again with the same payload.
pub struct Outgoing {
    header: [u8; HEADER_BYTES],
    sent: usize,
    /// Whether another frame is about to follow on its [channel](crate::Channel). Its last packet then waits for that.
    pub is_followed: bool,
}

impl Outgoing {
    /// A frame of which nothing is sent yet.
    pub fn new(tag: u64, payload: &[u8]) -> io::Result<Self> {
        let length = u32::try_from(payload.len())
            .map_err(|_| io::Error::new(ErrorKind::InvalidInput, "a frame holds less than 4 GiB"))?;
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&tag.to_le_bytes());
        header[8..12].copy_from_slice(&length.to_le_bytes());
        header[12..16].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
        let header_crc = crc32fast::hash(&header[..16]);
        header[16..].copy_from_slice(&header_crc.to_le_bytes());
        Ok(Self { header, sent: 0, is_followed: false })
    }

    /// Sends the rest, in one system call if the socket takes it all.
    pub(crate) fn write(&mut self, mut stream: impl Write, payload: &[u8]) -> io::Result<()> {
        while self.sent < HEADER_BYTES + payload.len() {
            let mut unsent = &mut [IoSlice::new(&self.header), IoSlice::new(payload)][..];
            IoSlice::advance_slices(&mut unsent, self.sent);
            match stream.write_vectored(unsent) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(sent) => self.sent += sent,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        stream.flush()
    }
}

/// A frame on its way in. If its stream would block, it can be taken up again with the same room.
#[derive(Default)]
pub struct Incoming {
    header: [u8; HEADER_BYTES],
    header_read: usize,
    payload_read: usize,
}

impl Incoming {
    fn word(&self, at: usize) -> u32 {
        u32::from_le_bytes(self.header.as_chunks().0[at / 4])
    }

    /// Whether any of it has been read.
    pub fn has_begun(&self) -> bool {
        self.header_read > 0
    }

    /// Whether `payload` is, or still is, what the header says.
    pub fn vouches_for(&self, payload: &[u8]) -> bool {
        crc32fast::hash(payload) == self.word(12)
    }

    /// Receives the rest into the start of `buffer`.
    pub(crate) fn read_into(&mut self, stream: impl Read, buffer: &mut [u8]) -> io::Result<(u64, usize)> {
        self.read(stream, buffer.len(), |length| &mut buffer[..length])
    }

    /// Receives the rest into `payload`, which gets its length, and returns the tag.
    pub(crate) fn read_vec(
        &mut self,
        stream: impl Read,
        most_bytes: usize,
        payload: &mut Vec<u8>,
    ) -> io::Result<u64> {
        let (tag, _) = self.read(stream, most_bytes, |length| {
            // Where the program is built for size, `resize` fills a byte at a time.
            if payload.capacity() == 0 {
                *payload = vec![0; length];
            }
            payload.resize(length, 0);
            payload
        })?;
        Ok(tag)
    }

    /// Receives the rest, of at most `most_bytes`, into the place that `room` gives for its length.
    fn read<'a>(
        &mut self,
        mut stream: impl Read,
        most_bytes: usize,
        room: impl FnOnce(usize) -> &'a mut [u8],
    ) -> io::Result<(u64, usize)> {
        fill(&mut stream, &mut self.header, &mut self.header_read)?;
        if crc32fast::hash(&self.header[..16]) != self.word(16) {
            return Err(invalid("a frame's header fails its checksum"));
        }
        let (tag, length) = (u64::from(self.word(0)) | u64::from(self.word(4)) << 32, self.word(8) as usize);
        if length > most_bytes {
            return Err(invalid(format!(
                "a frame has {length} bytes, where at most {most_bytes} are expected"
            )));
        }
        let payload = room(length);
        fill(&mut stream, payload, &mut self.payload_read)?;
        if !self.vouches_for(payload) {
            return Err(invalid("a frame's payload fails its checksum"));
        }
        Ok((tag, length))
    }
}

/// Reads into `buffer` until it is full, keeping count in `filled`.
fn fill(mut stream: impl Read, buffer: &mut [u8], filled: &mut usize) -> io::Result<()> {
    while *filled < buffer.len() {
        match stream.read(&mut buffer[*filled..]) {
            Ok(0) => return Err(closed()),
            Ok(read) => *filled += read,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Err(closed()),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Bytes have failed a check.
pub(crate) fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

pub(crate) fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;

    const MOST_BYTES: usize = 300;

    fn encode(tag: u64, payload: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        Outgoing::new(tag, payload).unwrap().write(&mut bytes, payload).unwrap();
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<(u64, Vec<u8>), ErrorKind> {
        let mut buffer = [0; MOST_BYTES];
        let (tag, length) = Incoming::default().read_into(bytes, &mut buffer).map_err(|e| e.kind())?;
        Ok((tag, buffer[..length].to_vec()))
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(0), ..Default::default() })]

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
