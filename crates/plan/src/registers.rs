//! Register allocation: gives each value of a straight line of work a slot or a scratch strip.

use crate::program::{Instruction, Place, Routine, Shape, Step, Work};

/// A value in a [`Listing`], written once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Register(usize);

/// A routine whose values have no places yet.
#[derive(Clone, Default)]
pub(crate) struct Listing {
    shapes: Vec<Shape>,
    lines: Vec<Line>,
    pub inbound: Vec<Register>,
    pub from_stash: Vec<Register>,
    pub outbound: Vec<Register>,
    pub to_stash: Vec<Register>,
}

#[derive(Clone)]
struct Line {
    work: Work,
    inputs: Vec<Register>,
    output: Option<Register>,
}

impl Line {
    fn computes_the_same_as(&self, other: &Self) -> bool {
        let (Work::Compute(ours), Work::Compute(theirs)) = (&self.work, &other.work) else { return false };
        self.inputs == other.inputs
            && (&ours.op, ours.width, ours.types) == (&theirs.op, theirs.width, theirs.types)
    }

    fn shares_a_pass_with(&self, next: &Self) -> bool {
        !self.work.stands_alone() && !next.work.stands_alone() && !matches!(self.work, Work::Sum(_))
    }
}

impl Listing {
    pub fn register(&mut self, width: usize) -> Register {
        self.shapes.push(Shape::whole(width));
        Register(self.shapes.len() - 1)
    }

    /// Gives a stashed register no rows for mirrors.
    pub fn drop_mirrors(&mut self, register: Register) {
        self.shapes[register.0].has_mirrors = false;
    }

    /// For each of `from_stash`, whether mirrors' rows of it are read.
    pub fn stash_read_on_mirrors(&self) -> Vec<bool> {
        let (_, needed) = self.on_mirrors();
        self.from_stash.iter().map(|register| needed[register.0]).collect()
    }

    /// Which lines mirrors run, and which registers they need: all that leads to an exchange, or leaves the routine.
    fn on_mirrors(&self) -> (Vec<bool>, Vec<bool>) {
        let (mut runs, mut needed) = (vec![false; self.lines.len()], vec![false; self.shapes.len()]);
        self.outbound
            .iter()
            .chain(&self.to_stash)
            .for_each(|it| needed[it.0] = self.shapes[it.0].has_mirrors);
        for (line, runs) in self.lines.iter().zip(&mut runs).rev() {
            *runs = line.work.stands_alone()
                || matches!(line.work, Work::Spill(_))
                || line.output.is_some_and(|output| needed[output.0]);
            line.inputs.iter().for_each(|input| needed[input.0] |= *runs);
        }
        (runs, needed)
    }

    /// Appends work whose result has `width` words a row. It has none if that is zero.
    pub fn push(&mut self, work: Work, inputs: Vec<Register>, width: usize) -> Register {
        let register = self.register(width);
        self.lines.push(Line { work, inputs, output: (width > 0).then_some(register) });
        register
    }

    /// Cuts the lines into steps. A place is reused as soon as its value is dead, most recent first, so a
    /// pass mostly writes over what it has just read.
    pub fn allocate(mut self) -> Routine {
        self.hoist_scalars();
        let (places, (on_mirrors, _)) = (vec![None; self.shapes.len()], self.on_mirrors());
        let mut allocator = Allocator { shapes: &self.shapes, ends: self.ends(), places, slots: Vec::new() };
        let mut steps = Vec::from_iter(allocator.take_in(self.inbound.iter().chain(&self.from_stash)));
        let mut first = 0;
        for lines in self.lines.chunk_by(Line::shares_a_pass_with) {
            steps.push(allocator.step(first, lines, &on_mirrors));
            first += lines.len();
        }
        let [inbound, from_stash, outbound, to_stash] =
            [&self.inbound, &self.from_stash, &self.outbound, &self.to_stash].map(|registers| {
                registers.iter().filter_map(|register| allocator.places[register.0]?.slot()).collect()
            });
        Routine {
            slots: allocator.slots,
            inbound,
            from_stash,
            steps,
            outbound,
            to_stash,
            ..Routine::default()
        }
    }

    /// Begins each pass with the single columns that it makes of the dataset alone and uses up, such as a degree's
    /// square root. They then interrupt no chain of entry-wise work. Each is made once, though two layers ask for it.
    fn hoist_scalars(&mut self) {
        let (ends, mut is_early, mut end) = (self.ends(), vec![false; self.shapes.len()], 0);
        let mut first_equal = Vec::from_iter((0..self.shapes.len()).map(Register));
        for lines in self.lines.chunk_by_mut(Line::shares_a_pass_with) {
            end += lines.len();
            for line in &*lines {
                if let (Work::Compute(_), Some(Register(output))) = (&line.work, line.output) {
                    is_early[output] = self.shapes[output].width == 1
                        && ends[output] < Some(end)
                        && line.inputs.iter().all(|input| is_early[input.0]);
                }
            }
            lines.sort_by_key(|line| !line.output.is_some_and(|output| is_early[output.0]));
            for at in 0..lines.len() {
                lines[at].inputs.iter_mut().for_each(|input| *input = first_equal[input.0]);
                if let Some(output) = lines[at].output.filter(|output| is_early[output.0]) {
                    let equal = lines[..at].iter().find(|earlier| earlier.computes_the_same_as(&lines[at]));
                    first_equal[output.0] = equal.and_then(|line| line.output).unwrap_or(output);
                }
            }
        }
        self.lines.retain(|line| line.output.is_none_or(|output| first_equal[output.0] == output));
    }

    /// The line after which each register is dead.
    fn ends(&self) -> Vec<Option<usize>> {
        let mut ends = vec![None; self.shapes.len()];
        for (at, line) in self.lines.iter().enumerate() {
            line.inputs.iter().chain(&line.output).for_each(|register| ends[register.0] = Some(at));
        }
        self.outbound.iter().chain(&self.to_stash).for_each(|register| ends[register.0] = Some(usize::MAX));
        ends
    }
}

/// The places given out so far. All but `slots` are by register.
struct Allocator<'a> {
    shapes: &'a [Shape],
    ends: Vec<Option<usize>>,
    places: Vec<Option<Place>>,
    /// The shape of each.
    slots: Vec<Shape>,
}

impl Allocator<'_> {
    /// Gives a slot to each value that the routine starts with. Any that it never reads get a step to release them.
    fn take_in<'r>(&mut self, registers: impl Iterator<Item = &'r Register>) -> Option<Step> {
        let mut unused = Vec::new();
        for register in registers {
            self.places[register.0] = Some(Place::Slot(self.slots.len()));
            unused.extend(self.ends[register.0].is_none().then_some(self.slots.len()));
            self.slots.push(self.shapes[register.0]);
        }
        (!unused.is_empty()).then(|| Step { release: unused, ..Step::default() })
    }

    /// The step of `lines`, which begin at line `first`.
    fn step(&mut self, first: usize, lines: &[Line], on_mirrors: &[bool]) -> Step {
        let (mut step, mut free) = (Step::default(), Vec::<(Place, Shape)>::new());
        for (at, line) in (first..).zip(lines) {
            if let Some(Register(output)) = line.output {
                let (shape, lasts) = (self.shapes[output], self.ends[output] >= Some(first + lines.len()));
                let needs_slot = lasts || line.work.stands_alone();
                let suits =
                    |&(place, it): &(Place, Shape)| it == shape && place.slot().is_some() == needs_slot;
                self.places[output] = Some(match free.iter().rposition(suits) {
                    Some(position) => free.remove(position).0,
                    None => self.new_place(&mut step, shape, needs_slot),
                });
            }
            let place =
                |register: &Register| self.places[register.0].expect("a value is written before it is read");
            let (inputs, output) = (line.inputs.iter().map(place).collect(), line.output.as_ref().map(place));
            step.instructions.push(Instruction {
                work: line.work.clone(),
                inputs,
                output,
                on_mirrors: on_mirrors[at],
            });
            for register in line.inputs.iter().chain(&line.output) {
                if self.ends[register.0].take_if(|end| *end == at).is_some() {
                    free.push((place(register), self.shapes[register.0]));
                }
            }
        }
        step.instructions.shrink_to_fit();
        step.release = free.iter().filter_map(|(place, _)| place.slot()).collect();
        step
    }

    fn new_place(&mut self, step: &mut Step, shape: Shape, needs_slot: bool) -> Place {
        if needs_slot {
            step.acquire.push(self.slots.len());
            self.slots.push(shape);
            Place::Slot(self.slots.len() - 1)
        } else {
            step.scratch.push(shape.width);
            Place::Scratch(step.scratch.len() - 1)
        }
    }
}
