//! The node's matrices. All are allocated when it starts, and none after.

use std::io;
use std::mem::take;
use std::sync::{Arc, Mutex};

use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::checksum::Seal;
use stratum_plan::Layout;

use crate::part::Part;
use crate::seals::Blocks;

type Free = Arc<Mutex<Vec<Spare>>>;

/// A matrix that is not in use. It keeps its seals only if they are still to be checked.
struct Spare {
    width: usize,
    rows: Pages<f32>,
    seals: Option<Vec<Seal>>,
}

/// The matrices that are not in use.
pub(crate) struct Pool {
    free: Free,
    blocks: usize,
}

/// A row for every local vertex. It goes back to its pool when dropped, however a generation ends.
pub(crate) struct Matrix {
    pub width: usize,
    pub rows: Pages<f32>,
    /// By block.
    pub seals: Vec<Seal>,
    /// Whether an exchange has read it since its seals were last checked.
    pub unchecked: bool,
    home: Free,
}

impl Pool {
    pub fn new(layout: &Layout, blocks: usize) -> io::Result<Self> {
        let widths = layout.matrices.iter().flat_map(|(&width, &count)| std::iter::repeat_n(width, count));
        let spares =
            widths.map(|width| Ok(Spare { width, rows: Pages::resident(layout.rows * width)?, seals: None }));
        Ok(Self { free: Arc::new(Mutex::new(spares.collect::<io::Result<_>>()?)), blocks })
    }

    /// A matrix with stale contents, if one is free. Whoever writes over them first checks any seals.
    pub fn take(&self, width: usize) -> Option<Matrix> {
        self.take_last(|spare| spare.width == width)
    }

    /// A matrix of each width, or none at all. One that was taken and put back would have lost its seals.
    pub fn take_all(&self, widths: &[usize]) -> Option<Vec<Matrix>> {
        let wanted = |width| widths.iter().filter(|&&other| other == width).count();
        let free = |width| lock(&self.free).iter().filter(|spare| spare.width == width).count();
        let suffice = widths.iter().all(|&width| free(width) >= wanted(width));
        widths.iter().map(|&width| suffice.then(|| self.take(width))?).collect()
    }

    /// A free matrix whose seals are still to be checked.
    pub fn take_unchecked(&self) -> Option<Matrix> {
        self.take_last(|spare| spare.seals.is_some())
    }

    fn take_last(&self, suits: impl Fn(&Spare) -> bool) -> Option<Matrix> {
        let mut free = lock(&self.free);
        let position = free.iter().rposition(suits)?;
        let Spare { width, rows, seals } = free.remove(position);
        let seals = seals.unwrap_or_else(|| vec![0; self.blocks]);
        Some(Matrix { width, rows, seals, unchecked: false, home: self.free.clone() })
    }
}

impl Matrix {
    /// The owned tiles, and the mirrors.
    pub fn sides(&mut self, part: &Part) -> [Blocks<'_>; 2] {
        let (width, block_words) = (self.width, part.tile_rows * self.width);
        let (owned, mirrors) =
            self.rows[..part.used_rows() * width].split_at_mut(part.first_mirror_row() * width);
        let seals = self.seals.split_at_mut(part.tiles.len());
        [(&mut owned[..part.owned_rows() * width], seals.0), (mirrors, seals.1)].map(|(rows, seals)| Blocks {
            rows,
            seals,
            block_words,
        })
    }
}

impl Drop for Matrix {
    fn drop(&mut self) {
        let (rows, seals) = (take(&mut self.rows), self.unchecked.then(|| take(&mut self.seals)));
        lock(&self.home).push(Spare { width: self.width, rows, seals });
    }
}

#[test]
fn asking_for_more_than_there_is_loses_no_seals() -> io::Result<()> {
    let spare = Spare { width: 1, rows: Pages::new(1)?, seals: Some(vec![7]) };
    let pool = Pool { free: Arc::new(Mutex::new(vec![spare])), blocks: 1 };
    assert!(pool.take_all(&[1, 1]).is_none() && pool.take_all(&[1, 2]).is_none());
    assert_eq!(pool.take_all(&[1]).expect("there is one")[0].seals, [7]);
    Ok(())
}
