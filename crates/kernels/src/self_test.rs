//! A node proves that its processor computes known bits before it joins a run, and before it acknowledges an epoch.

use std::sync::LazyLock;

use bytemuck::Zeroable;

use crate::neighbours::{Scale, Sources};
use crate::quantized::Bits::Eight;
use crate::random::{Stream, test_numbers};
use crate::{binned, checksum, dense, entries, exp, quantized};

const KNOWN: [u32; 5] = [167444257, 78554942, 3609505821, 3896828167, 3606574793];

const WIDTH: usize = 70;

/// Two square matrices. Drawing them takes half as long as the test itself.
static INPUTS: LazyLock<[Vec<f32>; 2]> =
    LazyLock::new(|| [1, 2].map(|seed| test_numbers(seed, WIDTH * WIDTH)));

/// Whether each kind of kernel gives, on this processor, what it gives on all others.
pub fn computes_known_bits() -> bool {
    fingerprint() == KNOWN && quantized::amx_is_sound()
}

fn fingerprint() -> [u32; 5] {
    let [x, weights] = &*INPUTS;
    let mut product = vec![0.0; x.len()];
    let mut packed = vec![0.0; dense::packed_words(WIDTH, WIDTH)];
    dense::pack(&mut packed, weights, WIDTH, false);
    dense::product(&mut product, x, &packed, WIDTH);

    let mut sum = [0; WIDTH];
    Sources { rows: &product, list: &[3, 1, 4, 1, 5, 9] }.sum(&mut sum, 0..6, Scale::holding(8.0), None);

    let mut blocks = [binned::Block::zeroed(); 2];
    product.chunks(WIDTH).for_each(|row| binned::add(&mut blocks, row));

    // The smallest results are subnormal, which some processors can be told to flush to zero.
    let mut dropped = x.clone();
    entries::dropout(&mut dropped, &product, 0.5, Stream::new(3));
    entries::update(
        &mut dropped,
        x,
        #[inline(always)]
        |a, b| a * exp(100.0 * b - 30.0),
    );

    let summed = Vec::from_iter((0..WIDTH).map(|sum| binned::value(&blocks, sum)));
    [
        checksum::words(&product),
        checksum::words(&sum),
        checksum::words(&summed),
        checksum::words(&dropped),
        bytes(weights),
    ]
}

/// The same for the kernels on 8-bit rows, which use other parts of the processor.
fn bytes(weights: &[f32]) -> u32 {
    const ROWS: usize = 11;
    let (rows, mut packed) =
        (Eight.test_rows(1, ROWS, WIDTH), vec![0.0; quantized::packed_words(WIDTH, WIDTH)]);
    let (mut product, mut gradient, mut sum) = ([0.0; ROWS * WIDTH], weights.to_vec(), [0; WIDTH]);
    quantized::pack(&mut packed, weights, WIDTH, false);
    quantized::product(&mut product, &rows, &packed, WIDTH);
    quantized::add_gradient(&mut gradient, &rows, &product, WIDTH, false);
    Sources { rows: &rows, list: &[3, 1, 4, 0, 5, 9] }.sum_rounded(
        Eight,
        &mut sum,
        0..6,
        Scale::holding(1.0).for_rounded(Eight, 6),
        None,
    );
    checksum::words(&gradient).wrapping_add(checksum::words(&sum))
}

#[test]
fn this_processor_computes_known_bits() {
    assert_eq!(fingerprint(), KNOWN);
}
