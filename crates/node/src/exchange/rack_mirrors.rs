//! Which totals pass through [relays](stratum_plan::Racks).
//!
//! An owner sends a rack's relay one list: the totals of all its vertices that anyone there mirrors. A total's *place* is
//! its position in that list.

use std::collections::BTreeSet;

use anyhow::Result;
use stratum_base::{Partition, progress};

use crate::collective::Replicas;
use crate::part::Part;

/// It is empty without relays.
#[derive(Default, Hash)]
pub(crate) struct RackMirrors {
    /// For each partition that has mates in another rack: the rows here that it is sent, which are none unless it relays.
    sent: Vec<Option<Vec<u32>>>,
    /// The place of each mirror here whose total passes through a relay, be it this one.
    places: Vec<u32>,
    pub lanes: Vec<Lane>,
}

/// One outsider's list.
#[derive(Hash)]
pub(crate) struct Lane {
    pub owner: Partition,
    pub rows: usize,
    /// For each of the rack's partitions, the places that are passed on to it.
    pub places: Vec<Vec<u32>>,
}

fn union<'a>(lists: impl Iterator<Item = &'a [u32]>) -> Vec<u32> {
    progress::bounded(|| BTreeSet::from_iter(lists.flatten().copied()).into_iter().collect())
}

impl RackMirrors {
    /// Mates tell their relays which vertices they mirror, and are told their places.
    pub fn agree(part: &Part, replicas: Replicas, owner_of: impl Fn(u32) -> Partition) -> Result<Self> {
        let (racks, me) = (&replicas.mesh.racks, part.me);
        let own = |owner| &part.mirrors[part.mirrors_of(owner)];
        let mut lists = replicas.tell_relays(|owner| own(owner).iter().copied())?;
        let (mut places, mut lanes) = (vec![0; part.mirrors.len()], Vec::new());
        for owner in racks.lanes(me) {
            let theirs = racks.mates(me).map(|mate| {
                let ids = &lists[mate as usize];
                let [start, end] =
                    [0, 1].map(|past| ids.partition_point(|&id| owner_of(id).0 < owner.0 + past));
                &ids[start..end]
            });
            let all = union(theirs.clone().chain([own(owner)]));
            let place = |id: &u32| all.partition_point(|other| other < id) as u32;
            places[part.mirrors_of(owner)].iter_mut().zip(own(owner)).for_each(|(to, id)| *to = place(id));
            let places = progress::bounded(|| theirs.map(|ids| ids.iter().map(place).collect()).collect());
            lanes.push(Lane { owner, rows: all.len(), places });
        }
        for (at, mate) in racks.mates(me).enumerate() {
            lists[mate as usize].clear();
            lists[mate as usize].extend(lanes.iter().flat_map(|lane| &lane.places[at]));
        }
        let (answers, _) = replicas.swap_lists(&Vec::from_iter(lists.iter().map(Vec::as_slice)))?;
        for relay in racks.mates(me).map(Partition) {
            let mirrors = racks.lanes(relay).flat_map(|owner| part.mirrors_of(owner));
            mirrors.zip(&answers[relay.index()]).for_each(|(mirror, &place)| places[mirror] = place);
        }
        let sent = replicas.partitions().map(|to| {
            let served = racks.mates(to).filter(|_| racks.relay(to, me) == to);
            (racks.mates(to).len() > 1 && !racks.are_mates(me, to))
                .then(|| union(served.map(|site| &part.mirrored[site as usize][..])))
        });
        Ok(Self { sent: sent.collect(), places, lanes })
    }
}

impl Part {
    /// The rows here whose totals a partition is sent.
    pub fn totals_for(&self, to: Partition) -> &[u32] {
        self.rack_mirrors.sent.get(to.index()).and_then(Option::as_ref).unwrap_or(&self.mirrored[to.index()])
    }

    /// The places of the mirrors here of an outsider's vertices. They rise.
    pub fn places_of(&self, owner: Partition) -> &[u32] {
        &self.rack_mirrors.places[self.mirrors_of(owner)]
    }
}
