//! Arithmetic whose bits depend on neither order nor processor.
//!
//! Three ideas make every plan give the same weights. [`dense`] products add their terms in one fixed
//! order. [`neighbours`] are summed as integers, and tiles' gradients in [`binned`] accumulators, both of
//! which add in any order. All of Stratum's `unsafe` arithmetic is here, and each piece has a plain twin in
//! its tests.

pub mod binned;
mod chains;
pub mod checksum;
pub mod dense;
pub mod entries;
pub mod exact;
mod exponential;
pub mod fused;
mod isa;
mod lanes;
mod lookahead;
pub mod maximum;
pub mod neighbours;
pub mod orthogonal;
pub mod packing;
mod pages;
pub mod quantized;
pub mod random;
pub mod scaled;
pub mod scatter;
pub mod scoring;
mod self_test;
pub mod signs;
pub mod streaming;
pub mod strips;
mod tile_sum;
pub mod zero_rows;

pub use exponential::exp;
pub use isa::Isa;
pub use lookahead::Lookahead;
pub use pages::Pages;
pub use self_test::computes_known_bits;
pub use tile_sum::TileSum;
