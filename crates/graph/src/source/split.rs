//! Which vertices or pairs are for training, validation and test: as a column says, or drawn.

use anyhow::Result;
use stratum_base::bad_input;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::cell::Cell;
use super::{Array, MASKS, Source};
use crate::workspace::Workspace;

/// A split that is drawn for each vertex or pair by itself, so that the order of the rows does not matter.
#[derive(Clone, Copy, Debug)]
pub struct DrawnSplit {
    /// What is drawn.
    pub draw: Draw,
    /// Another seed gives another split.
    pub seed: u64,
}

/// The ways to draw a split.
#[derive(Clone, Copy, Debug)]
pub enum Draw {
    /// The chances of training, validation and test. What they leave is in no split.
    Shares([f64; 3]),
    /// One of `count` folds is for test, and one in `count` of the rest for validation.
    Fold {
        /// Which, from 1.
        number: u32,
        /// How many there are.
        count: u32,
    },
}

impl DrawnSplit {
    /// The option that asks for it.
    pub(super) fn flag(&self) -> &'static str {
        if matches!(self.draw, Draw::Shares(_)) { "--draw-split" } else { "--fold" }
    }

    pub(super) fn of(&self, id: &[u8]) -> Option<u8> {
        let hash = xxh3_64_with_seed(id, xxh3_64(&self.seed.to_le_bytes()));
        match self.draw {
            Draw::Shares(shares) => {
                let mut left = (hash >> 32) as f64 / 2f64.powi(32);
                (0..3).find(|&split| {
                    left -= shares[usize::from(split)];
                    left < 0.0
                })
            }
            Draw::Fold { number, count } => {
                // Each fold validates on others, so that no vertex is kept from training in all of them.
                let is_picked = |bits: u32| ((u64::from(bits) * u64::from(count)) >> 32) as u32 + 1 == number;
                Some(if is_picked((hash >> 32) as u32) { 2 } else { is_picked(hash as u32).into() })
            }
        }
    }

    /// From the hashes of its ends' ids. A pair's repeats and its reverse are in its split, whatever their types.
    pub(super) fn of_pair(&self, [a, b]: [u32; 2]) -> Option<u8> {
        self.of([a.min(b), a.max(b)].map(u32::to_le_bytes).as_flattened())
    }
}

impl Source {
    /// The same with the options' fold, if any, drawn among the vertices that are in any of its masks.
    pub fn folded(self, workspace: &Workspace) -> Result<Self> {
        let Some(fold) = workspace.options.fold else { return Ok(self) };
        if self.pairs[0].is_some() {
            bad_input!(
                "--fold cannot tell which of `edge_index` are pairs; give the pairs as a table, as both --edges and --pairs"
            );
        } else if self.masks[0].is_none() {
            bad_input!(
                "--fold has nothing to split; add y, and a train_mask that is true for each labelled vertex"
            );
        }
        self.check_shapes()?;
        let masks = [0, 1, 2].map(|split: u8| {
            let (given, place) =
                (self.masks.clone(), format!("the {} of this fold", MASKS[usize::from(split)]));
            Some(Array::computed(&place, self.vertices(), 1, move |rows| {
                let mut flags = vec![0; (rows.end - rows.start) as usize];
                for mask in given.iter().flatten() {
                    let values = mask.integers(std::slice::from_ref(&rows))?;
                    if let Some(value) = values.iter().find(|it| !(0..=1).contains(*it)) {
                        bad_input!("{} has {value}; a mask is true or false for each vertex", mask.place);
                    }
                    flags.iter_mut().zip(values).for_each(|(flag, value)| *flag |= value as u8);
                }
                let is_drawn = |row: u64| fold.of(&row.to_le_bytes()) == Some(split);
                flags.iter_mut().zip(rows).for_each(|(flag, row)| *flag &= u8::from(is_drawn(row)));
                Ok(flags)
            }))
        });
        Ok(Self { masks, ..self })
    }
}

/// The position of a vertex's mask in [`super::MASKS`].
pub(super) fn parse_split(cell: Cell) -> Result<Option<u8>> {
    const NAMES: [(&str, u8); 5] = [("train", 0), ("val", 1), ("valid", 1), ("validation", 1), ("test", 2)];
    let text = cell.text();
    let split = NAMES.iter().find(|it| it.0.eq_ignore_ascii_case(&text)).map(|it| it.1);
    if split.is_none() && !cell.says_missing() && !text.eq_ignore_ascii_case("nan") {
        bad_input!("the split {text:?} is unknown; write train, val, test or nothing");
    }
    Ok(split)
}
