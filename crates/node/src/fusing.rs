//! Cuts a pass into tasks, of which a run of entry-wise instructions is one: a *chain*, which runs in registers.
//!
//! A value that only the next links of its chain read is never written.

use stratum_kernels::entries;
use stratum_kernels::fused::{self, Layout};
use stratum_model::rows::Context;
use stratum_model::{Op, OpNode, Param, Type, Unary};
use stratum_plan::{Instruction, Place, Routine, Step, Work};

/// A narrower row fills no register, and plain loops over the whole strip are faster.
const LEAST_COLUMNS: usize = 16;

/// What a strip goes through in one go.
#[derive(Debug, PartialEq)]
pub(crate) enum Task {
    /// The instruction in this position of the step.
    Alone(usize),
    /// Likewise one that rounds to integers, and takes its own checksums.
    Round(usize),
    Chain(Chain),
}

/// Where one link of a chain has its buffer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operand {
    None,
    Place(Place),
    Weights(Param),
    OriginalIds,
}

type Link = (fused::Op, Operand);

#[derive(Debug, PartialEq)]
pub(crate) struct Chain {
    pub columns: usize,
    /// Each operation, with its position in `operands`.
    pub links: Vec<(fused::Op, usize)>,
    pub operands: Vec<Operand>,
    /// The slots that it writes and the pass never reads.
    pub unread: Vec<usize>,
}

impl Chain {
    fn new(columns: usize) -> Self {
        Self { columns, links: Vec::new(), operands: Vec::new(), unread: Vec::new() }
    }

    /// Whether a row can go on through `links`, piece by piece, as if whole strips went through each in turn, and can
    /// do it all twice.
    fn admits(&self, links: &[Link]) -> bool {
        let is_repeatable = |&(_, operand): &Link| {
            let all = self.links.iter().map(|&(op, at)| (op, self.operands[at])).chain(links.iter().copied());
            fused::is_repeatable(&Vec::from_iter(all.filter(|it| it.1 == operand).map(|it| it.0)))
        };
        links.iter().all(is_repeatable)
            && self.links.iter().all(|&(old, at)| {
                links.iter().all(|&(new, operand)| match (old.layout(), new.layout()) {
                    (Some(Layout::Total), Some(Layout::Total)) => false,
                    (old, new) => {
                        old == new || !matches!(operand, Operand::Place(_)) || operand != self.operands[at]
                    }
                })
            })
    }

    fn push(&mut self, (op, operand): Link) {
        let known = self.operands.iter().position(|&it| it == operand);
        self.links.push((op, known.unwrap_or(self.operands.len())));
        self.operands.extend(known.is_none().then_some(operand));
    }

    /// The links that use a place, by their positions.
    pub fn places(&self) -> impl DoubleEndedIterator<Item = (usize, fused::Op, Place)> {
        self.links.iter().enumerate().filter_map(|(link, &(op, at))| match self.operands[at] {
            Operand::Place(place) => Some((link, op, place)),
            _ => None,
        })
    }
}

/// The tasks of a pass on owned rows, and on mirrors.
pub(crate) fn tasks(routine: &Routine, step: &Step, context: &Context) -> [Vec<Task>; 2] {
    [false, true].map(|on_mirrors| {
        let numbered = step.instructions.iter().enumerate();
        let instructions = Vec::from_iter(numbered.filter(|(_, it)| it.on_mirrors || !on_mirrors));
        let mut tasks = Fuser { routine, step, context }.cut(&instructions);
        drop_dead_stores(&mut tasks, step);
        tasks
    })
}

/// Takes out the writes to scratch that nothing reads, and notes the slots that nothing reads.
fn drop_dead_stores(tasks: &mut [Task], step: &Step) {
    let mut is_live = vec![false; step.scratch.len()];
    for task in tasks.iter_mut().rev() {
        match task {
            Task::Alone(at) | Task::Round(at) => {
                let Instruction { inputs, output, .. } = &step.instructions[*at];
                for (place, is_read) in
                    output.iter().map(|it| (it, false)).chain(inputs.iter().map(|it| (it, true)))
                {
                    if let Place::Scratch(at) = *place {
                        is_live[at] = is_read;
                    }
                }
            }
            Task::Chain(chain) => {
                for (link, op, place) in Vec::from_iter(chain.places().rev()) {
                    match place {
                        Place::Scratch(at) if op.writes() && !is_live[at] => _ = chain.links.remove(link),
                        Place::Scratch(at) => is_live[at] = !op.writes(),
                        Place::Slot(slot) => {
                            chain.unread.extend(step.read().all(|it| it != slot).then_some(slot))
                        }
                    }
                }
            }
        }
    }
}

struct Fuser<'a> {
    routine: &'a Routine,
    step: &'a Step,
    context: &'a Context<'a>,
}

impl Fuser<'_> {
    fn cut(&self, mut instructions: &[(usize, &Instruction)]) -> Vec<Task> {
        // The places whose value the last chain leaves in its accumulator.
        let (mut tasks, mut held) = (Vec::new(), Vec::new());
        while let [(at, instruction), ..] = instructions {
            let Some((columns, fresh)) = self.links(instruction, &[]) else {
                let rounds =
                    node_of(instruction).is_some_and(|node| matches!(node.op, Op::Quantize | Op::Rescale));
                tasks.push(if rounds { Task::Round(*at) } else { Task::Alone(*at) });
                instructions = &instructions[1..];
                continue;
            };
            let (taken, links) = match self.combine_rounded(instructions, &held) {
                Some(links) => (2, links),
                None => (1, self.links(instruction, &held).expect("it has links").1),
            };
            let (taken, links) = match tasks.last() {
                Some(Task::Chain(chain)) if chain.columns == columns && chain.admits(&links) => {
                    (taken, links)
                }
                _ => {
                    tasks.push(Task::Chain(Chain::new(columns)));
                    (1, fresh)
                }
            };
            let Some(Task::Chain(chain)) = tasks.last_mut() else { unreachable!("there is one by now") };
            for link in links {
                match link {
                    (fused::Op::Load, Operand::Place(place)) => held = vec![place],
                    (fused::Op::Store, Operand::Place(place)) => held.push(place),
                    (op, operand) => held.retain(|&it| op.writes() && operand != Operand::Place(it)),
                }
                chain.push(link);
            }
            instructions = &instructions[taken..];
        }
        tasks
    }

    /// The links of the first two instructions, if they only add rounded rows to what is `held`.
    fn combine_rounded(&self, instructions: &[(usize, &Instruction)], held: &[Place]) -> Option<Vec<Link>> {
        let [(_, first), (_, second), later @ ..] = instructions else { return None };
        let (Op::Dequantize, Op::Combine(factors)) = (&node_of(first)?.op, &node_of(second)?.op) else {
            return None;
        };
        let (floats, rounded) = (first.output.filter(|it| it.slot().is_none())?, first.inputs[0]);
        let (p, q) = match (&second.inputs[..], &factors[..]) {
            (&[a, x], &[p, q]) | (&[x, a], &[q, p]) if x == floats && a != floats && held.contains(&a) => {
                (p, q)
            }
            _ => return None,
        };
        let next_use = later.iter().find(|(_, it)| it.places().any(|place| place == floats));
        let is_clash = second.output == Some(rounded);
        (!is_clash && next_use.is_none_or(|(_, it)| it.output == Some(floats))).then_some(vec![
            (
                fused::Op::CombineRounded(node_of(first)?.types.converted_bits(), p.into(), q.into()),
                Operand::Place(rounded),
            ),
            (fused::Op::Store, Operand::Place(second.output?)),
        ])
    }

    /// An instruction's columns and links, if it can be in a chain whose accumulator has the value that is `held`.
    fn links(&self, instruction: &Instruction, held: &[Place]) -> Option<(usize, Vec<Link>)> {
        use fused::Op::*;
        let (node, output, inputs) = (node_of(instruction)?, instruction.output?, &instruction.inputs[..]);
        let (width, input) =
            (|at| self.routine.width(self.step, inputs[at]), |at| Operand::Place(inputs[at]));
        // Of two operands that commute, the one that is at hand comes first.
        let [first, second] = if inputs.get(1).is_some_and(|it| held.contains(it)) { [1, 0] } else { [0, 1] };
        let (loaded, ops, write) = match node.op {
            Op::Constant(value) => (None, vec![(Fill(value.into()), Operand::None)], Store),
            Op::Dequantize => (None, vec![(LoadRounded(node.types.converted_bits()), input(0))], Store),
            Op::Spread if width(0) == 1 => (None, vec![(LoadScalar, input(0))], Store),
            Op::Combine(ref factors) if factors.len() == 1 => {
                (Some(0), vec![(Scale(factors[0].into()), Operand::None)], Store)
            }
            Op::Combine(ref factors) => {
                let add = |own: f32, at: usize| (Combine(own.into(), factors[at].into()), input(at));
                let rest = (2..factors.len()).map(|at| add(1.0, at));
                (Some(first), std::iter::once(add(factors[first], second)).chain(rest).collect(), Store)
            }
            Op::Multiply if inputs[0] == inputs[1] => (Some(0), vec![(Square, Operand::None)], Store),
            Op::Multiply if width(0) == width(1) => (Some(first), vec![(Multiply, input(second))], Store),
            Op::Multiply if width(1) == 1 => (Some(0), vec![(MultiplyScalar, input(1))], Store),
            Op::Map(Unary::Shift(by)) => (Some(0), vec![(Shift(by.into()), Operand::None)], Store),
            Op::Bias(row) => (Some(0), vec![(Bias, Operand::Weights(row))], Store),
            Op::Gain(row) => (Some(0), vec![(Gain, Operand::Weights(row))], Store),
            Op::Gate(slope) => (Some(0), vec![(Gate(slope.into()), input(1))], Store),
            Op::Dropout { chance, key } => {
                let (threshold, scale) = entries::dropout_rule(chance);
                let stream = self.context.batch.map(|batch| self.context.dropouts(batch, key));
                let op = stream
                    .map(|stream| (Dropout { threshold, scale: scale.into(), stream }, Operand::OriginalIds));
                (Some(0), Vec::from_iter(op), Store)
            }
            Op::Detach => (Some(0), vec![], Store),
            Op::Positive => (Some(0), vec![], Positive),
            Op::Peak if node.width == 1 && node.types.operand == Type::Float32 => (Some(0), vec![], Peak),
            Op::GroupSum if node.width == 1 => (Some(0), vec![], Sum),
            _ => return None,
        };
        let columns = loaded.map_or(node.width, width);
        let load = loaded.filter(|&at| !held.contains(&inputs[at])).map(|at| (Load, input(at)));
        let links = load.into_iter().chain(ops).chain([(write, Operand::Place(output))]);
        (columns >= LEAST_COLUMNS).then(|| (columns, links.collect()))
    }
}

fn node_of(instruction: &Instruction) -> Option<&OpNode> {
    if let Work::Compute(node) = &instruction.work { Some(node) } else { None }
}
