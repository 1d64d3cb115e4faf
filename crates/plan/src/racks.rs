//! Which partitions share a rack, and which of them deals with each partition outside it.
//!
//! Where racks *relay*, each outsider has one *relay* in a rack. That adds up the rack's partial sums for the outsider's
//! vertices, and passes on what the outsider sends back. So a row crosses an uplink once for a rack, and not once for
//! each of its partitions. A relay numbers the outsiders that it serves: those are its *lanes*.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stratum_base::Partition;

/// The most outsiders that one relay serves.
pub const MOST_LANES: usize = 255;

/// Runs of partitions. The default has all in one rack.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Racks {
    /// Where each rack's partitions end.
    ends: Vec<u32>,
    relays: bool,
}

impl Racks {
    /// Racks of so many partitions each, which do not relay.
    pub fn new(sizes: impl IntoIterator<Item = u32>) -> Self {
        let mut ends = Vec::from_iter(sizes);
        (1..ends.len()).for_each(|rack| ends[rack] += ends[rack - 1]);
        if ends.len() > 1 { Self { ends, relays: false } } else { Self::default() }
    }

    /// The same with relays, unless none would have work, or one too much.
    pub fn relaying(&self) -> Option<Self> {
        Some(Self { relays: true, ..self.clone() }).filter(|it| (1..=MOST_LANES).contains(&it.most_lanes()))
    }

    /// Whether they relay.
    #[inline]
    pub fn relays(&self) -> bool {
        self.relays
    }

    /// Whether they are the same as some others, relays apart.
    pub fn has_members_of(&self, others: &Self) -> bool {
        self.ends == others.ends
    }

    /// Whether they are racks of a plan with so many partitions.
    pub fn is_well_formed(&self, partitions: u32) -> bool {
        self.each().all(|rack| !rack.is_empty())
            && self.ends.last().map_or(!self.relays, |&end| end == partitions)
            && self.most_lanes() <= MOST_LANES
    }

    /// Each rack's partitions, if there are several racks.
    pub fn each(&self) -> impl ExactSizeIterator<Item = Range<u32>> + Clone {
        (0..self.ends.len()).map(|rack| self.members(rack))
    }

    /// The number of a partition's rack.
    #[inline]
    pub fn of(&self, partition: Partition) -> usize {
        self.ends.partition_point(|&end| end <= partition.0)
    }

    /// The partitions of one of several racks.
    #[inline]
    pub fn members(&self, rack: usize) -> Range<u32> {
        rack.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[rack]
    }

    /// The partitions that relay for each other. Without relays, each is alone.
    #[inline]
    pub fn mates(&self, partition: Partition) -> Range<u32> {
        if self.relays { self.members(self.of(partition)) } else { partition.0..partition.0 + 1 }
    }

    /// Whether two partitions are [mates](Self::mates).
    #[inline]
    pub fn are_mates(&self, one: Partition, other: Partition) -> bool {
        self.mates(one).contains(&other.0)
    }

    /// The partition through which `site` deals with `owner`. That may be `site` itself.
    #[inline]
    pub fn relay(&self, site: Partition, owner: Partition) -> Partition {
        let (mates @ Range { start, end }, Partition(owner)) = (self.mates(site), owner);
        if end - start == 1 || mates.contains(&owner) {
            return site;
        }
        Partition(start + if owner < start { owner } else { owner - (end - start) } % (end - start))
    }

    /// The outsider in one of a relay's lanes, if it has so many.
    pub fn in_lane(&self, relay: Partition, lane: usize) -> Option<Partition> {
        let Range { start, end } = Some(self.mates(relay)).filter(|mates| mates.len() > 1)?;
        let outsider = relay.0 - start + lane as u32 * (end - start);
        let owner = if outsider < start { outsider } else { outsider + (end - start) };
        (owner < *self.ends.last()?).then_some(Partition(owner))
    }

    /// The outsiders in all of them.
    pub fn lanes(&self, relay: Partition) -> impl Iterator<Item = Partition> {
        (0..).map_while(move |lane| self.in_lane(relay, lane))
    }

    /// The most lanes that any relay has.
    pub fn most_lanes(&self) -> usize {
        self.each().map(|rack| self.lanes(Partition(rack.start)).count()).max().unwrap_or(0)
    }
}

#[test]
fn every_outsider_is_in_one_lane_of_its_relay() {
    let racks = Racks::new([3, 1, 2, 5]).relaying().unwrap();
    for (site, owner) in (0..121).map(|at| (Partition(at / 11), Partition(at % 11))) {
        let serves = |&mate: &Partition| racks.lanes(mate).any(|it| it == owner);
        let relays = Vec::from_iter(racks.mates(site).map(Partition).filter(serves));
        let is_direct = racks.of(site) == racks.of(owner) || site.0 == 3;
        assert_eq!(relays, Vec::from_iter((!is_direct).then(|| racks.relay(site, owner))));
        assert!(!is_direct || racks.relay(site, owner) == site);
    }
    assert_eq!(racks.most_lanes(), 5);
    assert_eq!(
        [Racks::new([4]), Racks::new([1, 1]), Racks::new([2, 600])].map(|it| it.relaying()),
        [None, None, None]
    );
}
