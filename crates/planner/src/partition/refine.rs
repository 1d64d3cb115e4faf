//! Improves a deal one move at a time.
//!
//! One cost covers both aims: the ties that are cut, plus a weighted square of each partition's
//! distance from its share of each kind of load.

use stratum_base::{Partition, progress};

use super::{Load, ROWS, TileGraph, plus};

/// With weight `w`, a gap of `1 / 2w` of the mean is worth tearing a tile from all its ties.
const GENTLE: Load = [2.0, 0.5, 0.5];
/// Rows must end up even to a tile, so their weight rises while the other loads can still follow.
const FIRMER: [Load; 3] = [[4.0, 1.0, 1.0], [16.0, 1.0, 1.0], [64.0, 1.0, 1.0]];

const MOST_SWEEPS: usize = 8;

/// Besides the partitions that it is tied to, a member considers this many that rotate.
const STRANGERS: usize = 16;

/// A whole partition is filled one member at a time, so each is chosen from a sample.
const MOST_COMPARED: usize = 512;

/// The members of a graph, each in a partition.
pub(super) struct Deal<'a> {
    graph: &'a TileGraph,
    owners: Vec<u32>,
    loads: Vec<Load>,
    /// Each partition's size over the mean.
    shares: &'a [f64],
    mean: Load,
    weights: Load,
    /// Scratch: one member's ties to each partition. All zero between uses.
    pull: Vec<f64>,
}

impl<'a> Deal<'a> {
    pub fn new(graph: &'a TileGraph, shares: &'a [f64], owners: Vec<u32>) -> Self {
        let partitions = shares.len() as u32;
        let loads = graph.loads_by_owner(owners.iter().copied(), partitions);
        let mean = graph.total().map(|total| (total / f64::from(partitions)).max(f64::MIN_POSITIVE));
        Self { graph, owners, loads, shares, mean, weights: GENTLE, pull: vec![0.0; partitions as usize] }
    }

    /// The better of two starts. Runs of the dataset's order suit a graph with a shape, such as a mesh;
    /// packing the largest groups first suits one made of communities.
    pub fn start(graph: &'a TileGraph, shares: &'a [f64]) -> Vec<u32> {
        let mut starts = [Self::in_order(graph, shares), Self::packed(graph, shares)];
        starts.iter_mut().for_each(Self::settle);
        let [in_order, packed] = starts;
        if in_order.cost() <= packed.cost() { in_order.owners } else { packed.owners }
    }

    fn in_order(graph: &'a TileGraph, shares: &'a [f64]) -> Self {
        let mean_rows = graph.total()[ROWS] / shares.len() as f64;
        let (mut before, mut partition, mut end) = (0.0, 0, shares[0]);
        let owner = |load: &Load| {
            before += load[ROWS];
            while (before - load[ROWS] / 2.0) / mean_rows >= end && partition + 1 < shares.len() {
                partition += 1;
                end += shares[partition];
            }
            partition as u32
        };
        Self::new(graph, shares, graph.loads.iter().map(owner).collect())
    }

    fn packed(graph: &'a TileGraph, shares: &'a [f64]) -> Self {
        let mut deal = Self::new(graph, shares, Vec::new());
        deal.owners = vec![0; graph.loads.len()];
        for member in deal.largest_first(0..graph.loads.len()) {
            progress::note();
            let load = graph.loads[member];
            let crowding = |partition: usize| deal.crowding(deal.fullness(partition, load, 0.5), load);
            let emptiest = least_by(0..shares.len(), crowding).unwrap_or(0);
            deal.owners[member] = emptiest as u32;
            deal.loads[emptiest] = plus(deal.loads[emptiest], load);
        }
        deal
    }

    fn largest_first(&self, members: impl Iterator<Item = usize>) -> Vec<usize> {
        let size = |member: usize| (0..3).map(|kind| self.graph.loads[member][kind] / self.mean[kind]).sum();
        let mut members: Vec<(f64, usize)> = members.map(|member| (size(member), member)).collect();
        members.sort_by(|a, b| b.0.total_cmp(&a.0));
        members.into_iter().map(|(_, member)| member).collect()
    }

    /// Gives each member that has no owner to the best of the partitions that are short of rows, and evens the rows out.
    pub fn handed_over(
        graph: &'a TileGraph,
        shares: &'a [f64],
        owners: &[Option<Partition>],
    ) -> Vec<Partition> {
        // Until then, one more partition has them.
        let (partitions, mut deal) = (shares.len(), Self::new(graph, shares, Vec::new()));
        deal.owners = owners.iter().map(|owner| owner.map_or(partitions as u32, |it| it.0)).collect();
        deal.loads = graph.loads_by_owner(deal.owners.iter().copied(), partitions as u32 + 1);
        deal.weights = FIRMER[0];
        for member in deal.largest_first((0..owners.len()).filter(|&member| owners[member].is_none())) {
            let load = graph.loads[member];
            let is_short = |&to: &usize| deal.fullness(to, load, 0.0)[ROWS] < deal.mean[ROWS];
            let cost =
                |to: usize| deal.crowding(deal.fullness(to, load, 0.5), load) - deal.tie_to(member, to);
            deal.shift(member, least_by((0..partitions).filter(is_short), cost).unwrap_or(0));
        }
        deal.loads.pop();
        deal.even_rows(MOST_COMPARED);
        deal.owners.into_iter().map(Partition).collect()
    }

    /// Adds load that stays where it is.
    pub fn burdened(mut self, fixed: &[Load]) -> Self {
        self.loads.iter_mut().zip(fixed).for_each(|(load, extra)| *load = plus(*load, *extra));
        self
    }

    pub fn refined(mut self) -> Vec<u32> {
        self.settle();
        self.owners
    }

    /// Refines a deal of single tiles until its rows are as even as tiles allow.
    pub fn finished(mut self) -> Vec<Partition> {
        for weights in FIRMER {
            self.weights = weights;
            self.settle();
        }
        self.even_rows(usize::MAX);
        self.owners.into_iter().map(Partition).collect()
    }

    fn settle(&mut self) {
        for sweep in 0..MOST_SWEEPS {
            let moves = (0..self.owners.len()).filter(|&member| self.improve(member, sweep)).count();
            if moves * 1000 <= self.owners.len() {
                break;
            }
        }
    }

    /// Moves a member to where it costs least, and says whether that was elsewhere.
    fn improve(&mut self, member: usize, sweep: usize) -> bool {
        progress::note();
        let (ties, partitions) = (&self.graph.ties[member], self.loads.len());
        let mut choices = Vec::with_capacity(ties.len() + STRANGERS);
        for &(other, strength) in ties {
            let partition = self.owners[other as usize] as usize;
            choices.extend((self.pull[partition] == 0.0).then_some(partition));
            self.pull[partition] += f64::from(strength);
        }
        choices.extend((0..STRANGERS.min(partitions)).map(|i| (member + sweep * STRANGERS + i) % partitions));
        let home = self.owners[member] as usize;
        // As `balance_change`, with all that is the same for every choice worked out once.
        let load = self.graph.loads[member];
        let price: Load = std::array::from_fn(|kind| {
            2.0 * self.mean[ROWS] * self.weights[kind] * load[kind] / (self.mean[kind] * self.mean[kind])
        });
        let cost = |at: usize, times: f64| {
            let held = (0..3).map(|kind| price[kind] * (self.loads[at][kind] + times * load[kind]));
            held.sum::<f64>() / self.shares[at] - self.pull[at]
        };
        let present = cost(home, -0.5);
        let change = |to: usize| cost(to, 0.5) - present;
        let best = least_by(choices.iter().copied().filter(|&to| to != home), change);
        let best = best.filter(|&to| change(to) < -1e-9);
        choices.into_iter().for_each(|partition| self.pull[partition] = 0.0);
        best.map(|to| self.shift(member, to)).is_some()
    }

    /// Hands the cheapest tile from the fullest partition to the emptiest, while that narrows the gap. It is the
    /// cheapest of about so many.
    fn even_rows(&mut self, compared: usize) {
        let mut members = vec![Vec::new(); self.loads.len()];
        self.owners.iter().enumerate().for_each(|(member, &owner)| members[owner as usize].push(member));
        loop {
            let rows = |partition: usize| self.loads[partition][ROWS] / self.shares[partition];
            let givers = (0..members.len()).filter(|&partition| members[partition].len() > 1);
            let Some(from) = least_by(givers, |partition| -rows(partition)) else { return };
            let empty = members.iter().position(Vec::is_empty);
            let to = empty.or(least_by(0..members.len(), rows)).unwrap_or(0);
            let narrows = |member: usize| self.gap(member, to)[ROWS] < -1e-9;
            let cost = |m: usize| self.balance_change(m, to) + self.tie_to(m, from) - self.tie_to(m, to);
            let some = members[from].iter().copied().step_by(members[from].len().div_ceil(compared));
            let movable = some.filter(|&member| empty.is_some() || narrows(member));
            let Some(member) = least_by(movable, cost) else { return };
            members[from].retain(|&other| other != member);
            members[to].push(member);
            self.shift(member, to);
        }
    }

    fn shift(&mut self, member: usize, to: usize) {
        progress::note();
        let (from, load) = (self.owners[member] as usize, self.graph.loads[member]);
        self.loads[from] = plus(self.loads[from], load.map(|part| -part));
        self.loads[to] = plus(self.loads[to], load);
        self.owners[member] = to as u32;
    }

    fn tie_to(&self, member: usize, partition: usize) -> f64 {
        let there = |(other, _): &&(u32, f32)| self.owners[*other as usize] as usize == partition;
        self.graph.ties[member].iter().filter(there).map(|&(_, strength)| f64::from(strength)).sum()
    }

    /// What adding `load` to `held` adds to the cost, up to a term that is the same everywhere.
    fn crowding(&self, held: Load, load: Load) -> f64 {
        let term = |kind: usize| {
            self.weights[kind] * (held[kind] / self.mean[kind]) * (load[kind] / self.mean[kind])
        };
        2.0 * self.mean[ROWS] * (0..3).map(term).sum::<f64>()
    }

    /// A partition's load with some `times` another, over its share.
    fn fullness(&self, partition: usize, load: Load, times: f64) -> Load {
        std::array::from_fn(|kind| {
            (self.loads[partition][kind] + times * load[kind]) / self.shares[partition]
        })
    }

    /// How much fuller `to` is than a member's own partition, halfway through its move.
    fn gap(&self, member: usize, to: usize) -> Load {
        let (from, load) = (self.owners[member] as usize, self.graph.loads[member]);
        plus(self.fullness(to, load, 0.5), self.fullness(from, load, -0.5).map(|part| -part))
    }

    fn balance_change(&self, member: usize, to: usize) -> f64 {
        self.crowding(self.gap(member, to), self.graph.loads[member])
    }

    fn cost(&self) -> f64 {
        let kept: f64 =
            self.owners.iter().enumerate().map(|(m, &owner)| self.tie_to(m, owner as usize)).sum();
        let crowding = |(&load, share): (&Load, &f64)| self.crowding(load, load) / share;
        (self.loads.iter().zip(self.shares).map(crowding).sum::<f64>() - kept) / 2.0
    }
}

/// The first item with the least `cost`.
fn least_by(items: impl Iterator<Item = usize>, cost: impl Fn(usize) -> f64) -> Option<usize> {
    items.map(|item| (cost(item), item)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
