//! The node's matrices. All are allocated when it starts, and none after.

use std::io;
use std::sync::{Arc, Mutex};

use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::checksum::Seal;
use stratum_plan::Layout;

type Free = Arc<Mutex<Vec<(usize, Pages<f32>)>>>;

/// The matrices that are not in use, with their widths.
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
    home: Free,
}

impl Pool {
    pub fn new(layout: &Layout, blocks: usize) -> io::Result<Self> {
        let widths = layout.matrices.iter().flat_map(|(&width, &count)| std::iter::repeat_n(width, count));
        let matrices = widths.map(|width| Ok((width, Pages::resident(layout.rows * width)?)));
        Ok(Self { free: Arc::new(Mutex::new(matrices.collect::<io::Result<_>>()?)), blocks })
    }

    /// A matrix with stale contents, if one is free.
    pub fn take(&self, width: usize) -> Option<Matrix> {
        let mut free = lock(&self.free);
        let position = free.iter().rposition(|(other, _)| *other == width)?;
        Some(Matrix {
            width,
            rows: free.remove(position).1,
            seals: vec![0; self.blocks],
            home: self.free.clone(),
        })
    }
}

impl Drop for Matrix {
    fn drop(&mut self) {
        lock(&self.home).push((self.width, std::mem::take(&mut self.rows)));
    }
}
