//! Tables: parameters with a row for each vertex, which [`Op::Embedding`] reads.
//!
//! All other parameters are replicated within their stage. A table is split with the graph: a vertex's row, its moments
//! and its gradient are only where its tile is, or a mirror of it. That gradient is no sum over vertices, so it is plain
//! float32 and never crosses the cut. Whoever holds some rows keeps them in the order of their vertices' original ids.

use std::ops::Range;

use anyhow::Result;
use stratum_base::{bad_input, progress};
use stratum_graph::{Meta, Vertex};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::{checksum, entries};

use crate::graph::{Model, Parameter};
use crate::ops::{Op, OpNode, Param};

impl Model {
    /// The tables of some layers, in order.
    pub fn tables_of(&self, layers: Range<usize>) -> Vec<Param> {
        let nodes = self.nodes.iter().chain(&self.evaluation).filter(|node| layers.contains(&node.layer));
        let table = |node: &OpNode| if let Op::Embedding(table) = node.op { Some(table) } else { None };
        let mut tables = Vec::from_iter(nodes.filter_map(table));
        tables.sort_unstable();
        tables.dedup();
        tables
    }

    /// All of its tables.
    pub fn tables(&self) -> Vec<Param> {
        self.tables_of(0..self.layers())
    }

    /// The other parameters of some layers.
    pub fn replicated_of(&self, layers: Range<usize>) -> impl Iterator<Item = (Param, &Parameter)> {
        let tables = self.tables_of(layers.clone());
        self.parameters_of(layers).filter(move |(param, _)| !tables.contains(param))
    }

    /// How many rows each of its tables has.
    pub fn table_rows(&self) -> usize {
        self.tables().first().map_or(0, |table| self.parameters[table.0].shape[0])
    }

    /// The columns of a table.
    pub fn table_width(&self, table: Param) -> usize {
        self.parameters[table.0].as_matrix()[1]
    }

    /// Refuses a table that does not have a row for each vertex, or that something needs whole.
    pub(crate) fn check_tables(&self, meta: &Meta) -> Result<()> {
        let tables = self.tables();
        for (at, Parameter { name, rows, .. }) in self.parameters.iter().enumerate() {
            let fits = |rows: &Range<usize>| !rows.is_empty() && rows.end as u64 <= meta.vertices;
            if rows.as_ref().is_some_and(|rows| !fits(rows) || !tables.contains(&Param(at))) {
                bad_input!("the `rows` of {name} must be some vertices of a table of embeddings");
            }
        }
        for table in tables {
            let Parameter { name, shape, .. } = &self.parameters[table.0];
            if shape.len() != 2 || shape[0] as u64 != meta.vertices {
                let (rows, vertices) = (shape[0], meta.vertices);
                bad_input!("{name} has {rows} rows: give it one for each of the {vertices} vertices");
            }
            let mut others =
                self.nodes.iter().chain(&self.evaluation).filter(|it| it.op != Op::Embedding(table));
            if others.any(|node| node.parameters().any(|param| param == table)) {
                bad_input!(
                    "{name} has a row for each vertex, and is also used whole: make two parameters of it"
                );
            }
        }
        Ok(())
    }
}

/// The original ids of the vertices whose rows are held, in ascending order.
#[derive(Clone, Debug, Default)]
pub struct HeldRows(Vec<u32>);

impl HeldRows {
    /// The rows of these vertices.
    pub fn of(vertices: &[Vertex]) -> Self {
        let mut ids = Vec::from_iter(vertices.iter().map(|vertex| vertex.original_id));
        progress::bounded(|| ids.sort_unstable());
        Self(ids)
    }

    /// Every row of the model's tables.
    pub fn all(model: &Model) -> Self {
        Self::between(0..model.table_rows())
    }

    /// The rows of a range of ids.
    pub fn between(ids: Range<usize>) -> Self {
        Self(ids.map(|id| id as u32).collect())
    }

    /// Their ids.
    pub fn ids(&self) -> &[u32] {
        &self.0
    }

    /// Where a vertex's row is in a table of `entries` numbers. One thread may look for millions, so each is progress.
    fn span(&self, vertex: &Vertex, entries: usize) -> Range<usize> {
        progress::note();
        let (row, width) = (self.0.partition_point(|&id| id < vertex.original_id), entries / self.0.len());
        row * width..(row + 1) * width
    }

    /// Copies the rows of `vertices` to `out`, and returns their checksum.
    pub fn look_up(&self, out: &mut [f32], table: &[f32], vertices: &[Vertex]) -> u32 {
        let rows =
            out.chunks_exact_mut(table.len() / self.0.len().max(1)).zip(vertices).map(|(out, vertex)| {
                let row = &table[self.span(vertex, table.len())];
                out.copy_from_slice(row);
                checksum::words(row)
            });
        rows.fold(0, u32::wrapping_add)
    }

    /// The checksum of the rows of `vertices`.
    pub fn checksum<'v>(&self, table: &[f32], vertices: impl Iterator<Item = &'v Vertex>) -> u32 {
        let rows = vertices.map(|vertex| checksum::words(&table[self.span(vertex, table.len())]));
        progress::bounded(|| rows.fold(0, u32::wrapping_add))
    }

    /// Adds `dy` to the rows of `vertices` in a table's gradient, and returns what that added to its checksum.
    pub fn add_gradient(&self, gradient: &mut [f32], dy: &[f32], vertices: &[Vertex]) -> u32 {
        let rows = vertices.iter().enumerate().map(|(at, vertex)| {
            let span = self.span(vertex, gradient.len());
            let (dy, row) = (&dy[at * span.len()..][..span.len()], &mut gradient[span]);
            entries::add_rows(row, dy)
        });
        progress::bounded(|| rows.fold(0, u32::wrapping_add))
    }

    /// Adds the squares in a tile's rows of a table's gradient to `sum`, which clipping needs.
    pub fn add_squares(&self, sum: &mut Block, gradient: &[f32], tile: &[Vertex]) {
        let entries = tile.iter().flat_map(|vertex| &gradient[self.span(vertex, gradient.len())]);
        let squares: f64 = entries.map(|&x| f64::from(x) * f64::from(x)).sum();
        binned::add_one(std::slice::from_mut(sum), 0, squares as f32);
        progress::note();
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;
    use stratum_base::progress::Pace;
    use stratum_job::Job;

    use super::*;
    use crate::{State, Weights};

    /// On a large node one thread takes many seconds over each of these, while all others wait.
    #[test]
    fn no_walk_through_a_table_is_taken_for_a_spin() -> Result<()> {
        let job = Job::parse("dataset = 'd'\nrun = 'r'\nmodel.embeddings = 'learned'", "job")?;
        let (model, vertices) = (Model::new(&job.model, 3, 2)?, [Vertex::default()]);
        let (layers, held) = (0..model.layers(), HeldRows::of(&vertices));
        let gradient = Weights::zero_rows(&model, layers.clone(), &held);
        let state = State::empty(Weights::zero_rows, &model, layers, held.clone(), &job.optimizer, 0);
        let table = &gradient[model.tables()[0]];
        let walks: [&dyn Fn(); 6] = [
            &|| _ = state.verify(&model),
            &|| _ = gradient.checksum(),
            &|| _ = gradient.check_finite(&model, "gradient", 1),
            &|| _ = held.checksum(table, vertices.iter()),
            &|| _ = held.add_gradient(&mut table.to_vec(), table, &vertices),
            &|| held.add_squares(&mut Block::zeroed(), table, &vertices),
        ];
        // A thread's first look goes by notes alone.
        let paces = walks.map(|walk| {
            progress::watched(|| {
                walk();
                progress::look()
            })
        });
        assert_eq!(paces, [Pace::Moving; 6]);
        Ok(())
    }
}
