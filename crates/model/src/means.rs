//! Means over all vertices, which BatchNorm and its relatives take.
//!
//! A tile's columns are summed in float64, and tiles are added in binned sums, so no plan changes a bit. Each
//! column has a block of bins to itself, since one column's variance may be 10^15 times its neighbour's.

use std::collections::BTreeMap;

use anyhow::Result;
use stratum_kernels::binned::{self, BLOCK_SUMS, Block};

use crate::graph::{Model, Role};
use crate::ops::Value;
use crate::twice::made_twice;
use crate::weights::Weights;

/// The row of each [`Op::Mean`](crate::Op::Mean) that a batch has taken so far.
pub type Means = BTreeMap<Value, Vec<f32>>;

/// Adds a tile's rows to `sums`, which has a block for each column.
pub fn add_tile(sums: &mut [Block], rows: &[f32]) -> Result<()> {
    let width = sums.len();
    let make = || {
        let mut tile = vec![0.0; width];
        for row in rows.chunks_exact(width) {
            tile.iter_mut().zip(row).for_each(|(sum, &x)| *sum += f64::from(x));
        }
        Ok(tile)
    };
    made_twice("a tile's sum for a mean", make, |tile: &[f64]| {
        tile.iter()
            .enumerate()
            .for_each(|(column, &sum)| binned::add_one(sums, column * BLOCK_SUMS, sum as f32))
    })
}

/// The mean, from the sums of all tiles.
pub fn finish(sums: &[Block], vertices: u64) -> Vec<f32> {
    let mean = |column| (binned::value(sums, column * BLOCK_SUMS) / vertices as f64) as f32;
    (0..sums.len()).map(mean).collect()
}

/// Puts into `gradient`, which holds zeros there, what the batch adds to each running statistic.
/// Returns the checksum of what it wrote.
pub fn track(gradient: &mut Weights, model: &Model, means: &Means) -> u32 {
    let mut written = 0u32;
    for (param, parameter) in model.parameters_of(0..model.layers()) {
        let Role::Running { means: followed, .. } = &parameter.role else { continue };
        for (column, entry) in gradient[param].iter_mut().enumerate() {
            let sum: f32 = followed.iter().map(|(mean, share)| share * means[mean][column]).sum();
            (*entry, written) = (sum, written.wrapping_add(sum.to_bits()));
        }
    }
    written
}
