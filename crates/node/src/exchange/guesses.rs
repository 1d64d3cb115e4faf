//! Sums that leave before their scales are known, so that links do not idle meanwhile.
//!
//! A vertex's scale is mostly what it was in the layer before. So a link's first sums are made on that *guess*, and
//! the owner moves them to the true scale. In their usual place comes only what they then lack, which is nothing if
//! the guess was right, and else about two bits a value. The two parts add up to the very same integers, whatever
//! was guessed. See journal/guessed-scales.md.
//!
//! Scales would queue behind those sums. So only a quarter of all pairs of partitions guess, and the others have their
//! scales by the time that those links fall idle.

use anyhow::Result;
use stratum_base::Partition;
use stratum_kernels::checksum;
use stratum_kernels::neighbours::{NARROW_TERMS, Scale};
use stratum_plan::{Exchanging, PAIRS_A_GUESSING_PAIR};
use stratum_wire::Way;

use super::Exchange;
use super::batch::Ahead;
use super::gather::{GUESSING, Routing};
use super::references::{Dealt, Run};
use super::requests::{Request, Requests, WantedColumns};
use crate::collective::split;
use crate::flow::{Flow, Frame, Kind, Leg, Made, Piece, Stream, room_of};
use crate::routes::List;
use crate::seals::ensure_intact;
use crate::workers::Workspace;

/// What a node keeps for guessing. The default never does.
#[derive(Default)]
pub(super) struct Guesser {
    /// Room for the scale of each remote list.
    room: Option<Vec<Scale>>,
    /// A generation, and which of its partitions take guesses.
    takers: Option<(u64, Vec<u8>)>,
}

/// One exchange's guesses.
pub(super) struct Guesses<'a> {
    exchange: &'a Exchange<'a>,
    /// By owner, the scales of the first lists for it.
    sent: Vec<&'a [Scale]>,
    checksum: u32,
    /// By sender, how many of its first sums are guessed.
    awaited: Vec<usize>,
}

impl Guesser {
    pub fn new(lists: usize) -> Self {
        Self { room: Some(vec![Scale::default(); lists]), takers: None }
    }

    /// Guesses from the scales that the remote lists had `before`. All replicas must call it together.
    pub fn guess<'a>(&'a mut self, exchange: &'a Exchange<'a>, before: &[Scale]) -> Result<Guesses<'a>> {
        let &Exchange { replicas, part, types, width, .. } = exchange;
        let is_float = !types.operand.is_rounded() && !types.result.is_rounded();
        let may_guess = exchange.is_plain() && is_float && !replicas.mesh.racks.relays();
        let Some(room) = self.room.as_mut().filter(|_| may_guess) else {
            return Ok(Guesses { exchange, sent: Vec::new(), checksum: 0, awaited: Vec::new() });
        };
        let generation = replicas.generation.number;
        let takers = match &mut self.takers {
            Some((known, takers)) if *known == generation => takers,
            stale => &mut stale.insert((generation, find_takers(exchange)?)).1,
        };
        // A sum and its guess fit the room of a row with one more column.
        let most = Exchanging::frame_rows(exchange.sizes().frame_words, width + 1);
        let count = |from: Partition, to: Partition, sums: usize| {
            if (from.0 + to.0) % PAIRS_A_GUESSING_PAIR == 1 && takers[to.index()] == 1 {
                sums.min(most)
            } else {
                0
            }
        };
        let (me, lists, mut checksum) = (part.me, &exchange.routes().remote, 0u32);
        let counts = replicas.partitions().map(|owner| count(me, owner, exchange.lists_of(owner).len()));
        let sent = replicas.partitions().zip(split(room, counts)).map(|(owner, scales)| {
            let first = exchange.lists_of(owner).start;
            let due = first..first + scales.len();
            let fitted = exchange.fit_scales(scales, lists, due.clone(), |list| lists.terms(list));
            let raised = scales.iter_mut().zip(&before[due]).map(|(scale, &before)| scale.raise(before));
            checksum = raised.fold(checksum.wrapping_add(fitted), u32::wrapping_add);
            &*scales
        });
        let sent = sent.collect();
        let awaited = |from| count(from, me, exchange.awaited(me, from, exchange.rows_for(me)).len());
        Ok(Guesses { exchange, sent, checksum, awaited: replicas.partitions().map(awaited).collect() })
    }
}

/// A guess comes without credit. So only a partition that has pages for all its rows at once takes any.
fn find_takers(exchange @ &Exchange { replicas, part, .. }: &Exchange) -> Result<Vec<u8>> {
    let owned = &part.vertices[..part.owned_rows()];
    let wide = owned.iter().filter(|it| it.in_degree.max(it.out_degree) as usize >= NARROW_TERMS).count();
    let takes = u8::from(wide <= exchange.sizes().pages);
    let mut takers = replicas.swap(&vec![takes; replicas.partitions().len()])?;
    takers[part.me.index()] = takes;
    Ok(takers)
}

impl Guesses<'_> {
    /// The scales on which the first lists for an `owner` were sent.
    pub fn sent_to(&self, owner: Partition) -> &[Scale] {
        self.sent.get(owner.index()).copied().unwrap_or_default()
    }

    /// How many of the first sums that a partition sends here are guessed.
    pub fn awaited_from(&self, sender: Partition) -> usize {
        self.awaited.get(sender.index()).copied().unwrap_or(0)
    }

    /// Declares their streams, before any other.
    pub fn declare(&self, flow: &Flow) {
        let me = self.exchange.part.me;
        for peer in flow.replicas.others() {
            let stream = |owner| Stream { kind: Kind::Guessed, owner, peer };
            flow.declare(Way::Out, stream(peer), self.sent_to(peer).len(), GUESSING);
            flow.declare(Way::In, stream(me), self.awaited_from(peer), GUESSING);
        }
    }

    /// Lets those for an `owner` go. Its wanted columns must have come.
    pub fn offer(&self, flow: &Flow, owner: Partition) {
        flow.offer([(Stream { kind: Kind::Guessed, owner, peer: owner }, self.sent_to(owner).len())]);
    }

    /// Sets `sum` to that of a remote list on a guessed scale, and returns its checksum. A wide one is left out.
    pub fn sum(&self, sum: &mut [i32], list: usize, request: Request, ahead: &mut Ahead) -> i64 {
        let (lists, terms) = self.exchange.terms(List::Remote(list));
        let terms = if terms.len() > NARROW_TERMS { terms.start..terms.start } else { terms };
        self.exchange.narrow_sum(sum, lists, terms, request, ahead)
    }

    /// Both parts of a sum must have been made with the same guess.
    pub fn verify(&self) -> Result<()> {
        let found = self.sent.iter().fold(0u32, |sum, scales| sum.wrapping_add(checksum::bytes(scales)));
        ensure_intact(found == self.checksum, "the guessed scales of sums over neighbours")
    }
}

/// Guessed sums have the references, and what they lack has none.
pub(super) fn references_of<'a>(dealt: &Dealt<'a>, way: Way, piece: &Piece, guessed: usize) -> Run<'a> {
    let Piece { stream, items } = piece.clone();
    match stream.kind {
        Kind::Guessed => dealt.take(way, &Piece { stream: Stream { kind: Kind::Partial, ..stream }, items }),
        _ if items.start < guessed => Run::default(),
        _ => dealt.take(way, piece),
    }
}

/// The leg of guessed sums. A frame has their scales, and then the sums.
pub(super) struct Guessing<'a> {
    pub guesses: &'a Guesses<'a>,
    pub wanted: WantedColumns<'a>,
    pub references: &'a Dealt<'a>,
    /// What adds them up, once this partition has its scales.
    pub gather: Option<&'a dyn Leg>,
}

impl Leg for Guessing<'_> {
    fn has(&self, kind: Kind) -> bool {
        kind == Kind::Guessed
    }

    fn frame_items(&self, offered: &Piece) -> usize {
        offered.items.len()
    }

    fn make(&self, workspace: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        let (&Self { guesses, wanted, .. }, owner) = (self, piece.stream.owner);
        let (exchange, scales) = (guesses.exchange, guesses.sent_to(owner));
        let (first, sum) = (exchange.lists_of(owner).start, &mut workspace.buffers.narrow[..exchange.width]);
        let (due, requests) = (first..first + scales.len(), &Requests::new(exchange, owner, scales, wanted));
        let (head, rest) = room.split_at_mut(scales.len().div_ceil(size_of::<u32>()));
        head.fill(0);
        room_of(head, scales.len()).copy_from_slice(scales);
        let mut references = references_of(self.references, Way::Out, piece, 0);
        let mut packer = exchange.packer(rest, owner).expecting(references.rows);
        exchange.routes().remote.fetch(due.clone());
        let ahead = &mut Ahead::new(requests, 0);
        let checksum = exchange.each_row(owner, due, |list| {
            let request = requests.of(List::Remote(list));
            let checksum = guesses.sum(sum, list, request, ahead);
            packer.put(sum, request.wanted, references.of(list - first));
            checksum
        });
        let words = head.len() + packer.finish(checksum).len();
        Ok(Made::sealed(&room[..words]))
    }

    fn take(&self, workspace: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        self.gather.expect("none is read before the flow has turned").take(workspace, piece, frame)
    }
}
