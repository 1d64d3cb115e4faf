//! Cuts a stage's routines out of the tape.
//!
//! Work is listed on demand: a value that is wanted and not at hand is computed from its inputs, back to
//! whatever is saved. Recomputation is nothing more than that.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use stratum_model::rounding::Rounding;
use stratum_model::{Model, Op, OpNode, Tape, Type, Types, Value};

use crate::Stash;
use crate::program::{Program, Routine, Work};
use crate::registers::{Listing, Register};

/// The most stashes of a width that keep rows for mirrors without need, so that their matrices can serve other values.
const MOST_LEFT_WHOLE: usize = 3;

/// A stage's stashes lack rows for mirrors only if it recomputes nothing, and spills at most this many layers.
const MOST_SPILLED_IF_LEAN: usize = 2;

impl Program {
    /// The program of the stage that holds `layers`. `stash` has an entry for every layer of the model.
    pub fn compile(model: &Model, tape: &Tape, layers: Range<usize>, stash: &[Stash]) -> Self {
        let evaluate = Cut::new(model, tape.evaluating(), &layers).forward(false, &[]);
        let mut cut = Cut { rounding: Rounding::of(tape, layers.clone()), ..Cut::new(model, tape, &layers) };
        for (value, spilled) in cut.choose_saved(stash) {
            if spilled { &mut cut.spilled } else { &mut cut.kept }.push(value);
        }
        let program = Self::keeping(&cut, evaluate, &stash[layers]);
        program.parking(cut.choose_parked(stash).into_iter())
    }

    /// The program that parks nothing. `stash` has an entry for each of the stage's layers.
    fn keeping(cut: &Cut, evaluate: Routine, stash: &[Stash]) -> Self {
        let spilled = cut.spilled.iter().map(|&value| cut.node(value).words()).collect();
        let backward = cut.backward();
        let with = |unmirrored: &[Value]| {
            let mut backward = backward.clone();
            for (value, register) in cut.kept.iter().zip(backward.from_stash.clone()) {
                if unmirrored.binary_search(value).is_ok() {
                    backward.drop_mirrors(register);
                }
            }
            (cut.forward(true, unmirrored), backward.allocate())
        };
        let (forward, whole) = with(&[]);
        let plain = Self { forward, backward: whole, evaluate, spilled, rounding: cut.rounding.clone() };
        // The planner tries a great many ways to spill and recompute, and those keep few matrices anyway.
        let count = |way| stash.iter().filter(|&&it| it == way).count();
        if count(Stash::Recompute) > 0 || count(Stash::Spill) > MOST_SPILLED_IF_LEAN {
            return plain;
        }
        // A matrix without mirrors can hold nothing but a stash, so too many of them would add to the pool.
        let choices = (1..=MOST_LEFT_WHOLE).map(|last| cut.unread_on_mirrors(&backward, last));
        let mut lean = choices.filter(|values| !values.is_empty()).map(|values| {
            let (forward, backward) = with(&values);
            let (evaluate, spilled) = (plain.evaluate.clone(), plain.spilled.clone());
            Self { forward, backward, evaluate, spilled, rounding: plain.rounding.clone() }
        });
        lean.find(|program| program.is_as_lean_as(&plain)).unwrap_or(plain)
    }
}

/// One stage's view of the tape.
struct Cut<'a> {
    model: &'a Model,
    tape: &'a Tape,
    layers: Range<usize>,
    /// Whether each value follows cheaply from the dataset alone, like a degree's square root. Such a
    /// value is never stored or sent: every pass that needs it makes it again.
    ambient: Vec<bool>,
    /// What the forward pass leaves in memory for the backward pass, in order.
    kept: Vec<Value>,
    /// What it leaves on disk.
    spilled: Vec<Value>,
    /// What is measured, which in an evaluation is nothing.
    rounding: Rounding,
}

impl<'a> Cut<'a> {
    fn new(model: &'a Model, tape: &'a Tape, layers: &Range<usize>) -> Self {
        let mut ambient = Vec::with_capacity(tape.nodes.len());
        for node in &tape.nodes {
            let cheap = node.op.is_row_wise() && node.op.parameter().is_none() && node.width > 0;
            ambient.push(cheap && node.inputs.iter().all(|input| ambient[input.0]));
        }
        let (kept, spilled, rounding) = Default::default();
        Self { model, tape, layers: layers.clone(), ambient, kept, spilled, rounding }
    }

    /// Whether a value is a mean that this stage makes. It then lasts through the batch as a single row.
    fn is_own_mean(&self, value: Value) -> bool {
        self.node(value).op == Op::Mean && self.layers.contains(&self.node(value).layer)
    }

    /// Whether any pass can have a value again without a matrix being saved for it.
    fn is_free(&self, value: Value) -> bool {
        self.ambient[value.0] || self.is_own_mean(value)
    }

    fn node(&self, value: Value) -> &OpNode {
        &self.tape.nodes[value.0]
    }

    fn forward_part(&self) -> Range<usize> {
        0..self.tape.forward
    }

    fn backward_part(&self) -> Range<usize> {
        self.tape.forward..self.tape.nodes.len()
    }

    /// This stage's values in a part of the tape.
    fn own(&self, part: Range<usize>) -> impl Iterator<Item = Value> {
        part.map(Value)
            .filter(|&value| !self.ambient[value.0] && self.layers.contains(&self.node(value).layer))
    }

    /// The values in a part of the tape that are made on one side of `layer` and used on the other.
    fn crossing(&self, part: Range<usize>, layer: usize) -> BTreeSet<Value> {
        let uses = self.tape.nodes.iter().flat_map(|user| user.inputs.iter().map(move |&v| (user, v)));
        uses.filter(|&(user, value)| (user.layer < layer) != (self.node(value).layer < layer))
            .map(|(_, value)| value)
            .filter(|value| part.contains(&value.0) && !self.ambient[value.0])
            .collect()
    }

    /// The forward values that a layer's backward pass reads, but for those that follow from the others entry by
    /// entry. So a normalisation, an activation and a dropout in a row save one matrix between them.
    fn needs(&self, layer: usize) -> impl Iterator<Item = Value> {
        let backward = &self.tape.nodes[self.backward_part()];
        let [start, end] =
            [layer + 1, layer].map(|above| backward.partition_point(|node| node.layer >= above));
        let inputs = backward[start..end].iter().flat_map(|node| node.inputs.iter().copied());
        let mut needs =
            Vec::from_iter(inputs.filter(|&value| value.0 < self.tape.forward && !self.is_free(value)));
        let (read, mut follow) = (BTreeSet::from_iter(needs.iter().copied()), BTreeSet::new());
        let forward = &self.tape.nodes[self.forward_part()];
        let [start, end] = [layer, layer + 1].map(|below| forward.partition_point(|node| node.layer < below));
        for (node, value) in forward[start..end].iter().zip(start..) {
            let at_hand =
                |input: &Value| self.is_free(*input) || read.contains(input) || follow.contains(input);
            let cheap = node.op.is_row_wise() && !matches!(node.op, Op::MatMul { .. });
            if cheap && node.inputs.iter().all(at_hand) {
                follow.insert(Value(value));
            }
        }
        needs.retain(|value| !follow.contains(value));
        needs.into_iter()
    }

    /// What the forward pass leaves for the backward pass, and whether on disk.
    fn choose_saved(&self, stash: &[Stash]) -> BTreeMap<Value, bool> {
        let needs =
            |how| self.layers.clone().filter(move |&layer| stash[layer] == how).flat_map(|l| self.needs(l));
        let mut spilled: BTreeMap<Value, bool> = needs(Stash::Spill).map(|value| (value, true)).collect();
        spilled.extend(needs(Stash::Keep).chain(needs(Stash::Park)).map(|value| (value, false)));

        // Recomputation that reaches back to an earlier stage's value saves that instead.
        let spills = stash[self.layers.clone()].contains(&Stash::Spill);
        let (mut wanted, mut seen) = (Vec::from_iter(needs(Stash::Recompute)), BTreeSet::new());
        while let Some(value) = wanted.pop() {
            if self.is_free(value) || spilled.contains_key(&value) || !seen.insert(value) {
                continue;
            }
            if self.node(value).layer < self.layers.start {
                spilled.insert(value, spills);
            } else {
                wanted.extend(&self.node(value).inputs);
            }
        }
        spilled
    }

    /// The positions of those kept values that only layers which park need. The first stage keeps all.
    fn choose_parked(&self, stash: &[Stash]) -> Vec<usize> {
        if self.layers.start == 0 || !stash[self.layers.clone()].contains(&Stash::Park) {
            return Vec::new();
        }
        let needs = |how| {
            let layers = self.layers.clone().filter(|&layer| stash[layer] == how);
            BTreeSet::from_iter(layers.flat_map(|layer| self.needs(layer)))
        };
        let parked = &needs(Stash::Park) - &needs(Stash::Keep);
        (0..self.kept.len()).filter(|&at| parked.contains(&self.kept[at])).collect()
    }

    /// In order, this stage's kept values that mirrors do not read in the `backward` pass, but for the `last` of each width.
    fn unread_on_mirrors(&self, backward: &Listing, last: usize) -> Vec<Value> {
        let mut later = HashMap::<usize, usize>::new();
        let kept = self.kept.iter().copied().zip(backward.stash_read_on_mirrors()).rev();
        let unread =
            kept.filter(|&(value, is_read)| !is_read && self.layers.contains(&self.node(value).layer));
        let is_early = |&value: &Value| {
            *later.entry(self.node(value).words()).and_modify(|it| *it += 1).or_default() >= last
        };
        let mut unread = Vec::from_iter(unread.map(|(value, _)| value).filter(is_early));
        unread.reverse();
        unread
    }

    fn spilled_index(&self, value: Value) -> Option<usize> {
        self.spilled.binary_search(&value).ok()
    }

    /// The `unmirrored` ones of the kept values are stashed for the owned rows alone.
    fn forward(&self, training: bool, unmirrored: &[Value]) -> Routine {
        let arriving = self.crossing(self.forward_part(), self.layers.start);
        let mut lister = Lister::new(self, &arriving, false);
        let (output, has_pairs) = (Value(self.tape.forward - 1), self.model.decoder.is_some());
        let mut copies = HashMap::new();
        let last = (self.layers.end == self.model.layers() && self.ambient[output.0]).then_some(output);
        // A model's only matrix may be applied to the features themselves.
        let embedded = Some(self.model.embedding).filter(|&it| {
            !training && it != output && self.ambient[it.0] && self.layers.contains(&self.node(it).layer)
        });
        for value in arriving.iter().copied().chain(self.own(self.forward_part())).chain(last).chain(embedded)
        {
            let mut uses = Vec::new();
            if training {
                uses.extend(self.spilled_index(value).map(Work::Spill));
                uses.extend((value == output && !has_pairs).then_some(Work::Loss));
            } else if value == output {
                uses.extend(
                    (!has_pairs).then_some(Work::Score).into_iter().chain([Work::Emit { embedding: false }]),
                );
            }
            let embeds = !training && value == self.model.embedding && !arriving.contains(&value);
            uses.extend(embeds.then_some(Work::Emit { embedding: true }));
            let register = lister.get_measured(value);
            uses.into_iter().for_each(|work| _ = lister.listing.push(work, vec![register], 0));
            if unmirrored.binary_search(&value).is_ok() {
                let copy = lister.copy(value, register);
                lister.listing.drop_mirrors(copy);
                copies.insert(value, copy);
            }
        }
        if has_pairs && !training && self.layers.end == self.model.layers() {
            let embeddings = lister.get(output);
            lister.listing.push(Work::ScorePairs, vec![embeddings], 0);
        }
        lister.send(&self.crossing(self.forward_part(), self.layers.end));
        for &value in self.kept.iter().filter(|_| training) {
            let mut register = copies.get(&value).copied().unwrap_or_else(|| lister.get(value));
            // A matrix that is sent on goes back to the pool afterwards, so the stash needs its own.
            if lister.listing.outbound.contains(&register) {
                register = lister.copy(value, register);
            }
            lister.listing.to_stash.push(register);
        }
        lister.listing.allocate()
    }

    fn backward(&self) -> Listing {
        let arriving = self.crossing(self.backward_part(), self.layers.end);
        let mut lister = Lister::new(self, &arriving, true);
        for &value in &self.kept {
            let register = lister.listing.register(self.node(value).words());
            lister.listing.from_stash.push(register);
            lister.lasting.insert(value, register);
        }
        arriving.iter().for_each(|&value| _ = lister.get_measured(value));
        let mut layer = self.layers.end;
        for value in self.own(self.backward_part()) {
            if self.node(value).layer != layer {
                layer = self.node(value).layer;
                // Recomputing first keeps exchanges out of the middle of the layer's own work.
                self.needs(layer)
                    .filter(|&need| self.spilled_index(need).is_none())
                    .for_each(|v| _ = lister.get(v));
            }
            lister.get_measured(value);
        }
        lister.send(&self.crossing(self.backward_part(), self.layers.start));
        lister.listing
    }
}

/// Lists the work that brings values to hand.
struct Lister<'a> {
    cut: &'a Cut<'a>,
    /// Whether spilled values come from the disk.
    restoring: bool,
    listing: Listing,
    lasting: HashMap<Value, Register>,
    /// The means that the routine has made so far.
    summed: BTreeSet<Value>,
    /// Free and spilled values, which are fetched afresh in each pass.
    passing: HashMap<Value, Register>,
    /// Values as the type that is not their own, which are likewise made in each pass that needs them.
    converted: HashMap<Value, Register>,
}

impl<'a> Lister<'a> {
    fn new(cut: &'a Cut<'a>, inbound: &BTreeSet<Value>, restoring: bool) -> Self {
        let mut listing = Listing::default();
        listing.inbound = inbound.iter().map(|&value| listing.register(cut.node(value).words())).collect();
        let lasting = inbound.iter().copied().zip(listing.inbound.iter().copied()).collect();
        Self {
            cut,
            restoring,
            listing,
            lasting,
            summed: BTreeSet::new(),
            passing: HashMap::new(),
            converted: HashMap::new(),
        }
    }

    fn send(&mut self, outbound: &BTreeSet<Value>) {
        self.listing.outbound = outbound.iter().map(|&value| self.get(value)).collect();
    }

    /// Shows `register`, which holds `value` as the type `held`, to any gauge that reads that.
    fn measure(&mut self, value: Value, held: Type, register: Register) {
        if let Some(gauge) = self.cut.rounding.gauge_of(value, held) {
            self.listing.push(Work::Measure(gauge), vec![register], 0);
        }
    }

    /// Like [`Lister::get`], for the one time that a routine comes to `value` in its turn.
    fn get_measured(&mut self, value: Value) -> Register {
        let register = self.get(value);
        self.measure(value, self.cut.node(value).types.result, register);
        register
    }

    /// Lists an operation on `value` that is not on the tape.
    fn helper(&mut self, op: Op, value: Value, register: Register, width: usize, types: Types) -> Register {
        let node = OpNode { types, ..OpNode::new(op, &[value], width, self.cut.node(value).layer) };
        let words = node.words();
        self.listing.push(Work::Compute(node), vec![register], words)
    }

    fn copy(&mut self, value: Value, register: Register) -> Register {
        self.helper(Op::Detach, value, register, self.cut.node(value).words(), Types::default())
    }

    /// Lists the conversion of `value`, which `register` holds as the other type.
    fn convert(&mut self, value: Value, register: Register, result: Type) -> Register {
        let (op, operand) = match result {
            Type::Float32 => (Op::Dequantize, self.cut.node(value).types.result),
            _ => (Op::Quantize, Type::Float32),
        };
        self.helper(op, value, register, self.cut.node(value).width, Types { operand, result })
    }

    fn get_as(&mut self, value: Value, wanted: Type) -> Register {
        let register = self.get(value);
        if self.cut.node(value).types.result == wanted {
            return register;
        }
        let converted =
            self.converted.get(&value).copied().unwrap_or_else(|| self.convert(value, register, wanted));
        self.converted.insert(value, converted);
        converted
    }

    fn restored_index(&self, value: Value) -> Option<usize> {
        self.cut.spilled_index(value).filter(|_| self.restoring)
    }

    fn passes(&self, value: Value) -> bool {
        self.cut.is_free(value) || self.restored_index(value).is_some()
    }

    fn at_hand(&self, value: Value) -> Option<Register> {
        if self.passes(value) { &self.passing } else { &self.lasting }.get(&value).copied()
    }

    /// An input that must be listed before `value` is. Those that may take an exchange come first, so that passing
    /// ones need not outlive it.
    fn awaited_by(&self, value: Value) -> Option<Value> {
        let is_computed = self.restored_index(value).is_none() && !self.cut.is_own_mean(value);
        let mut inputs = self.cut.node(value).inputs.iter().copied().filter(|_| is_computed);
        inputs.find(|&it| (self.cut.ambient[value.0] || !self.passes(it)) && self.at_hand(it).is_none())
    }

    /// The way back to what is saved may be as long as the model, so it is kept in a list and not on the stack.
    fn get(&mut self, wanted: Value) -> Register {
        let mut way = vec![wanted];
        loop {
            if let Some(register) = self.at_hand(wanted) {
                return register;
            }
            let value = way[way.len() - 1];
            if let Some(input) = self.awaited_by(value) {
                way.push(input);
                continue;
            }
            let register = match self.restored_index(value) {
                Some(index) => self.listing.push(Work::Unspill(index), vec![], self.cut.node(value).words()),
                None if self.cut.is_own_mean(value) => self.mean(value),
                None => self.compute(value),
            };
            if self.passes(value) { &mut self.passing } else { &mut self.lasting }.insert(value, register);
            way.pop();
        }
    }

    fn mean(&mut self, value: Value) -> Register {
        let node = self.cut.node(value);
        let is_from_forward = self.restoring && value.0 < self.cut.tape.forward;
        if !is_from_forward && self.summed.insert(value) {
            let input = self.get_as(node.inputs[0], Type::Float32);
            self.listing.push(Work::Sum(value), vec![input], 0);
            self.end_pass();
        }
        let floats = self.listing.push(Work::Mean(value), vec![], node.width);
        if node.types.result == Type::Float32 {
            floats
        } else {
            self.convert(value, floats, node.types.result)
        }
    }

    fn end_pass(&mut self) {
        self.passing.clear();
        self.converted.clear();
    }

    fn compute(&mut self, value: Value) -> Register {
        let node = self.cut.node(value);
        if self.cut.tape.rescales(node) {
            let inputs = vec![self.get(node.inputs[0]), self.get_as(node.inputs[1], Type::Float32)];
            let types = Types { operand: node.types.result, ..node.types };
            return self.listing.push(
                Work::Compute(OpNode { op: Op::Rescale, types, ..node.clone() }),
                inputs,
                node.words(),
            );
        }
        let inputs = node.inputs.iter().enumerate();
        let mut inputs = Vec::from_iter(inputs.map(|(at, &input)| self.get_as(input, node.types.input(at))));
        let types = Types { result: Type::Float32, ..node.types };
        if node.op.crosses_edges() && !node.op.is_maximum() {
            let width = |at| node.inputs.get(at).map_or(0, |&input| self.cut.node(input).width);
            inputs.push(self.helper(
                Op::Peak,
                node.inputs[0],
                inputs[0],
                node.op.groups(width(1), width(2)),
                types,
            ));
        }
        if node.op.stands_alone() {
            self.end_pass();
            // An exchange rounds its own totals.
            return self.listing.push(Work::Compute(node.clone()), inputs, node.words());
        }
        let floats = self.listing.push(Work::Compute(OpNode { types, ..node.clone() }), inputs, node.width);
        if types == node.types {
            return floats;
        }
        // What the backward pass computes again has been measured.
        if !self.restoring || value.0 >= self.cut.tape.forward {
            self.measure(value, Type::Float32, floats);
        }
        self.convert(value, floats, node.types.result)
    }
}

#[cfg(test)]
mod tests {
    use stratum_job::{ModelSpec, Precision};

    use super::*;
    use crate::program::Shape;

    /// A stage of a 32-layer model.
    fn program(kind: &str, layers: Range<usize>, stash: impl Fn(usize) -> Stash) -> Program {
        let spec =
            ModelSpec { kind: kind.into(), num_layers: 32, hidden_channels: 256, ..ModelSpec::default() };
        let model = Model::new(&spec, 100, 7).unwrap();
        Program::compile(
            &model,
            &Tape::new(&model, Precision::Float32),
            layers,
            &Vec::from_iter((0..34).map(stash)),
        )
    }

    /// Its full-width matrices, and its exchanges in a batch.
    fn needs(kind: &str, layers: Range<usize>, stash: impl Fn(usize) -> Stash) -> (usize, usize) {
        let program = program(kind, layers, stash);
        (
            program.held().matrices(1, false).iter().filter(|it| it.0.width == 256).map(|it| it.1).sum(),
            program.forward.exchanges().count() + program.backward.exchanges().count(),
        )
    }

    #[test]
    fn a_gcnii_stage_takes_a_matrix_a_layer_and_two_more() {
        for layers in [0..9, 9..17, 25..34] {
            assert_eq!(needs("gcnii", layers, |_| Stash::Keep), (10, 16));
        }
        assert_eq!(needs("gcn", 9..17, |_| Stash::Keep), (9, 16));
    }

    #[test]
    fn the_deepest_model_is_recomputed_on_a_small_stack() {
        let spec = ModelSpec { kind: "gcnii".into(), num_layers: 3000, ..ModelSpec::default() };
        let model = Model::new(&spec, 100, 7).unwrap();
        let (tape, stash) = (Tape::new(&model, Precision::Float32), vec![Stash::Recompute; model.layers()]);
        let compile = move || Program::compile(&model, &tape, 0..model.layers(), &stash);
        let thread = std::thread::Builder::new().stack_size(crate::STACK_BYTES).spawn(compile).unwrap();
        assert_eq!(thread.join().unwrap().backward.exchanges().count(), 2 * 3000);
    }

    #[test]
    fn most_stashes_have_no_rows_for_mirrors() {
        for layers in [0..9, 9..17, 25..34] {
            let matrices = program("gcnii", layers, |_| Stash::Keep).held().matrices(1, false);
            assert_eq!([false, true].map(|has_mirrors| matrices[&Shape { width: 256, has_mirrors }]), [6, 4]);
        }
    }

    #[test]
    fn a_parked_layer_takes_no_matrix_and_no_more_exchanges() {
        let first_four = |layer| if (9..13).contains(&layer) { Stash::Park } else { Stash::Keep };
        assert_eq!(needs("gcnii", 9..17, first_four), (6, 16));
        let parked = program("gcnii", 9..17, first_four).parked();
        // The last one's mask stays, as the next layer reads it too.
        assert_eq!([parked.owned_words, parked.mirror_words], [4 * 256 + 3 * 8, 3 * 8]);
        assert_eq!(program("gcnii", 0..9, |_| Stash::Park), program("gcnii", 0..9, |_| Stash::Keep));
    }

    #[test]
    fn spilling_and_recomputing_trade_matrices_for_work() {
        assert_eq!(needs("gcnii", 0..34, |_| Stash::Spill), (3, 64));
        let every_fourth = |layer| if layer % 4 == 1 || layer > 28 { Stash::Keep } else { Stash::Recompute };
        assert_eq!(needs("gcnii", 0..34, every_fourth), (14, 64 + 21));
    }
}
