//! What each kind of work costs a core, in the operations that a dense product does in the same time.
//!
//! One measured speed then scales them all. A plan's time is nearly linear in them, so a prediction lists its
//! seconds by [`Unit`], and `benchmarks/calibration.py` fits them to runs.

use std::ops::{Add, Index, IndexMut, Mul};

use serde::Serialize;

/// With `n` cores busy, each is slower by `n` to this power: they share memory, caches and often arithmetic units.
pub(crate) const CONTENTION: f64 = 0.29;

/// What partitions lose by waiting for each other's sums, as a share of their work.
pub(crate) const STRAGGLING: f64 = 0.12;

macro_rules! prices {
    ($($(#[$doc:meta])+ $unit:ident = $price:expr,)+) => {
        /// A kind of work.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Unit { $($(#[$doc])+ $unit,)+ }

        const PRICES: &[(Unit, f64)] = &[$((Unit::$unit, $price),)+];
    };
}

prices! {
    /// An operation of a float32 product within a pass.
    ProductFlop = 1.0,
    /// The same in 8-bit integers.
    IntegerFlop = 0.28,
    /// A word computed entry by entry, in cache.
    EntryWord = 12.0,
    /// A word of dropout, which draws a random number.
    DropoutWord = 4.3,
    /// An exponential, a logarithm or the like.
    LibmWord = 240.0,
    /// A row's turn in an instruction, whatever its width.
    InstructionRow = 36.0,
    /// A word read from main memory or written to it.
    StreamedWord = 9.2,
    /// A word of features read and checked.
    FeatureWord = 260.0,
    /// Adding one entry of a tile's gradient to the exact sums.
    TileParameter = 9.1,
    /// An edge, whatever the width.
    Edge = 1200.0,
    /// What it adds if it has factors of its own.
    WeightedEdge = 690.0,
    /// One of an edge's own factors: its weight, or a head's attention.
    EdgeFactor = 4600.0,
    /// The same if every column has one, so that they are made a vector at a time.
    ColumnFactor = 360.0,
    /// A float32 column added along an edge.
    EdgeColumn = 5.7,
    /// The same for an 8-bit column.
    IntegerEdgeColumn = 2.6,
    /// What it adds if each column has a scale of its own.
    ScaledEdgeColumn = 140.0,
    /// A column compared along an edge, for a maximum or its gradient.
    ComparedEdgeColumn = 80.0,
    /// What a word along an edge adds if it is not in cache.
    FarEdgeWord = 41.0,
    /// A finished sum, whatever the width.
    SummedRow = 26000.0,
    /// A column of a finished sum.
    SummedColumn = 44.0,
    /// A partial sum made for another partition, or one received, whatever the width.
    PartialRow = 9800.0,
    /// A column of a partial sum packed, or one unpacked.
    PartialColumn = 55.0,
    /// What delta coding adds to that.
    DeltaColumn = 80.0,
    /// A byte of an exchange sent, or one received.
    SocketByte = 14.0,
    /// A byte of a hand-off, which one thread sends and one receives.
    HandedByte = 91.0,
    /// Stepping, checking and saving one parameter, on one thread.
    Parameter = 12000.0,
    /// Merging one thread's sum for one parameter, while the others wait.
    ThreadParameter = 210.0,
    /// Waking one thread for a step, and waiting for it.
    ThreadStep = 390000.0,
    /// Waiting for one peer in one exchange.
    PeerExchange = 2.3e7,
}

/// What some work costs, by its kinds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bill([f64; PRICES.len()]);

impl Bill {
    /// For so many of each unit.
    pub fn of<const N: usize>(items: [(Unit, f64); N]) -> Self {
        let mut bill = Self::default();
        items.into_iter().for_each(|(unit, count)| bill[unit] += count * PRICES[unit as usize].1);
        bill
    }

    pub fn total(&self) -> f64 {
        self.0.iter().sum()
    }

    /// The same proportions with another total.
    pub fn totalling(self, total: f64) -> Self {
        self * (total / self.total().max(f64::MIN_POSITIVE))
    }

    pub fn items(self) -> impl Iterator<Item = (Unit, f64)> {
        PRICES.iter().map(move |&(unit, _)| (unit, self[unit])).filter(|&(_, cost)| cost > 0.0)
    }
}

impl Index<Unit> for Bill {
    type Output = f64;

    fn index(&self, unit: Unit) -> &f64 {
        &self.0[unit as usize]
    }
}

impl IndexMut<Unit> for Bill {
    fn index_mut(&mut self, unit: Unit) -> &mut f64 {
        &mut self.0[unit as usize]
    }
}

impl Add for Bill {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] + other.0[at]))
    }
}

impl Mul<f64> for Bill {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self(self.0.map(|cost| cost * factor))
    }
}
