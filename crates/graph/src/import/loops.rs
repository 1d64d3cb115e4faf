//! Which of a vertex's weighted loops the source lists last. PyG's `gcn_norm` keeps that one, and drops the others.
//!
//! A vertex's edges are otherwise stored by their content, so that the source's order does not matter.

use std::collections::BTreeMap;

use anyhow::Result;

use super::Census;
use crate::source::{Edge, Source};
use crate::workspace::Workspace;

/// For the vertices whose loops differ in weight.
#[derive(Default)]
pub(super) struct LastLoops {
    of_all: BTreeMap<u32, Last>,
    /// By vertex and type, the weight's bits of the last such loop, unless that is the very last.
    of_type: BTreeMap<(u32, u16), u32>,
}

struct Last {
    weight_bits: u32,
    kind: u16,
    follows_another_weight: bool,
}

impl LastLoops {
    /// Reads the edges again if some vertex has several weighted loops.
    pub fn find(workspace: &Workspace, source: &Source, census: &Census) -> Result<Self> {
        let mut found = Self::default();
        if source.edge_weight.is_none() || !census.has_repeated_loops() {
            return Ok(found);
        }
        let is_repeated = |edge: &Edge| edge.from == edge.to && census.counts(edge.to)[2] > 1;
        let listed =
            workspace.steps().run("checking loops", &source.edge_tasks(workspace, 40), |range, output| {
                output.section(&Vec::from_iter(source.read_edges(range)?.filter(is_repeated)))
            })?;
        listed.files.section(0).scan(workspace.scan_bytes() / size_of::<Edge>() as u64, |loops| {
            for &Edge { to, kind, weight_bits, .. } in loops {
                let new = Last { weight_bits, kind: kind as u16, follows_another_weight: false };
                let last = found.of_all.entry(to).or_insert(Last { ..new });
                if last.kind != new.kind {
                    found.of_type.insert((to, last.kind), last.weight_bits);
                    found.of_type.remove(&(to, new.kind));
                }
                let follows_another_weight = last.follows_another_weight || last.weight_bits != weight_bits;
                *last = Last { follows_another_weight, ..new };
            }
            Ok(())
        })?;
        found.of_all.retain(|_, last| last.follows_another_weight);
        Ok(found)
    }

    pub fn is_empty(&self) -> bool {
        self.of_all.is_empty()
    }

    /// What an edge is sorted by after its ends. The low 16 bits are its type.
    pub fn sort_key(&self, &Edge { from, to, kind, weight_bits, .. }: &Edge) -> u32 {
        let Some(last) = (from == to).then(|| self.of_all.get(&to)).flatten() else { return kind };
        let is_last = (last.kind.into(), last.weight_bits) == (kind, weight_bits);
        let is_last_of_type = self.of_type.get(&(to, kind as u16)) == Some(&weight_bits);
        kind | u32::from(is_last) << 17 | u32::from(is_last_of_type) << 16
    }
}
