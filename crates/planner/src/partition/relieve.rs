//! Takes tiles from the partitions that are to shrink, and moves no others.

use stratum_base::{Partition, progress};

use super::{ROWS, TileGraph};

/// `owners`, changed so that each partition has about its `share` of the rows that it has now, and none more than its `room`.
pub(super) fn relieve(
    graph: &TileGraph,
    owners: &[Partition],
    shares: &[f64],
    room: &[f64],
) -> Vec<Partition> {
    let (mut owners, size) = (owners.to_vec(), |member: usize| graph.loads[member][ROWS]);
    let had = graph.loads_by_owner(owners.iter().map(|it| it.0), shares.len() as u32);
    let (mut rows, times) =
        (Vec::from_iter(had.iter().map(|it| it[ROWS])), |at: usize, factor: f64| factor * had[at][ROWS]);
    let mut givers = Vec::from_iter((0..shares.len()).filter(|&at| shares[at] < 1.0));
    givers.sort_by(|&a, &b| shares[a].total_cmp(&shares[b]));
    let mut takers = Vec::from_iter((0..shares.len()).filter(|&at| shares[at] > 1.0));
    for giver in givers {
        let mut members = Vec::from_iter((0..owners.len()).filter(|&it| owners[it].index() == giver));
        let has_enough = |rows: &[f64], members: &[usize]| {
            members.first().is_none_or(|&it| {
                shares[giver] > 0.0 && rows[giver] - size(it) / 2.0 < times(giver, shares[giver])
            })
        };
        while !has_enough(&rows, &members) {
            let fullness = |at: &usize| rows[takers[*at]] / times(takers[*at], shares[takers[*at]]);
            let Some(emptiest) = (0..takers.len()).min_by(|a, b| fullness(a).total_cmp(&fullness(b))) else {
                break;
            };
            let (taker, before) = (takers[emptiest], members.len());
            // For each member, its ties to the taker less those to the giver.
            let mut gains = vec![0.0f32; owners.len()];
            for &member in &members {
                let pull = |&(other, strength): &(u32, f32)| {
                    let owner = owners[other as usize].index();
                    strength * (f32::from(owner == taker) - f32::from(owner == giver))
                };
                gains[member] = graph.ties[member].iter().map(pull).sum();
            }
            while !has_enough(&rows, &members) {
                progress::note();
                let best =
                    (0..members.len()).max_by(|&a, &b| gains[members[a]].total_cmp(&gains[members[b]]));
                let (at, member) = best.map(|at| (at, members[at])).expect("it has more than enough");
                let is_full =
                    members.len() < before && rows[taker] + size(member) / 2.0 > times(taker, shares[taker]);
                if is_full || rows[taker] + size(member) > times(taker, room[taker]) {
                    break;
                }
                members.swap_remove(at);
                (rows[giver], rows[taker]) = (rows[giver] - size(member), rows[taker] + size(member));
                owners[member] = Partition(taker as u32);
                graph.ties[member]
                    .iter()
                    .for_each(|&(other, strength)| gains[other as usize] += 2.0 * strength);
            }
            if members.len() == before {
                takers.swap_remove(emptiest);
            }
        }
    }
    owners
}

#[cfg(test)]
mod tests {
    use super::super::tests::scattered_cliques;
    use super::*;

    #[test]
    fn only_the_tiles_that_must_move_do_and_communities_stay_whole() {
        let (graph, owners) =
            (scattered_cliques(40), Vec::from_iter((0..400).map(|tile| Partition(tile % 5))));
        let moved = relieve(&graph, &owners, &[0.5, 1.125, 1.125, 1.125, 1.125], &[1.25; 5]);
        let from =
            Vec::from_iter(owners.iter().zip(&moved).filter(|(was, is)| was != is).map(|(was, _)| was.0));
        assert_eq!(from, [0; 40]);
        assert!((0..400).all(|tile| moved[tile] == moved[tile % 40]));
    }

    #[test]
    fn a_partition_gives_up_all_its_tiles_only_if_the_others_have_the_room() {
        let (graph, owners) =
            (scattered_cliques(40), Vec::from_iter((0..400).map(|tile| Partition(tile % 5))));
        for (room, left) in [(1.25, 0), (1.2, 16)] {
            let moved = relieve(&graph, &owners, &[0.0, 1.25, 1.25, 1.25, 1.25], &[room; 5]);
            assert_eq!(moved.iter().filter(|it| it.0 == 0).count(), left);
        }
    }
}
