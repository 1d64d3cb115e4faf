//! Messages and work stay bounded, however many machines and epochs a run has.

use std::sync::Arc;

use stratum_base::ThirdHolders;
use stratum_base::timeouts::SILENCE;
use stratum_protocol::agent::{DiskWork, Work};
use stratum_protocol::coordinator::{Answer, Commit};
use stratum_protocol::store::Contents;
use stratum_protocol::{
    Agent, AssignmentId, CommitLog, Coordinator, Directive, Heartbeat, Machine, Record, RunSpec, Tasks, Time,
};

const EPOCHS: u64 = 600;

fn spec(machines: usize) -> RunSpec {
    let machines = (0..machines).map(|at| Machine::from(&*format!("m{at}"))).collect();
    RunSpec { id: AssignmentId(1), copies: 2, machines, ..RunSpec::default() }
}

/// One that has every record, and a copy of so many epochs.
fn agent(spec: &RunSpec, name: &Machine, copies: u64) -> Agent {
    let mut commit_log = CommitLog::default();
    for _ in 0..EPOCHS.max(copies) {
        let (training, facts) = Default::default();
        commit_log.extend(&[Record::after(commit_log.since(0), &training, "w".into(), Vec::new(), facts)]);
    }
    let copies = (0..copies).map(|epoch| (epoch, "w".into())).collect();
    let contents = Contents { commit_log, commit_log_intact: true, copies, ..Contents::default() };
    let mut agent = Agent::new(Time::ZERO, name.clone(), 1, contents);
    agent.follow(Time::ZERO, spec.clone());
    agent
}

/// One that has its first generation.
fn coordinator(spec: &RunSpec) -> Coordinator {
    let mut coordinator = Coordinator::new(Time::ZERO, "m0".into(), 1, spec.clone());
    for answer in [Answer::Loaded(None, Commit::default()), Answer::Done] {
        coordinator.decide(Time::ZERO);
        coordinator.answer(Time::ZERO, answer);
    }
    coordinator.decide(Time::ZERO);
    coordinator
}

#[test]
fn a_new_listener_gets_the_records_a_few_times_and_not_from_every_machine() {
    let (spec, now) = (spec(128), Time::ZERO);
    let mut agents = Vec::from_iter(spec.machines.iter().map(|name| (name, agent(&spec, name, 0))));
    assert!(agents.iter().map(|(_, it)| it.heartbeat(now, 0).records.len()).sum::<usize>() <= 512);

    let (mut coordinator, mut sent) = (coordinator(&spec), 0);
    for _ in 0..4 {
        for (name, agent) in &agents {
            let heartbeat = agent.heartbeat_for_coordinator(now);
            sent += heartbeat.records.len() as u64;
            coordinator.hear(now, name, heartbeat);
        }
        for (name, directive) in coordinator.directives() {
            agents.iter_mut().find(|(it, _)| *it == name).unwrap().1.obey(now, directive);
        }
    }
    assert_eq!(coordinator.directives().next().unwrap().1.known, EPOCHS);
    assert!(sent < 5 * EPOCHS, "{sent} records were sent");
}

#[test]
fn an_agent_removes_a_few_copies_at_a_time() {
    let spec = spec(2);
    let mut agent = agent(&spec, &spec.machines[0], EPOCHS);
    let tasks = Tasks { discard: (1..EPOCHS).collect(), ..Tasks::default() };
    let to = Some((spec.machines[0].clone(), 1));
    agent.obey(
        Time::ZERO,
        Directive { to, assignment: spec.id, run: Arc::default(), tasks, ..Directive::default() },
    );
    let begun =
        agent.decide(Time::ZERO).iter().filter(|it| matches!(it, Work::Disk(DiskWork::Discard(_)))).count();
    assert!((1..=32).contains(&begun), "{begun}");
}

#[test]
fn a_new_coordinator_copies_nothing_that_a_machine_has_which_it_has_yet_to_hear() {
    let spec = spec(3);
    let mut coordinator = coordinator(&spec);
    let has_orders = [Time::ZERO, SILENCE].map(|now| {
        for (name, copies) in spec.machines.iter().zip([1, 0]) {
            coordinator.hear(now, name, agent(&spec, name, copies).heartbeat(Time::ZERO, 0));
        }
        coordinator.decide(now);
        coordinator.directives().any(|(_, it)| !it.tasks.fetch.is_empty())
    });
    assert_eq!(has_orders, [false, true]);
}

/// A round is one heartbeat from each machine, and the fetches that it is then given.
#[test]
fn a_notice_gets_thousands_of_epochs_their_first_copies_and_then_their_second_in_few_rounds() {
    let spec = RunSpec { slots: vec![Vec::new(); 6], third_holders: ThirdHolders::Kept, ..spec(6) };
    let (mut coordinator, now, epochs) = (coordinator(&spec), Time::ZERO, 3000);
    let mut machines = Vec::from_iter(spec.machines.iter().enumerate().map(|(at, name)| {
        let (agent, is_leaving) = (agent(&spec, name, epochs), at < 3);
        let mut stored = agent.heartbeat(now, 0).stored;
        stored.copies.retain(|_| is_leaving);
        (name, agent, Heartbeat { assignment: spec.id, is_leaving, stored, ..Heartbeat::default() })
    }));
    let (mut rounds, mut known, mut fewest) = (vec![0], 0, 0);
    while fewest < 2 && rounds[fewest] < 100 {
        for (name, agent, heartbeat) in &machines {
            let records = agent.commit_log().since(known).to_vec();
            coordinator.hear(now, name, Heartbeat { records, records_from: known, ..heartbeat.clone() });
        }
        coordinator.decide(now);
        for ((.., heartbeat), (_, directive)) in machines.iter_mut().zip(coordinator.directives()) {
            assert!(!directive.may_leave);
            heartbeat.stored.copies.extend(directive.tasks.fetch.iter().map(|(epoch, _)| epoch));
            (heartbeat.run, known) = (Some(directive.run), directive.known);
        }
        rounds[fewest] += 1;
        let copies = |epoch| machines[3..].iter().filter(|(.., it)| it.stored.has(epoch)).count();
        fewest = (0..epochs).map(copies).min().unwrap();
        rounds.resize(fewest + 1, 0);
    }
    // Three machines that fetch 32 at a time need 32 rounds for each.
    assert!(fewest == 2 && rounds.iter().all(|&it| it <= 40), "{rounds:?}");
}
