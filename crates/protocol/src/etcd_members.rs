//! Which hosts should run a member of the bundled etcd, and the next step toward that.
//!
//! The elected agent takes one step at a time through etcd's own API. A new member is always a learner first, so it
//! has caught up before it votes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_base::Rack;
use stratum_base::timeouts::REPLACE_AFTER;

use crate::{Machine, Time};

/// From this many hosts on, five run a member, and else three.
const HOSTS_FOR_FIVE: usize = 9;

/// A machine, or the submitter, that could run a member.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    /// Its name.
    pub name: Machine,
    /// Its rack, if it was told.
    pub rack: Option<Rack>,
    /// Where its member would listen for other members.
    pub peer_url: String,
    /// The submitter runs a member only where there are too few machines or racks, since a run should outlive it.
    pub is_submitter: bool,
    /// Whether it holds its lease now. One that has only just lost it gives its member up to a machine, and not
    /// yet to the submitter.
    pub is_live: bool,
}

/// A member, as etcd lists it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// etcd's id for it.
    pub id: String,
    /// Its host's name, once it has started.
    pub name: Option<Machine>,
    /// Where it listens for other members.
    pub peer_url: String,
    /// Where it listens for clients, once it has started.
    pub client_url: Option<String>,
    /// Whether it is still catching up, and has no vote.
    pub is_learner: bool,
}

/// A change of etcd's membership.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// Adds a learner with this peer URL.
    AddLearner(String),
    /// Gives the learner with this id a vote. etcd refuses until it has caught up.
    Promote(String),
    /// Removes the member with this id.
    Remove(String),
}

/// The hosts that should run a member, given the members that there are.
///
/// No rack gets most of them if that can be helped, for which the submitter counts as the third beside two. It also gives
/// the last machine its quorum. Machines with neighbouring names tend to be lost together too, so a new member goes far
/// from the others.
pub fn choose<'a>(hosts: &'a [Host], members: &[Member]) -> Vec<&'a Host> {
    let has_member = |host: &Host| members.iter().any(|member| member.peer_url == host.peer_url);
    let mut hosts: Vec<_> = hosts.iter().filter(|host| host.is_live || has_member(host)).collect();
    hosts.sort_by_key(|host| (host.is_submitter, host.name.as_str().len(), &host.name));
    let machines = || hosts.iter().filter(|host| host.is_live && !host.is_submitter);
    let racks = BTreeSet::from_iter(machines().filter_map(|host| host.rack)).len();
    let needs_submitter = racks == 2 || machines().count() == 1;
    let place = |host: &Host| (host.is_submitter, host.rack);
    // Two members would be no safer than one.
    let count = match hosts.len() {
        HOSTS_FOR_FIVE.. => 5,
        3.. => 3,
        _ => members.len().max(1),
    };
    let mut chosen = Vec::<usize>::new();
    let beside = |at: usize, chosen: &[usize]| {
        chosen.iter().filter(|&&it| place(hosts[it]) == place(hosts[at])).count()
    };
    for _ in 0..count {
        let rank = |&at: &usize| {
            let host = hosts[at];
            let nearness: usize = chosen.iter().map(|it| u32::MAX as usize / it.abs_diff(at).pow(2)).sum();
            // One that names no rack may stand in any.
            let crowding = beside(at, &chosen) + usize::from(racks > 1 && place(host) == (false, None));
            (host.is_submitter && !needs_submitter, !host.is_live, crowding, !has_member(host), nearness)
        };
        chosen.extend((0..hosts.len()).filter(|at| !chosen.contains(at)).min_by_key(rank));
    }
    // Three members on three racks outlive any rack, and five of which three share one do not.
    if chosen.len() == 5 && beside(chosen[2], &chosen[..3]) == 1 && beside(chosen[4], &chosen) == 3 {
        chosen.truncate(3);
    }
    chosen.into_iter().map(|at| hosts[at]).collect()
}

/// The next step, if the members are not those that [`choose`] wants.
///
/// A member that works stays until its successor votes, as does a leaver's that still `lingers`. One whose host is lost
/// goes first, if the others can do without it, since a learner cannot join while a member that is stuck gives it an old list.
pub fn next_change(hosts: &[Host], members: &[Member], lingers: impl Fn(&Member) -> bool) -> Option<Change> {
    let chosen = choose(hosts, members);
    let is_chosen = |member: &Member| chosen.iter().any(|host| host.peer_url == member.peer_url);
    if let Some(learner) = members.iter().find(|member| member.is_learner) {
        let change = if is_chosen(learner) { Change::Promote } else { Change::Remove };
        return Some(change(learner.id.clone()));
    }
    let newcomer = chosen.iter().find(|host| members.iter().all(|member| member.peer_url != host.peer_url));
    let is_live = |member: &Member| hosts.iter().any(|host| host.is_live && host.peer_url == member.peer_url);
    let surplus = members.iter().filter(|member| !is_chosen(member));
    let surplus =
        surplus.map(|member| (member, is_live(member) || lingers(member))).min_by_key(|&(_, works)| works);
    let can_spare_one =
        members.len() >= 3 && 2 * members.iter().filter(|member| is_live(member)).count() > members.len();
    match (surplus, newcomer) {
        (Some((member, false)), Some(_)) if can_spare_one => Some(Change::Remove(member.id.clone())),
        (Some((member, _)), _) if members.len() > chosen.len().max(3) => {
            Some(Change::Remove(member.id.clone()))
        }
        (_, host) => host.map(|host| Change::AddLearner(host.peer_url.clone())),
    }
}

/// The member to remove, if those that stay would have no quorum without the `leavers`, and no host can take a vote over.
///
/// One that no longer `lingers` goes first, as the others' votes are needed for that. Its lease may say that it is still leaving.
pub fn shrinking(
    hosts: &[Host],
    members: &[Member],
    leavers: &[&Machine],
    lingers: impl Fn(&Member) -> bool,
) -> Option<Change> {
    let host = |member: &Member| hosts.iter().find(|host| host.is_live && host.peer_url == member.peer_url);
    let leaves = |member: &&Member| member.name.as_ref().is_some_and(|name| leavers.contains(&name));
    let (staying, going): (Vec<_>, Vec<_>) = members.iter().partition(|member| host(member).is_some());
    let is_due = 2 * staying.len() <= members.len()
        && going.iter().any(leaves)
        && staying.into_iter().filter_map(host).any(|host| !host.is_submitter);
    going
        .into_iter()
        .filter(|_| is_due)
        .min_by_key(|it| lingers(it))
        .map(|member| Change::Remove(member.id.clone()))
}

/// Whether the members that stay are a quorum by their hosts' leases, which outlive them, and too few of them answer.
pub fn counts_on_the_silent(hosts: &[Host], members: &[Member], answers: impl Fn(&Member) -> bool) -> bool {
    let stays = |member: &&Member| hosts.iter().any(|host| host.is_live && host.peer_url == member.peer_url);
    let (staying, quorum) = (|| members.iter().filter(stays), members.len() / 2 + 1);
    staying().count() >= quorum && staying().filter(|it| answers(it)).take(quorum).count() < quorum
}

/// Remembers the hosts on which a new member has not caught up in time, so that others are tried.
#[derive(Debug, Default)]
pub struct Learners {
    /// The present learner's peer URL, and when a learner was first and last seen there. One that fails is added again.
    present: Option<(String, Time, Time)>,
    /// How often each has failed, and until when it is passed over.
    failed: BTreeMap<String, (u32, Time)>,
}

impl Learners {
    /// Takes those that are passed over now out of `hosts`. Each try is given longer, and so is the rest after it.
    pub fn pass_over(&mut self, now: Time, members: &[Member], hosts: &mut Vec<Host>) {
        if let Some(Member { peer_url, .. }) = members.iter().find(|member| member.is_learner) {
            self.present.take_if(|(url, _, last)| url != peer_url || now > *last + REPLACE_AFTER);
            let (_, first, last) = self.present.get_or_insert((peer_url.clone(), now, now));
            let tries = 1 + self.failed.get(peer_url).map_or(0, |&(count, _)| count);
            *last = now;
            if now >= *first + tries * REPLACE_AFTER {
                self.failed.insert(peer_url.clone(), (tries, now + 10 * tries * REPLACE_AFTER));
                self.present = None;
            }
        }
        let votes = |host: &Host| members.iter().any(|it| !it.is_learner && it.peer_url == host.peer_url);
        hosts.retain(|host| {
            votes(host) || self.failed.get(&host.peer_url).is_none_or(|&(_, until)| now >= until)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(name: &str) -> Host {
        Host {
            name: name.into(),
            rack: name.split_once('.').and_then(|(rack, _)| rack.parse().ok()),
            peer_url: name.into(),
            is_submitter: name == "submitter",
            is_live: !name.starts_with("leaver"),
        }
    }

    fn member(id: &str, is_learner: bool) -> Member {
        Member { id: id.into(), name: Some(id.into()), peer_url: id.into(), client_url: None, is_learner }
    }

    /// The changes that lead from `members` to rest.
    fn changes(hosts: &[&str], members: &[&str]) -> Vec<String> {
        let hosts: Vec<_> = hosts.iter().copied().map(host).collect();
        let leavers = Vec::from_iter(hosts.iter().filter(|it| !it.is_live).map(|it| &it.name));
        let mut members: Vec<_> = members.iter().map(|id| member(id, false)).collect();
        let step = || {
            let lingers = |it: &Member| it.id.starts_with("leaver") && it.id != "leaver-gone";
            let change = next_change(&hosts, &members, lingers)
                .or_else(|| shrinking(&hosts, &members, &leavers, lingers))?;
            match &change {
                Change::AddLearner(url) => members.push(member(url, true)),
                Change::Promote(_) => members.iter_mut().for_each(|member| member.is_learner = false),
                Change::Remove(id) => members.retain(|member| member.id != *id),
            }
            Some(format!("{change:?}").replace('"', ""))
        };
        std::iter::from_fn(step).collect()
    }

    #[test]
    fn a_lost_member_goes_only_if_it_has_a_successor() {
        let steps = changes(&["a", "b", "d", "submitter"], &["a", "b", "c"]);
        assert_eq!(steps, ["Remove(c)", "AddLearner(d)", "Promote(d)"]);
        assert!(changes(&["a", "b"], &["a", "b", "c"]).is_empty());
    }

    #[test]
    fn those_that_stay_keep_a_quorum_though_nobody_can_take_the_leavers_votes() {
        let three = ["leaver1", "leaver2", "c"];
        assert_eq!(changes(&three, &three), ["Remove(leaver1)", "Remove(leaver2)"]);
        assert_eq!(changes(&three[1..], &["leaver2", "c", "lost"]), ["Remove(lost)", "Remove(leaver2)"]);
        let one_has_left = ["leaver1", "leaver-gone", "c"];
        assert_eq!(changes(&one_has_left, &one_has_left), ["Remove(leaver-gone)", "Remove(leaver1)"]);
        for members in [["leaver1", "b", "c"], ["leaver1", "leaver2", "submitter"]] {
            assert!(changes(&members, &members).is_empty());
        }
    }

    #[test]
    fn a_leaver_does_not_count_on_a_member_that_has_only_its_lease_left() {
        let waits = |names: &str| {
            let hosts = Vec::from_iter(names.split(' ').map(host));
            let members = Vec::from_iter(names.split(' ').map(|it| member(it, false)));
            counts_on_the_silent(&hosts, &members, |it| it.id != "dead")
        };
        assert!(waits("leaver b dead"));
        assert_eq!(["leaver b c", "leaver b c d dead", "leaver1 leaver2 dead"].map(waits), [false; 3]);
    }

    /// Two members outlive the loss of neither.
    #[test]
    fn a_leaver_votes_until_its_successor_does() {
        assert_eq!(
            changes(&["leaver1", "leaver2", "c", "submitter"], &["leaver1", "leaver2", "c"]),
            ["AddLearner(submitter)", "Promote(submitter)", "Remove(leaver2)"]
        );
        let with_a_spare = |leaver| changes(&[leaver, "b", "c", "d"], &[leaver, "b", "c"]);
        assert_eq!(with_a_spare("leaver1"), ["AddLearner(d)", "Promote(d)", "Remove(leaver1)"]);
        assert_eq!(with_a_spare("leaver-gone"), ["Remove(leaver-gone)", "AddLearner(d)", "Promote(d)"]);
    }

    /// A known issue. The submitter takes a leaver's vote, and one that is killed cannot give it back.
    #[test]
    #[should_panic(expected = "it needs the submitter")]
    fn the_last_machine_has_a_quorum_once_the_submitter_has_been_killed() {
        let steps = changes(&["leaver1", "leaver2", "c", "submitter"], &["leaver1", "leaver2", "c"]);
        assert_eq!(steps, ["Remove(leaver1)", "Remove(leaver2)"], "it needs the submitter");
    }

    /// A known issue. The last machine must be a quorum by itself, and two quorums must share a member.
    #[test]
    #[should_panic(expected = "have no quorum")]
    fn two_of_three_machines_that_were_shut_down_in_turn_have_a_quorum_without_the_last() {
        let three = ["leaver1", "leaver-gone", "c"];
        assert!(changes(&three, &three).is_empty(), "the first two have no quorum");
    }

    #[test]
    fn a_host_whose_member_never_catches_up_gives_way_to_another() {
        let (mut learners, mut members) = (Learners::default(), vec![member("b", false), member("c", false)]);
        for second in 0..2 * REPLACE_AFTER.as_secs() {
            let mut hosts = ["b", "c", "d", "f"].map(host).to_vec();
            learners.pass_over(Time::from_secs(second), &members, &mut hosts);
            match next_change(&hosts, &members, |_| false) {
                Some(Change::AddLearner(url)) => members.push(member(&url, true)),
                Some(Change::Promote(id)) if id != "f" => members[2].is_learner = false,
                // A member that cannot start removes itself.
                Some(_) => drop(members.pop()),
                None => assert!(second > REPLACE_AFTER.as_secs()),
            }
        }
        assert_eq!(members[2], member("d", false));
    }

    /// The founders among `hosts`, each of which is a name or `rack.name`.
    fn founders(hosts: &str) -> String {
        let steps = changes(&Vec::from_iter(hosts.split(' ')), &[]);
        let names = steps.iter().filter_map(|it| it.strip_prefix("Promote(")?.strip_suffix(')'));
        Vec::from_iter(BTreeSet::from_iter(names)).join(" ")
    }

    #[test]
    fn no_rack_has_most_members() {
        assert_eq!(founders("a.1 a.2 a.3 a.4 b.1 c.1 submitter"), "a.1 b.1 c.1");
        assert_eq!(founders("a.1 a.2 a.3 a.4 a.5 a.6 b.1 b.2 c.1"), "a.1 a.4 b.1 b.2 c.1");
        assert_eq!(founders("a.1 a.2 a.3 a.4 a.5 a.6 a.7 b.1 c.1"), "a.1 b.1 c.1");
        assert_eq!(founders("a.1 a.2 b.1 b.2 submitter"), "a.1 b.1 submitter");
        assert_eq!(founders("a.1 b.1 x submitter"), "a.1 b.1 submitter");
        assert_eq!(founders("a.1 a.2 a.3 a.4 a.5 submitter"), "a.1 a.3 a.5");
    }

    #[test]
    fn with_no_racks_the_members_have_distant_names_and_then_stay() {
        assert_eq!(founders("m10 m11 m12 m8 m9"), "m10 m12 m8");
        assert!(changes(&["a", "b", "c", "d", "e"], &["a", "b", "c"]).is_empty());
    }

    #[test]
    fn a_member_moves_to_a_new_rack_before_it_leaves_a_crowded_one() {
        let steps = changes(&["a.1", "a.2", "b.1", "c.1"], &["a.1", "a.2", "b.1"]);
        assert_eq!(steps, ["AddLearner(c.1)", "Promote(c.1)", "Remove(a.2)"]);
    }

    #[test]
    fn the_submitter_is_the_third_only_while_there_is_no_other() {
        assert_eq!(
            changes(&["a", "b", "submitter"], &["a", "b"]),
            ["AddLearner(submitter)", "Promote(submitter)"]
        );
        assert_eq!(changes(&["a", "b", "c", "submitter"], &["a", "b", "submitter"])[2], "Remove(submitter)");
        assert!(changes(&["a", "submitter"], &["a"]).is_empty());
    }
}
