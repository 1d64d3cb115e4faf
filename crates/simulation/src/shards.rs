//! The bytes of simulated shards. One of a spread epoch also says which it is, so that a missing or foreign one shows.

use stratum_protocol::store::Checksum;

/// Into how many shards epoch 0 is cut, if it is spread.
pub const INITIAL_SHARDS: u8 = 5;

/// A piece of an epoch: how many there are, and which it is.
pub type Piece = (u8, u8);

/// An epoch that is not spread.
pub const WHOLE: Piece = (1, 0);

pub fn encode(weights: u64, piece: Piece) -> Vec<u8> {
    let mut bytes = weights.to_le_bytes().to_vec();
    if piece != WHOLE {
        bytes.extend([piece.0, piece.1]);
        bytes.extend(Checksum::of(&bytes).crc32.to_le_bytes());
    }
    bytes
}

pub fn decode(bytes: &[u8]) -> Option<(u64, Piece)> {
    let (weights, rest) = bytes.split_first_chunk()?;
    let found = (u64::from_le_bytes(*weights), rest.first_chunk().map_or(WHOLE, |&[count, at]| (count, at)));
    (encode(found.0, found.1) == bytes).then_some(found)
}

/// The weights in an epoch's shards. They are nonsense unless the shards are all there, and belong together.
pub fn weights_in(shards: &[Vec<u8>]) -> u64 {
    match decode(&shards[0]) {
        Some((weights, WHOLE)) => weights,
        Some((weights, (count, _)))
            if (0..count).map(|at| encode(weights, (count, at))).eq(shards.iter().cloned()) =>
        {
            weights
        }
        _ => 0,
    }
}
