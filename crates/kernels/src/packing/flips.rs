//! A row of bits, as the places where it differs from one that both ends have.
//!
//! Each 256 bits take a byte that counts their flips, and a byte for each flip. If that would be longer than the bits
//! themselves, they follow a count of [`WHOLE`].

use crate::isa::vectorized;

const PIECE_WORDS: usize = super::PIECE / 32;
const WHOLE: u8 = u8::MAX;

/// The most that a row of so many `words` takes.
pub fn most_bytes(words: usize) -> usize {
    4 * words + words.div_ceil(PIECE_WORDS)
}

/// Writes `row` at the start of `room`, and returns how many bytes that took.
#[inline]
pub fn put(room: &mut [u8], row: &[u32], before: &[u32]) -> usize {
    let mut bytes = 0;
    // The oldest processors have no instruction that counts bits.
    vectorized! {
        for (piece, before) in row.chunks(PIECE_WORDS).zip(before.chunks(PIECE_WORDS)) {
            bytes += match (piece.first_chunk::<PIECE_WORDS>(), before.first_chunk::<PIECE_WORDS>()) {
                (Some(piece), Some(before)) => put_piece(&mut room[bytes..], piece, before),
                _ => put_piece(&mut room[bytes..], piece, before),
            };
        }
    }
    bytes
}

#[inline(always)]
fn put_piece(room: &mut [u8], piece: &[u32], before: &[u32]) -> usize {
    let mut flipped = [0; PIECE_WORDS];
    flipped.iter_mut().zip(piece).zip(before).for_each(|((flipped, now), before)| *flipped = now ^ before);
    let mut halves: [u128; 2] = bytemuck::cast(flipped);
    let flips = (halves[0].count_ones() + halves[1].count_ones()) as usize;
    let (count, rest) = room.split_at_mut(1);
    if flips >= size_of_val(piece) {
        count[0] = WHOLE;
        rest[..size_of_val(piece)].copy_from_slice(bytemuck::cast_slice(piece));
    } else {
        count[0] = flips as u8;
        for place in &mut rest[..flips] {
            let half = usize::from(halves[0] == 0);
            *place = 128 * half as u8 + halves[half].trailing_zeros() as u8;
            halves[half] &= halves[half] - 1;
        }
    }
    1 + flips.min(size_of_val(piece))
}

/// Takes a row off the start of `frame`, and changes `row` from the one before to that. It fails if bytes are lacking.
#[inline]
pub fn take(frame: &mut &[u8], row: &mut [u32]) -> Option<()> {
    for piece in row.chunks_mut(PIECE_WORDS) {
        match *frame.split_off_first()? {
            WHOLE => {
                let bytes = frame.split_off(..size_of_val(piece))?;
                bytemuck::cast_slice_mut(piece).copy_from_slice(bytes);
            }
            flips => {
                for &place in frame.split_off(..usize::from(flips))? {
                    *piece.get_mut(usize::from(place) / 32)? ^= 1 << (place % 32);
                }
            }
        }
    }
    Some(())
}

#[test]
fn a_row_takes_a_byte_for_each_flip_and_never_passes_its_bound() {
    let draws = crate::random::Stream::new(1);
    for (words, flips) in [1, 2, 8, 9, 19].into_iter().flat_map(|words| (0..200).map(move |it| (words, it))) {
        let before = Vec::from_iter((0..words).map(|at| draws.split(1).bits(at as u32)));
        let (mut row, mut found, mut room) = (before.clone(), before.clone(), vec![0; most_bytes(words)]);
        for place in (0..flips).map(|at| draws.bits(at as u32) as usize % (32 * words)) {
            row[place / 32] ^= 1 << (place % 32);
        }
        let bytes = put(&mut room, &row, &before);
        assert!(bytes <= flips + words.div_ceil(PIECE_WORDS));
        let mut frame = &room[..bytes];
        assert!(take(&mut frame, &mut found).is_some() && frame.is_empty() && found == row);
        assert!(take(&mut &room[..bytes - 1], &mut found).is_none());
    }
}
