//! Who holds which output, as the leader knows it.

use std::collections::{BTreeMap, HashMap};

use crate::disk::{is_within, split};
use crate::messages::{MemberId, Peer, Roster};

#[derive(Default)]
pub(crate) struct Catalog {
    /// By folder and task. Holders that have gone stay listed, and do not count.
    holders: HashMap<String, BTreeMap<u32, Vec<MemberId>>>,
    /// The folders that are of no more use, in the order in which they were removed.
    pub removals: Vec<String>,
}

impl Catalog {
    pub fn add(&mut self, name: &str, holder: MemberId) {
        let Some((folder, task)) = split(name) else { return };
        if self.holders.contains_key(folder) || !self.is_removed(folder) {
            let holders = self.holders.entry(folder.into()).or_default().entry(task).or_default();
            holders.extend((!holders.contains(&holder)).then_some(holder));
        }
    }

    pub fn forget(&mut self, name: &str, holder: MemberId) {
        let holders = split(name).and_then(|(folder, task)| self.holders.get_mut(folder)?.get_mut(&task));
        holders.into_iter().for_each(|all| all.retain(|&it| it != holder));
    }

    pub fn remove(&mut self, folder: &str) {
        self.holders.retain(|name, _| !is_within(name, folder));
        self.removals.push(folder.into());
    }

    pub fn is_removed(&self, name: &str) -> bool {
        self.removals.iter().any(|folder| is_within(name, folder))
    }

    pub fn locate(&self, folder: &str) -> Vec<(u32, Vec<MemberId>)> {
        self.holders.get(folder).into_iter().flatten().map(|(&task, all)| (task, all.clone())).collect()
    }

    /// The outputs that the loss of one more worker could take along, with those who have them. The first is to copy it.
    pub fn at_risk(&self, roster: &Roster) -> Vec<(String, Vec<Peer>)> {
        let mut found = Vec::new();
        for (folder, tasks) in &self.holders {
            for (task, holders) in tasks {
                let present = || holders.iter().filter_map(|&id| roster.find(id));
                if !are_enough(holders, roster) && present().next().is_some() {
                    let mut present = Vec::from_iter(present());
                    present.sort_by_key(|it| it.is_leaving);
                    found.push((format!("{folder}/{task}"), present));
                }
            }
        }
        found
    }
}

/// Whether an output with these holders outlives any one worker. The leader's copy does, as nothing goes on without the leader.
pub(crate) fn are_enough(holders: &[MemberId], roster: &Roster) -> bool {
    let staying = holders.iter().filter(|&&id| roster.find(id).is_some_and(|it| !it.is_leaving));
    roster.leader.is_some_and(|it| holders.contains(&it)) || staying.count() > 1
}

#[test]
fn an_output_is_at_risk_unless_the_leader_or_two_sound_workers_have_it() {
    let peer = |id| Peer { id: MemberId(id), ip: None, port: 0, is_leaving: id == 3 };
    let roster = Roster { version: 1, leader: Some(MemberId(0)), peers: [0, 1, 2, 3].map(peer).into() };
    let mut catalog = Catalog::default();
    for (task, holders) in [&[0][..], &[1, 2], &[3, 2], &[1, 9], &[8, 9]].into_iter().enumerate() {
        holders.iter().for_each(|&id| catalog.add(&format!("a/1/out/{task}"), MemberId(id)));
    }
    let expected = [("a/1/out/2".into(), vec![peer(2), peer(3)]), ("a/1/out/3".into(), vec![peer(1)])];
    assert_eq!(catalog.at_risk(&roster), expected);
    catalog.remove("a/1");
    catalog.add("a/1/out/7", MemberId(1));
    assert!(catalog.at_risk(&roster).is_empty() && !catalog.is_removed("a/10/out"));
}
