//! Holds single parts of a dataset to its fingerprint.
//!
//! The fingerprint is the root of a tree whose leaves are the SHA-256 of each part, and import stores those. Whoever has
//! [checked that file](Dataset::check_part_digests), or has [read the dataset through](Dataset::check_fingerprint),
//! shortens them under a key. With those, a machine can take its own few parts from a bucket or a folder that others
//! may write.

use anyhow::{Result, anyhow, ensure};
use bytemuck::{cast_slice, pod_read_unaligned};
use ring::hmac::{self, HMAC_SHA256, Key};
use ring::rand::SystemRandom;
use sha2::{Digest, Sha256};
use stratum_base::progress;

use crate::Dataset;
use crate::partial::{BATCH_BYTES, Origin, Part};

/// The name that they go by among a copy's header files. No dataset has such a file.
pub const DIGESTS_FILE: &str = "digests.bin";

/// The SHA-256 of each of a dataset's parts, by file and then by tile.
pub const PART_DIGESTS_FILE: &str = "sha256.bin";

const KEY_WORDS: usize = 4;

/// The SHA-256 of a part. That of rows leaves their checksums out.
pub(crate) type PartDigest = [u8; 32];

/// The digests of a tile's block of edges or of pairs, which comes bit by bit: one for each piece that it travels in.
#[derive(Default)]
pub(crate) struct BlockDigests {
    done: Vec<PartDigest>,
    piece: Sha256,
    piece_bytes: usize,
}

impl BlockDigests {
    pub fn update(&mut self, mut bytes: &[u8]) {
        while self.piece_bytes + bytes.len() > BATCH_BYTES as usize {
            let (end, rest) = bytes.split_at(BATCH_BYTES as usize - self.piece_bytes);
            self.piece.update(end);
            self.done.push(self.piece.finalize_reset().into());
            (self.piece_bytes, bytes) = (0, rest);
        }
        self.piece.update(bytes);
        self.piece_bytes += bytes.len();
    }

    pub fn finish(mut self) -> Vec<PartDigest> {
        self.done.push(self.piece.finalize().into());
        self.done
    }
}

/// The checksum of stored [`Digests`]. It starts from the version of their definition, so that older ones do not pass.
fn checksum(words: &[u8]) -> [u8; 4] {
    crate::table::checksum(2, &[words]).to_le_bytes()
}

/// The digests of one dataset's header files and parts. They are as private as a run's credentials: a forger cannot
/// test guesses without their key, so eight bytes are enough for each.
#[derive(Clone, Debug)]
pub struct Digests {
    /// The key, and then the digests, sorted.
    words: Vec<u64>,
    key: Key,
}

impl Digests {
    /// A new key, and no digests yet.
    pub(crate) fn new() -> Result<Self> {
        let random = ring::rand::generate::<[u8; 8 * KEY_WORDS]>(&SystemRandom::new());
        Ok(Self::from_words(words_of(&random.map_err(|_| anyhow!("no random numbers"))?.expose())))
    }

    fn from_words(words: Vec<u64>) -> Self {
        Self { key: Key::new(HMAC_SHA256, cast_slice(&words[..KEY_WORDS])), words }
    }

    /// The short form of a SHA-256, given its file's name and a number for the place in it.
    fn shorten(&self, name: &str, number: u32, sha256: &PartDigest) -> u64 {
        let mut digest = hmac::Context::with_key(&self.key);
        [name.as_bytes(), &[0], &number.to_le_bytes(), sha256].iter().for_each(|part| digest.update(part));
        pod_read_unaligned(&digest.sign().as_ref()[..8])
    }

    pub(crate) fn of_header(&self, name: &str, bytes: &[u8]) -> u64 {
        self.shorten(name, 0, &Sha256::digest(bytes).into())
    }

    pub(crate) fn of_part(&self, dataset: &Dataset, unit: &Part, sha256: &PartDigest) -> u64 {
        let (name, numbers) = unit.tagged(dataset);
        self.shorten(&name, numbers.start, sha256)
    }

    /// Its key with these `digests`.
    pub(crate) fn with(&self, mut digests: Vec<u64>) -> Self {
        progress::bounded(|| digests.sort_unstable());
        digests.splice(..0, self.words[..KEY_WORDS].iter().copied());
        Self::from_words(digests)
    }

    /// What [`Self::to_bytes`] gave, unless that has been damaged.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let is_whole = |(words, sum): &(&[u8], &[u8; 4])| {
            words.len() > 8 * KEY_WORDS && words.len() % 8 == 0 && checksum(words) == **sum
        };
        let (words, _) =
            bytes.split_last_chunk().filter(is_whole).ok_or(anyhow!("its digests are damaged"))?;
        Ok(Self::from_words(words_of(words)))
    }

    /// For a file or a message.
    pub fn to_bytes(&self) -> Vec<u8> {
        let words = cast_slice(&self.words);
        [words, &checksum(words)].concat()
    }

    /// An origin that gives only what has one of these digests.
    pub fn guard<'a>(&'a self, origin: &'a dyn Origin) -> impl Origin {
        Guarded { digests: self, origin }
    }

    /// Reads one batch of the dataset at `place`, and fails for it as [`Dataset::check_fingerprint`] would.
    pub fn check_parts(&self, dataset: &Dataset, batch: &[Part], place: &str) -> Result<()> {
        batch.iter().flat_map(|part| part.clone().in_pieces(dataset)).try_for_each(|unit| {
            let bytes = dataset.parts(dataset, std::slice::from_ref(&unit))?;
            Ok(self.check_part(dataset, &unit, &bytes).map_err(|_| crate::fingerprint::forged(place))?)
        })
    }

    /// Fails unless these are a unit's true bytes.
    pub(crate) fn check_part(&self, dataset: &Dataset, unit: &Part, bytes: &[u8]) -> Result<()> {
        self.require(unit.file_name(), self.of_part(dataset, unit, &unit.digest(bytes)))
    }

    fn require(&self, name: &str, digest: u64) -> Result<()> {
        let found = self.words[KEY_WORDS..].binary_search(&digest);
        found.map(drop).map_err(|_| anyhow!("its {name} is not what the dataset's fingerprint says"))
    }
}

fn words_of(bytes: &[u8]) -> Vec<u64> {
    bytes.chunks(8).map(pod_read_unaligned).collect()
}

struct Guarded<'a> {
    digests: &'a Digests,
    origin: &'a dyn Origin,
}

impl Guarded<'_> {
    fn units(&self, copy: &Dataset, units: &[Part]) -> Result<Vec<u8>> {
        let bytes = self.origin.parts(copy, units)?;
        Part::each_of(copy, units, &bytes, |unit, bytes| self.digests.check_part(copy, unit, bytes))?;
        Ok(bytes)
    }
}

impl Origin for Guarded<'_> {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        let bytes = self.origin.header_file(name)?;
        self.digests.require(name, self.digests.of_header(name, &bytes)).map(|()| bytes)
    }

    fn parts(&self, copy: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        let unit = |part: &Part| part.unit(copy.meta());
        if parts.iter().all(|part| unit(part) == *part) {
            return self.units(copy, parts);
        }
        // A mirror's row has no digest of its own, so its tile's rows are fetched for it.
        let (mut answer, mut held) = (Vec::new(), Vec::<(Part, Vec<u8>)>::new());
        for part in parts {
            let unit = unit(part);
            if held.iter().all(|(other, _)| *other != unit) {
                held.retain(|(other, _)| other.file_name() != unit.file_name());
                held.push((unit.clone(), self.units(copy, std::slice::from_ref(&unit))?));
            }
            let (_, bytes) = held.iter().find(|(other, _)| *other == unit).expect("it was just fetched");
            let mut skipped = 0;
            for (inner, outer) in part.spans(copy).into_iter().zip(unit.spans(copy)) {
                ensure!(inner.end <= outer.end, "the dataset has no such part");
                let start = (skipped + inner.start - outer.start) as usize;
                answer.extend(&bytes[start..][..(inner.end - inner.start) as usize]);
                skipped += outer.end - outer.start;
            }
        }
        Ok(answer)
    }
}
