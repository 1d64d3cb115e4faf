//! TLS 1.3's records (RFC 8446, section 5), once rustls has made the handshake and handed over the keys.
//!
//! rustls would copy every byte four times. Here a record is encrypted straight from the caller's frame, and decrypted
//! straight into it. rustls still derives every key, and a test has it at the other end.

use std::io::{self, ErrorKind, IoSlice, Read};
use std::net::TcpStream;
use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};
use socket2::SockRef;

use crate::frame::{closed, invalid};

/// The most that is encrypted, or read from the socket, at a time.
pub(crate) const BATCH_BYTES: usize = 96 << 10;

/// The most plaintext in one record.
const RECORD_BYTES: usize = 16 << 10;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;

/// What follows a record's content: its type, and the tag.
const TRAILER_BYTES: usize = 1 + TAG_BYTES;

/// The types of content. Every header claims the second.
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

/// The one message that may come unasked. Its last byte says whether the other end is to change its key too.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

/// A key is changed after this many records, which is half of what AES-GCM is safe for.
const RECORDS_A_KEY: u64 = 1 << 23;

/// What is left of rustls's session, which gives the next keys.
pub(crate) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// One direction's key.
struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("no other cipher is offered")
        };
        let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(io::Error::other)?);
        Ok(Self { cipher, iv: iv.as_ref().try_into().map_err(io::Error::other)?, sequence })
    }

    fn nonce(&self) -> Nonce {
        Nonce::assume_unique_for_key(rustls::crypto::cipher::Nonce::new(&self.iv.into(), self.sequence).0)
    }
}

/// Bytes that wait. It stays small unless it is used much, as most connections carry only heartbeats one way.
/// The middle size holds a padded one.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    waiting: Range<usize>,
}

impl Buffer {
    /// Grows towards [`BATCH_BYTES`] until it has `bytes`, and returns whether it then has.
    fn grow_to(&mut self, bytes: usize) -> bool {
        let mut sizes = [BATCH_BYTES / 256, BATCH_BYTES / 8, BATCH_BYTES].into_iter();
        let Some(size) = sizes.find(|&size| size >= bytes) else { return false };
        if size > self.bytes.len() {
            self.bytes.reserve_exact(size - self.bytes.len());
            self.bytes.resize(size, 0);
        }
        true
    }
}

/// One end of an established session, over a socket that never blocks.
pub(crate) struct Records {
    schedule: KeySchedule,
    sealing: Key,
    opening: Key,
    /// The record before which `sealing` is changed.
    update_at: u64,
    unsent: Buffer,
    received: Buffer,
    /// Where in `received` there is plaintext for which the last reader had no room.
    opened: Range<usize>,
}

impl Records {
    /// `received` is what had come after the handshake's last record.
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule, received: Vec<u8>) -> io::Result<Self> {
        Ok(Self {
            schedule,
            sealing: Key::new(secrets.tx)?,
            opening: Key::new(secrets.rx)?,
            update_at: RECORDS_A_KEY,
            unsent: Buffer::default(),
            received: Buffer { waiting: 0..received.len(), bytes: received },
            opened: 0..0,
        })
    }

    /// Encrypts and sends until the socket is full. No record holds bytes of two pieces. The last is sent with these `flags`.
    pub fn write(&mut self, socket: &TcpStream, pieces: &[IoSlice], flags: libc::c_int) -> io::Result<usize> {
        self.flush(socket)?;
        let (mut contents, mut taken) = (pieces.iter().flat_map(|it| it.chunks(RECORD_BYTES)).peekable(), 0);
        while contents.peek().is_some() {
            self.update_key_if_due()?;
            while let Some(content) = contents.next_if(|content| self.has_room_for(content)) {
                self.seal(content, APPLICATION_DATA)?;
                taken += content.len();
            }
            // Otherwise each batch would end in a short packet.
            match self.send(socket, if contents.peek().is_some() { libc::MSG_MORE } else { flags }) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => outcome?,
            }
        }
        Ok(taken)
    }

    pub fn flush(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.send(socket, 0)
    }

    fn send(&mut self, socket: &TcpStream, flags: libc::c_int) -> io::Result<()> {
        let Buffer { bytes, waiting } = &mut self.unsent;
        while waiting.start < waiting.end {
            waiting.start +=
                SockRef::from(socket).send_with_flags(&bytes[waiting.clone()], flags | libc::MSG_NOSIGNAL)?;
        }
        *waiting = 0..0;
        Ok(())
    }

    fn has_room_for(&mut self, content: &[u8]) -> bool {
        self.unsent.grow_to(self.unsent.waiting.end + HEADER_BYTES + content.len() + TRAILER_BYTES)
    }

    fn seal(&mut self, content: &[u8], kind: u8) -> io::Result<()> {
        let [high, low] = ((content.len() + TRAILER_BYTES) as u16).to_be_bytes();
        let (header, Buffer { bytes, waiting }) = ([APPLICATION_DATA, 3, 3, high, low], &mut self.unsent);
        let record = &mut bytes[waiting.end..][..HEADER_BYTES + content.len() + TRAILER_BYTES];
        record[..HEADER_BYTES].copy_from_slice(&header);
        waiting.end += record.len();
        let (body, trailer) = record[HEADER_BYTES..].split_at_mut(content.len());
        let nonce = self.sealing.nonce();
        self.sealing.sequence += 1;
        let cipher = &self.sealing.cipher;
        cipher
            .seal_out_of_place_scatter(nonce, Aad::from(header), content, body, &[kind], trailer)
            .map_err(io::Error::other)
    }

    fn update_key_if_due(&mut self) -> io::Result<()> {
        if self.sealing.sequence >= self.update_at && self.has_room_for(&KEY_UPDATE) {
            self.seal(&KEY_UPDATE, HANDSHAKE)?;
            let secrets = match &mut self.schedule {
                KeySchedule::Client(schedule) => schedule.update_tx_secret(),
                KeySchedule::Server(schedule) => schedule.update_tx_secret(),
            };
            (self.sealing, self.update_at) = (Key::new(secrets.map_err(io::Error::other)?)?, RECORDS_A_KEY);
        }
        Ok(())
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.waiting.is_empty()
    }

    /// The most plaintext that the other end may be unable to read though its kernel has acknowledged all that the
    /// socket was given: a record that is not whole, and those that wait here.
    pub fn most_held_back_bytes(&self) -> usize {
        RECORD_BYTES + self.unsent.waiting.len()
    }

    /// Gives at most one record's content. It may write beyond that in `plain`.
    pub fn read(&mut self, socket: &TcpStream, plain: &mut [u8]) -> io::Result<usize> {
        while self.opened.is_empty() {
            match self.whole_record()? {
                Some(record) => match self.open(record, plain)? {
                    0 => {}
                    read => return Ok(read),
                },
                None => self.receive(socket)?,
            }
        }
        let read = (&self.received.bytes[self.opened.clone()]).read(plain)?;
        self.opened.start += read;
        Ok(read)
    }

    fn receive(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        let received = &mut self.received;
        if received.waiting.end == received.bytes.len() {
            received.grow_to(received.bytes.len() + 1);
        }
        received.bytes.copy_within(received.waiting.clone(), 0);
        received.waiting = 0..received.waiting.len();
        match socket.read(&mut received.bytes[received.waiting.end..])? {
            0 => return Err(closed()),
            read => received.waiting.end += read,
        }
        Ok(())
    }

    /// The length of the next record's content, once its header has come.
    fn content_bytes(&self) -> io::Result<Option<usize>> {
        let Some(&[.., high, low]) =
            self.received.bytes[self.received.waiting.clone()].first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let bytes = usize::from(u16::from_be_bytes([high, low])).checked_sub(TRAILER_BYTES);
        bytes.filter(|&it| it <= RECORD_BYTES).map(Some).ok_or_else(|| invalid("a record's length is wrong"))
    }

    /// Where the next record is, if all of it has come.
    fn whole_record(&self) -> io::Result<Option<Range<usize>>> {
        let Range { start, end } = self.received.waiting;
        let record = self.content_bytes()?.map(|bytes| start..start + HEADER_BYTES + bytes + TRAILER_BYTES);
        Ok(record.filter(|record| record.end <= end))
    }

    /// Decrypts a record into `plain` if that has room, and else where it lies. Returns how much data is in `plain`.
    fn open(&mut self, record: Range<usize>, plain: &mut [u8]) -> io::Result<usize> {
        let (header, rest) = self.received.bytes[record.clone()].split_at_mut(HEADER_BYTES);
        let (body, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let (cipher, nonce, header) = (&self.opening.cipher, self.opening.nonce(), Aad::from(&*header));
        let fits = body.len() <= plain.len();
        let opened = match plain.get_mut(..body.len()) {
            Some(room) => cipher.open_separate_gather(nonce, header, body, tag, room).map(|()| room),
            None => cipher.open_in_place_separate_tag(nonce, header, tag, body),
        };
        let opened = &*opened.map_err(|_| invalid("a record fails its tag"))?;
        (self.opening.sequence, self.received.waiting.start) = (self.opening.sequence + 1, record.end);
        match opened {
            [data @ .., APPLICATION_DATA] if fits => return Ok(data.len()),
            [.., APPLICATION_DATA] => self.opened = record.start + HEADER_BYTES..record.end - TRAILER_BYTES,
            [message @ .., asks, HANDSHAKE] if *message == KEY_UPDATE[..4] => {
                self.update_at = if *asks == 0 { self.update_at } else { 0 };
                let secrets = match &mut self.schedule {
                    KeySchedule::Client(schedule) => schedule.update_rx_secret(),
                    KeySchedule::Server(schedule) => schedule.update_rx_secret(),
                };
                self.opening = Key::new(secrets.map_err(invalid)?)?;
            }
            _ => return Err(invalid("a record holds neither data nor a change of key")),
        }
        Ok(0)
    }

    /// Whether a read would end without the socket.
    pub fn has_read_ahead(&self) -> bool {
        !self.opened.is_empty() || !matches!(self.whole_record(), Ok(None))
    }

    /// Whether the record being received is not whole, and claims to hold more than `plain_bytes`.
    pub fn awaits_more_than(&self, plain_bytes: usize) -> bool {
        let claimed = self.content_bytes().ok().flatten().filter(|_| !self.has_read_ahead());
        claimed.is_some_and(|bytes| bytes > plain_bytes.max(KEY_UPDATE.len()))
    }
}
