//! What a pass holds while it works on one block of rows, a strip at a time.
//!
//! Each value in hand has a checksum from the moment that it is written. A [chain](crate::fusing) checks the very words
//! that it computes with. What anything else reads is checked after its last use.

use std::cell::Cell;
use std::ops::Range;

use anyhow::Result;
use stratum_kernels::checksum::{self, Seal};
use stratum_kernels::fused::{self, Buffer};
use stratum_model::twice::differed;
use stratum_plan::{Place, Step};

use crate::fusing::{Chain, Operand};
use crate::pool::Matrix;
use crate::seals::{Verifier, ensure_intact, seal_of};

/// One block of one matrix.
pub(crate) enum Held<'a> {
    Shared(&'a [f32], Seal),
    Exclusive(&'a mut [f32], &'a mut Seal),
}

impl<'a> Held<'a> {
    /// Each block of a matrix that is only read.
    pub fn shared(matrix: &'a Matrix, tile_rows: usize) -> impl Iterator<Item = Self> {
        let blocks = matrix.rows.chunks(tile_rows * matrix.width).zip(&matrix.seals);
        blocks.map(|(rows, &seal)| Held::Shared(rows, seal))
    }

    /// Each block of a matrix that is written.
    pub fn exclusive(matrix: &'a mut Matrix, tile_rows: usize) -> impl Iterator<Item = Self> {
        let blocks = matrix.rows.chunks_mut(tile_rows * matrix.width).zip(&mut matrix.seals);
        blocks.map(|(rows, seal)| Held::Exclusive(rows, seal))
    }

    fn rows(&self) -> (&[f32], Seal) {
        match self {
            Held::Shared(rows, seal) => (rows, *seal),
            Held::Exclusive(rows, seal) => (rows, **seal),
        }
    }
}

/// A block of a matrix in a pass's hands.
pub(crate) struct BlockRef<'a> {
    slot: usize,
    width: usize,
    held: Held<'a>,
    /// Its strips so far, as they were found.
    verifier: Verifier,
    /// Their checksum, as they were left, unless nothing has touched them.
    left: Option<u32>,
    /// Whether nothing has yet touched the strip in hand, so that its checksum is not known.
    is_untouched: bool,
    in_hand: InHand,
}

/// What is known of the strip in one place.
#[derive(Clone, Default)]
struct InHand {
    checksum: u32,
    was_read: Cell<bool>,
}

impl<'a> BlockRef<'a> {
    pub fn new(slot: usize, width: usize, held: Held<'a>) -> Self {
        Self {
            slot,
            width,
            verifier: Verifier::new(held.rows().1),
            held,
            left: None,
            is_untouched: true,
            in_hand: InHand::default(),
        }
    }

    fn words(&self, strip: &Range<usize>) -> Range<usize> {
        strip.start * self.width..strip.end * self.width
    }

    fn rows(&self, strip: &Range<usize>) -> &[f32] {
        &self.held.rows().0[self.words(strip)]
    }

    fn is_sealed(&self) -> bool {
        self.held.rows().1 != 0
    }

    /// Notes the checksum that the strip in hand was found with.
    fn touch(&mut self, checksum: u32) {
        (self.is_untouched, self.in_hand.checksum) = (false, checksum);
        self.verifier.add(checksum);
    }

    /// Takes the strip's checksum, unless that is known.
    fn fetch(&mut self, strip: &Range<usize>) {
        if self.is_untouched {
            self.touch(checksum::words(self.rows(strip)));
        }
    }
}

/// One block's rows of the slots that a pass uses, and the scratch for a strip of them.
pub(crate) struct Block<'a> {
    pub index: usize,
    /// The rows in hand.
    pub strip: Range<usize>,
    refs: Vec<BlockRef<'a>>,
    scratch: Vec<(&'a mut [f32], InHand)>,
    step: &'a Step,
}

impl<'a> Block<'a> {
    pub fn new(index: usize, refs: Vec<BlockRef<'a>>, scratch: Vec<&'a mut [f32]>, step: &'a Step) -> Self {
        let scratch = scratch.into_iter().map(|words| (words, InHand::default())).collect();
        Self { index, strip: 0..0, refs, scratch, step }
    }

    fn position(&self, slot: usize) -> usize {
        self.refs.iter().position(|block| block.slot == slot).expect("a pass holds the slots that it uses")
    }

    /// Where the strip is in a place.
    fn words(&self, place: Place) -> Range<usize> {
        match place {
            Place::Scratch(at) => 0..self.strip.len() * self.step.scratch[at],
            Place::Slot(slot) => self.refs[self.position(slot)].words(&self.strip),
        }
    }

    fn strip_in(&self, place: Place) -> (&[f32], &InHand) {
        match place {
            Place::Scratch(at) => (&self.scratch[at].0[self.words(place)], &self.scratch[at].1),
            Place::Slot(slot) => {
                let block = &self.refs[self.position(slot)];
                (block.rows(&self.strip), &block.in_hand)
            }
        }
    }

    /// Where the rows after the strip are, up to row `end`, in each matrix whose rows will be read. That may be in the
    /// next block.
    pub fn upcoming(&self, end: usize) -> impl Iterator<Item = Range<*const f32>> {
        self.refs.iter().filter(move |block| block.is_sealed() && end > self.strip.end).map(move |block| {
            let (first, words) = (block.held.rows().0.as_ptr(), block.words(&(self.strip.end..end)));
            first.wrapping_add(words.start)..first.wrapping_add(words.end)
        })
    }

    /// Readies a place for [`Block::checksum`]. That also brings it into the cache.
    pub fn fetch(&mut self, place: Place) {
        if let Some(position) = place.slot().map(|slot| self.position(slot)) {
            self.refs[position].fetch(&self.strip);
        }
    }

    pub fn read(&self, place: Place) -> &[f32] {
        let (rows, in_hand) = self.strip_in(place);
        in_hand.was_read.set(true);
        rows
    }

    /// Like [`Block::read`], for one who takes the checksum of what it uses, and then calls [`Block::verify`].
    pub fn peek(&self, place: Place) -> &[f32] {
        self.strip_in(place).0
    }

    /// The checksum that what [`Block::read`] gives must have.
    pub fn checksum(&self, place: Place) -> u32 {
        self.strip_in(place).1.checksum
    }

    /// Checks a value that nothing will read any more, if anything has.
    fn retire(&mut self, place: Place) -> Result<()> {
        let (rows, InHand { was_read, .. }) = self.strip_in(place);
        if was_read.get() { self.verify(place, checksum::words(rows)) } else { Ok(()) }
    }

    /// Readies a place to be written over. What earlier steps left there is read only if it has a seal to be held to.
    fn vacate(&mut self, place: Place) -> Result<()> {
        self.retire(place)?;
        if let Some(block) = place.slot().map(|slot| self.position(slot)).map(|at| &mut self.refs[at]) {
            if block.is_sealed() {
                block.fetch(&self.strip);
            }
            block.is_untouched = false;
        }
        Ok(())
    }

    /// Holds a place to the checksum of what was just read from it.
    pub fn verify(&mut self, place: Place, found: u32) -> Result<()> {
        let position = place.slot().map(|slot| self.position(slot));
        if let Some(block) = position.map(|at| &mut self.refs[at]).filter(|block| block.is_untouched) {
            block.touch(found);
        }
        let InHand { checksum, was_read } = self.strip_in(place).1;
        was_read.set(false);
        ensure_intact(found == *checksum, "rows in a thread's hands")
    }

    /// Takes the strip through a chain. If it `streams`, what the pass does not read goes past the caches.
    pub fn run_chain<'b>(
        &mut self,
        chain: &Chain,
        streams: bool,
        constants: impl Fn(Operand) -> &'b [f32],
    ) -> Result<()> {
        for (link, op, place) in chain.places() {
            if op.writes() && chain.places().find(|it| it.2 == place).is_some_and(|first| first.0 == link) {
                self.vacate(place)?;
            }
        }
        let position = |place| chain.operands.iter().position(|&it| it == Operand::Place(place));
        let mut buffers =
            Vec::from_iter(chain.operands.iter().map(|&operand| Buffer::Read(constants(operand))));
        for (at, ((words, _), width)) in self.scratch.iter_mut().zip(&self.step.scratch).enumerate() {
            if let Some(position) = position(Place::Scratch(at)) {
                buffers[position] = Buffer::Write(&mut words[..self.strip.len() * width]);
            }
        }
        for block in &mut self.refs {
            let Some(position) = position(Place::Slot(block.slot)) else { continue };
            // Rows that were just held to their seal are in the cache already.
            let streams = streams && chain.unread.contains(&block.slot) && !block.is_sealed();
            let (lend, words) =
                (if streams { Buffer::Stream } else { Buffer::Write }, block.words(&self.strip));
            buffers[position] = match &mut block.held {
                Held::Shared(rows, _) => Buffer::Read(&rows[words]),
                Held::Exclusive(rows, _) => lend(&mut rows[words]),
            };
        }
        let checksums = fused::run(&chain.links, &mut buffers, self.strip.len(), chain.columns);
        let checksums = checksums.ok_or_else(|| differed("entry-wise work on a strip"))?;
        chain.places().try_for_each(|(link, op, place)| {
            if op.writes() {
                self.writable(place).1.checksum = checksums[link];
                return Ok(());
            }
            self.verify(place, checksums[link])
        })
    }

    /// Lets `write` fill one place while it reads the others. It returns the checksum of what it meant to write.
    pub fn write(
        &mut self,
        place: Place,
        write: impl FnOnce(&Self, &mut [f32]) -> Result<u32>,
    ) -> Result<()> {
        self.vacate(place)?;
        let out = std::mem::take(self.writable(place).0);
        let checksum = write(self, &mut out[self.words(place)])?;
        let (rows, in_hand) = self.writable(place);
        (*rows, in_hand.checksum) = (out, checksum);
        Ok(())
    }

    fn writable(&mut self, place: Place) -> (&mut &'a mut [f32], &mut InHand) {
        let position = match place {
            Place::Scratch(at) => {
                let (words, in_hand) = &mut self.scratch[at];
                return (words, in_hand);
            }
            Place::Slot(slot) => self.position(slot),
        };
        match &mut self.refs[position] {
            BlockRef { held: Held::Exclusive(rows, _), in_hand, .. } => (rows, in_hand),
            _ => unreachable!("a pass has the slots that it writes to itself"),
        }
    }

    pub fn open_strip(&mut self, strip: Range<usize>) {
        self.refs.iter_mut().for_each(|block| block.is_untouched = true);
        self.strip = strip;
    }

    pub fn close_strip(&mut self) -> Result<()> {
        (0..self.scratch.len()).try_for_each(|at| self.retire(Place::Scratch(at)))?;
        (0..self.refs.len()).try_for_each(|at| self.retire(Place::Slot(self.refs[at].slot)))?;
        for block in self.refs.iter_mut().filter(|block| block.is_sealed() || !block.is_untouched) {
            block.fetch(&self.strip);
            block.left = Some(block.in_hand.checksum.wrapping_add(block.left.unwrap_or(0)));
        }
        Ok(())
    }

    /// Checks all that earlier steps had left here, and notes the checksums of what was written.
    pub fn close(self) -> Result<()> {
        for BlockRef { held, verifier, left, .. } in self.refs {
            verifier.finish()?;
            if let Held::Exclusive(_, noted) = held {
                *noted = left.map_or(0, seal_of);
            }
        }
        Ok(())
    }
}

#[test]
fn a_chain_catches_a_flip_in_scratch_in_a_matrix_that_it_reads_and_in_one_that_it_writes_over() {
    use fused::Op::{Load, Multiply, Store};
    const COLUMNS: usize = 40;
    let (step, ones) = (Step { scratch: vec![COLUMNS], ..Step::default() }, [1.0; COLUMNS]);
    let operands = [Place::Scratch(0), Place::Slot(0), Place::Slot(1)].map(Operand::Place).to_vec();
    let chain = Chain {
        columns: COLUMNS,
        links: vec![(Load, 0), (Multiply, 1), (Store, 2)],
        operands,
        unread: vec![1],
    };
    let checksum = checksum::words(&ones);
    for (victim, word) in (0..4).flat_map(|victim| (0..COLUMNS).map(move |word| (victim, word))) {
        let (mut all, mut seal) = ([ones; 4], seal_of(checksum));
        all[victim][word] = 1.0f32.next_up();
        let [scratch, read, written, _unused] = &mut all;
        let held = [Held::Shared(read, seal), Held::Exclusive(written, &mut seal)];
        let refs = held.into_iter().enumerate().map(|(slot, held)| BlockRef::new(slot, COLUMNS, held));
        let mut block = Block::new(0, refs.collect(), vec![scratch], &step);
        block.open_strip(0..1);
        let outcome = (block.write(Place::Scratch(0), |_, _| Ok(checksum)))
            .and_then(|()| block.run_chain(&chain, true, |_| &[]))
            .and_then(|()| block.close_strip())
            .and_then(|()| block.close());
        assert_eq!(outcome.is_err(), victim < 3, "{victim} {word}");
    }
}
