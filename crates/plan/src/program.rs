//! What a stage does for one batch, compiled from the tape.
//!
//! A routine alternates *passes*, which run row-wise instructions on a strip of a tile at a time, with
//! *exchanges*, which aggregate. A value that is born and dies within a pass lives in a thread's scratch, in
//! cache. Only the others take a *slot*: a matrix with a row for every local vertex. Slots fill a node.
//!
//! Only a vertex's owner counts it toward the weights' gradients. So mirrors skip the work that leads to nothing else,
//! and a stash that serves nothing else has no rows for them.

use std::collections::BTreeMap;

use stratum_model::rounding::{Gauge, Rounding};
use stratum_model::{Op, OpNode, Value};

use crate::budget::heap_bytes;
use crate::parking::Move;

/// Where a value lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// A matrix, by its position in [`Routine::slots`].
    Slot(usize),
    /// One strip of a thread's scratch, by its position in [`Step::scratch`].
    Scratch(usize),
}

impl Place {
    /// The slot, if this is one.
    pub fn slot(self) -> Option<usize> {
        match self {
            Place::Slot(slot) => Some(slot),
            Place::Scratch(_) => None,
        }
    }
}

/// What an instruction does. Numbers are positions in [`Program::spilled`].
#[derive(Clone, Debug, PartialEq)]
pub enum Work {
    /// Runs a node of the tape.
    Compute(OpNode),
    /// Writes a value to disk.
    Spill(usize),
    /// Reads it back.
    Unspill(usize),
    /// Adds the input's rows to the tally, and ends its pass. The replicas then make this mean of it.
    Sum(Value),
    /// Gives every row a mean that the batch has made.
    Mean(Value),
    /// Adds to the sums that the batch's rounding is judged by.
    Measure(Gauge),
    /// Adds the output's loss to the tally.
    Loss,
    /// Adds the output's scores to the tally, when evaluating.
    Score,
    /// The same for pairs. It is a step of its own.
    ScorePairs,
    /// Writes its input to the prediction, when that is what was asked for.
    Emit {
        /// Whether the input is the embedding, and not the output.
        embedding: bool,
    },
}

impl Work {
    /// Whether it is a step of its own.
    pub fn stands_alone(&self) -> bool {
        matches!(self, Work::Compute(node) if node.op.stands_alone()) || *self == Work::ScorePairs
    }
}

/// One piece of work, with its places. The output never shares a place with an input.
#[derive(Clone, Debug, PartialEq)]
pub struct Instruction {
    /// What to do.
    pub work: Work,
    /// What it reads. A sum over neighbours has one more input, which is the [`Op::Peak`] of its first.
    pub inputs: Vec<Place>,
    /// What it writes.
    pub output: Option<Place>,
    /// Whether mirrors run it too. They never add to a total or a prediction, where each vertex counts once.
    pub on_mirrors: bool,
}

impl Instruction {
    /// What it reads, and what it writes.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.inputs.iter().copied().chain(self.output)
    }
}

/// A pass, an exchange, or work on rows that are fetched.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Step {
    /// Slots that take a matrix before the step.
    pub acquire: Vec<usize>,
    /// Many row-wise instructions, or one that crosses edges.
    pub instructions: Vec<Instruction>,
    /// The width of each scratch strip.
    pub scratch: Vec<usize>,
    /// Slots that give their matrix back after the step.
    pub release: Vec<usize>,
}

impl Step {
    /// The tape's nodes that this step runs.
    pub fn nodes(&self) -> impl Iterator<Item = &OpNode> {
        self.instructions.iter().filter_map(|instruction| match &instruction.work {
            Work::Compute(node) => Some(node),
            _ => None,
        })
    }

    /// The gauges that it adds to.
    pub fn gauges(&self) -> impl Iterator<Item = Gauge> {
        self.instructions.iter().filter_map(|instruction| match instruction.work {
            Work::Measure(gauge) => Some(gauge),
            _ => None,
        })
    }

    /// The slots that it reads, as often as it reads them.
    pub fn read(&self) -> impl Iterator<Item = usize> {
        self.instructions.iter().flat_map(|instruction| &instruction.inputs).filter_map(|place| place.slot())
    }

    /// The slots that it writes.
    pub fn written(&self) -> impl Iterator<Item = usize> {
        self.instructions.iter().filter_map(|instruction| instruction.output?.slot())
    }

    /// The mean that is made after this step, with the place of what it is the mean of.
    pub fn mean(&self) -> Option<(Value, Place)> {
        let last = self.instructions.last()?;
        if let Work::Sum(mean) = last.work { Some((mean, last.inputs[0])) } else { None }
    }

    /// Whether it is a pass of row-wise instructions.
    pub fn is_pass(&self) -> bool {
        !self.instructions.first().is_some_and(|first| first.work.stands_alone())
    }

    /// The aggregation, if this step is an exchange.
    pub fn exchange(&self) -> Option<&OpNode> {
        self.nodes().next().filter(|node| node.op.crosses_edges())
    }
}

/// A kind of matrix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape {
    /// The words in a row.
    pub width: usize,
    /// Whether it has rows for the mirrors, after the owned ones.
    pub has_mirrors: bool,
}

impl Shape {
    /// That of a matrix with a row for every local vertex.
    pub fn whole(width: usize) -> Self {
        Self { width, has_mirrors: true }
    }
}

/// How many matrices there are of each shape.
pub type Matrices = BTreeMap<Shape, usize>;

/// A stage's part of a forward pass, a backward pass or an evaluation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Routine {
    /// The shape of each slot.
    pub slots: Vec<Shape>,
    /// Slots filled by the neighbouring stage, in the order that it sends them.
    pub inbound: Vec<usize>,
    /// Slots filled from the batch's stash.
    pub from_stash: Vec<usize>,
    /// The work.
    pub steps: Vec<Step>,
    /// Slots sent on to the neighbouring stage.
    pub outbound: Vec<usize>,
    /// Slots that become the batch's stash.
    pub to_stash: Vec<usize>,
    /// The rest of the stash, which is parked in the stage before.
    pub parks: Vec<Move>,
    /// Where each of the forward pass's parked matrices comes back.
    pub unparks: Vec<Move>,
}

impl Routine {
    /// The width of a place in one of the steps.
    pub fn width(&self, step: &Step, place: Place) -> usize {
        match place {
            Place::Slot(slot) => self.slots[slot].width,
            Place::Scratch(at) => step.scratch[at],
        }
    }

    fn count(&self, slots: &[usize]) -> Matrices {
        let mut matrices = Matrices::new();
        slots.iter().for_each(|&slot| *matrices.entry(self.slots[slot]).or_default() += 1);
        matrices
    }

    /// Visits each step's number, with the matrices that are held during it.
    fn each_step(&self, mut visit: impl FnMut(usize, &Matrices)) {
        let mut held = self.count(&[&self.inbound[..], &self.from_stash].concat());
        for (at, step) in self.steps.iter().enumerate() {
            step.acquire.iter().for_each(|&slot| *held.entry(self.slots[slot]).or_default() += 1);
            visit(at, &held);
            step.release.iter().for_each(|&slot| *held.entry(self.slots[slot]).or_default() -= 1);
        }
    }

    /// The most matrices of each shape that are held at once.
    fn peak(&self) -> Matrices {
        let mut peak = self.count(&[&self.inbound[..], &self.from_stash].concat());
        self.each_step(|at, held| {
            for shape in self.steps[at].acquire.iter().map(|&slot| self.slots[slot]) {
                let most = peak.entry(shape).or_default();
                *most = held[&shape].max(*most);
            }
        });
        peak
    }

    /// How many passes find their matrices of `width` in `pool` while the exchange before them still has its own.
    fn fusable(&self, pool: &Matrices, width: usize) -> usize {
        let mut count = 0;
        self.each_step(|at, held| {
            let Some(next) = self.steps.get(at + 1).filter(|_| self.steps[at].exchange().is_some()) else {
                return;
            };
            let is_there = |has_mirrors| {
                let shape = Shape { width, has_mirrors };
                let more = next.acquire.iter().filter(|&&slot| self.slots[slot] == shape).count();
                held.get(&shape).unwrap_or(&0) + more <= *pool.get(&shape).unwrap_or(&0)
            };
            count += usize::from(is_there(false) && is_there(true));
        });
        count
    }

    /// Every aggregation, recomputed ones included.
    pub fn exchanges(&self) -> impl Iterator<Item = &OpNode> {
        self.steps.iter().filter_map(Step::exchange)
    }

    /// The width of its widest sums that can be delta-coded.
    pub fn delta_width(&self) -> Option<usize> {
        self.exchanges().filter_map(OpNode::delta_width).max()
    }

    /// If a step takes messages' gradient, the words that it fetches of each target.
    pub fn fetched_words(&self, step: &Step) -> Option<usize> {
        step.nodes().next().filter(|node| matches!(node.op, Op::MessagesGradient(_)))?;
        Some(step.instructions[0].inputs[1..].iter().map(|&place| self.width(step, place)).sum())
    }

    /// The width of every mean that it makes.
    pub fn mean_widths(&self) -> impl Iterator<Item = usize> {
        self.steps.iter().filter_map(|step| Some(self.width(step, step.mean()?.1)))
    }

    /// For each aggregation, how many words a vertex tells the partitions that sum for it: its scalars, or the
    /// columns that it wants.
    pub fn told_words(&self) -> impl Iterator<Item = usize> {
        let exchanges = self.steps.iter().filter(|step| step.exchange().is_some());
        exchanges.map(|step| match step.instructions[0].inputs[..] {
            [_, .., own, _peaks] => self.width(step, own),
            // A maximum has no peaks.
            [_, own] if step.nodes().any(|it| it.op.formula().is_some_and(|it| it.greatest)) => {
                self.width(step, own)
            }
            _ => 0,
        })
    }
}

/// All that a stage can be asked to do. [`Program::compile`] makes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Program {
    /// A batch's forward pass.
    pub forward: Routine,
    /// Its backward pass.
    pub backward: Routine,
    /// A forward pass that saves nothing, for scores and predictions.
    pub evaluate: Routine,
    /// The width of each value that waits on disk between the first two.
    pub spilled: Vec<usize>,
    /// What the first two measure.
    pub rounding: Rounding,
}

impl Program {
    /// The three routines.
    pub fn routines(&self) -> [&Routine; 3] {
        [&self.forward, &self.backward, &self.evaluate]
    }

    /// The memory that a copy of it takes. That may be far more than the model's, since every pass lists anew
    /// whatever follows from the dataset alone.
    pub(crate) fn bytes(&self) -> u64 {
        let of_step = |Step { acquire, instructions, scratch, release }: &Step| {
            let places = instructions.iter().map(|instruction| list_bytes(&instruction.inputs));
            let lists = [acquire, scratch, release].map(|list| list_bytes(list));
            places.chain(lists).sum::<u64>() + list_bytes(instructions)
        };
        let of_routine = |Routine { slots, steps, parks, unparks, .. }: &Routine| {
            let each = steps.iter().map(|step| of_step(step) + step.nodes().map(held_bytes).sum::<u64>());
            each.sum::<u64>()
                + list_bytes(steps)
                + 3 * list_bytes(slots)
                + list_bytes(parks)
                + list_bytes(unparks)
        };
        self.routines().into_iter().map(of_routine).sum::<u64>() + self.rounding.bytes()
    }

    /// Whether it needs no more matrices of any width than `other`, and can fuse as many steps.
    pub(crate) fn is_as_lean_as(&self, other: &Self) -> bool {
        [false, true].into_iter().all(|overlap| {
            let [ours, theirs] = [self, other].map(|program| (program, program.held().matrices(1, overlap)));
            ours.1.keys().filter(|shape| !shape.has_mirrors).all(|&Shape { width, .. }| {
                let [ours, theirs] = [&ours, &theirs].map(|(program, pool)| {
                    let count = pool.iter().filter(|it| it.0.width == width).map(|it| it.1).sum::<usize>();
                    (count, program.forward.fusable(pool, width) + program.backward.fusable(pool, width))
                });
                ours.0 <= theirs.0 && ours.1 >= theirs.1
            })
        })
    }

    /// The matrices that it holds.
    pub fn held(&self) -> Held {
        let stash = self.forward.count(&self.forward.to_stash);
        let sending = most(self.routines().map(|routine| routine.count(&routine.outbound)));
        let [forward, backward, evaluate] = self.routines().map(|routine| routine.count(&routine.inbound));
        let handing = sum([sending, most([forward, evaluate, sum([backward, stash.clone()])])]);
        Held { stash, working: most(self.routines().map(Routine::peak)), handing }
    }
}

/// The matrices that a program holds for one batch.
#[derive(Clone, Debug)]
pub struct Held {
    /// Between its forward and its backward pass.
    pub(crate) stash: Matrices,
    /// At the worst moment of any routine.
    working: Matrices,
    /// While one routine's are still being sent, and the next one's arrive.
    handing: Matrices,
}

impl Held {
    /// The matrices that suffice at the worst moment of the schedule, with `in_flight` batches stashed, and hand-offs
    /// that may `overlap`.
    pub fn matrices(&self, in_flight: usize, overlap: bool) -> Matrices {
        let moments = [&self.working].into_iter().chain(overlap.then_some(&self.handing)).cloned();
        sum(std::iter::repeat_n(self.stash.clone(), in_flight - 1).chain([most(moments)]))
    }
}

fn list_bytes<T>(list: &[T]) -> u64 {
    if list.is_empty() { 0 } else { heap_bytes(size_of_val(list) as u64) }
}

/// The memory that an operation's lists take: its inputs, its numbers, and its formula.
pub(crate) fn held_bytes(node: &OpNode) -> u64 {
    let inner = |nodes: &[OpNode]| list_bytes(nodes) + nodes.iter().map(held_bytes).sum::<u64>();
    list_bytes(&node.inputs)
        + match &node.op {
            Op::Constants(numbers) | Op::Combine(numbers) => list_bytes(numbers),
            op => op.formula().map_or(0, |it| heap_bytes(size_of_val(it) as u64) + inner(&it.nodes)),
        }
}

fn fold(all: impl IntoIterator<Item = Matrices>, join: fn(usize, usize) -> usize) -> Matrices {
    let mut joined = Matrices::new();
    for (shape, count) in all.into_iter().flatten() {
        joined.entry(shape).and_modify(|held| *held = join(*held, count)).or_insert(count);
    }
    joined
}

fn most(all: impl IntoIterator<Item = Matrices>) -> Matrices {
    fold(all, usize::max)
}

fn sum(all: impl IntoIterator<Item = Matrices>) -> Matrices {
    fold(all, |a, b| a + b)
}
