//! JSON under a checksum, which any reader of JSON still takes as it is.
//!
//! The checksum follows the value as a line of white space: the first 64 bits of the text's SHA-256, a tab for each
//! one and a space for each zero. A key would not do, as some values are lists, and others have the user's names for
//! keys. A value with no such line may be from an earlier release, which is for the caller to judge.

use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

const CHECKSUM_BYTES: usize = 8;

/// `value` and its checksum.
pub fn seal(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    let text = serde_json::to_vec(value)?;
    Ok([text.as_slice(), &checksum_line(&text)].concat())
}

/// What was sealed, or what is wrong with it.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let (text, line) = bytes.split_at(bytes.trim_ascii_end().len());
    if has_seal(bytes) && line != checksum_line(text) {
        return Err("it fails its checksum".into());
    }
    serde_json::from_slice(text).map_err(|error| error.to_string())
}

/// Whether anything follows the value that could be a checksum, right or wrong.
pub fn has_seal(bytes: &[u8]) -> bool {
    !matches!(&bytes[bytes.trim_ascii_end().len()..], b"" | b"\n")
}

fn checksum_line(text: &[u8]) -> Vec<u8> {
    let digest = Sha256::digest(text);
    let bits = digest[..CHECKSUM_BYTES].iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1));
    [b'\n'].into_iter().chain(bits.map(|bit| if bit == 1 { b'\t' } else { b' ' })).chain([b'\n']).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn no_flipped_bit_and_no_cut_gives_another_value() -> serde_json::Result<()> {
        let value = json!({ "lr": 0.01, "machines": ["a", "b"] });
        let good = seal(&value)?;
        assert_eq!(serde_json::from_slice::<Value>(&good)?, value);
        assert_eq!(unseal(&good), Ok(value.clone()));
        assert_eq!(unseal(&serde_json::to_vec(&value)?), Ok(value.clone()));
        for at in 0..good.len() {
            assert!(unseal::<Value>(&good[..at]).ok().is_none_or(|read| read == value));
            for bit in 0..8 {
                let mut bad = good.clone();
                bad[at] ^= 1 << bit;
                assert!(unseal::<Value>(&bad).is_err(), "bit {bit} of byte {at}");
            }
        }
        Ok(())
    }
}
