//! Holds single parts of a dataset to its fingerprint, which itself can only be checked by reading everything.
//!
//! Whoever has [read it through](Dataset::check_fingerprint) has a digest of every part. With those, a machine can take
//! its own few parts from a bucket or a folder that others may write.

use anyhow::{Result, anyhow, ensure};
use bytemuck::{cast_slice, pod_read_unaligned};
use ring::hmac::{self, HMAC_SHA256, Key};
use ring::rand::SystemRandom;
use stratum_base::progress;

use crate::Dataset;
use crate::partial::{Origin, Part};

/// The name that they go by among a copy's header files. No dataset has such a file.
pub const DIGESTS_FILE: &str = "digests.bin";

const KEY_WORDS: usize = 4;

/// The digests of one dataset's header files and parts. They are as private as a run's credentials: a forger cannot
/// test guesses without their key, so eight bytes are enough for each.
#[derive(Clone, Debug)]
pub struct Digests {
    /// The key, and then the digests, sorted.
    words: Vec<u64>,
}

impl Digests {
    /// A new key, and no digests yet.
    pub(crate) fn new() -> Result<Self> {
        let random = ring::rand::generate::<[u8; 8 * KEY_WORDS]>(&SystemRandom::new());
        Ok(Self { words: words_of(&random.map_err(|_| anyhow!("no random numbers"))?.expose()) })
    }

    /// The digest of some bytes, given their file's name and a number for the place in it.
    pub(crate) fn of(&self, name: &str, number: u32, bytes: &[u8]) -> u64 {
        let mut digest =
            hmac::Context::with_key(&Key::new(HMAC_SHA256, cast_slice(&self.words[..KEY_WORDS])));
        [name.as_bytes(), &[0], &number.to_le_bytes(), bytes].iter().for_each(|part| digest.update(part));
        pod_read_unaligned(&digest.sign().as_ref()[..8])
    }

    /// Its key with these `digests`.
    pub(crate) fn with(&self, mut digests: Vec<u64>) -> Self {
        progress::bounded(|| digests.sort_unstable());
        digests.splice(..0, self.words[..KEY_WORDS].iter().copied());
        Self { words: digests }
    }

    /// What [`Self::to_bytes`] gave, unless that has been damaged.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let is_whole = |(words, sum): &(&[u8], &[u8; 4])| {
            words.len() > 8 * KEY_WORDS
                && words.len() % 8 == 0
                && crc32fast::hash(words).to_le_bytes() == **sum
        };
        let (words, _) =
            bytes.split_last_chunk().filter(is_whole).ok_or(anyhow!("its digests are damaged"))?;
        Ok(Self { words: words_of(words) })
    }

    /// For a file or a message.
    pub fn to_bytes(&self) -> Vec<u8> {
        let words = cast_slice(&self.words);
        [words, &crc32fast::hash(words).to_le_bytes()].concat()
    }

    /// An origin that gives only what has one of these digests.
    pub fn guard<'a>(&'a self, origin: &'a dyn Origin) -> impl Origin {
        Guarded { digests: self, origin }
    }

    pub(crate) fn check(&self, name: &str, number: u32, bytes: &[u8]) -> Result<()> {
        let found = self.words[KEY_WORDS..].binary_search(&self.of(name, number, bytes));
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
        Part::each_of(copy, units, &bytes, |unit, bytes| {
            let (name, numbers) = unit.tagged(copy);
            self.digests.check(&name, numbers.start, bytes)
        })?;
        Ok(bytes)
    }
}

impl Origin for Guarded<'_> {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        let bytes = self.origin.header_file(name)?;
        self.digests.check(name, 0, &bytes).map(|()| bytes)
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
