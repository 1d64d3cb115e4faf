//! What is told of a run that is under way, by someone who has missed its past or sees only its echoes.

use std::sync::Arc;
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::timeouts::{HEARTBEAT, SILENCE, STALL_DEADLINE};
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::*;

const SAVED: Epoch = 40;

fn spec() -> RunSpec {
    RunSpec {
        id: AssignmentId(1),
        goal: Goal::Train(Training::default()),
        slots: vec![vec![NodeId(0), NodeId(1)], vec![NodeId(2)]],
        machines: ["a", "b"].map(Machine::from).into(),
        ..RunSpec::default()
    }
}

fn in_phase(phase: Phase) -> Heartbeat {
    let run = RunState {
        generation: 1,
        placement: spec().machines,
        phase,
        saved: Some(SAVED),
        ..RunState::default()
    };
    Heartbeat {
        saved: run.saved,
        assignment: spec().id,
        run: Some(Arc::new(run)),
        nodes: NodesState::Running,
        ..Heartbeat::default()
    }
}

fn running_from(base: Epoch) -> Heartbeat {
    in_phase(Phase::Running { base, released: SAVED })
}

fn records() -> Vec<Record> {
    let mut records = Vec::new();
    for _ in 0..=SAVED {
        records.push(Record::after(
            records.last(),
            &Training::default(),
            "w".into(),
            Vec::new(),
            Facts::default(),
        ));
    }
    records
}

/// Where a command whose log ends at epoch 6 says that the run resumed. The records reach it a page at a time.
fn resumed_by_an_old_log(heartbeat: &Heartbeat, stalled: bool) -> Vec<Epoch> {
    let mut monitor = Monitor::new(Time::ZERO, spec(), Told { anything: true, epoch: 6, stalled });
    let (mut resumed, mut saved) = (Vec::new(), Vec::new());
    for (beat, page) in (0..).zip(records().chunks(10)) {
        spec().machines.iter().for_each(|machine| monitor.hear(HEARTBEAT * beat, machine, heartbeat.clone()));
        monitor.recall(&"a".into(), page[0].epoch, page);
        for event in monitor.poll(HEARTBEAT * beat) {
            match event {
                Event::Resumed(epoch) => resumed.push(epoch),
                Event::Saved(record) => saved.push(record.epoch),
                _ => {}
            }
        }
    }
    assert_eq!(saved, Vec::from_iter(7..=SAVED));
    resumed
}

#[test]
fn an_old_log_catches_up_before_it_says_resumed() {
    for heartbeat in [running_from(0), running_from(30), running_from(SAVED), in_phase(Phase::Finished)] {
        assert_eq!(resumed_by_an_old_log(&heartbeat, false), [SAVED]);
    }
}

#[test]
fn an_old_log_that_ends_in_a_stall_catches_up_before_it_says_resumed() {
    assert_eq!(resumed_by_an_old_log(&running_from(30), true), [SAVED], "resumed at an old epoch");
}

#[test]
fn so_does_one_whose_machines_had_finished_before_they_lost_power() {
    for stalled in [false, true] {
        let mut monitor = Monitor::new(Time::ZERO, spec(), Told { anything: true, epoch: 6, stalled });
        let stored = Stored { known: SAVED + 1, ..Stored::default() };
        let restarted = Heartbeat { run: None, stored, ..running_from(0) };
        for heartbeat in [restarted, Heartbeat { records: records(), ..in_phase(Phase::Finished) }] {
            spec().machines.iter().for_each(|machine| monitor.hear(Time::ZERO, machine, heartbeat.clone()));
        }
        assert!(monitor.poll(Time::ZERO).contains(&Event::Resumed(SAVED)));
    }
}

#[test]
fn a_log_that_has_all_that_was_told_resumes_where_it_ends() {
    let mut monitor = Monitor::new(Time::ZERO, spec(), Told { anything: true, epoch: 6, stalled: true });
    monitor.trust_log();
    spec().machines.iter().for_each(|machine| monitor.hear(Time::ZERO, machine, running_from(30)));
    assert_eq!(monitor.poll(Time::ZERO), [Event::Resumed(6)]);
}

fn failed_for(cause: Cause) -> Heartbeat {
    let mut heartbeat = in_phase(Phase::Failed);
    heartbeat.stored.known = SAVED + 1;
    heartbeat.run.iter_mut().for_each(|run| Arc::make_mut(run).obstacle = Some(Stall::new(cause, "why")));
    heartbeat
}

/// All that is told after epoch 6, while the first `pages` of the records come.
fn last_words(spec: &RunSpec, heartbeat: &Heartbeat, stalled: bool, pages: usize) -> Vec<Event> {
    let mut monitor = Monitor::new(Time::ZERO, spec.clone(), Told { anything: true, epoch: 6, stalled });
    monitor.trust_log();
    let (records, mut events) = (records(), Vec::new());
    let mut pages = records.chunks(10).take(pages);
    for now in (0..).map(|beat| HEARTBEAT * beat).take_while(|&now| now < STALL_DEADLINE) {
        spec.machines.iter().for_each(|machine| monitor.hear(now, machine, heartbeat.clone()));
        pages.next().inspect(|page| monitor.recall(&"a".into(), page[0].epoch, page));
        events.extend(monitor.poll(now));
    }
    events
}

fn catching_up(stalled: bool) -> Vec<Event> {
    let saved = records().into_iter().skip(7).map(Event::Saved);
    stalled.then_some(Event::Resumed(6)).into_iter().chain(saved).collect()
}

#[test]
fn a_run_that_fails_first_tells_every_saved_epoch() {
    for cause in [Cause::Process, Cause::Corrupt, Cause::Network, Cause::Diverged] {
        for stalled in [false, true] {
            let expected = [catching_up(stalled), vec![Event::Failed(Stall::new(cause, "why"))]].concat();
            assert!(last_words(&spec(), &failed_for(cause), stalled, usize::MAX) == expected, "{cause:?}");
        }
    }
}

#[test]
fn so_does_one_that_is_stopped_in_a_stall() {
    let rest = RunSpec { goal: Goal::Rest, ..spec() };
    assert!(last_words(&rest, &in_phase(Phase::Finished), true, usize::MAX) == catching_up(true));
}

#[test]
fn records_that_never_come_do_not_hide_a_failure() {
    let events = last_words(&spec(), &failed_for(Cause::Process), true, 2);
    assert!(matches!(events[..], [.., Event::Saved(Record { epoch: 19, .. }), Event::Failed(_)]));
}

/// The first stall of a command that hears only these of the two machines and their two spares from now on.
fn first_stall_hearing(heard: &[&str], is_led: bool) -> Stall {
    let spec = RunSpec { others: ["c", "d"].map(Machine::from).into(), ..spec() };
    let mut monitor = Monitor::new(Time::ZERO, spec, Told::default());
    ["a", "b", "c", "d"].iter().for_each(|&name| monitor.hear(Time::ZERO, &name.into(), running_from(0)));
    let events = (0..).map(|beat| HEARTBEAT * beat).take_while(|&now| now < STALL_DEADLINE).flat_map(|now| {
        let silences = Vec::from_iter((!is_led).then_some((Part::Etcd, now)));
        let heartbeat = Heartbeat { silences, ..running_from(0) };
        heard.iter().for_each(|&name| monitor.hear(now, &name.into(), heartbeat.clone()));
        monitor.poll(now)
    });
    events
        .filter_map(|it| if let Event::Stalled(stall) = it { Some(stall) } else { None })
        .next()
        .expect("a stall")
}

#[test]
fn a_command_that_may_be_cut_off_says_at_once_who_may_be_training() {
    assert!(first_stall_hearing(&[], false).to_string().contains("a, b, c and d may be training"));
    assert!(first_stall_hearing(&["a"], false).to_string().contains("b, c and d may be training"));
    assert!(!first_stall_hearing(&["a", "c"], true).to_string().contains("may be training"));
    assert!(!first_stall_hearing(&["a", "c", "d"], false).to_string().contains("may be training"));
}

/// `b` loses power just as the command starts, and is back before it is missed.
#[test]
fn a_machine_that_restarts_before_it_is_first_heard_is_told_of() {
    let stalls_with = |of_a: Heartbeat, of_b: Heartbeat| {
        let mut monitor = monitor();
        monitor.hear(Time::ZERO, &"a".into(), of_a);
        monitor.hear(HEARTBEAT, &"b".into(), of_b);
        let stalled = |it| if let Event::Stalled(it) = it { Some(it.reason) } else { None };
        Vec::from_iter(monitor.poll(HEARTBEAT).into_iter().filter_map(stalled))
    };
    let unled = Agent::new(Time::ZERO, "b".into(), 1, Default::default()).heartbeat(Time::ZERO, 0);
    for new in [unled.clone(), agent_of_b().heartbeat(Time::ZERO, 0)] {
        assert_eq!(stalls_with(running_from(0), new), ["machine b restarted"]);
    }
    let old = Heartbeat { first_generation: Some(0), ..running_from(0) };
    assert!(stalls_with(running_from(0), old).is_empty());
    assert!(stalls_with(in_phase(Phase::Waiting), unled).is_empty(), "no node was at work");
}

fn link_to(node: u32) -> Part {
    Part::Link(NodeId(node), ([10, 0, 0, 2], 1).into())
}

/// The first stall, given what is silent for `a` and `b` at each time.
fn first_stall(silences: impl Fn(Duration) -> [Vec<(Part, Duration)>; 2]) -> Stall {
    first_stall_of(monitor(), silences)
}

fn monitor() -> Monitor {
    Monitor::new(Time::ZERO, spec(), Told::default())
}

fn first_stall_of(monitor: Monitor, silences: impl Fn(Duration) -> [Vec<(Part, Duration)>; 2]) -> Stall {
    let heartbeats = |now| silences(now).map(|silences| Heartbeat { silences, ..running_from(0) });
    stall_within_deadline(monitor, heartbeats).expect("a stall")
}

fn stall_within_deadline(
    mut monitor: Monitor,
    heartbeats: impl Fn(Duration) -> [Heartbeat; 2],
) -> Option<Stall> {
    (0..).map(|beat| HEARTBEAT * beat).take_while(|&now| now < STALL_DEADLINE).find_map(|now| {
        for (machine, heartbeat) in spec().machines.iter().zip(heartbeats(now)) {
            monitor.hear(now, machine, heartbeat);
        }
        monitor
            .poll(now)
            .into_iter()
            .find_map(|it| if let Event::Stalled(stall) = it { Some(stall) } else { None })
    })
}

#[test]
fn a_firewall_between_a_machines_own_nodes_is_no_crawl() {
    let stall_with = |unanswered: &[_]| {
        let mut monitor = Monitor::new(Time::ZERO, spec(), Told::default());
        monitor.on_calls(unanswered.iter().map(|&address| (address, Time::ZERO)).collect());
        first_stall_of(monitor, |now| [vec![(link_to(1), now)], Vec::new()])
    };
    let (unknown, walled) = (stall_with(&[]), stall_with(&[([10, 0, 0, 2], 1).into()]));
    assert_eq!((unknown.cause, walled.cause), (Cause::Process, Cause::Network));
    assert!([unknown, walled].iter().all(|it| it.reason.contains("10.0.0.2:1 cannot be reached")));
}

/// Machine `b` with its node started.
fn agent_of_b() -> Agent {
    let mut agent = Agent::new(Time::ZERO, "b".into(), 1, Default::default());
    agent.follow(Time::ZERO, spec());
    agent.obey(Time::ZERO, directive_for_b());
    agent.decide(Time::ZERO);
    agent
}

fn directive_for_b() -> Directive {
    let run = running_from(0).run.expect("it has one");
    Directive { to: Some(("b".into(), 1)), assignment: spec().id, run, ..Directive::default() }
}

/// What `b` says at `now` of a node that has run in these beats, while an epoch was committed in those.
fn beat_of_b(now: Duration, runs: impl Fn(u32) -> bool, commits: impl Fn(u32) -> bool) -> Heartbeat {
    let (mut agent, mut records) = (agent_of_b(), records().into_iter());
    for beat in (0..).take_while(|&beat| HEARTBEAT * beat <= now) {
        if runs(beat) {
            agent.on_node(HEARTBEAT * beat, NodeId(2), agent::NodeEvent::Alive(Default::default()));
        }
        let records = Vec::from_iter(commits(beat).then(|| records.next()).flatten());
        agent.obey(HEARTBEAT * beat, Directive { records, ..directive_for_b() });
    }
    let Heartbeat { mut silences, crawling, .. } = agent.heartbeat(now, 0);
    silences.retain(|(part, _)| matches!(part, Part::Node(_)));
    Heartbeat { silences, crawling, ..running_from(0) }
}

fn crawl(now: Duration) -> Heartbeat {
    beat_of_b(now, |beat| beat % 4 == 0, |_| false)
}

#[test]
fn a_crawling_node_is_told_of_though_nothing_is_ever_late() {
    let stall = stall_within_deadline(monitor(), |now| [running_from(0), crawl(now)]).expect("a stall");
    assert_eq!((stall.cause, &stall.unreachable[..]), (Cause::Process, &[NodeId(2)][..]));
    let heartbeats = spec().machines.into_iter().zip([running_from(0), crawl(STALL_DEADLINE)]);
    assert_eq!(Monitor::snapshot(spec(), heartbeats.collect()).1, Some(stall));
}

/// How `status` finds a run whose machine `b` has run, with its node, at these seconds.
fn stall_of_a_machine_that_runs_at(seconds: &[f64], commits: bool) -> Option<Stall> {
    let (mut agent, mut clock, mut records) =
        (agent_of_b(), Clock::new(Duration::ZERO), records().into_iter());
    let mut now = Time::ZERO;
    for &moment in seconds {
        now = clock.read(Duration::from_secs_f64(moment));
        agent.on_node(now, NodeId(2), agent::NodeEvent::Alive(Default::default()));
        let records = Vec::from_iter(records.next().filter(|_| commits));
        agent.obey(now, Directive { records, ..directive_for_b() });
        agent.on_gap(now, clock.take_gap());
    }
    let of_b = Heartbeat { crawling: agent.heartbeat(now, 0).crawling, ..running_from(0) };
    Monitor::snapshot(spec(), spec().machines.into_iter().zip([running_from(0), of_b]).collect()).1
}

#[test]
fn so_is_a_machine_that_crawls_as_a_whole() {
    let stall =
        stall_of_a_machine_that_runs_at(&[0.0, 2.0, 4.0, 6.0], false).expect("its pauses are not seen");
    assert_eq!((stall.cause, stall.unreachable), (Cause::Process, vec![NodeId(2)]));
}

#[test]
fn a_machine_that_is_only_slow_or_has_been_suspended_does_not_crawl() {
    let is_told = |seconds: &[f64], commits| stall_of_a_machine_that_runs_at(seconds, commits).is_some();
    assert!(!is_told(&[0.0, 2.0, 4.0, 6.0, 8.0], true), "epochs are committed");
    assert!(!is_told(&[0.0, 1.4, 2.8, 4.2, 5.6, 7.0], false), "its pauses are short");
    assert!(!is_told(&[0.0, 2.0, 4.0, 4.5, 5.0, 7.0, 9.0], false), "it works between them");
    assert!(!is_told(&[0.0, 600.0, 603.0], false), "it is slow to wake");
}

#[test]
fn pauses_are_no_stall_if_the_node_works_between_them_or_epochs_are_committed() {
    let working = |now| [running_from(0), beat_of_b(now, |beat| beat % 6 < 3, |_| false)];
    let saving = |now| [running_from(0), beat_of_b(now, |beat| beat % 4 == 0, |beat| beat % 8 == 0)];
    assert_eq!(stall_within_deadline(monitor(), working), None);
    assert_eq!(stall_within_deadline(monitor(), saving), None);
}

#[test]
fn a_crawling_node_is_no_cut() {
    let missing = |node, now, mut heartbeat: Heartbeat| {
        heartbeat.silences.push((link_to(node), now));
        heartbeat
    };
    let unheard = stall_within_deadline(monitor(), |now| [missing(2, now, running_from(0)), crawl(now)]);
    let deaf = stall_within_deadline(monitor(), |now| [running_from(0), missing(0, now, crawl(now))]);
    for stall in [unheard, deaf].map(|it| it.expect("a stall")) {
        assert_eq!(
            (stall.cause, stall.unreachable, stall.machines),
            (Cause::Process, vec![NodeId(2)], vec!["b".into()])
        );
    }
}

#[test]
fn no_machine_is_cut_from_itself() {
    let stall = first_stall(|now| [vec![(link_to(1), now)], Vec::new()]);
    assert_eq!((stall.cause, stall.unreachable), (Cause::Process, vec![NodeId(1)]));
}

#[test]
fn one_pause_of_a_node_hides_no_cut() {
    let waiting = |now| Heartbeat { silences: vec![(link_to(2), now)], ..running_from(0) };
    let paused = |now| beat_of_b(now, |beat| !(1..4).contains(&beat), |_| false);
    let stall = stall_within_deadline(monitor(), |now| [waiting(now), paused(now)]);
    assert_eq!(stall.expect("a stall").cause, Cause::Network);
}

#[test]
fn a_machine_that_has_just_come_back_is_no_cut_in_a_snapshot() {
    let waiting = Heartbeat { silences: vec![(link_to(2), SILENCE)], ..running_from(0) };
    let restarted = Heartbeat { nodes: NodesState::Preparing, ..running_from(0) };
    let (_, stall) =
        Monitor::snapshot(spec(), spec().machines.into_iter().zip([waiting, restarted]).collect());
    assert_ne!(stall.expect("a stall").cause, Cause::Network, "called a cut");
}

/// The two heartbeats of a snapshot may be a second apart.
#[test]
fn nor_is_one_whose_new_node_listens_elsewhere() {
    for (port, cause) in [(2, Cause::Process), (1, Cause::Network)] {
        let waiting = Heartbeat { silences: vec![(link_to(2), SILENCE)], ..running_from(0) };
        let addresses = vec![(NodeId(2), ([10, 0, 0, 2], port).into())];
        let restarted = Heartbeat { nodes: NodesState::Connecting, addresses, ..running_from(0) };
        let (_, stall) =
            Monitor::snapshot(spec(), spec().machines.into_iter().zip([waiting, restarted]).collect());
        assert_eq!(stall.expect("a stall").cause, cause);
    }
}

#[test]
fn nor_is_one_whose_agent_or_node_has_just_thawed() {
    let thaws: [fn(&mut Agent); 2] = [
        |agent| agent.on_return(SILENCE),
        |agent| {
            let directive = Directive {
                to: Some(("b".into(), 1)),
                assignment: spec().id,
                run: running_from(0).run.expect("it has one"),
                ..Directive::default()
            };
            agent.follow(Time::ZERO, spec());
            agent.obey(Time::ZERO, directive);
            agent.decide(Time::ZERO);
            for now in [Time::ZERO, SILENCE] {
                agent.on_node(now, NodeId(2), agent::NodeEvent::Alive(Default::default()));
            }
        },
    ];
    for thaw in thaws {
        let mut agent = Agent::new(Time::ZERO, "b".into(), 1, Default::default());
        thaw(&mut agent);
        for (now, cause) in [(SILENCE, Cause::Process), (2 * SILENCE, Cause::Network)] {
            let waiting = Heartbeat { silences: vec![(link_to(2), SILENCE)], ..running_from(0) };
            let thawed = Heartbeat { is_just_back: agent.heartbeat(now, 0).is_just_back, ..running_from(0) };
            let (_, stall) =
                Monitor::snapshot(spec(), spec().machines.into_iter().zip([waiting, thawed]).collect());
            assert_eq!(stall.expect("a stall").cause, cause);
        }
    }
}

#[test]
fn a_link_that_waits_for_its_turn_is_no_cut_until_neither_end_makes_any_other() {
    for busy in 0..2 {
        let (mut monitor, ends) = (Monitor::new(Time::ZERO, spec(), Told::default()), 3 * STALL_DEADLINE);
        let told_at = (0..100).map(|beat| HEARTBEAT * beat).find(|&now| {
            for (slot, machine) in spec().machines.iter().enumerate() {
                let heartbeat = Heartbeat {
                    nodes: NodesState::Connecting,
                    is_exchanging: slot == busy && now < ends,
                    is_joining: slot == busy && now < ends,
                    silences: Vec::from_iter((slot == 0).then_some((link_to(2), now))),
                    ..running_from(0)
                };
                monitor.hear(now, machine, heartbeat);
            }
            monitor.poll(now).iter().any(|event| matches!(event, Event::Stalled(_)))
        });
        assert!(told_at.is_some_and(|at| (ends..=ends + SILENCE / 2).contains(&at)), "{told_at:?}");
    }
}

/// One node waits for a firewall while the others of its machine are at work.
#[test]
fn data_on_other_links_hides_no_cut_at_a_start() {
    let stall = stall_within_deadline(monitor(), |now| {
        let silences = vec![(link_to(2), now)];
        let connecting = Heartbeat { nodes: NodesState::Connecting, is_exchanging: true, ..running_from(0) };
        [Heartbeat { silences, ..connecting.clone() }, connecting]
    });
    assert_eq!(stall.expect("a stall").cause, Cause::Network);
}

/// Under Slurm the command shares its host with the first machine.
#[test]
fn a_command_that_hears_only_its_own_host_names_the_machine_there() {
    let on_host = |kernel| Some(Location { kernel, network: 0, server: None, server_name: None });
    let names_a = |hosts: [u64; 3], heard: usize, is_led: bool| {
        let spec = RunSpec { others: vec!["c".into()], ..spec() };
        let mut monitor = Monitor::new(Time::ZERO, spec, Told::default()).at(on_host(0));
        let beats = (0..).map(|beat| HEARTBEAT * beat).take_while(|&now| now < STALL_DEADLINE);
        let mut events = beats.flat_map(|now| {
            let silences = Vec::from_iter((!is_led).then_some((Part::Etcd, now)));
            for (name, host) in
                ["a", "b", "c"].into_iter().zip(hosts).take(if now.is_zero() { 3 } else { heard })
            {
                let heartbeat =
                    Heartbeat { silences: silences.clone(), location: on_host(host), ..running_from(0) };
                monitor.hear(now, &name.into(), heartbeat);
            }
            monitor.poll(now)
        });
        events.any(|it| matches!(it, Event::Stalled(stall) if stall.unreachable.contains(&NodeId(0))))
    };
    assert!(names_a([0, 1, 2], 1, false));
    assert!(!names_a([0, 1, 2], 1, true), "it hears the coordinator");
    assert!(!names_a([0, 1, 2], 2, false), "another host is heard");
    assert!(!names_a([3, 1, 2], 1, false), "it is on another host");
    assert!(!names_a([0, 0, 0], 1, false), "no network lies between them");
}

/// A link may be late a moment before the machine at its end is.
#[test]
fn a_machine_that_is_lost_as_a_stall_is_told_is_no_cut() {
    let mut monitor = monitor();
    let (lost_at, link_lost_at) = (SILENCE - 4 * HEARTBEAT, SILENCE - 5 * HEARTBEAT);
    let stalls = (0..).map(|beat| HEARTBEAT * beat).take_while(|&now| now < STALL_DEADLINE).flat_map(|now| {
        let silences = vec![(Part::Disk, now), (link_to(2), now.saturating_sub(link_lost_at))];
        monitor.hear(now, &"a".into(), Heartbeat { silences, ..running_from(0) });
        if now <= lost_at {
            monitor.hear(now, &"b".into(), running_from(0));
        }
        monitor
            .poll(now)
            .into_iter()
            .filter_map(|it| if let Event::Stalled(it) = it { Some(it.reason) } else { None })
    });
    assert_eq!(
        Vec::from_iter(stalls),
        ["the disk of a hangs", "machine b is unreachable; the disk of a hangs"]
    );
}

/// The machines with slots are all on the command's host, and go for a while without a coordinator.
#[test]
fn spares_that_were_lost_long_ago_show_no_cut_of_the_commands_host() {
    let on_host = |kernel| Some(Location { kernel, network: 0, server: None, server_name: None });
    let mut monitor = monitor().at(on_host(0));
    for spare in ["c", "d"] {
        monitor.hear(Time::ZERO, &spare.into(), Heartbeat { location: on_host(1), ..running_from(0) });
    }
    let stall = stall_within_deadline(monitor, |now| {
        let unled = Vec::from_iter(now.checked_sub(SILENCE + HEARTBEAT).map(|it| (Part::Coordinator, it)));
        [(); 2].map(|()| Heartbeat { silences: unled.clone(), location: on_host(0), ..running_from(0) })
    });
    assert_eq!(stall, None);
}

#[test]
fn the_last_machine_to_find_etcd_again_is_no_fault_of_the_network() {
    let mut monitor = Monitor::new(Time::ZERO, spec(), Told { anything: true, epoch: SAVED, stalled: false });
    let stall_at = |now: Time| {
        let unled = Heartbeat { silences: vec![(Part::Etcd, now)], ..running_from(0) };
        monitor.hear(
            now,
            &"a".into(),
            if now < SILENCE - HEARTBEAT { unled.clone() } else { running_from(0) },
        );
        monitor.hear(now, &"b".into(), unled);
        monitor.poll(now).into_iter().find_map(|it| if let Event::Stalled(it) = it { Some(it) } else { None })
    };
    let stall = (0..20).map(|beat| HEARTBEAT * beat).find_map(stall_at).expect("it is told");
    assert_eq!(stall.cause, Cause::Process, "{}", stall.reason);
}

#[test]
fn a_machine_that_has_just_come_back_is_no_cut_for_one_that_awaits_its_shard() {
    let cause_with = |is_just_back| {
        let waiting =
            Heartbeat { silences: vec![(Part::Peer("b".into()), STALL_DEADLINE)], ..running_from(0) };
        let heartbeats = [waiting, Heartbeat { is_just_back, ..running_from(0) }];
        Monitor::snapshot(spec(), spec().machines.into_iter().zip(heartbeats).collect()).1.map(|it| it.cause)
    };
    assert_eq!([false, true].map(cause_with), [Some(Cause::Network), Some(Cause::Process)]);
}

/// A monitor that has heard busy machines for [`STALL_DEADLINE`], whose pass was over before it was seen to run.
fn after_a_brief_pass() -> (Monitor, Time, Vec<Event>) {
    let pass = RunSpec { goal: Goal::Predict(SAVED), ..spec() };
    let mut monitor = Monitor::new(Time::ZERO, pass, Told { anything: true, epoch: SAVED, stalled: false });
    let heartbeat = Heartbeat { records: records(), ..in_phase(Phase::Finished) };
    let (mut now, mut events) = (Time::ZERO, Vec::new());
    while now < STALL_DEADLINE {
        now += HEARTBEAT;
        spec().machines.iter().for_each(|machine| monitor.hear(now, machine, heartbeat.clone()));
        events.extend(monitor.poll(now));
    }
    (monitor, now, events)
}

#[test]
fn a_pass_that_was_never_seen_to_run_is_no_restart() {
    let (.., events) = after_a_brief_pass();
    assert!(matches!(events.last(), Some(Event::Finished(_))), "{events:?}");
}

#[test]
fn work_on_machines_that_have_done_their_part_hides_no_command_that_hangs() {
    let (mut monitor, now, _) = after_a_brief_pass();
    assert!(matches!(monitor.await_submitter(now), Some(Event::Stalled(_))));
}
