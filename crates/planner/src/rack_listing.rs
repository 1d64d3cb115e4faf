//! Chooses mirrors for racks that relay.
//!
//! To the uplinks such a rack is one large partition, so the usual [search](Listing::search) first runs on whole racks.
//! A rack that holds a vertex then puts it where most of its neighbours are, and wherever else enough are.

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{Partition, TileId, progress};
use stratum_plan::Racks;

use crate::listing::{Listing, Mirror};
use crate::survey::{Lists, Survey, TILES_A_TASK};
use crate::tolls::Terms;

/// The share of a rack's room that is for each vertex's first mirror there.
const FIRST_SHARE: f64 = 0.8;

/// About so many of a partition's edges from one vertex take a sum of their own, if that is not mirrored there.
const LONE_SHARE: f64 = 0.65;

/// A rack's first mirror of a vertex saves rows on the uplink. Where room is short, it counts as so many more edges.
const FIRST_GAIN: f32 = 16.0;

impl Listing {
    pub fn for_racks(survey: &Survey, owners: &[Partition], racks: &Racks, terms: &Terms) -> Result<Self> {
        let members = || racks.each().map(|rack| rack.start as usize..rack.end as usize);
        let size = terms.room.len() as f64 / members().len() as f64;
        let of_racks = Terms {
            room: members()
                .map(|it| (FIRST_SHARE * terms.room[it].iter().sum::<u64>() as f64) as u64)
                .collect(),
            shares: members().map(|it| terms.shares[it].iter().sum::<f64>() / size).collect(),
            most_listed: (FIRST_SHARE * size * terms.most_listed as f64) as u64,
            may_move_tiles: false,
            ..*terms
        };
        let homes = Vec::from_iter(owners.iter().map(|&owner| Partition(racks.of(owner) as u32)));
        let held = Self::search(survey, &homes, &of_racks)?.listed(members().len()).by_vertex();

        let meta = survey.dataset.meta();
        let of_tile = |(lists, edges): &mut (Lists, Vec<f32>), tile: usize| {
            let (owner, mut mirrors) = (owners[tile], Vec::new());
            lists.read(survey.dataset, TileId(tile as u32))?;
            for (row, vertex) in meta.tile_range(TileId(tile as u32)).enumerate() {
                progress::note();
                let sites =
                    || lists.of(row).flatten().map(|&other| owners[meta.tile_of(other).index()].index());
                sites().for_each(|site| edges[site] += 1.0 / lists.stored().len() as f32);
                for rack in held.of(vertex).iter().chain([&homes[tile]]).map(|it| racks.members(it.index())) {
                    // On the relay, it takes one hop fewer.
                    let relay = racks.relay(Partition(rack.start), owner).0;
                    let merit = |&site: &u32| (edges[site as usize].to_bits(), !site.wrapping_sub(relay));
                    let first = rack.clone().max_by_key(merit).filter(|_| !rack.contains(&owner.0));
                    for site in rack.filter(|&site| site != owner.0) {
                        let gain = edges[site as usize] + if first == Some(site) { FIRST_GAIN } else { 0.0 };
                        if first == Some(site) || LONE_SHARE * f64::from(gain) > terms.price {
                            mirrors.push(Mirror { vertex, site, gain });
                        }
                    }
                }
                sites().for_each(|site| edges[site] = 0.0);
            }
            Ok(mirrors)
        };
        let tiles = (0..owners.len()).into_par_iter().with_max_len(TILES_A_TASK);
        let mirrors = tiles.map_init(|| (Lists::default(), vec![0.0; terms.room.len()]), of_tile);
        let mut listing = Self { mirrors: mirrors.collect::<Result<_>>()?, owners: owners.to_vec() };
        listing.trim(&vec![terms.most_listed; terms.room.len()]);
        Ok(listing)
    }
}
