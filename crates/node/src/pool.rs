//! The node's matrices. All are allocated when it starts, and none after.

use std::io;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use stratum_kernels::Pages;
use stratum_plan::Layout;

use crate::generation::lock;

type Free = Arc<Mutex<Vec<(usize, Pages<f32>)>>>;

/// The matrices that are not in use, with their widths.
pub(crate) struct Pool(Free);

/// A row for every local vertex. It goes back to its pool when dropped, however a generation ends.
pub(crate) struct Matrix {
    pub width: usize,
    pub rows: Pages<f32>,
    home: Free,
}

impl Pool {
    pub fn new(layout: &Layout) -> io::Result<Self> {
        let widths = layout.matrices.iter().flat_map(|(&width, &count)| std::iter::repeat_n(width, count));
        let matrices = widths.map(|width| Ok((width, Pages::resident(layout.rows * width)?)));
        Ok(Self(Arc::new(Mutex::new(matrices.collect::<io::Result<_>>()?))))
    }

    /// A matrix with stale contents.
    pub fn take(&self, width: usize) -> Result<Matrix> {
        let mut free = lock(&self.0);
        let found = free.iter().rposition(|(other, _)| *other == width);
        let (_, rows) =
            free.remove(found.with_context(|| format!("the budget lacks a matrix of width {width}"))?);
        Ok(Matrix { width, rows, home: self.0.clone() })
    }
}

impl Drop for Matrix {
    fn drop(&mut self) {
        lock(&self.home).push((self.width, std::mem::take(&mut self.rows)));
    }
}
