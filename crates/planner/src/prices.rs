//! What each kind of work costs a core, in the operations that a dense product does in the same time.
//!
//! One measured speed then scales them all. They are fitted to `benchmarks/calibration.py`.

/// The price list.
pub(crate) struct Prices {
    /// An operation of a product within a pass.
    pub product_flop: f64,
    /// A word computed entry by entry, in cache.
    pub entry_word: f64,
    /// What dropout adds to that.
    pub dropout_word: f64,
    /// A word read from main memory or written to it.
    pub streamed_word: f64,
    /// A word of features read and checked.
    pub feature_word: f64,
    /// Adding one entry of a tile's gradient to the exact sums.
    pub tile_parameter: f64,
    /// An edge, whatever the width.
    pub edge: f64,
    /// One of an edge's own factors: its weight, or a head's attention. This price is only rough.
    pub edge_factor: f64,
    /// A word added along an edge.
    pub edge_word: f64,
    /// What it adds if the word is not in cache.
    pub far_edge_word: f64,
    /// A finished sum, whatever the width.
    pub summed_row: f64,
    /// A word of a finished sum.
    pub summed_word: f64,
    /// A byte of an exchange sent, or one received.
    pub socket_byte: f64,
    /// A byte of a hand-off, which one thread sends and one receives.
    pub handed_byte: f64,
    /// Stepping, checking and saving one parameter, on one thread.
    pub parameter: f64,
    /// Merging one thread's sum for one parameter, while the others wait.
    pub thread_parameter: f64,
    /// Waking one thread for a step, and waiting for it.
    pub thread_step: f64,
    /// Waiting for one peer in one exchange.
    pub peer_exchange: f64,
    /// With `n` cores busy, each is slower by `n` to this power: they share memory, caches and often
    /// arithmetic units.
    pub contention: f64,
    /// What partitions lose by waiting for each other's rounds, as a share of their work.
    pub straggling: f64,
}

pub(crate) const PRICES: Prices = Prices {
    product_flop: 1.0,
    entry_word: 13.0,
    dropout_word: 9.9,
    streamed_word: 6.0,
    feature_word: 170.0,
    tile_parameter: 19.0,
    edge: 89.0,
    edge_factor: 1500.0,
    edge_word: 12.0,
    far_edge_word: 62.0,
    summed_row: 24000.0,
    summed_word: 75.0,
    socket_byte: 19.0,
    handed_byte: 50.0,
    parameter: 7500.0,
    thread_parameter: 270.0,
    thread_step: 3.0e6,
    peer_exchange: 2.5e7,
    contention: 0.28,
    straggling: 0.12,
};
