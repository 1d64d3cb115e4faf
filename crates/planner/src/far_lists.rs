//! A tile's edges to other partitions. No other edge bears on what is sent, and most edges are of that other kind.

use std::ops::Range;

use anyhow::Result;
use stratum_base::{Partition, TileId};
use stratum_graph::Dataset;
use stratum_kernels::scaled;

use crate::survey::Lists;

/// A longer list is thinned evenly. It reaches nearly every partition all the same.
const LONGEST: usize = 1 << 15;

/// What is known of a neighbour is asked of memory so many edges before it is read.
const AHEAD: usize = 32;

/// A neighbour on another partition.
#[derive(Clone, Copy, Default)]
pub(crate) struct Far {
    pub vertex: u32,
    pub owner: u32,
}

/// The distinct ones of each of a tile's vertices, in each stored direction.
#[derive(Default)]
pub(crate) struct FarLists {
    /// The tile's owner.
    pub home: usize,
    pub directions: usize,
    vertices: Range<u32>,
    whole: Lists,
    /// The lists end to end, and then room that is left over.
    all: Vec<Far>,
    /// Each list's end, and the edges that one of its entries stands for.
    ends: Vec<(usize, f32)>,
}

impl FarLists {
    pub fn read(&mut self, dataset: &Dataset, owners: &[Partition], tile: TileId) -> Result<()> {
        self.whole.read(dataset, tile)?;
        (self.home, self.directions) = (owners[tile.index()].index(), self.whole.stored().len());
        self.vertices = dataset.meta().tile_range(tile);
        let (shift, home, mut count) = (dataset.meta().tile_rows.ilog2(), self.home as u32, 0);
        self.ends.clear();
        for list in (0..self.vertices.len()).flat_map(|row| self.whole.of(row)) {
            let (step, mut last) = (list.len().div_ceil(LONGEST).max(1), u32::MAX);
            self.all.resize(self.all.len().max(count + list.len().min(LONGEST)), Far::default());
            let all = &mut self.all[..];
            for &vertex in list.iter().step_by(step) {
                let Partition(owner) = owners[(vertex >> shift) as usize];
                all[count] = Far { vertex, owner };
                count += usize::from((owner != home) & (vertex != last));
                last = vertex;
            }
            self.ends.push((count, step as f32));
        }
        Ok(())
    }

    /// Visits each list with its vertex, its direction, and the edges that an entry stands for. By then the neighbours'
    /// rows of `table`, which has so many items for each vertex, are on their way from memory.
    #[inline(always)]
    pub fn each<T>(&self, table: &[T], width: usize, mut visit: impl FnMut(u32, usize, &[Far], f32)) {
        let (count, mut start, mut asked) = (self.ends.last().map_or(0, |it| it.0), 0, 0);
        for (vertex, ends) in self.vertices.clone().zip(self.ends.chunks(self.directions)) {
            for (way, &(end, times)) in ends.iter().enumerate() {
                let wanted = count.min(end + AHEAD);
                self.all[asked..wanted].iter().for_each(|it| scaled::fetch(table, it.vertex as usize, width));
                visit(vertex, way, &self.all[start..end], times);
                (start, asked) = (end, wanted);
            }
        }
    }
}

/// Appends those of the `items` that are to be kept. No branch waits for memory.
#[inline(always)]
pub(crate) fn sift<T: Copy>(into: &mut Vec<T>, items: impl Iterator<Item = (T, bool)>) {
    for (item, is_kept) in items {
        into.push(item);
        into.truncate(into.len() - usize::from(!is_kept));
    }
}
