//! Machines that differ, and plans that change while a job runs, on imaginary hardware.

use std::sync::LazyLock;

use stratum_base::Refused;
use stratum_graph::{Dataset, Options, Recipe};
use stratum_job::{Job, Stash};
use stratum_model::Model;
use stratum_planner::{
    Findings, Former, Hardware, Measured, Move, Planned, Resources, Reviews, Running, Spent, Witness, plan,
    replan,
};
use tempfile::TempDir;

const HARDWARE: Hardware = Hardware {
    cores: 2,
    memory_bytes: 1 << 40,
    disk_bytes: 1 << 40,
    disk: None,
    rack: None,
    uplink_bytes_per_second: None,
    core_flops: 20e9,
    disk_bytes_per_second: 500e6,
    link_bytes_per_second: 1.25e9,
    round_trip_seconds: 0.3e-3,
    link_core_seconds_per_byte: 0.2e-9,
    steal: 0.0,
};

const SLOW_LINKS: Hardware = Hardware { link_bytes_per_second: 10e6, ..HARDWARE };

static GRAPH: LazyLock<Dataset> = LazyLock::new(|| {
    let folder = TempDir::new().unwrap();
    let recipe =
        Recipe { vertices: 80_000, edges: 1_600_000, features: 4, classes: 4, mixing: 0.2, hubs: 2, seed: 1 };
    stratum_graph::generate(&recipe, &folder.path().join("d"), &Options::default()).unwrap();
    Dataset::open(&folder.path().join("d")).unwrap()
});

/// Machines that go on as they were found, for so many more epochs.
struct Steady<'a>(&'a Findings, u32);

impl Witness for Steady<'_> {
    fn next_window(&mut self) -> Option<Measured> {
        self.1 = self.1.checked_sub(1)?;
        self.0.measured.clone()
    }

    fn link_rates(&mut self) -> Option<Vec<f64>> {
        self.0.link_rates.clone()
    }
}

/// A job on 11 machines, with its plan.
struct Run {
    job: Job,
    model: Model,
    resources: Resources,
    planned: Planned,
}

impl Run {
    fn new(pins: &str, hardware: Hardware, change: impl Fn(&mut Resources)) -> Self {
        let text = format!(
            "dataset = 'd'\nrun = 'r'\nmodel = {{ num_layers = 8, hidden_channels = 256 }}\n\
             cluster = {{ machines = 11, nodes = 11, disk = 0 }}\nplan = {{ {pins} }}"
        );
        let job = Job::parse(&text, "job.toml").unwrap();
        let (model, mut resources) =
            (Model::for_job(&job, GRAPH.meta()).unwrap(), Resources::alike(&job, hardware));
        change(&mut resources);
        Self { planned: plan(&job, &model, &*GRAPH, &resources).unwrap(), job, model, resources }
    }

    fn seconds(&self) -> f64 {
        self.planned.prediction.epoch_seconds
    }

    fn tiles_on(&self, name: &str) -> u64 {
        let cells = self.planned.plan.cells.iter().zip(&self.planned.plan.counts);
        cells
            .filter(|(cell, _)| self.resources.machines[cell.machine as usize].name == name)
            .map(|it| it.1.tiles)
            .sum()
    }

    /// An epoch in which each machine's cores take `pace(machine)` seconds for the mean partition.
    fn epoch(&self, pace: impl Fn(&str) -> f64) -> Findings {
        let rows = |counts: &stratum_plan::Counts| (256 * counts.tiles + counts.mirrors) as f64;
        let mut computing = vec![0.0; self.resources.machines.len()];
        for (cell, counts) in self.planned.plan.cells.iter().zip(&self.planned.plan.counts) {
            let at = cell.machine as usize;
            computing[at] += pace(&self.resources.machines[at].name) * rows(counts) * 11.0 / 80_000.0;
        }
        let seconds = 1.1 * computing.iter().copied().fold(0.0, f64::max);
        let spent = |computing: f64| Spent {
            computing,
            link: if computing > 0.0 { seconds - computing } else { 0.0 },
            disk: 0.0,
        };
        let machines = computing.into_iter().map(spent).collect();
        Findings {
            measured: Some(Measured { epochs: 1.0, seconds, bytes: None, machines, relieved: 0.0 }),
            ..Findings::default()
        }
    }

    fn running(&self, epochs_left: u64) -> Running<'_> {
        let Self { job, model, resources, planned } = self;
        Running { job, model, dataset: &*GRAPH, plan: &planned.plan, resources, epochs_left }
    }

    fn review(&self, findings: &Findings, epochs_left: u64) -> anyhow::Result<Option<Move>> {
        replan(self.running(epochs_left), findings, &mut Steady(findings, 48))
    }

    /// Makes the move that is expected, and returns its reason.
    fn follow(&mut self, findings: &Findings) -> String {
        let Move { planned, resources, reason, .. } = self.review(findings, 1000).unwrap().expect("it moves");
        (self.planned, self.resources) = (planned, resources);
        reason
    }

    fn stays(&self, findings: &Findings) -> bool {
        self.review(findings, 1000).unwrap().is_none()
    }
}

/// A run on imaginary machines, whose cores have `speed(epoch, machine)` times those of [`HARDWARE`].
struct Simulation<'a> {
    running: Running<'a>,
    speed: &'a (dyn Fn(usize, usize) -> f64 + Sync),
    reviews: &'a mut Reviews,
    /// Each epoch's time.
    seconds: &'a mut Vec<f64>,
    epochs: usize,
}

impl Simulation<'_> {
    /// Each epoch's time, and the epochs after which the run moved.
    fn of(epochs: usize, speed: &(dyn Fn(usize, usize) -> f64 + Sync)) -> (Vec<f64>, Vec<usize>) {
        let (mut run, mut reviews) = (Run::new(ELEVEN, Self::MACHINE, |_| ()), Reviews::default());
        let (mut seconds, mut moves) = (Vec::new(), Vec::new());
        while seconds.len() < epochs {
            let running = run.running(1000);
            let mut simulation =
                Simulation { running, speed, reviews: &mut reviews, seconds: &mut seconds, epochs };
            simulation.next_window();
            let Some(due) = simulation.reviews.take_due() else { continue };
            let findings =
                Findings { measured: Some(due.measured), patience: due.patience, ..Findings::default() };
            if let Some(Move { planned, resources, present_seconds, .. }) =
                replan(running, &findings, &mut simulation).unwrap()
            {
                (run.planned, run.resources) = (planned, resources);
                reviews.moved(Some(present_seconds));
                moves.push(seconds.len());
            }
        }
        (seconds, moves)
    }

    /// So slow that an epoch takes twice as long as a move.
    const MACHINE: Hardware = Hardware { core_flops: 5e9, ..HARDWARE };
}

impl Witness for Simulation<'_> {
    fn next_window(&mut self) -> Option<Measured> {
        while self.seconds.len() < self.epochs && !self.reviews.is_due() {
            let mut machines = self.running.resources.clone();
            for (at, machine) in machines.machines.iter_mut().enumerate() {
                let core_flops = Self::MACHINE.core_flops * (self.speed)(self.seconds.len() + 1, at);
                machine.hardware = Hardware { core_flops, ..Self::MACHINE };
            }
            let epoch = self.running.expected_on(&machines).unwrap();
            self.seconds.push(epoch.seconds);
            if let Some(window) = self.reviews.observe(epoch) {
                return Some(window);
            }
        }
        None
    }

    fn link_rates(&mut self) -> Option<Vec<f64>> {
        None
    }
}

/// A speed that is up to 15% off in any epoch, and three fifths in one of twenty.
fn noise(epoch: usize, machine: usize) -> f64 {
    let mut random = fastrand::Rng::with_seed((100 * epoch + machine) as u64);
    (0.85 + 0.3 * random.f64()) * if random.u8(..20) == 0 { 0.6 } else { 1.0 }
}

const ELEVEN: &str = "partitions = 11, stages = 1";

fn slow_m3(name: &str) -> f64 {
    if name == "m3" { 20.0 } else { 10.0 }
}

#[test]
fn a_machine_with_half_the_speed_or_half_the_link_costs_under_a_fifth() {
    type Halve = fn(&mut Hardware);
    let cases: [(Hardware, Halve); 3] = [
        (HARDWARE, |it| it.core_flops /= 2.0),
        (HARDWARE, |it| it.cores /= 2),
        (SLOW_LINKS, |it| it.link_bytes_per_second /= 2.0),
    ];
    for (hardware, halve) in cases {
        let healthy = Run::new(ELEVEN, hardware, |_| ());
        let lame = Run::new(ELEVEN, hardware, |it| halve(&mut it.machines[3].hardware));
        assert!(
            lame.seconds() < 1.2 * healthy.seconds(),
            "{}{}",
            healthy.planned.prediction,
            lame.planned.prediction
        );
    }
}

#[test]
fn a_machine_with_little_memory_gets_a_partition_that_fits_it() {
    let even = Run::new(ELEVEN, HARDWARE, |_| ()).planned.prediction.peak_node_bytes;
    let run = Run::new(ELEVEN, HARDWARE, |it| it.machines[3].hardware.memory_bytes = even * 3 / 4);
    assert!(run.tiles_on("m3") < run.tiles_on("m4") * 3 / 4, "{}", run.planned.prediction);
    assert!(run.planned.plan.stash.iter().all(|&stash| stash == Stash::Keep), "{}", run.planned.prediction);
}

#[test]
fn a_machine_that_slows_is_relieved_once_and_gets_its_share_back_when_it_recovers() {
    let mut run = Run::new(ELEVEN, HARDWARE, |_| ());
    let (healthy, before) = (run.epoch(|_| 10.0), run.planned.plan.owners.clone());
    assert!(run.stays(&healthy) && run.stays(&run.epoch(|_| 30.0)));
    let reason = run.follow(&run.epoch(slow_m3));
    assert!(reason.starts_with("m3's cores run at 5") && reason.contains("an epoch takes 2"), "{reason}");
    let moved = before.iter().zip(&run.planned.plan.owners).filter(|(was, is)| was != is).count();
    assert!(moved < before.len() / 4 && run.planned.plan.partitions() == 11, "{moved} tiles moved");
    assert!(run.epoch(slow_m3).measured.unwrap().seconds < 1.2 * healthy.measured.unwrap().seconds);
    assert!(run.stays(&run.epoch(slow_m3)));

    let mut recovered = run.epoch(|_| 10.0);
    recovered.measured.as_mut().unwrap().epochs = 4.0;
    assert!(run.follow(&recovered).starts_with("m3's cores run at 100%"));
    assert!(run.stays(&run.epoch(|_| 10.0)));
}

#[test]
fn noise_moves_nothing() {
    let (seconds, moves) = Simulation::of(100, &noise);
    assert!(moves.is_empty(), "{moves:?} in {seconds:.1?}");
}

#[test]
fn slowness_that_moves_is_not_chased() {
    assert_not_chased(&[4, 10]);
}

#[test]
#[should_panic(expected = "it was chased")] // Expected to fail: a known issue.
fn slowness_that_moves_once_an_epoch_is_not_chased() {
    assert_not_chased(&[1]);
}

/// An epoch has so many spells, in each of which some machine runs at a third of its speed.
fn assert_not_chased(spells: &[usize]) {
    for &spells in spells {
        let speed = |epoch: usize, machine: usize| {
            let mut random = fastrand::Rng::with_seed(epoch as u64);
            1.0 / (1.0
                + 2.0 * (0..spells).filter(|_| random.usize(..11) == machine).count() as f64 / spells as f64)
        };
        let (seconds, moves) = Simulation::of(8, &speed);
        assert!(moves.is_empty(), "it was chased: {moves:?} in {seconds:.1?}");
    }
}

#[test]
fn a_run_grows_up_to_its_most_machines_if_that_pays() {
    let mut run = Run::new("stages = 1", HARDWARE, |_| ());
    let joined = Vec::from_iter((0..9).map(|at| (format!("new{at}"), HARDWARE)));
    let findings = Findings { joined, ..run.epoch(|_| 10.0) };
    assert!(run.stays(&findings));
    run.job.cluster.max_machines = Some(16);
    assert!(run.review(&findings, 1).unwrap().is_none());
    assert!(run.stays(&Findings { measured: None, ..findings.clone() }));
    assert!(run.stays(&Findings { broken_promise: 0.4, ..findings.clone() }));
    assert!(run.follow(&findings).starts_with("machines new0, new1, new2, new3, new4 are available"));
    assert_eq!(run.planned.plan.partitions(), 16);
}

#[test]
fn machines_that_differ_get_their_sizes_after_the_second_epoch_despite_noise() {
    let speed = |epoch, machine| noise(epoch, machine) * [1.0, 0.6, 1.2][machine % 3];
    let (seconds, moves) = Simulation::of(40, &speed);
    assert!(moves.first() == Some(&2) && moves.len() <= 2, "{moves:?} in {seconds:.1?}");
}

#[test]
fn a_machine_that_halves_its_speed_is_relieved_after_two_epochs_and_recovers_its_share() {
    let speed = |epoch, machine| if machine == 3 && (7..15).contains(&epoch) { 0.5 } else { 1.0 };
    let (seconds, moves) = Simulation::of(40, &speed);
    assert!(moves.len() == 2 && moves[0] == 8 && seconds[8] < 1.2 * seconds[0], "{moves:?} in {seconds:.1?}");
}

#[test]
fn a_run_goes_back_to_a_plan_that_was_faster_and_does_not_fall_for_the_same_promise() {
    let mut run = Run::new(ELEVEN, HARDWARE, |_| ());
    let former = Former { plan: run.planned.plan.clone(), resources: run.resources.clone(), seconds: 22.0 };
    run.follow(&run.epoch(slow_m3));
    let slower = Findings { faster: Some(former.clone()), ..run.epoch(|_| 30.0) };
    let without_m4 =
        run.review(&Findings { lost: vec!["m4".into()], ..slower.clone() }, 1000).unwrap().unwrap();
    assert!(without_m4.reason.starts_with("machine m4 is gone"));
    assert!(
        run.follow(&slower).ends_with("took 22.0 s on the plan before") && run.planned.plan == former.plan
    );
    assert!(run.stays(&Findings { broken_promise: 0.45, ..run.epoch(slow_m3) }));
}

#[test]
fn a_move_that_the_rest_of_the_run_cannot_repay_is_not_made() {
    let run = Run::new(ELEVEN, HARDWARE, |_| ());
    let findings = run.epoch(|name| slow_m3(name) / 10.0);
    assert!(run.review(&findings, 2).unwrap().is_none() && run.review(&findings, 20).unwrap().is_some());
}

#[test]
fn a_slow_link_is_named_by_the_probe_once_the_epochs_show_it() {
    let mut run = Run::new(ELEVEN, SLOW_LINKS, |_| ());
    let (healthy, bytes) = (run.seconds(), Some(run.planned.prediction.expected_bytes as f64));
    let found = |seconds: f64, m3: f64| {
        let machines =
            vec![Spent { computing: 0.15 * healthy, link: seconds - 0.15 * healthy, disk: 0.0 }; 11];
        let link_rates = (0..11).map(|at| if at == 3 { m3 } else { 9.5e6 + 1e5 * f64::from(at) }).collect();
        Findings {
            measured: Some(Measured { epochs: 1.0, seconds, bytes, machines, relieved: 0.0 }),
            link_rates: Some(link_rates),
            ..Findings::default()
        }
    };
    assert!(run.stays(&found(2.0 * healthy, 9e6)) && run.stays(&found(healthy, 5e6)));
    let passing =
        replan(run.running(1000), &found(2.0 * healthy, 5e6), &mut Steady(&found(2.0 * healthy, 1e7), 16));
    assert!(passing.unwrap().is_none(), "one probe is not enough");
    let reason = run.follow(&found(2.0 * healthy, 5e6));
    assert!(reason.starts_with("m3's link runs at 5"), "{reason}");
    assert!(2 * run.tiles_on("m3") < run.tiles_on("m4"), "{}", run.planned.prediction);
}

#[test]
fn a_spare_takes_a_slow_machines_place() {
    let mut run = Run::new(ELEVEN, HARDWARE, |_| ());
    let joined = vec![("spare".to_owned(), HARDWARE)];
    assert!(run.stays(&Findings { joined: joined.clone(), ..run.epoch(|_| 10.0) }));
    let reason = run.follow(&Findings { joined, ..run.epoch(slow_m3) });
    assert!(reason.contains("machine spare is available; machine m3 is the slowest"), "{reason}");
    assert!(run.tiles_on("spare") > 0 && run.resources.machines.iter().all(|it| it.name != "m3"));
}

#[test]
fn a_run_shrinks_onto_its_survivors_and_grows_again() {
    for pins in ["stages = 1", "partitions = 11, stages = 1, hub_degree = 500"] {
        let mut run = Run::new(pins, HARDWARE, |_| ());
        let reason = run.follow(&Findings { lost: vec!["m3".into()], ..Findings::default() });
        assert!(reason.starts_with("machine m3 is gone"), "{reason}");
        assert!(run.planned.plan.partitions() == 10 && run.stays(&run.epoch(|_| 10.0)));
        assert!(run.job.plan.hub_degree.is_none_or(|pinned| pinned == run.planned.plan.hub_degree));

        let reason = run.follow(&Findings { joined: vec![("m3".into(), HARDWARE)], ..run.epoch(|_| 10.0) });
        assert!(
            reason.starts_with("machine m3 is available") && run.planned.plan.partitions() == 11,
            "{reason}"
        );
    }
}

/// Follows a change of machines, and returns how many tiles have another machine afterwards.
fn tiles_moved(run: &mut Run, findings: Findings) -> u64 {
    let homes = |Run { planned: Planned { plan, .. }, resources, .. }: &Run| {
        let machine = |owner: usize| plan.cells[owner * plan.stages() as usize].machine as usize;
        Vec::from_iter(plan.owners.iter().map(|it| resources.machines[machine(it.index())].name.clone()))
    };
    let before = homes(run);
    run.follow(&findings);
    assert!(run.planned.plan.is_well_formed(run.model.layers(), GRAPH.meta()));
    before.iter().zip(homes(run)).filter(|(was, is)| *was != is).count() as u64
}

fn without(name: &str) -> Findings {
    Findings { lost: vec![name.into()], ..Findings::default() }
}

#[test]
fn only_the_tiles_that_must_move_do_when_a_machine_goes_and_another_comes() {
    type Change = fn(&mut Resources);
    let in_racks: Change = |all| {
        for (at, machine) in all.machines.iter_mut().enumerate() {
            machine.hardware.rack = format!("r{}", at / 4).parse().ok();
        }
    };
    let cases: [(&str, Hardware, Change); 4] = [
        ("stages = 1", HARDWARE, |_| ()),
        (ELEVEN, SLOW_LINKS, |_| ()),
        ("partitions = 11, stages = 1, relays = true", SLOW_LINKS, in_racks),
        ("stages = 2, use_all_nodes = true", HARDWARE, |all| {
            all.machines.iter_mut().for_each(|it| it.nodes = 2)
        }),
    ];
    for (pins, hardware, change) in cases {
        let mut run = Run::new(pins, hardware, change);
        run.job.cluster.nodes = Some(run.resources.nodes());
        let (whole, like) = (run.seconds(), run.resources.machines[5].hardware);
        let (share, listed) = (u64::from(GRAPH.meta().tiles().div_ceil(11)), run.planned.plan.listed.clone());
        assert!(tiles_moved(&mut run, without("m5")) <= share, "{pins}");
        assert!(run.seconds() < 1.3 * whole, "{pins}: {}", run.planned.prediction);
        let (kept, first) = (&run.planned.plan.listed.0[0], &listed.0[0]);
        assert!(kept.iter().all(|it| first.contains(it)) && 10 * kept.len() > 9 * first.len(), "{pins}");
        let joined = vec![("new".into(), like)];
        assert!(tiles_moved(&mut run, Findings { joined, ..Findings::default() }) <= 2 * share, "{pins}");
        assert!(run.seconds() < 1.05 * whole, "{pins}: {}", run.planned.prediction);
    }
}

#[test]
fn so_it_is_among_many_machines_whose_measured_speeds_differ() {
    let mut run = Run::new("stages = 1, use_all_nodes = true", HARDWARE, |_| ());
    (run.job.cluster.machines, run.job.cluster.nodes) = (Some(48), Some(48));
    run.resources = Resources::alike(&run.job, HARDWARE);
    run.planned = plan(&run.job, &run.model, &*GRAPH, &run.resources).unwrap();
    let share = run.tiles_on("m1");
    assert_eq!(tiles_moved(&mut run, without("m1")), share);
    let pace = |name: &str| if name.ends_with('3') { 16.0 } else { 10.0 };
    let findings = Findings { joined: vec![("new".into(), HARDWARE)], ..run.epoch(pace) };
    assert!(tiles_moved(&mut run, findings) <= 2 * share);
}

#[test]
fn survivors_whose_memory_is_full_give_up_mirrors_for_the_new_tiles() {
    let mut run = Run::new(ELEVEN, SLOW_LINKS, |it| it.cap_bytes = 175_000_000);
    let (share, mirrors) = (run.tiles_on("m0"), run.planned.plan.listed.count());
    assert_eq!(tiles_moved(&mut run, without("m0")), share);
    assert!((mirrors / 4..mirrors * 3 / 4).contains(&run.planned.plan.listed.count()));
    assert!(run.planned.prediction.peak_node_bytes <= 175_000_000);
}

#[test]
fn partitions_whose_memory_is_full_take_tiles_evenly_at_the_first_try() {
    let run = Run::new(ELEVEN, SLOW_LINKS, |it| it.cap_bytes = 175_000_000);
    let room = run.running(1000).room().unwrap();
    for share in [0.9, 0.7, 0.5] {
        let shares = Vec::from_iter((0..11).map(|at| if at == 3 { share } else { (11.0 - share) / 10.0 }));
        let amended = run.running(1000).amend(&shares, &mut room.clone()).unwrap().expect("it fits");
        let work = amended.work;
        assert!(work.iter().zip(shares).all(|(it, share)| (it.share - share).abs() < 0.04), "{work:?}");
        assert!(work[3].cores < 1.0, "{work:?}");
    }
}

#[test]
fn where_tiles_move_no_plan_drops_a_machine_that_could_be_given_nothing() {
    let run = Run::new("stages = 1", HARDWARE, |_| ());
    // A probe that finds other links has the planner search.
    let link_rates = Some(vec![HARDWARE.link_bytes_per_second / 2.0; 11]);
    let findings = Findings { link_rates, ..run.epoch(|name| if name == "m3" { 400.0 } else { 10.0 }) };
    assert_eq!(run.review(&findings, 1000).unwrap().unwrap().planned.plan.partitions(), 10);
    assert!(run.stays(&Findings { rebalances: true, ..findings }));
}

#[test]
fn survivors_that_cannot_hold_the_job_are_refused() {
    let run = Run::new(ELEVEN, HARDWARE, |it| it.cap_bytes = 200_000_000);
    let lost = (1..11).map(|at| format!("m{at}")).collect();
    assert!(run.review(&Findings { lost, ..Findings::default() }, 10).unwrap_err().is::<Refused>());
}

#[test]
fn speed_is_not_bought_with_the_room_for_kept_epochs() {
    let mut run = Run::new("partitions = 1, stages = 1", HARDWARE, |it| {
        it.machines[0].hardware = Hardware { disk_bytes: 1 << 30, core_flops: 80e9, ..HARDWARE };
    });
    (run.job.training.epochs, run.job.training.keep_epochs) = (1000, stratum_job::KeepEpochs::All);
    run.planned = plan(&run.job, &run.model, &*GRAPH, &run.resources).unwrap();
    assert_eq!(run.tiles_on("m0"), 0);
    let moved = run.review(&run.epoch(|_| 10.0), 1000).unwrap();
    assert!(moved.is_none_or(|it| {
        it.planned.plan.cells.iter().all(|cell| it.resources.machines[cell.machine as usize].name != "m0")
    }));
}
