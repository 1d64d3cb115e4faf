//! Takes a routine's steps.
//!
//! Where the pool has matrices to spare, a sum over neighbours and the pass after it are *fused*: each block
//! goes through the pass as soon as its sums are complete. They are then still in cache, and the pass's
//! arithmetic overlaps the exchange's waiting for memory and for the network.

use std::sync::Mutex;

use anyhow::{Result, ensure};
use stratum_base::lock;
use stratum_model::formula::{Bound, Program};
use stratum_model::rounding::TermBias;
use stratum_model::rows::Context;
use stratum_model::{Op, OpNode, Packed, Param, State, Weights};
use stratum_plan::{Instruction, Move, Room, Routine, Step, Work};

use crate::arithmetic;
use crate::block::Held;
use crate::cell::{Cell, Memory};
use crate::collective::Replicas;
use crate::decoder::Pairing;
use crate::exchange::{Columns, Exchange, Fused, Scales};
use crate::formulas::return_messages;
use crate::fusing;
use crate::pass::{Pass, Prediction};
use crate::pool::Matrix;
use crate::seals::{Blocks, ensure_intact};
use crate::sums::Sums;
use crate::timeline::Timeline;
use crate::workers::Workspace;

/// One run of a routine.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub routine: &'a Routine,
    /// Its name on the timeline.
    pub name: &'static str,
    pub version: u64,
    /// None when evaluating.
    pub batch: Option<u64>,
    pub epoch: u64,
    pub prediction: Option<&'a Prediction>,
}

impl Run<'_> {
    pub fn weights<'s>(&self, state: &'s State) -> Result<&'s Weights> {
        let trains = self.batch.is_some() && self.prediction.is_none();
        if trains { state.training_weights(self.version) } else { state.weights(self.version) }
    }
}

/// A run under way.
pub(crate) struct Steps<'a> {
    pub cell: &'a Cell,
    pub replicas: Replicas<'a>,
    pub run: Run<'a>,
}

type Slots = [Option<Matrix>];

impl<'a> Steps<'a> {
    /// `slots` holds the routine's inbound and stashed matrices, and is left with its results.
    pub fn take(&self, slots: &mut Slots, memory: &mut Memory, timeline: &Timeline) -> Result<()> {
        let run = self.run;
        let tag = run.batch.unwrap_or(run.version);
        let _timer = timeline.time(run.name, tag);
        arithmetic::begin_routine();
        let (mut steps, last_gradients) =
            (run.routine.steps.iter().enumerate().peekable(), self.last_gradients(memory));
        while let Some((at, step)) = steps.next() {
            last_gradients
                .get(steps.len())
                .into_iter()
                .for_each(|&last| memory.sums.expect_no_gradient_after(last));
            ensure!(self.acquire(step, slots), "the budget lacks a matrix");
            let fused =
                steps.next_if(|(_, next)| self.can_fuse(step, next, memory) && self.acquire(next, slots));
            let (taken, fused) = (at..=fused.map_or(at, |it| it.0), fused.map(|it| it.1));
            let due = |moves: &'a [Move]| moves.iter().enumerate().filter(|(_, it)| taken.contains(&it.step));
            for (index, &Move { slot, .. }) in due(&run.routine.unparks) {
                let (_timer, matrix) = (timeline.time("hand-off", tag), slots[slot].as_mut());
                memory.parking.unpark(self.replicas, tag, index, matrix.expect("it was acquired"))?;
            }
            let is_forward = std::ptr::eq(run.routine, &self.cell.program.forward);
            let sum = step.exchange().filter(|_| is_forward);
            let measured = sum.and_then(|node| self.cell.program.rounding.terms_of(node));
            let bias = measured.is_some().then(Mutex::default);
            let outcome = match (fused, step.exchange()) {
                (Some(pass), _) => self.pass(Some(step), bias.as_ref(), pass, slots, memory),
                (None, Some(node)) => self.exchange_alone(node, bias.as_ref(), step, slots, memory),
                (None, None) if step.is_pass() => self.pass(None, None, step, slots, memory),
                (None, None) if run.routine.fetched_words(step).is_some() => {
                    self.return_messages(step, slots, memory)
                }
                (None, None) if step.nodes().any(|node| node.op.is_on_table()) => {
                    self.use_table(step, slots, memory)
                }
                (None, None) => self.decode(step, slots, memory),
            };
            for slot in step.read().filter(|_| !step.is_pass()) {
                slots[slot].iter_mut().for_each(|matrix| matrix.unchecked = true);
            }
            outcome?;
            if let Some((block, bias)) = measured.zip(bias) {
                lock(&bias).add_to(&mut memory.sums.rounding(tag)[block]);
            }
            self.finish_mean(fused.unwrap_or(step), memory)?;
            timeline.add_wait("link", self.cell.workers.take_link_wait(), tag);
            timeline.add_wait("disk", self.cell.spill.take_wait() / self.cell.workers.threads() as u32, tag);
            for (index, &Move { slot, .. }) in due(&run.routine.parks) {
                let (_timer, matrix) = (timeline.time("hand-off", tag), slots[slot].as_ref());
                memory.parking.park(self.replicas, tag, index, matrix.expect("it is not yet released"))?;
            }
            [step]
                .into_iter()
                .chain(fused)
                .flat_map(|step| &step.release)
                .for_each(|&slot| slots[slot] = None);
        }
        self.check_pool()
    }

    /// For each step of a backward pass that trains, counted from the end: the last parameter whose gradient it or a
    /// later step adds to.
    fn last_gradients(&self, memory: &Memory) -> Vec<Option<Param>> {
        let Run { routine, prediction, .. } = self.run;
        if !std::ptr::eq(routine, &self.cell.program.backward) || prediction.is_some() {
            return Vec::new();
        }
        let of_node = |node: &OpNode| {
            let formula = node.op.formula().filter(|_| matches!(node.op, Op::MessagesGradient(_)));
            let of_formula =
                formula.and_then(|it| it.gradients().chain(it.transform().map(|it| it.weight)).max());
            node.op.gradient_of().max(of_formula)
        };
        let of_step =
            |step: &Step| match step.is_pass() || step.exchange().is_some() || memory.decoder.is_none() {
                true => step.nodes().map(of_node).max().flatten(),
                // It may be the decoder's.
                false => Some(Param(usize::MAX)),
            };
        let mut last = None;
        Vec::from_iter(routine.steps.iter().rev().map(|step| {
            last = last.max(of_step(step));
            last
        }))
    }

    /// Makes the mean that a pass has summed for, if any.
    fn finish_mean(&self, pass: &Step, Memory { sums, means, .. }: &mut Memory) -> Result<()> {
        let Some((mean, input)) = pass.mean() else { return Ok(()) };
        let (width, vertices) = (self.run.routine.width(pass, input), self.cell.part.dataset.meta().vertices);
        *means = sums.finish_mean(self.replicas, means, (mean, width), vertices)?;
        Ok(())
    }

    /// Checks the inputs of exchanges that nothing has written over since.
    fn check_pool(&self) -> Result<()> {
        let (Replicas { workers, generation, .. }, Cell { pool, layout, part, .. }) =
            (self.replicas, self.cell);
        pool.unchecked().try_for_each(|matrix| {
            let chunks = matrix.pieces(layout.exchanging.chunk_tiles * part.tile_rows * matrix.width);
            workers.share(generation, chunks, |_, words| matrix.verify(words))
        })
    }

    /// Takes all of a step's matrices from the pool, or none.
    fn acquire(&self, step: &Step, slots: &mut Slots) -> bool {
        let shapes = Vec::from_iter(step.acquire.iter().map(|&slot| self.run.routine.slots[slot]));
        let taken = self.cell.pool.take_all(&shapes, !step.is_pass());
        taken
            .map(|taken| {
                step.acquire.iter().zip(taken).for_each(|(&slot, matrix)| slots[slot] = Some(matrix))
            })
            .is_some()
    }

    fn can_fuse(&self, exchange: &Step, pass: &Step, memory: &Memory) -> bool {
        let Some(node @ OpNode { op: Op::Aggregate(_), .. }) = exchange.exchange() else { return false };
        pass.is_pass()
            && !pass.written().any(|slot| exchange.read().any(|read| read == slot))
            && self.cell.part.mirrored_rows.len() * node.words() <= memory.hub_sums.len()
    }

    /// `inputs` are the instruction's.
    fn exchange<'x>(
        &'x self,
        node: &'x OpNode,
        bias: Option<&'x Mutex<TermBias>>,
        inputs: &[&'x [f32]],
    ) -> Exchange<'x> {
        let (replicas, Cell { part, layout, references, .. }) = (self.replicas, self.cell);
        let edges = node.op.edges().expect("an exchange follows edges");
        Exchange {
            replicas,
            part,
            op: &node.op,
            edges,
            width: node.width,
            types: node.types,
            x: inputs[0],
            x_words: node.types.operand.words(node.width >> usize::from(node.op.is_maximum())),
            peaks: inputs[inputs.len() - 1],
            is_sparse: stratum_kernels::neighbours::is_sparse(inputs[inputs.len() - 1]),
            wanted: match (&node.op, inputs) {
                (Op::Aggregate(_), &[_, bits, _]) => Some(bytemuck::cast_slice(bits)),
                _ => None,
            },
            references: node.delta_width().filter(|&it| Some(it) == layout.delta_width).map(|_| references),
            messages: None,
            formula: None,
            digests: Default::default(),
            bias,
        }
    }

    fn exchange_alone(
        &self,
        node: &OpNode,
        bias: Option<&Mutex<TermBias>>,
        step: &Step,
        slots: &mut Slots,
        memory: &mut Memory,
    ) -> Result<()> {
        let Memory { scales, sums, told, state, packed, .. } = memory;
        let output = step.written().next().expect("an exchange has a result");
        let mut out = slots[output].take().expect("it was acquired");
        let inputs =
            Vec::from_iter(step.read().flat_map(|slot| &slots[slot]).map(|m| Columns(&m.rows, m.width)));
        let exchange = self.exchange(node, bias, &Vec::from_iter(inputs.iter().map(|input| input.0)));
        match (&node.op, &inputs[1..]) {
            (Op::Aggregate(_), _) => exchange.sum(out.sides(), None, (scales, sums), told)?,
            (Op::Messages(_), _) => self.with_formula(node, state, packed, |bound| {
                exchange.send_messages(&mut out, bound, &inputs[..node.inputs.len()], told, (scales, sums))
            })?,
            (Op::Maximum(_), &[Columns(names, _)]) => exchange.maximum(&mut out, names)?,
            (op, &[beside, own, _]) => {
                exchange.sum_messages(&mut out, op, [beside, own], told, (scales, sums))?
            }
            (other, _) => unreachable!("{other:?} is no exchange"),
        }
        slots[output] = Some(out);
        Ok(())
    }

    /// Lends `work` a node's formula, and then checks that nothing of it has changed in memory.
    fn with_formula(
        &self,
        node: &OpNode,
        state: &State,
        packed: &mut Packed,
        work: impl FnOnce(Bound) -> Result<()>,
    ) -> Result<()> {
        let (weights, formula) = (self.run.weights(state)?, node.op.formula().expect("it has one"));
        packed.fill(&self.cell.setup.model, weights, [node]);
        let program = &Program::new(formula);
        work(Bound { formula, program, weights, packed })?;
        ensure_intact(*program == Program::new(formula), "a formula's steps")?;
        packed.verify()
    }

    fn return_messages(&self, step: &Step, slots: &mut Slots, memory: &mut Memory) -> Result<()> {
        let Memory { state, sums, fetcher, packed, .. } = memory;
        let output = step.written().next().expect("it has a result");
        let mut out = slots[output].take().expect("it was acquired");
        let inputs =
            Vec::from_iter(step.read().flat_map(|slot| &slots[slot]).map(|m| Columns(&m.rows, m.width)));
        self.with_formula(step.nodes().next().expect("it has one"), state, packed, |bound| {
            return_messages(self.cell.peers(self.replicas), bound, &inputs, (fetcher, sums), &mut out)
        })?;
        slots[output] = Some(out);
        Ok(())
    }

    /// Reads a table, or adds to its gradient.
    fn use_table(&self, step: &Step, slots: &mut Slots, memory: &mut Memory) -> Result<()> {
        let (Memory { state, gradients, mirror_rows, table_checksum, .. }, peers) =
            (memory, self.cell.peers(self.replicas));
        let [owned, mirrors] = [&*state, &mirror_rows.state];
        let slot = step.read().chain(step.written()).next().expect("it has an input or a result");
        let matrix = slots[slot].as_mut().expect("it was acquired");
        match (step.nodes().next().map(|node| &node.op), self.run.batch) {
            (Some(&Op::Embedding(table)), _) => {
                let [ours, theirs] = [self.run.weights(owned)?, self.run.weights(mirrors)?];
                peers.look_up(matrix, [(owned.held(), &ours[table]), (mirrors.held(), &theirs[table])])?
            }
            (Some(&Op::EmbeddingGradient(table)), Some(batch)) => {
                let lane = batch as usize % gradients.len();
                let parts = [(owned, &mut gradients[lane]), (mirrors, &mut mirror_rows.gradients[lane])];
                for ((dy, vertices), (state, gradient)) in
                    matrix.sides().iter().zip(peers.part.vertices_by_side()).zip(parts)
                {
                    let added = state.held().add_gradient(&mut gradient[table], dy.rows, vertices);
                    *table_checksum = table_checksum.wrapping_add(added);
                }
            }
            (other, _) => unreachable!("{other:?} uses no table"),
        }
        Ok(())
    }

    /// Takes the gradient of a batch's pairs, or scores an evaluation's.
    fn decode(&self, step: &Step, slots: &mut Slots, memory: &mut Memory) -> Result<()> {
        let Memory { state, sums, fetcher, sorter, decoder: Some(decoder), .. } = memory else {
            unreachable!("the last stage has it")
        };
        let mut out = step.written().next().and_then(|slot| Some((slot, slots[slot].take()?)));
        let z = step.read().find_map(|slot| slots[slot].as_ref()).expect("it reads the embeddings");
        let (peers, weights, z) =
            (self.cell.peers(self.replicas), self.run.weights(state)?, Columns(&z.rows, z.width));
        let pairing = Pairing { peers, weights, batch: self.run.batch, z };
        match &mut out {
            Some((_, out)) => {
                let relations = sums.gradients(|param| decoder.links.reads(param));
                decoder.differentiate(pairing, fetcher, out, relations)?
            }
            None if self.run.prediction.is_some() => {}
            None => decoder.evaluate(pairing, fetcher, sorter)?,
        }
        out.into_iter().for_each(|(slot, out)| slots[slot] = Some(out));
        Ok(())
    }

    /// Runs a pass, and with it the exchange that it is fused to, if any.
    fn pass(
        &self,
        exchange: Option<&Step>,
        bias: Option<&Mutex<TermBias>>,
        step: &Step,
        slots: &mut Slots,
        memory: &mut Memory,
    ) -> Result<()> {
        let (Cell { setup, part, spill, .. }, run) = (self.cell, self.run);
        let Memory { state, objective, sums, means, packed, scales, hub_sums, told, sorter, .. } = memory;
        let weights = run.weights(state)?;
        packed.fill(&setup.model, weights, step.nodes());
        let blocks_for = |instruction: &Instruction| match instruction.work {
            Work::Sum(_) => run.routine.width(step, instruction.inputs[0]),
            ref work => sums.blocks_for(work),
        };
        let (seed, predicts) = (setup.training.seed, run.prediction.is_some());
        let context = Context { weights, packed, objective, seed, batch: run.batch, predicts };
        let tasks = fusing::tasks(run.routine, step, &context);
        let pass = Pass {
            part,
            step,
            context,
            tasks: &tasks,
            means: means.read()?,
            room: Room::for_step(run.routine, step, &setup.model, part.tile_rows),
            spill,
            sorter,
            prediction: run.prediction,
            sum_blocks: step.instructions.iter().map(blocks_for).collect(),
            lent: (0..part.blocks()).map(|_| Mutex::default()).collect(),
        };
        let (mut read, mut sum) = (vec![&[][..]; slots.len()], None);
        for (slot, matrix) in slots.iter_mut().enumerate().filter_map(|(slot, m)| Some((slot, m.as_mut()?))) {
            if exchange.is_some_and(|exchange| exchange.written().any(|written| written == slot)) {
                sum = Some((slot, matrix));
            } else if step.written().any(|written| written == slot) {
                matrix.unchecked = false;
                pass.lend(slot, matrix.width, Held::exclusive(matrix, part.tile_rows), 0);
            } else {
                if step.read().any(|read| read == slot) {
                    matrix.unchecked = false;
                    pass.lend(slot, matrix.width, Held::shared(matrix, part.tile_rows), 0);
                }
                read[slot] = &matrix.rows;
            }
        }
        if let Some((exchange, node)) = exchange.and_then(|step| Some((step, step.exchange()?))) {
            let inputs = Vec::from_iter(exchange.read().map(|slot| read[slot]));
            let (slot, out) = sum.expect("it was acquired");
            self.fuse(
                &self.exchange(node, bias, &inputs),
                &pass,
                slot,
                out,
                (scales, sums),
                [told, hub_sums],
            )?;
        } else {
            pass.run(self.replicas, 0..part.blocks())?;
        }
        pass.collect(self.replicas, sums)?;
        means.read()?;
        ensure_intact(tasks == fusing::tasks(run.routine, step, &context), "a pass's tasks")?;
        packed.verify()
    }

    fn fuse<'p>(
        &self,
        exchange: &Exchange,
        pass: &Pass<'p>,
        slot: usize,
        out: &'p mut Matrix,
        memory: (&mut Scales, &mut Sums),
        [told, hub_room]: [&mut [f32]; 2],
    ) -> Result<()> {
        let width = out.width;
        let run = &|workspace: &mut Workspace, first: usize, blocks: Blocks<'p>| {
            let count = blocks.seals.len();
            let each = blocks.runs(1).map(|block| Held::Exclusive(block.rows, &mut block.seals[0]));
            pass.lend(slot, width, each, first);
            pass.run_blocks(workspace, first..first + count)
        };
        exchange.sum(out.sides(), Some(Fused { run, hub_room }), memory, told)
    }
}
