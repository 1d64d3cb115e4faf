//! Turns a formula into steps on strips of edges, with the same bits. See journal/strips-of-edges.md.
//!
//! Rows are read where they lie. A slice, a repetition, ReLU's bits and a product that is only summed are never made.
//! A buffer is used again once nothing reads it, so a strip's values stay in the nearest cache.

use stratum_kernels::strips::{Binary, MOST_EDGES, SLACK, Work};

use super::{EdgeInput, Formula, Transform};
use crate::{Op, OpNode, Param, Value};

/// A strip has about this many words of its widest value.
const STRIP_WORDS: usize = 2560;

/// With fewer edges, finding a step's operands would take longer than the step.
const LEAST_STRIP_EDGES: usize = 8;

/// Where some rows are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Origin {
    Edge(EdgeInput),
    /// One row for all edges.
    Shared(Param),
    /// A parameter with a row of this width for each type.
    Table(Param, usize),
    /// A step's result.
    Step(usize),
}

/// Some of their columns.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Operand {
    pub origin: Origin,
    pub start: usize,
    pub width: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Task {
    Kernel(Work),
    /// The formula's node with this number, as a pass would compute it.
    Node(usize),
}

#[derive(Debug, PartialEq)]
pub(super) struct Step {
    pub task: Task,
    pub operands: Vec<Operand>,
    /// It is zero for what adds to a gradient.
    pub width: usize,
    /// Where the result starts in the scratch. A step that nothing needs has no place.
    pub place: Option<usize>,
}

/// A formula's steps.
#[derive(Debug, PartialEq)]
pub struct Program {
    pub(super) steps: Vec<Step>,
    /// The one that makes the message.
    pub(super) result: usize,
    /// The matrices that the sources go through first, if a step reads their products.
    pub(super) transform: Option<Transform>,
    pub(super) strip_edges: usize,
    pub(super) scratch_words: usize,
}

impl Program {
    /// Compiles a checked formula.
    pub fn new(formula: &Formula) -> Self {
        let mut writer =
            Writer { nodes: &formula.nodes, steps: Vec::new(), views: Vec::new(), copies: Vec::new() };
        for at in 0..formula.nodes.len() {
            let view = writer.write(at);
            let copy = match view.origin {
                Origin::Step(step) if writer.steps[step].width == view.width => view,
                _ => writer.kernel(Work::Join, vec![view], view.width),
            };
            writer.views.push(view);
            writer.copies.push(copy);
        }
        let Some(Origin::Step(result)) = writer.copies.last().map(|it| it.origin) else {
            unreachable!("it has nodes")
        };
        let is_read = |it: &Transform| {
            formula.nodes.iter().any(|node| node.op == Op::Edge(EdgeInput::Transformed(*it)))
        };
        let transform = formula.transform().filter(is_read);
        let mut program = Self { steps: writer.steps, result, transform, strip_edges: 0, scratch_words: 0 };
        program.place();
        program
    }

    /// Finds the steps that are needed, and gives each a buffer.
    fn place(&mut self) {
        let mut last_uses = vec![None; self.steps.len()];
        last_uses[self.result] = Some(usize::MAX);
        for (at, step) in self.steps.iter().enumerate().rev() {
            last_uses[at] = last_uses[at].or((step.width == 0).then_some(at));
            for operand in &step.operands {
                if let (Origin::Step(read), Some(_)) = (operand.origin, last_uses[at]) {
                    last_uses[read].get_or_insert(at);
                }
            }
        }
        let needed = self.steps.iter().zip(&last_uses).filter(|(_, last)| last.is_some());
        let widest = needed
            .flat_map(|(it, _)| it.operands.iter().map(|it| it.width).chain([it.width]))
            .fold(1, usize::max);
        // A type's matrix is read once a strip.
        let words = if self.transform.is_some() { 16 * STRIP_WORDS } else { STRIP_WORDS };
        self.strip_edges =
            (words / widest).next_multiple_of(LEAST_STRIP_EDGES).clamp(LEAST_STRIP_EDGES, MOST_EDGES);
        // Each buffer's width, start and last use.
        let mut buffers: Vec<[usize; 3]> = Vec::new();
        for (at, (step, last_use)) in self.steps.iter_mut().zip(last_uses).enumerate() {
            let Some(last_use) = last_use else { continue };
            let free =
                buffers.iter_mut().filter(|it| it[0] == step.width && it[2] < at).max_by_key(|it| it[2]);
            if let Some([_, start, until]) = free {
                (step.place, *until) = (Some(*start), last_use);
            } else {
                step.place = Some(self.scratch_words);
                buffers.push([step.width, self.scratch_words, last_use]);
                self.scratch_words += buffer_words(self.strip_edges, step.width);
            }
        }
    }
}

/// The room for a strip's rows, in whole cache lines.
pub(crate) fn buffer_words(edges: usize, width: usize) -> usize {
    (edges * width + SLACK).next_multiple_of(SLACK)
}

struct Writer<'a> {
    nodes: &'a [OpNode],
    steps: Vec<Step>,
    /// Each node's rows where they lie, and end to end.
    views: Vec<Operand>,
    copies: Vec<Operand>,
}

impl Writer<'_> {
    fn push(&mut self, task: Task, operands: Vec<Operand>, width: usize) -> Operand {
        self.steps.push(Step { task, operands, width, place: None });
        Operand { origin: Origin::Step(self.steps.len() - 1), start: 0, width }
    }

    fn kernel(&mut self, work: Work, operands: Vec<Operand>, width: usize) -> Operand {
        self.push(Task::Kernel(work), operands, width)
    }

    fn zip(&mut self, function: Binary, a: Operand, b: Operand) -> Operand {
        let function = if function == Binary::Combine(1.0, 1.0) { Binary::Add } else { function };
        self.kernel(Work::Zip(function), vec![a, b], a.width)
    }

    /// What a value was made of, if that was by this operation.
    fn before(&self, value: Value, op: Op) -> Option<Operand> {
        let node = &self.nodes[value.0];
        (node.op == op).then(|| self.views[node.inputs[0].0])
    }

    /// A value that is read in groups of so many `channels`. If those are all the same, one is enough.
    fn in_groups(&self, value: Value, channels: usize) -> Operand {
        self.before(value, Op::Unfold(channels))
            .filter(|it| it.width == channels)
            .unwrap_or(self.views[value.0])
    }

    fn write(&mut self, at: usize) -> Operand {
        let OpNode { ref op, ref inputs, width, .. } = self.nodes[at];
        // Narrow rows are first laid end to end, so that a register holds those of several edges.
        let is_copied =
            |input: &Value| self.nodes[input.0].width < SLACK && !matches!(op, Op::Slice(_) | Op::Concat);
        let views = Vec::from_iter(
            inputs.iter().map(|it| if is_copied(it) { self.copies[it.0] } else { self.views[it.0] }),
        );
        let shared = |row, width| Operand { origin: Origin::Shared(row), start: 0, width };
        let before = |position: usize, op| self.before(*inputs.get(position)?, op);
        let (spread, signs) = ([before(0, Op::Spread), before(1, Op::Spread)], before(1, Op::Positive));
        match (op, spread, signs) {
            (Op::Edge(EdgeInput::Type | EdgeInput::TargetByType(_)), ..) => {
                self.push(Task::Node(at), views, width)
            }
            (&Op::Edge(EdgeInput::Table(table)), ..) => {
                Operand { origin: Origin::Table(table, width), start: 0, width }
            }
            (&Op::Edge(input), ..) => Operand { origin: Origin::Edge(input), start: 0, width },
            (Op::Detach, ..) => views[0],
            (Op::Slice(start), ..) => Operand { start: views[0].start + start, width, ..views[0] },
            (Op::Concat, ..) => self.kernel(Work::Join, views, width),
            (&Op::Bias(row), ..) => self.zip(Binary::Add, views[0], shared(row, width)),
            (&Op::Gain(row), [Some(factors), _], _) => {
                self.kernel(Work::ScaleGroups, vec![shared(row, width), factors], width)
            }
            (&Op::Gain(row), ..) => self.zip(Binary::Multiply, views[0], shared(row, width)),
            (Op::Multiply, ..) => {
                let (x, factors) = match spread {
                    [_, Some(factors)] => (inputs[0], factors),
                    _ if views[1].width < width => (inputs[0], views[1]),
                    [Some(factors), _] => (inputs[1], factors),
                    _ => return self.zip(Binary::Multiply, views[0], views[1]),
                };
                self.kernel(Work::ScaleGroups, vec![self.in_groups(x, width / factors.width), factors], width)
            }
            (Op::GroupSum, ..) => {
                let (terms, channels) = (&self.nodes[inputs[0].0], views[0].width / width);
                let operands = match (&terms.op, &terms.inputs[..]) {
                    (&Op::Gain(row), &[x]) => vec![self.views[x.0], shared(row, terms.width)],
                    (Op::Multiply, &[a, b]) if self.nodes[b.0].width == terms.width => {
                        vec![self.in_groups(a, channels), self.in_groups(b, channels)]
                    }
                    _ => views,
                };
                self.kernel(Work::SumGroups(channels), operands, width)
            }
            (&Op::Gate(slope), _, Some(signs)) => self.zip(Binary::Gate(slope), views[0], signs),
            (Op::Combine(factors), ..) if factors.len() > 1 => {
                let first = self.zip(Binary::Combine(factors[0], factors[1]), views[0], views[1]);
                let others = factors.iter().zip(views).skip(2);
                others.fold(first, |sum, (&factor, x)| self.zip(Binary::Combine(1.0, factor), sum, x))
            }
            (Op::EdgeGradient(_) | Op::RowGradient(_), ..) => self.push(Task::Node(at), views, width),
            _ => self.push(Task::Node(at), inputs.iter().map(|input| self.copies[input.0]).collect(), width),
        }
    }
}
