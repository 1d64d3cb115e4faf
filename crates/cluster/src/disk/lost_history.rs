//! An old line of the commit log that has rotted on every machine holds nobody up, and one that has not is restored.

use std::io;
use std::sync::Arc;

use stratum_base::timeouts::HEARTBEAT;
use stratum_protocol::agent::{DiskWork, Supply, Wanted, Work};
use stratum_protocol::monitor::{Monitor, Told};
use stratum_protocol::store::{Disk, Store};
use stratum_protocol::*;
use tempfile::TempDir;

use super::{Folder, store_at};

const RECORDS: u64 = 1000;
const ROTTEN: Epoch = 10;

/// A machine's store.
struct Site(Store<Folder>, #[expect(dead_code, reason = "dropping it removes the store")] TempDir);

impl Site {
    fn empty() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self(store_at(folder.path()), folder)
    }

    fn with_history(rotten: bool) -> Self {
        let next = |previous: Option<&Record>| {
            Record::after(
                previous,
                &stratum_protocol::Training { keep: Some(2), ..Default::default() },
                "w".into(),
                Vec::new(),
                Facts::default(),
            )
        };
        let records = std::iter::successors(Some(next(None)), |last| Some(next(Some(last))));
        let site = Self::empty();
        site.0.record(&records.take(RECORDS as usize).collect::<Vec<_>>()).unwrap();
        if rotten {
            let lines = String::from_utf8(site.0.0.read("ledger").unwrap()).unwrap();
            let lines = lines.replace(&format!("\"epoch\":{ROTTEN},"), "\"epoch\":11,");
            site.0.0.write("ledger", lines.as_bytes()).unwrap();
        }
        site
    }

    /// Runs an agent for 20 seconds beside `other`, and returns how many records it has then synced.
    fn run_beside(&self, other: &Site) -> u64 {
        let mut agent = Agent::new(Time::ZERO, "a".into(), 1, self.0.recover());
        agent.follow(Time::ZERO, spec());
        let run = Arc::new(RunState { generation: 1, placement: spec().machines, ..RunState::default() });
        let tasks = Tasks { recall: vec!["b".into()], ..Tasks::default() };
        let directive = Directive {
            to: Some(("a".into(), 1)),
            assignment: spec().id,
            run,
            tasks,
            known: RECORDS,
            ..Directive::default()
        };
        for now in (0..40).map(|beat| HEARTBEAT * beat) {
            agent.obey(now, directive.clone());
            for work in agent.decide(now) {
                match work {
                    Work::Disk(DiskWork::Pulse) => {}
                    Work::Disk(task) => agent.on_disk(now, task.run(&self.0, other)),
                    _ => {}
                }
            }
        }
        agent.heartbeat(Time::ZERO, RECORDS).stored.synced
    }
}

impl Supply for Site {
    fn ask(&self, _: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        wanted.read(&self.0)
    }

    fn weights_sha256(&self, _: &[String]) -> io::Result<String> {
        unreachable!("no epoch is fetched")
    }
}

fn spec() -> RunSpec {
    RunSpec {
        id: AssignmentId(1),
        copies: 2,
        stages: 1,
        slots: vec![Vec::new(); 2],
        machines: vec!["a".into(), "b".into()],
        ..RunSpec::default()
    }
}

#[test]
fn machines_keep_and_catch_up_with_the_records_after_a_line_that_all_have_lost() {
    let rotten = Site::with_history(true);
    assert_eq!(Site::with_history(true).run_beside(&rotten), RECORDS);
    assert_eq!(Site::empty().run_beside(&rotten), RECORDS);
}

#[test]
fn a_line_that_another_machine_has_is_restored() {
    let (rotten, sound) = (Site::with_history(true), Site::with_history(false));
    rotten.run_beside(&sound);
    assert!(rotten.0.0.read("ledger").unwrap() == sound.0.0.read("ledger").unwrap());
}

#[test]
fn the_submitter_passes_over_a_record_only_once_every_machine_lacks_it() {
    let (rotten, mut monitor) = (Site::with_history(true), Monitor::new(Time::ZERO, spec(), Told::default()));
    for machine in &spec().machines {
        let records = rotten.0.records_from(RECORDS - 1).unwrap();
        monitor.hear(Time::ZERO, machine, Heartbeat { records, ..Heartbeat::default() });
    }
    let next_after = ["a", "a", "b"].map(|machine| {
        monitor.recall(&machine.into(), 0, &rotten.0.records_from(0).unwrap());
        monitor.commit_log().next_epoch()
    });
    assert_eq!(next_after, [ROTTEN, ROTTEN, ROTTEN + 2]);
}

#[test]
fn a_record_that_every_log_has_lost_comes_back_from_beside_its_copy() {
    for epoch in [ROTTEN, RECORDS - 1] {
        let site = Site::with_history(false);
        site.0.keep_shard(epoch, b"weights", "w").unwrap();
        let (record, whole) =
            (site.0.records_from(epoch).unwrap().remove(0), site.0.0.read("ledger").unwrap());
        site.0.label(&record).unwrap();
        let lines = String::from_utf8(whole.clone()).unwrap();
        let rotten = lines.replace(&format!("\"epoch\":{epoch},"), "\"epoch\":1,");
        site.0.0.write("ledger", rotten.as_bytes()).unwrap();

        assert_eq!(site.0.survey(0).commit_log.get(epoch), Some(&record));
        site.run_beside(&Site::empty());
        assert!(site.0.0.read("ledger").unwrap() == whole);
    }
}
