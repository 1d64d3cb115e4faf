//! Which few partitions are the [umpires](super::umpires) of a stage, and what each must know of its owners' sums.
//!
//! All replicas work that out together, once for each direction of the edges in a generation.

use std::ops::Range;

use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use stratum_base::Partition;
use stratum_kernels::checksum;
use stratum_kernels::neighbours::NARROW_TERMS;

use super::Exchange;
use super::accumulator::Accumulator;
use super::gather::Routing;
use crate::seals::ensure_intact;

/// What each partition tells all others of itself.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Note {
    rows: u32,
    /// Its rows and the sums that it awaits, each of which has an exponent.
    exponents: u32,
    /// Whether it has pages for all its rows at once, if they are rounded and if they are not.
    has_room: [u32; 2],
    /// Of the others.
    checksum: u32,
}

impl Note {
    fn of(exchange @ &Exchange { part, replicas, .. }: &Exchange) -> Self {
        let (rows, me) = (part.owned_rows(), part.me);
        let sums = replicas.others().map(|from| exchange.awaited(me, from, 0..rows).len()).sum::<usize>();
        let wide = part.vertices[..rows].iter().map(|it| it.in_degree.max(it.out_degree) as usize);
        let wide = wide.filter(|&degree| degree >= NARROW_TERMS).count();
        // A chunk of rounded rows may leave half a page empty.
        let pages = [(false, rows.div_ceil(exchange.chunk_rows())), (true, 0)]
            .map(|(is_in_place, halves)| Accumulator::pages(rows, wide, is_in_place) + halves);
        let note = Self {
            rows: rows as u32,
            exponents: (rows + sums).try_into().unwrap_or(u32::MAX),
            has_room: pages.map(|pages| (pages <= exchange.sizes().pages).into()),
            checksum: 0,
        };
        Self { checksum: note.found(), ..note }
    }

    fn found(self) -> u32 {
        checksum::words(&[Self { checksum: 0, ..self }])
    }
}

/// A run of owners, and the one of them that finds all their scales.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Group {
    owners: [u32; 2],
    umpire: u32,
}

impl Group {
    pub fn owners(self) -> impl Iterator<Item = Partition> + Clone {
        (self.owners[0]..self.owners[1]).map(Partition)
    }

    pub fn umpire(self) -> Partition {
        Partition(self.umpire)
    }
}

/// The fewest groups of which none has more than the `most` exponents, unless those are too many to save packets.
///
/// Shares follow speed, so the umpire is the owner with most rows.
fn groups_of(notes: &[Note], most: usize) -> Option<Vec<Group>> {
    let (mut groups, mut exponents) = (Vec::<Group>::new(), 0);
    for (owner, note) in (0..).zip(notes) {
        let more = Some(note.exponents as usize).filter(|&it| it <= most)?;
        match groups.last_mut().filter(|_| exponents + more <= most) {
            Some(Group { owners: [_, end], umpire }) => {
                (*end, exponents) = (owner + 1, exponents + more);
                *umpire = if note.rows > notes[*umpire as usize].rows { owner } else { *umpire };
            }
            None => {
                groups.push(Group { owners: [owner, owner + 1], umpire: owner });
                exponents = more;
            }
        }
    }
    (groups.len() <= notes.len().div_ceil(2)).then_some(groups)
}

pub(super) struct Panel {
    pub groups: Vec<Group>,
    notes: Vec<Note>,
    /// From each owner of which this partition is the umpire: where each partition's rows start, and then those rows.
    lists: Vec<Vec<u32>>,
    checksum: u32,
}

impl Panel {
    /// There is none if the sums are too many.
    pub fn convene(exchange @ &Exchange { part, replicas, .. }: &Exchange) -> Result<Option<Self>> {
        let (me, own, partitions) = (part.me, Note::of(exchange), replicas.partitions().len());
        let mut notes = replicas.swap(&vec![own; partitions])?;
        notes[me.index()] = own;
        let mut checksum = checksum::words(&notes);
        ensure_intact(notes.iter().all(|it| it.found() == it.checksum), "the partitions' counts of sums")?;
        let Some(groups) = groups_of(&notes, exchange.sizes().umpired_exponents) else { return Ok(None) };
        checksum = checksum.wrapping_add(checksum::words(&groups));

        let mut list = Vec::with_capacity(partitions + 1 + own.exponents as usize);
        list.resize(partitions + 1, partitions as u32 + 1);
        for from in replicas.partitions() {
            if from == me {
                list.extend(0..own.rows);
            } else {
                list.extend(
                    exchange.awaited(me, from, 0..own.rows as usize).iter().map(|it| it.row() as u32),
                );
            }
            list[from.index() + 1] = list.len() as u32;
        }
        let umpire = groups[groups.partition_point(|it| it.owners[1] <= me.0)].umpire();
        let sent = replicas.partitions().map(|to| if to == umpire && to != me { &list[..] } else { &[] });
        let (mut lists, of_lists) = replicas.swap_lists(&Vec::from_iter(sent))?;
        // A bit that flipped in the list before its checksum was taken would give a row another's exponent.
        let rows = |from| list[Self::span(&list, from)].iter().map(|&row| row as usize);
        let awaited = |from| exchange.awaited(me, from, 0..own.rows as usize).iter().map(|it| it.row());
        let of_own = if umpire == me { checksum::words(&list) } else { 0 };
        ensure_intact(
            rows(me).eq(0..own.rows as usize) && replicas.others().all(|from| rows(from).eq(awaited(from))),
            "the rows that an umpire was told of",
        )?;
        if umpire == me {
            lists[me.index()] = list;
        }
        Ok(Some(Self {
            groups,
            notes,
            lists,
            checksum: checksum.wrapping_add(of_lists).wrapping_add(of_own),
        }))
    }

    /// It is empty if a flipped bit has put it out of bounds.
    fn span(list: &[u32], from: Partition) -> Range<usize> {
        let span = list[from.index()] as usize..list[from.index() + 1] as usize;
        if list.get(span.clone()).is_some() { span } else { 0..0 }
    }

    /// The rows of an `owner` for which a partition has exponents. This partition must be the former's umpire.
    pub fn rows(&self, owner: Partition, from: Partition) -> &[u32] {
        let list = &self.lists[owner.index()];
        &list[Self::span(list, from)]
    }

    /// The owners of which a partition is the umpire, if it is one.
    pub fn group_of(&self, umpire: Partition) -> Option<Group> {
        self.groups.iter().copied().find(|it| it.umpire() == umpire)
    }

    /// Whether an `owner` needs to give no credit.
    pub fn has_room(&self, owner: Partition, is_in_place: bool) -> bool {
        self.notes[owner.index()].has_room[usize::from(is_in_place)] != 0
    }

    #[cfg(test)]
    pub fn words(&mut self) -> impl Iterator<Item = &mut u32> {
        self.lists.iter_mut().flatten()
    }

    pub fn verify(&self) -> Result<()> {
        let own = checksum::words(&self.notes).wrapping_add(checksum::words(&self.groups));
        let found = self.lists.iter().fold(own, |sum, list| sum.wrapping_add(checksum::words(list)));
        ensure_intact(found == self.checksum, "what an umpire knows of its owners' sums")
    }
}

#[test]
fn groups_are_few_and_within_their_room_and_their_largest_owners_are_the_umpires() {
    let groups = |owners: &[[u32; 2]], most| {
        let notes = owners.iter().map(|&[rows, exponents]| Note { rows, exponents, ..Note::zeroed() });
        groups_of(&Vec::from_iter(notes), most)
            .map(|all| Vec::from_iter(all.iter().map(|it| (it.owners, it.umpire))))
    };
    let owners = [[0, 0], [2, 5], [3, 5], [1, 4], [4, 6], [0, 0]];
    assert_eq!(groups(&owners, 20), Some(vec![([0, 6], 4)]));
    assert_eq!(groups(&owners, 10), Some(vec![([0, 3], 2), ([3, 6], 4)]));
    assert_eq!(groups(&owners, 6), None, "four groups of six owners save few packets");
    assert_eq!(groups(&[[1, 1], [1, 1], [1, 11], [1, 1], [1, 1], [1, 1]], 10), None);
}
