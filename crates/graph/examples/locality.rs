//! Measures how good a dataset's order of vertices is, with no planner in the way.
//!
//!     cargo run --release -p stratum-graph --example locality DATASET...
//!
//! "Kept" is the share of edges inside one of P equal contiguous parts. "Rows" is what one aggregation moves
//! between those parts, for each vertex, with hubs split above `HUB_DEGREE`. "Cached" is the share of neighbour
//! rows that a sweep over the vertices finds in a cache of `CACHE_ROWS` rows that evicts the least recently used.
//! "Busiest" is the most edges that one part sums, against the mean.

use std::collections::VecDeque;
use std::path::PathBuf;

use anyhow::Result;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, TileEdges, Vertex};

const PARTS: [u64; 2] = [11, 44];
const HUB_DEGREE: u64 = 1000;
const CACHE_ROWS: usize = 1500;

fn main() -> Result<()> {
    for folder in std::env::args().skip(1).map(PathBuf::from) {
        let dataset = Dataset::open(&folder)?;
        let (mut cache, mut in_tile, meta) = (Cache::new(dataset.meta().vertices), 0, dataset.meta());
        for_each_edge(&dataset, |from, to| {
            cache.touch(from);
            in_tile += u64::from(meta.tile_of(from) == meta.tile_of(to));
        })?;
        let percent = |count: u64| 100.0 * count as f64 / meta.edges as f64;
        print!(
            "{}: in a tile {:.1}%, cached {:.1}%",
            folder.display(),
            percent(in_tile),
            percent(cache.hits)
        );
        for parts in PARTS {
            let Cut { kept, rows, busiest } = cut(&dataset, parts)?;
            print!(
                "; {parts} parts: kept {:.1}%, rows {:.3}",
                percent(kept),
                rows as f64 / meta.vertices as f64
            );
            print!(", busiest {:.2}", (busiest * parts) as f64 / meta.edges as f64);
        }
        println!();
    }
    Ok(())
}

fn for_each_edge(dataset: &Dataset, mut visit: impl FnMut(u32, u32)) -> Result<()> {
    let mut edges = TileEdges::default();
    for tile in (0..dataset.meta().tiles()).map(TileId) {
        dataset.read_edges(tile, Direction::In, &mut edges)?;
        for (row, to) in dataset.meta().tile_range(tile).enumerate() {
            edges.neighbours[edges.span(row)].iter().for_each(|&from| visit(from, to));
        }
    }
    Ok(())
}

struct Cut {
    kept: u64,
    rows: u64,
    /// The most edges that one part sums.
    busiest: u64,
}

fn cut(dataset: &Dataset, parts: u64) -> Result<Cut> {
    let meta = dataset.meta();
    let mut vertices = vec![Vertex::default(); meta.vertices as usize];
    dataset.read_vertices(0..meta.vertices as u32, &mut vertices)?;
    let degrees: Vec<u64> = vertices.iter().map(Vertex::degree).collect();
    let part = |vertex: u32| u64::from(meta.tile_of(vertex).0) * parts / u64::from(meta.tiles());
    // For each vertex, a bit for each part that sends it a partial sum, and one for each that mirrors it.
    let (mut kept, mut senders, mut mirrors) = (0, vec![0u64; degrees.len()], vec![0u64; degrees.len()]);
    let mut summed = vec![0; parts as usize];
    for_each_edge(dataset, |from, to| {
        let rank = |vertex: u32| (degrees[vertex as usize], vertex);
        let from_hub = rank(from) > rank(to) && rank(from).0 > HUB_DEGREE;
        summed[part(if from_hub { to } else { from }) as usize] += 1;
        if part(from) == part(to) {
            kept += 1;
        } else if from_hub {
            mirrors[from as usize] |= 1 << part(to);
        } else {
            senders[to as usize] |= 1 << part(from);
        }
    })?;
    let rows = senders.iter().chain(&mirrors).map(|parts| u64::from(parts.count_ones())).sum();
    Ok(Cut { kept, rows, busiest: summed.into_iter().max().unwrap_or(0) })
}

struct Cache {
    /// Uses, oldest first. A row is cached while any of its uses is listed.
    uses: VecDeque<u32>,
    listed: Vec<u32>,
    rows: usize,
    hits: u64,
}

impl Cache {
    fn new(vertices: u64) -> Self {
        Self { uses: VecDeque::new(), listed: vec![0; vertices as usize], rows: 0, hits: 0 }
    }

    fn touch(&mut self, row: u32) {
        match self.listed[row as usize] {
            0 => self.rows += 1,
            _ => self.hits += 1,
        }
        self.listed[row as usize] += 1;
        self.uses.push_back(row);
        while self.rows > CACHE_ROWS
            && let Some(oldest) = self.uses.pop_front()
        {
            self.listed[oldest as usize] -= 1;
            self.rows -= usize::from(self.listed[oldest as usize] == 0);
        }
    }
}
