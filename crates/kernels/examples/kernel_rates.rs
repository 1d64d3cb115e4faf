//! Times one core's kernels on a tile: `cargo run --release -p stratum-kernels --example kernel_rates`.

use std::time::Instant;

use stratum_kernels::neighbours::{Scale, Sources};
use stratum_kernels::packing::{self, Packer, Unpacker};
use stratum_kernels::quantized::Bits::Eight;
use stratum_kernels::random::Stream;
use stratum_kernels::{Isa, Pages, binned, dense, entries, quantized, signs};

const WIDTH: usize = 256;

fn time(name: &str, flops: usize, mut work: impl FnMut()) {
    let mut once = || {
        let start = Instant::now();
        (0..100).for_each(|_| work());
        start.elapsed().as_secs_f64() / 100.0
    };
    let seconds = (0..20).map(|_| once()).fold(f64::MAX, f64::min);
    println!("{name:<20} {:7.1} us {:7.1} GFLOP/s", seconds * 1e6, flops as f64 / seconds / 1e9);
}

fn main() -> std::io::Result<()> {
    println!("{:?}", Isa::chosen());
    let tile = WIDTH * WIDTH;
    let [mut x, mut w, mut out] = [Pages::<f32>::new(tile)?, Pages::new(tile)?, Pages::new(tile)?];
    for (i, (x, w)) in x.iter_mut().zip(w.iter_mut()).enumerate() {
        (*x, *w) = (Stream::new(1).signed_unit(i as u32), Stream::new(2).signed_unit(i as u32));
    }
    let (mut blocks, mut bits) = (Pages::new(binned::blocks_for(tile))?, vec![0; tile / 32]);

    time("product", 2 * tile * WIDTH, || _ = dense::product(&mut out, &x, &w, WIDTH));
    time("transposed product", 2 * tile * WIDTH, || {
        _ = dense::add_transposed_product(&mut out, &x, &w, WIDTH)
    });
    time("matrixmultiply", 2 * tile * WIDTH, || unsafe {
        let n = WIDTH as isize;
        matrixmultiply::sgemm(
            WIDTH,
            WIDTH,
            WIDTH,
            1.0,
            x.as_ptr(),
            n,
            1,
            w.as_ptr(),
            n,
            1,
            0.0,
            out.as_mut_ptr(),
            n,
            1,
        )
    });
    time("binned sum", tile, || binned::add(&mut blocks, &x));
    time("combine", 3 * tile, || entries::zip(&mut out, &x, &w, |a, b| 0.9 * a + 0.1 * b));
    time("positive", tile, || signs::positive(&mut bits, &x, WIDTH));
    time("gate", tile, || signs::gate(&mut out, &x, &bits, 0.0, WIDTH));
    time("peaks", tile, || entries::peaks(&mut out[..WIDTH], &x));
    time("dropout", tile, || entries::dropout(&mut out, &x, 0.5, Stream::new(3)));

    // Half of these are zero, and the others are spread over several powers of two.
    let sums = Vec::from_iter(x.iter().map(|x| (x.max(0.0).powi(3) * 3e7) as i32));
    let (mut frame, mut total, mut words) = (vec![0; packing::room_for(WIDTH, WIDTH)], [0; WIDTH], 0);
    let (mut received, each) = (frame.clone(), packing::reference_bytes(WIDTH));
    time("pack", tile, || {
        let mut packer = Packer::new(&mut frame);
        sums.chunks(WIDTH).for_each(|row| packer.put(row, None, None));
        words = packer.finish(0).len();
    });
    time("unpack", tile, || {
        // Reading uses a frame up.
        received[..words].copy_from_slice(&frame[..words]);
        let (mut unpacker, _) = Unpacker::new(&mut received[..words]).expect("it is a frame");
        (0..WIDTH).for_each(|_| unpacker.add_to(&mut total, None, None));
    });
    let drifted =
        Vec::from_iter(sums.iter().zip(w.iter()).map(|(&x, noise)| x + (x as f32 * noise / 8.0) as i32));
    let (mut before, mut references) = (vec![0; WIDTH * each], vec![0; WIDTH * each]);
    let mut packer = Packer::new(&mut frame);
    drifted.chunks(WIDTH).zip(before.chunks_mut(each)).for_each(|(row, it)| packer.put(row, None, Some(it)));
    time("pack, delta-coded", tile, || {
        references.copy_from_slice(&before);
        let (mut packer, rows) = (Packer::new(&mut frame).expecting(WIDTH), sums.chunks(WIDTH));
        rows.zip(references.chunks_mut(each)).for_each(|(row, it)| packer.put(row, None, Some(it)));
        words = packer.finish(0).len();
    });
    time("unpack, delta-coded", tile, || {
        references.copy_from_slice(&before);
        // Reading uses a frame up.
        received[..words].copy_from_slice(&frame[..words]);
        let (mut unpacker, _) = Unpacker::new(&mut received[..words]).expect("it is a frame");
        references.chunks_mut(each).rev().for_each(|it| unpacker.add_to(&mut total, None, Some(it)));
    });

    let mut rows = Pages::new(WIDTH * Eight.row_words(WIDTH))?;
    let mut packed = Pages::new(quantized::packed_words(WIDTH, WIDTH))?;
    time("int8 quantize", tile, || Eight.quantize(&mut rows, &x, WIDTH));
    time("int8 dequantize", tile, || Eight.dequantize(&mut out, &rows, WIDTH));
    time("int8 pack", tile, || quantized::pack(&mut packed, &w, WIDTH, true));
    time("int8 product", 2 * tile * WIDTH, || _ = quantized::product(&mut out, &rows, &packed, WIDTH));
    time("int8 gradient", 2 * tile * WIDTH, || {
        _ = quantized::add_gradient(&mut out, &rows, &w, WIDTH, false)
    });
    let mut positive = Pages::new(rows.len())?;
    Eight.quantize(&mut positive, &Vec::from_iter(x.iter().map(|x| x.max(0.0))), WIDTH);
    time("int8 product, ReLU", 2 * tile * WIDTH, || {
        _ = quantized::product(&mut out, &positive, &packed, WIDTH)
    });
    time("int8 gradient, ReLU", 2 * tile * WIDTH, || {
        _ = quantized::add_gradient(&mut out, &positive, &w, WIDTH, false)
    });
    let list = Vec::from_iter((0..WIDTH as u32).map(|i| i * 77 % WIDTH as u32));
    let (sources, mut sum) = (Sources { rows: &rows, list: &list }, [0; WIDTH]);
    for (name, degree) in [("int8 gather", 16), ("int8 gather for hubs", 1 << 20)] {
        let scale = Scale::holding(1.0).for_rounded(Eight, degree);
        time(name, tile, || {
            (0..WIDTH)
                .step_by(16)
                .for_each(|at| _ = sources.sum_rounded(Eight, &mut sum, at..at + 16, scale, None))
        });
    }
    Ok(())
}
