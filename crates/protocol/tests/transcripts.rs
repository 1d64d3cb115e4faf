//! The protocol's main exchanges, message by message. Two machines, `a` and `b`, have one replica each.

mod common;

use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::agent::{DiskEvent, DiskWork, Work};
use stratum_protocol::coordinator::{Answer, Request};
use stratum_protocol::narrator::{Narrator, Told};
use stratum_protocol::store::{Checksum, Contents};
use stratum_protocol::*;

use self::common::{NOW, order};

/// A coordinator, and the reports that it was last given.
struct Scene {
    coordinator: Coordinator,
    reports: [Report; 2],
}

impl Scene {
    /// Both machines hold epoch 0, and their nodes have just been started from it.
    fn running() -> Self {
        let initial = Record::after(None, &Default::default(), "w0".into(), Vec::new(), Facts::default());
        let report =
            Report { order: order().id, copies: [0].into(), known: 1, synced: 1, ..Report::default() };
        let mut scene = Self {
            coordinator: Coordinator::new(NOW, "a".into(), order(), 0),
            reports: [report.clone(), report],
        };
        let Some(Request::Claim(generation)) = scene.both(|_, _| {}) else { panic!("no claim") };
        scene.coordinator.answer(NOW, Answer::Claimed(vec![initial]));
        scene.both(|node, report| {
            report.promise = Promise { generation, lineup: order().first_lineup() };
            report.crew = Crew::Ready { base: 0, addresses: vec![(node, ([127, 0, 0, 1], 1).into())] };
        });
        assert_eq!(scene.standing().phase, Phase::Running { base: 0, released: 0 });
        scene
    }

    fn one(&mut self, slot: usize, change: impl Fn(&mut Report)) -> Option<Request> {
        change(&mut self.reports[slot]);
        self.coordinator.hear(NOW, &order().machines[slot], self.reports[slot].clone());
        self.coordinator.decide(NOW)
    }

    fn both(&mut self, change: impl Fn(NodeId, &mut Report)) -> Option<Request> {
        let first = self.one(0, |report| change(NodeId(0), report));
        self.one(1, |report| change(NodeId(1), report)).or(first)
    }

    fn standing(&self) -> Standing {
        self.coordinator.directive(&"a".into()).standing
    }

    fn fetches(&self) -> usize {
        order().machines.iter().map(|machine| self.coordinator.directive(machine).chores.fetch.len()).sum()
    }
}

fn vouches(node: u32, digest: u64) -> impl Fn(&mut Report) {
    let shard = (node == 0).then(|| Checksum::of(b"shard"));
    move |report| {
        report.vouches = vec![Vouch { node: NodeId(node), epoch: 1, digest, shard, facts: Facts::default() }]
    }
}

fn holds_a_copy(report: &mut Report) {
    report.copies.insert(1);
    report.unrecorded.insert(1, "w1".into());
}

fn holds_the_record(report: &mut Report) {
    (report.known, report.synced, report.unrecorded) = (2, 2, Default::default());
}

#[test]
fn an_epoch_is_vouched_for_then_copied_then_committed_then_recorded_and_only_then_saved() {
    let mut scene = Scene::running();
    scene.one(0, vouches(0, 7));
    assert_eq!(scene.fetches(), 0, "one node has not finished");
    scene.one(1, vouches(1, 7));
    assert_eq!(scene.fetches(), 2);

    assert_eq!(scene.one(0, holds_a_copy), None, "one copy is not enough");
    assert!(matches!(scene.one(1, holds_a_copy), Some(Request::Commit(..))));
    scene.coordinator.answer(NOW, Answer::Committed);

    scene.one(0, holds_the_record);
    assert_eq!(scene.standing().saved, Some(0), "the record would not outlive etcd and one disk");
    scene.one(1, holds_the_record);
    assert_eq!(scene.standing().saved, Some(1));
}

#[test]
fn a_disk_that_fills_between_its_copy_and_the_record_has_another_machine_stand_in() {
    let mut scene = Scene::running();
    let spare = Report { copies: [].into(), ..scene.reports[0].clone() };
    scene.coordinator.hear(NOW, &"c".into(), spare);
    scene.both(|node, report| vouches(node.0, 7)(report));
    scene.both(|_, report| holds_a_copy(report));
    scene.coordinator.answer(NOW, Answer::Committed);
    scene.one(0, holds_the_record);
    let Some(Request::Claim(_)) = scene.one(1, |report| report.disk_trouble = Some("full".into())) else {
        panic!("no claim")
    };
    scene.coordinator.answer(NOW, Answer::Claimed(Vec::new()));
    scene.coordinator.decide(NOW);
    let fetch = scene.coordinator.directive(&"c".into()).chores.fetch;
    assert_eq!(fetch.iter().map(|(epoch, _)| *epoch).collect::<Vec<_>>(), [1]);
}

#[test]
fn a_spare_that_has_left_is_not_blamed_for_a_disk_that_fills() {
    let mut scene = Scene::running();
    scene.coordinator.hear(NOW, &"c".into(), scene.reports[0].clone());
    scene.coordinator.lose(NOW, &"c".into());
    scene.one(1, |report| report.disk_trouble = Some("full".into()));
    let blame = scene.standing().stall.map(|stall| (stall.cause, stall.machines));
    assert_eq!(blame, Some((Cause::Disk, vec!["b".into()])));
    scene.one(1, |report| report.disk_trouble = None);
    assert_eq!(scene.standing().stall.map(|stall| (stall.cause, stall.machines)), blame);
}

#[test]
fn nothing_is_committed_once_a_machine_is_unreachable() {
    let mut scene = Scene::running();
    scene.both(|node, report| vouches(node.0, 7)(report));
    scene.one(1, holds_a_copy);
    scene.coordinator.lose(NOW, &"b".into());

    assert_eq!(scene.one(0, holds_a_copy), None);
    assert_eq!(scene.standing().stall.map(|stall| stall.unreachable), Some(vec![NodeId(1)]));
}

#[test]
fn replicas_that_differ_end_the_generation_before_anything_is_copied() {
    let mut scene = Scene::running();
    scene.one(0, vouches(0, 7));
    scene.one(1, vouches(1, 8));
    assert_eq!(scene.fetches(), 0);
    assert_eq!(scene.standing().stall.map(|stall| stall.cause), Some(Cause::Corrupt));
}

/// The lineups that follow one another in five minutes, if node 0 meets `fault` whenever `bad` has a slot.
fn lineups_despite(bad: &str, fault: &Stall) -> Vec<Vec<Machine>> {
    let mut coordinator = Coordinator::new(NOW, "a".into(), order(), 0);
    let initial = Record::after(None, &Default::default(), "w0".into(), Vec::new(), Facts::default());
    let mut lineups = Vec::new();
    for now in (0..600).map(|beat| HEARTBEAT * beat) {
        for machine in ["a", "b", "c"].map(Machine::from) {
            let Standing { promise, phase, .. } = coordinator.directive(&machine).standing;
            let nodes = order().nodes_on(&promise.lineup, &machine).to_vec();
            let fails =
                matches!(phase, Phase::Running { .. }) && promise.lineup.machines.contains(&bad.into());
            let fault = Stall { machines: vec![machine.clone()], ..fault.clone() };
            let report = Report {
                order: order().id,
                crew: Crew::Ready {
                    base: 0,
                    addresses: nodes.iter().map(|&node| (node, ([127, 0, 0, 1], 1).into())).collect(),
                },
                faults: Vec::from_iter((fails && nodes == [NodeId(0)]).then_some(fault)),
                copies: [0].into(),
                known: 1,
                synced: 1,
                promise,
                promise_is_synced: true,
                ..Report::default()
            };
            coordinator.hear(now, &machine, report);
        }
        if let Some(Request::Claim(_)) = coordinator.decide(now) {
            coordinator.answer(now, Answer::Claimed(vec![initial.clone()]));
        }
        lineups.push(coordinator.directive(&"a".into()).standing.promise.lineup.machines);
    }
    lineups.dedup();
    lineups
}

#[test]
fn a_machine_whose_nodes_are_firewalled_gives_way_to_a_spare_even_after_a_wrong_guess() {
    let lineup = |names: [&str; 2]| names.map(Machine::from).to_vec();
    let cut = Stall::new(Cause::Link, "cut").naming([NodeId(1)]);
    assert_eq!(lineups_despite("b", &cut), [["a", "b"], ["a", "c"]].map(lineup));
    assert_eq!(lineups_despite("a", &cut), [["a", "b"], ["a", "c"], ["b", "c"]].map(lineup));
}

#[test]
fn a_machine_whose_disk_takes_the_probe_but_never_an_epoch_gives_way_to_a_spare() {
    let full = Stall::new(Cause::Disk, "full").naming([NodeId(0)]);
    assert_eq!(lineups_despite("a", &full), [["a", "b"], ["c", "b"]].map(|names| names.map(Machine::from)));
}

#[test]
fn a_run_that_is_stopped_is_not_over_until_the_last_record_is_known() {
    let rest = Order { goal: Goal::Rest, ..order() };
    let mut narrator = Narrator::new(NOW, rest.clone(), Told::default());
    let standing = Standing { phase: Phase::Finished, saved: Some(0), ..Standing::default() };
    narrator.hear(NOW, &"a".into(), View { order: rest.id, standing: Some(standing), ..View::default() });
    assert!(!narrator.is_finished());
    narrator.recall(
        &"a".into(),
        0,
        &[Record::after(None, &Default::default(), "w0".into(), Vec::new(), Facts::default())],
    );
    assert!(narrator.is_finished());
    assert_eq!(narrator.succeed(NOW, rest, Told::default()).ledger().next_epoch(), 1);
}

/// When an agent whose pulse never ends first says that its disk hangs, if the disk writes until `moves_for`.
fn hang_is_reported_at(moves_for: Time) -> Option<Time> {
    let mut agent = Agent::new(NOW, "a".into(), Contents::default());
    (0..200).map(|tick| HEARTBEAT * tick).find(|&now| {
        agent.on_odometer(now, now < moves_for);
        agent.decide(now);
        agent.report(now).disk_trouble.is_some()
    })
}

#[test]
fn a_disk_that_stands_still_is_reported_within_ten_seconds_and_one_that_moves_is_waited_for() {
    let seconds = Duration::from_secs;
    for moves_for in [0, 15].map(seconds) {
        let reported = hang_is_reported_at(moves_for).expect("it is reported");
        assert!((moves_for + SILENCE..moves_for + seconds(9)).contains(&reported), "{reported:?}");
    }
    assert!(hang_is_reported_at(Time::MAX) >= Some(seconds(30)));
}

#[test]
fn what_a_disk_wrote_before_a_pause_is_no_sign_that_it_still_moves() {
    let mut agent = Agent::new(NOW, "a".into(), Contents::default());
    let mut signs_at = |now| {
        agent.decide(now);
        agent.on_odometer(now, true);
        agent.view(now, 0, EtcdHealth::default()).disk_signs
    };
    // However long a pause is, the agent's clock counts a second of it.
    assert_eq!([1, 2, 4, 5].map(|beats| signs_at(HEARTBEAT * beats)), [0, 1, 1, 2]);
}

#[test]
fn an_agent_remembers_only_recent_and_kept_records_and_forgets_none_before_it_is_synced() {
    let mut agent = Agent::new(NOW, "a".into(), Contents { ledger_intact: true, ..Contents::default() });
    agent.follow(NOW, Order { recent_records: 2, ..order() });
    let next = |previous: Option<&Record>| {
        let val_loss = previous.map(|previous| previous.epoch.abs_diff(4) as f64);
        let facts = Facts { scores: Scores { val_loss, ..Scores::default() }, ..Facts::default() };
        Record::after(
            previous,
            &stratum_protocol::Training { keep: Some(1), ..Default::default() },
            String::new(),
            Vec::new(),
            facts,
        )
    };
    let records = std::iter::successors(Some(next(None)), |last| Some(next(Some(last)))).take(100).collect();
    let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
    let standing = Standing { promise, saved: Some(99), ..Standing::default() };
    agent.obey(NOW, Directive { standing, records, ..Directive::default() });
    let Work::Disk(write) = agent.decide(NOW).remove(0) else { panic!("no write") };
    assert_eq!(agent.ledger().since(0).len(), 100);

    agent.on_disk(NOW, DiskEvent::Done(write));
    agent.decide(NOW);
    assert_eq!(agent.ledger().since(0).iter().map(|record| record.epoch).collect::<Vec<_>>(), [0, 5, 98, 99]);
}

#[test]
fn an_agent_that_restarts_still_ignores_a_zombie_coordinator() {
    let promise = |generation| Promise { generation: Ballot(generation), lineup: order().first_lineup() };
    let on_disk = Contents { promise: promise(5), copies: [(3, "w3".into())].into(), ..Contents::default() };
    let mut agent = Agent::new(NOW, "a".into(), on_disk);
    agent.follow(NOW, order());
    let mut discards_for = |generation| {
        let standing = Standing { promise: promise(generation), ..Standing::default() };
        agent.obey(
            NOW,
            Directive {
                standing,
                chores: Chores { discard: vec![3], ..Chores::default() },
                ..Directive::default()
            },
        );
        agent.decide(NOW).contains(&Work::Disk(DiskWork::Discard(3)))
    };
    assert!(!discards_for(4));
    assert!(discards_for(5));
}

#[test]
fn a_fetch_that_fails_is_a_fault_only_if_it_is_still_wanted() {
    for is_still_wanted in [false, true] {
        let mut agent = Agent::new(NOW, "a".into(), Contents::default());
        agent.follow(NOW, order());
        let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
        let source = Source::Outboxes(vec![("b".into(), Checksum::of(b"shard"))]);
        let idle =
            Directive { standing: Standing { promise, ..Standing::default() }, ..Directive::default() };
        let chores = Chores { fetch: vec![(1, source.clone())], ..Chores::default() };
        let asking = Directive { chores, ..idle.clone() };
        agent.obey(NOW, asking.clone());
        let fetch = DiskWork::Fetch(1, source, Ballot(1));
        assert!(agent.decide(NOW).contains(&Work::Disk(fetch.clone())));

        agent.on_disk(NOW, DiskEvent::Unavailable(fetch, "No such file".into()));
        agent.decide(2 * HEARTBEAT);
        agent.obey(2 * HEARTBEAT, if is_still_wanted { asking } else { idle });
        agent.decide(2 * HEARTBEAT);
        let faults = agent.report(2 * HEARTBEAT).faults;
        assert_eq!(faults.iter().any(|fault| fault.reason.contains("could not be copied")), is_still_wanted);
    }
}
