//! The planner from outside, on imaginary hardware, so that nothing depends on this machine.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use stratum_base::ThirdHolders::{Foremost, Kept, Unspread};
use stratum_base::{BadInput, NodeId, Partition, Refused, TileId};
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Direction, Labels, Options, Recipe, TileEdges};
use stratum_job::{Job, Stash};
use stratum_model::{Model, Tape};
use stratum_plan::{Choices, Counts, Cover, Plan, Program, Workload};
use stratum_planner::{Description, Hardware, Planned, Prediction, Resources, imagine, plan};
use tempfile::TempDir;

const HARDWARE: Hardware = Hardware {
    cores: 4,
    memory_bytes: 1 << 40,
    disk_bytes: 1 << 40,
    disk: None,
    rack: None,
    uplink_bytes_per_second: None,
    core_flops: 180e9,
    disk_bytes_per_second: 500e6,
    link_bytes_per_second: 1.25e9,
    round_trip_seconds: 0.3e-3,
    link_core_seconds_per_byte: 0.2e-9,
    steal: 0.0,
};

const STAND_IN: Description = Description {
    vertices: 1_700_000,
    edges: 49_000_000,
    features: 256,
    classes: 32,
    mixing: 0.25,
    degree_exponent: 2.3,
    largest_degree: 1_000_000,
};

/// A 16-layer GCNII with these `table.key = value` settings, separated by `;`. Later ones win.
fn job(settings: &str) -> Job {
    let all = format!("model.num_layers = 16; model.hidden_channels = 256; {settings}");
    let by_key: BTreeMap<_, _> = all.split(';').filter_map(|line| line.trim().split_once(" = ")).collect();
    let lines: String = by_key.iter().map(|(key, value)| format!("{key} = {value}\n")).collect();
    Job::parse(&format!("dataset = 'd'\nrun = 'r'\n{lines}"), "job.toml").unwrap()
}

fn planned(dataset: &Dataset, settings: &str) -> Result<Planned> {
    let job = job(settings);
    plan(&job, &Model::for_job(&job, dataset.meta())?, dataset, &Resources::alike(&job, HARDWARE))
}

fn imagined(graph: &Description, settings: &str) -> Prediction {
    let job = job(settings);
    let model = Model::new(&job.model, graph.features, graph.classes).unwrap();
    imagine(&job, &model, graph, &Resources::imagined(&job, HARDWARE)).unwrap()
}

fn power_law(mixing: f64) -> (TempDir, Dataset) {
    let folder = TempDir::new().unwrap();
    let recipe =
        Recipe { vertices: 60_000, edges: 1_200_000, features: 4, classes: 4, mixing, hubs: 2, seed: 1 };
    stratum_graph::generate(&recipe, &folder.path().join("d"), &Options::default()).unwrap();
    let dataset = Dataset::open(&folder.path().join("d")).unwrap();
    (folder, dataset)
}

fn flow(counts: &mut Counts, backward: bool) -> &mut stratum_plan::Flow {
    if backward { &mut counts.backward } else { &mut counts.forward }
}

/// Applies the rule for hubs to one edge at a time, with none of the planner's economy.
fn counted_by_hand(dataset: &Dataset, plan: &Plan) -> Vec<Counts> {
    let (meta, mut lists, mut edges) = (dataset.meta(), TileEdges::default(), Vec::new());
    let mut counts = vec![Counts::default(); plan.counts.len()];
    for tile in (0..meta.tiles()).map(TileId) {
        counts[plan.owners[tile.index()].index()].tiles += 1;
        dataset.read_edges(tile, Direction::In, &mut lists).unwrap();
        for (row, to) in meta.tile_range(tile).enumerate() {
            edges.extend(lists.neighbours[lists.span(row)].iter().map(|&from| (from, to)));
        }
    }
    let mut degrees = vec![0; meta.vertices as usize];
    edges.iter().flat_map(|&(from, to)| [from, to]).for_each(|end| degrees[end as usize] += 1);
    let owner = |vertex: u32| plan.owners[meta.tile_of(vertex).index()].index();
    let (mut mirrors, mut terms) = (BTreeSet::new(), BTreeMap::<_, u64>::new());
    let (index, mut lists) = (plan.listed.by_vertex(), BTreeMap::<_, Vec<Choices>>::new());
    for (a, b) in edges {
        let (degree, high) = (degrees[a as usize], a).max((degrees[b as usize], b));
        let hub_site = (degree > plan.hub_degree && a != b).then(|| owner(a + b - high));
        mirrors.extend(hub_site.filter(|&site| site != owner(high)).map(|site| (high, site)));
        for (backward, from, to) in [(false, a, b), (true, b, a)] {
            let usual = Partition(hub_site.unwrap_or(owner(from)) as u32);
            lists.entry((backward, to)).or_default().push(Choices { usual, mirrors: index.of(from) });
        }
    }
    let mut cover = Cover::new(counts.len(), &plan.racks);
    for ((backward, to), edges) in lists {
        cover.find(Partition(owner(to) as u32), edges.iter().copied());
        for edge in edges {
            let site = cover.site(edge).index();
            *terms.entry((backward, to, site)).or_default() += 1;
            let is_delegated = u64::from(site != owner(to) && !edge.mirrors.is_empty());
            flow(&mut counts[owner(to)], backward).delegated_edges += is_delegated;
            flow(&mut counts[site], backward).adopted_edges += is_delegated;
        }
    }
    for vertex in (0..meta.vertices as u32).filter(|&vertex| !index.of(vertex).is_empty()) {
        counts[owner(vertex)].listed += 1;
        mirrors.extend(index.of(vertex).iter().map(|site| (vertex, site.index())));
    }
    for (hub, site) in mirrors {
        counts[site].mirrors += 1;
        counts[owner(hub)].mirrored += 1;
    }
    let mut degrees = BTreeMap::new();
    terms
        .iter()
        .for_each(|(&(backward, vertex, _), terms)| *degrees.entry((backward, vertex)).or_insert(0) += terms);
    for ((backward, vertex, site), terms) in terms {
        let doublings = (5..).take_while(|bit| degrees[&(backward, vertex)] >> bit > 0).count() as u64;
        let byte_bits = 8 + doublings + (terms as f64).log2().ceil() as u64;
        let byte_bits = if byte_bits > 32 { 64 } else { byte_bits };
        let remote = u64::from(site != owner(vertex));
        let bits = if terms > 63 { 64 } else { 26 + (terms as f64).log2().ceil() as u64 };
        for (partition, sums, receives) in [(site, 1, 0), (owner(vertex), 0, 1)] {
            let flow = flow(&mut counts[partition], backward);
            flow.local_edges += sums * terms * (1 - remote);
            flow.remote_edges += sums * terms * remote;
            flow.rows_out += sums * remote;
            flow.bits_out += sums * remote * bits;
            flow.rows_in += receives * remote;
            flow.bits_in += receives * remote * bits;
            flow.byte_bits[0] += sums * remote * byte_bits;
            flow.byte_bits[1] += receives * remote * byte_bits;
        }
    }
    counts
}

#[test]
fn counts_are_exact_on_directed_and_symmetric_graphs() {
    let folder = TempDir::new().unwrap();
    for dataset in [testing::awkward(folder.path(), 3), power_law(0.3).1] {
        for pins in ["plan.hub_degree = 0", "plan.hub_degree = 40; plan.random_tiles = 1", ""] {
            let plan = planned(&dataset, &format!("plan.partitions = 5; {pins}")).unwrap().plan;
            assert_eq!(plan.counts, counted_by_hand(&dataset, &plan), "{pins}");
        }
    }
}

#[test]
fn listed_mirrors_move_fewer_bytes_than_any_threshold_does() {
    let (_folder, dataset) = power_law(0.5);
    let grid = "cluster.nodes = 8; cluster.machines = 8; plan.partitions = 8; cluster.link_rate = '1Gbit/s'";
    let Planned { plan, prediction, .. } = planned(&dataset, grid).unwrap();
    assert!(plan.listed.count() > 0 && plan.counts == counted_by_hand(&dataset, &plan));
    for degree in [30, 100, 300, 1000] {
        let pinned = planned(&dataset, &format!("{grid}; plan.hub_degree = {degree}")).unwrap();
        assert_eq!(pinned.plan.listed.count(), 0);
        assert!(prediction.usual_bytes < pinned.prediction.usual_bytes, "{prediction}{}", pinned.prediction);
    }
}

/// What all partitions send in an exchange, in partial sums, and the most that one sends or receives over the mean.
fn cost_and_busiest(plan: &Plan) -> (f64, f64) {
    let ends = |it: &Counts| [(it.forward.rows_out, it.mirrored), (it.forward.rows_in, it.mirrors)];
    let costs = Vec::from_iter(
        plan.counts.iter().flat_map(ends).map(|(sums, totals)| sums as f64 + 1.6 * totals as f64),
    );
    let all = costs.iter().sum::<f64>();
    (all / 2.0, costs.iter().copied().fold(0.0, f64::max) * costs.len() as f64 / all)
}

#[test]
fn relays_are_chosen_only_for_narrow_uplinks_and_make_a_rack_send_like_one_partition() {
    let (_folder, dataset) = power_law(0.3);
    let on = |machines: u32, more: &str| {
        let grid = format!(
            "cluster.nodes = {machines}; cluster.machines = {machines}; plan.partitions = {machines}"
        );
        planned(&dataset, &format!("{grid}; cluster.link_rate = '100Mbit/s'; {more}")).unwrap().plan
    };
    let [narrow, wide] =
        [200, 800].map(|rate| on(32, &format!("cluster.racks = 4; cluster.uplink_rate = '{rate}Mbit/s'")));
    assert!(narrow.racks.relays() && !wide.racks.relays());
    let rows = |all: &[Counts]| all.iter().map(|it| it.forward.rows_out + it.totals()[0]).sum::<u64>() as f64;
    let [relayed, flat, whole] =
        [8.0 * rows(&narrow.crossing), 8.0 * rows(&wide.crossing), rows(&on(4, "").counts)];
    assert!(relayed < 0.65 * flat && relayed < 1.05 * whole, "{relayed}, {flat} and {whole}");
}

#[test]
fn listed_mirrors_save_a_fifth_on_many_partitions() {
    for mixing in [0.2, 1.0] {
        let (_folder, dataset) = power_law(mixing);
        let grid =
            "cluster.nodes = 78; cluster.machines = 78; plan.partitions = 78; cluster.link_rate = '1Gbit/s'";
        let plan = planned(&dataset, grid).unwrap().plan;
        assert_eq!(plan.counts, counted_by_hand(&dataset, &plan));
        let (cost, busiest) = cost_and_busiest(&plan);
        for degree in [100, 300, 1000] {
            let pinned = planned(&dataset, &format!("{grid}; plan.hub_degree = {degree}")).unwrap().plan;
            let (their_cost, their_busiest) = cost_and_busiest(&pinned);
            assert!(cost < 0.8 * their_cost, "{cost} against {their_cost}");
            assert!(cost * busiest < 0.9 * their_cost * their_busiest, "{busiest} against {their_busiest}");
        }
    }
}

#[test]
fn listed_mirrors_even_out_the_links() {
    let grid =
        "cluster.nodes = 13; cluster.machines = 13; plan.partitions = 13; cluster.link_rate = '1Gbit/s'";
    for mixing in [0.05, 0.2, 1.0] {
        let (_, busiest) = cost_and_busiest(&planned(&power_law(mixing).1, grid).unwrap().plan);
        assert!(busiest < 1.1, "{busiest} at a mixing of {mixing}");
    }
}

#[test]
fn each_floor_follows_its_own_resource_and_lies_below_the_epoch() {
    let floor = |settings: &str| {
        let grid = "cluster.nodes = 8; cluster.machines = 4; plan.partitions = 4; plan.stages = 2; \
                    plan.hub_degree = 500; plan.delta_coding = false; cluster.link_rate = '100MB/s'";
        let Prediction { floor_seconds: floor, epoch_seconds, expected_bytes, .. } =
            imagined(&STAND_IN, &format!("{grid}; {settings}"));
        assert!(floor.cores.max(floor.links) < epoch_seconds);
        (floor.cores, floor.links, expected_bytes as f64)
    };
    let ((cores, links, _), (.., bytes)) = (floor(""), floor("plan.stages = 1"));
    // Each layer has three products, and there are 16 cores.
    let products = 16.0 * 3.0 * 2.0 * 256.0 * 256.0 * STAND_IN.vertices as f64 / (16.0 * HARDWARE.core_flops);
    assert!((products..1.6 * products).contains(&cores), "{cores} against {products}");
    // Hand-offs stay on their machines.
    assert!((0.95..1.05).contains(&(links / (bytes / 4.0 / 100e6))), "{links} for {bytes}");
    let (halved, same, _) = floor("cluster.cores = 8");
    assert!((halved / cores - 0.5).abs() < 1e-9 && same == links);
}

#[test]
fn stolen_cores_slow_many_machines_more_than_few() {
    let slowing = |machines: u32| {
        let job = job(&format!(
            "cluster.nodes = {machines}; cluster.machines = {machines}; plan.partitions = {machines}; cluster.memory = '60GB'"
        ));
        let model = Model::new(&job.model, STAND_IN.features, STAND_IN.classes).unwrap();
        let [own, shared] = [0.0, 0.1].map(|steal| {
            let resources = Resources::imagined(&job, Hardware { steal, ..HARDWARE });
            imagine(&job, &model, &STAND_IN, &resources).unwrap().epoch_seconds
        });
        shared / own
    };
    let [few, many] = [2, 11].map(slowing);
    assert!(few > 1.05 && (few + 0.1..1.4).contains(&many), "{few} {many}");
}

#[test]
fn the_steal_of_new_machines_is_not_taken_to_last() {
    let job = job("cluster.nodes = 32; cluster.machines = 32; plan.partitions = 32; cluster.memory = '60GB'");
    let model = Model::new(&job.model, STAND_IN.features, STAND_IN.classes).unwrap();
    let [own, at_work, new] = [0.0, 0.19, 0.45].map(|steal| {
        let resources = Resources::imagined(&job, Hardware { steal, ..HARDWARE });
        imagine(&job, &model, &STAND_IN, &resources).unwrap().epoch_seconds
    });
    assert!(own < at_work && new <= at_work, "{own} {at_work} {new}");
}

#[test]
fn emulated_machines_links_take_no_time() {
    let job = job("cluster.nodes = 4; cluster.machines = 4; plan.partitions = 4");
    let (_folder, dataset) = power_law(0.5);
    let model = Model::for_job(&job, dataset.meta()).unwrap();
    let planned = plan(&job, &model, &dataset, &Resources::emulated(&job, HARDWARE)).unwrap();
    assert_eq!(planned.prediction.floor_seconds.links, 0.0);
}

/// A known issue. No tile is moved to even out partitions that have under 16.
#[test]
#[should_panic(expected = "the busiest machine has")]
fn so_they_do_among_partitions_of_few_tiles() {
    let (_folder, dataset) = power_law(0.0);
    for count in [20, 32, 48] {
        let grid = format!("cluster.nodes = {count}; cluster.machines = {count}; plan.partitions = {count}");
        let prediction =
            planned(&dataset, &format!("{grid}; cluster.link_rate = '1Gbit/s'")).unwrap().prediction;
        assert!(prediction.busiest_machine_ratio <= 1.25, "the busiest machine has too much: {prediction}");
    }
}

#[test]
fn listed_mirrors_keep_delta_coding_where_it_pays() {
    let (_folder, dataset) = power_law(0.5);
    let grid =
        "cluster.nodes = 8; cluster.machines = 8; plan.partitions = 8; cluster.link_rate = '100Mbit/s'";
    let plan = planned(&dataset, grid).unwrap().plan;
    assert!(plan.listed.count() > 0 && plan.delta_coding);
}

#[test]
fn a_prime_number_of_nodes_gets_an_even_plan_that_is_always_the_same() {
    let (_folder, dataset) = power_law(0.2);
    let settings = "cluster.nodes = 13; cluster.machines = 13; cluster.memory = '250MB'";
    let Planned { plan, prediction, .. } = planned(&dataset, settings).unwrap();
    assert!(prediction.peak_node_bytes <= 250_000_000 && plan.cells.len() <= 13);
    assert!(prediction.busiest_machine_ratio <= 1.25, "{prediction}");
    assert_eq!(planned(&dataset, settings).unwrap().plan, plan);
}

#[test]
fn the_survivors_of_a_lost_machine_get_a_plan_that_fits_each() {
    let (_folder, dataset) = power_law(0.2);
    let job = job("cluster.nodes = 8; cluster.machines = 4; cluster.memory = '300MB'; cluster.disk = 0");
    let mut resources = Resources::alike(&job, HARDWARE);
    resources.machines.remove(1);
    resources.machines[0].hardware.memory_bytes = 500_000_000;
    let model = Model::for_job(&job, dataset.meta()).unwrap();
    let plan = plan(&job, &model, &dataset, &resources).unwrap().plan;
    // Partitions differ in size, so each node's own budget counts.
    let (Job { training, optimizer, .. }, tape) = (&job, Tape::new(&model, job.training.precision));
    let workload =
        Workload { meta: dataset.meta(), model: &model, training, optimizer, tls: job.cluster.tls() };
    let budget = |node: usize| {
        let node = NodeId(node as u32);
        let layers = plan.layers[plan.cell_of(node).1.index()].clone();
        workload
            .demand(&plan, node, &Program::compile(&model, &tape, layers, &plan.stash))
            .budget()
            .memory_bytes()
    };
    for (index, machine) in (0..).zip(&resources.machines) {
        let nodes = (0..plan.cells.len()).filter(|&node| plan.cells[node].machine == index);
        assert!(
            nodes.clone().count() <= 2 && nodes.map(budget).sum::<u64>() <= machine.hardware.memory_bytes
        );
    }
    assert!(plan.cells.iter().all(|cell| cell.machine < 3) && !plan.stash.contains(&Stash::Spill));
}

#[test]
fn tiles_their_spare_copies_and_checkpoints_must_fit_the_disks() {
    let folder = TempDir::new().unwrap();
    let ring = (0..20_000).map(|from| (from, (from + 1) % 20_000)).collect();
    let dataset =
        testing::dataset(folder.path(), &InMemoryGraph::with_edges(20_000, ring, 256, Labels::Classes(2), 0));
    let whole_bytes = dataset.meta().copy_bytes(dataset.meta().tiles().into(), dataset.meta().edges, 0);
    let with_disk = |percent: u64, settings: &str| {
        let grid = "cluster.machines = 4; plan.partitions = 4; plan.stages = 1";
        let job = job(&format!("model.hidden_channels = 4; {grid}; {settings}"));
        let resources =
            Resources::alike(&job, Hardware { disk_bytes: whole_bytes * percent / 100, ..HARDWARE });
        plan(&job, &Model::for_job(&job, dataset.meta())?, &dataset, &resources)
    };
    let refusal = with_disk(45, "").unwrap_err().downcast::<Refused>().unwrap().0;
    assert!(
        refusal.contains("A machine would cache") && refusal.contains("spare_tiles = false"),
        "{refusal}"
    );
    assert!(with_disk(45, "cluster.spare_tiles = false").is_ok() && with_disk(90, "").is_ok());
    assert!(with_disk(20, "cluster.spare_tiles = false").is_err());

    let refusal = with_disk(90, "model.hidden_channels = 128").unwrap_err().downcast::<Refused>().unwrap().0;
    assert!(refusal.contains("MB of checkpoints") && refusal.contains("hidden_channels = "), "{refusal}");
    assert!(with_disk(90, "training.epochs = 5000; training.keep_epochs = 5000").is_err());
}

#[test]
fn a_run_of_an_earlier_release_gets_the_third_holders_that_fit_and_a_new_one_needs_all() {
    let folder = TempDir::new().unwrap();
    let dataset = testing::awkward(folder.path(), 0);
    let grid = "cluster.machines = 4; plan.partitions = 4; plan.stages = 1";
    let job = job(&format!("model.embeddings = 'learned'; model.num_layers = 2; {grid}"));
    let model = Model::for_job(&job, dataset.meta()).unwrap();
    let on = |disk_bytes, needs_third_holders| {
        let shared = Resources::emulated(&job, Hardware { disk_bytes, ..HARDWARE });
        let planned = plan(&job, &model, &dataset, &Resources { needs_third_holders, ..shared });
        planned.ok().map(|it| it.prediction.third_holders)
    };
    let sizes = std::iter::successors(Some(1 << 28), |bytes| Some(bytes / 32 * 31));
    let mut found = Vec::from_iter(sizes.map_while(|bytes| Some((on(bytes, false)?, bytes))));
    found.dedup_by_key(|it| it.0);
    assert_eq!(
        Vec::from_iter(found.into_iter().map(|(earlier, bytes)| (earlier, on(bytes, true)))),
        [(Kept, Some(Kept)), (Foremost, None), (Unspread, None)]
    );
}

#[test]
fn the_fastest_machine_is_left_out_if_its_disk_is_too_small() {
    let folder = TempDir::new().unwrap();
    let dataset = testing::awkward(folder.path(), 0);
    let job = job("model.num_layers = 2; cluster.machines = 3; cluster.nodes = 3");
    let small = Hardware { cores: 64, disk_bytes: 1 << 20, ..HARDWARE };
    let machines = [("a", small), ("b", HARDWARE), ("c", HARDWARE)].map(|(name, it)| (name.into(), it));
    let resources = Resources::separate(&job, machines.into());
    let planned = plan(&job, &Model::for_job(&job, dataset.meta()).unwrap(), &dataset, &resources).unwrap();
    assert_eq!(Vec::from_iter(planned.needs.iter().map(|it| it.disk_bytes > 0)), [false, true, true]);
}

/// The stand-in job fills its nodes, so the faster machines have no room to take more.
#[test]
fn tight_memory_does_not_keep_partitions_from_following_their_machines_speeds() {
    let job =
        job("model.num_layers = 32; cluster.nodes = 44; cluster.machines = 11; cluster.memory = '1.9GB'");
    let model = Model::new(&job.model, STAND_IN.features, STAND_IN.classes).unwrap();
    let on = |speeds: &[f64]| {
        let mut resources = Resources::imagined(&job, HARDWARE);
        resources.machines.iter_mut().zip(speeds).for_each(|(it, speed)| it.hardware.core_flops *= speed);
        imagine(&job, &model, &STAND_IN, &resources).unwrap()
    };
    let (healthy, lame) = (on(&[]), on(&[0.5]));
    assert!(
        healthy.peak_node_bytes > 1_800_000_000 && lame.epoch_seconds < 1.2 * healthy.epoch_seconds,
        "{healthy}{lame}"
    );
}

#[test]
fn delta_coding_is_for_as_many_sums_as_memory_allows() {
    let within = |memory_bytes: u64| {
        let cluster = "cluster.nodes = 11; cluster.machines = 11; cluster.link_rate = '1Gbit/s'";
        let pins = "plan.partitions = 11; plan.stash = 'keep'; plan.hub_degree = 1000; plan.threads = 1";
        let job = job(&format!("model.dropout = 0.0; {cluster}; {pins}; cluster.memory = '{memory_bytes}B'"));
        let model = Model::new(&job.model, STAND_IN.features, STAND_IN.classes).unwrap();
        imagine(&job, &model, &STAND_IN, &Resources::imagined(&job, HARDWARE)).unwrap()
    };
    let roomy = within(20_000_000_000);
    let short = within(roomy.peak_node_bytes - 20_000_000);
    assert_eq!([roomy.delta_coded_share, short.delta_coded_share], [1.0, 0.75], "{roomy}{short}");
    assert!(
        roomy.epoch_seconds < short.epoch_seconds && short.to_string().contains("75% of the partial sums")
    );
}

#[test]
fn delta_coding_is_for_slow_links_and_layers_that_resemble_each_other() {
    let is_chosen = |settings: &str| {
        let cluster =
            "cluster.nodes = 22; cluster.machines = 11; cluster.memory = '2GB'; plan.partitions = 11";
        let job = job(&format!("training.precision = 'int8'; model.dropout = 0.0; {cluster}; {settings}"));
        let model = Model::new(&job.model, STAND_IN.features, STAND_IN.classes).unwrap();
        imagine(&job, &model, &STAND_IN, &Resources::imagined(&job, HARDWARE)).unwrap().delta_coding
    };
    let slow = "cluster.link_rate = '1Gbit/s'";
    assert!(is_chosen(slow) && !is_chosen("cluster.link_rate = '10Gbit/s'"));
    assert!(
        !is_chosen(&format!("{slow}; model.dropout = 0.5"))
            && !is_chosen(&format!("{slow}; model.kind = 'sage'"))
    );
}

/// Hides the numbers and the budget's items, which are not this crate's to fix.
fn assert_reads_like(name: &str, text: &str) {
    let filters =
        vec![(r"(?m)(^ +[\d.]+ .?B  .*\n)+", "  (items)\n"), (r" *[\d.]*\d( ?([kMGT]?B|m?s)\b)?", " #")];
    insta::with_settings!({ filters => filters, omit_expression => true }, { insta::assert_snapshot!(name, text) });
}

#[test]
fn every_suggestion_of_a_refusal_is_accepted() {
    let (_folder, dataset) = power_law(0.2);
    let settings = "cluster.nodes = 8; cluster.machines = 2; cluster.memory = '280MB'; cluster.disk = 0; \
                    training.staleness = 3; plan.stages = 4";
    let refusal = planned(&dataset, settings).unwrap_err().downcast::<Refused>().unwrap().0;
    assert_reads_like("refusal", &refusal);
    for suggestion in refusal.lines().filter_map(|line| line.strip_prefix("  [")) {
        let (table, keys) = suggestion.split_once("] ").unwrap();
        let changes: String = keys.split(" and ").map(|key| format!("; {table}.{key}")).collect();
        assert!(planned(&dataset, &format!("{settings}{changes}")).is_ok(), "{suggestion}");
    }
}

#[test]
fn a_plan_reads_as_a_page() {
    let settings = "plan.partitions = 3; plan.stages = 2; plan.stash = 'spill'; plan.hub_degree = 1000";
    assert_reads_like("page", &imagined(&Description { mixing: 1.0, ..STAND_IN }, settings).to_string());
}

#[test]
fn a_plan_that_waits_for_links_says_what_int8_would_give() {
    let on = |link: &str, precision: &str| {
        let cluster = "cluster.nodes = 8; cluster.machines = 8; cluster.memory = '32GB'; plan.partitions = 8";
        imagined(
            &STAND_IN,
            &format!("{cluster}; cluster.link_rate = '{link}'; training.precision = '{precision}'"),
        )
    };
    let (float32, int8) = (on("1Gbit/s", "float32"), on("1Gbit/s", "int8"));
    let told = float32.int8_epoch_seconds.unwrap();
    assert!(
        (0.95..1.15).contains(&(told / int8.epoch_seconds)) && told < float32.epoch_seconds,
        "{float32}{int8}"
    );
    assert!(float32.headline().contains("precision = \"int8\""));
    assert_eq!((int8.int8_epoch_seconds, on("400Gbit/s", "float32").int8_epoch_seconds), (None, None));
}

#[test]
fn impossible_pins_are_bad_input() {
    let folder = TempDir::new().unwrap();
    let dataset = testing::awkward(folder.path(), 0);
    for (settings, complaint) in [
        ("plan.partitions = 500", "tiles"),
        ("plan.layers_per_stage = [8, 7]", "16 graph layers"),
        ("plan.layers_per_stage = [8, 0, 8]", "none empty"),
        ("cluster.nodes = 503; plan.use_all_nodes = true", "exactly 503"),
    ] {
        let error = planned(&dataset, settings).unwrap_err().downcast::<BadInput>().unwrap();
        assert!(error.0.contains(complaint), "{error}");
    }
}

#[test]
fn scarce_memory_is_met_by_recomputing_and_then_by_spilling() {
    let stashes = |settings: &str| -> Vec<Stash> {
        let prediction = imagined(
            &STAND_IN,
            &format!("cluster.memory = '2GB'; plan.stages = 1; plan.use_all_nodes = true; {settings}"),
        );
        prediction.by_stage.into_iter().flat_map(|stage| stage.stash).collect()
    };
    assert!(stashes("cluster.nodes = 32; cluster.disk = 0").iter().all(|&stash| stash == Stash::Keep));
    assert!(stashes("cluster.nodes = 12; cluster.disk = 0").contains(&Stash::Recompute));
    assert!(stashes("cluster.nodes = 6; cluster.disk = '20GB'").contains(&Stash::Spill));
}

#[test]
fn slow_links_call_for_a_pipeline_and_fast_ones_do_not() {
    let stages = |link: &str, staleness: u32| {
        let cluster = "cluster.nodes = 16; cluster.machines = 16; cluster.memory = '32GB'";
        let training = format!("model.num_layers = 32; training.staleness = {staleness}");
        let settings = format!("{cluster}; cluster.link_rate = '{link}'; {training}");
        imagined(&Description { mixing: 1.0, ..STAND_IN }, &settings).stages
    };
    assert!(stages("1Gbit/s", 7) > 1);
    assert_eq!(stages("400Gbit/s", 0), 1);
}

#[test]
fn stages_with_more_batches_in_flight_get_fewer_layers_when_memory_is_short() {
    let cluster = "cluster.nodes = 16; cluster.machines = 16; cluster.memory = '6500MB'; cluster.disk = 0";
    let prediction = imagined(&STAND_IN, &format!("{cluster}; training.staleness = 3; plan.stages = 4"));
    assert!(prediction.by_stage[0].layers.len() < prediction.by_stage[3].layers.len(), "{prediction}");
}

#[test]
fn counts_beyond_32_bits_survive() {
    let halvard = Description { vertices: 400_000_000, edges: 12_000_000_000, ..STAND_IN };
    let cluster = "cluster.nodes = 128; cluster.machines = 128; cluster.memory = '256GB'";
    let prediction = imagined(&halvard, &format!("{cluster}; model.num_layers = 48; plan.stages = 1"));
    assert!((100 << 30..=256_000_000_000).contains(&prediction.peak_node_bytes), "{prediction}");
    assert!(prediction.bytes_between_nodes > 1 << 46 && prediction.share_of_naive() < 0.4, "{prediction}");
}

#[test]
fn a_plan_is_held_against_the_memory_that_this_build_needs_for_it() {
    let (_folder, dataset) = power_law(0.25);
    let grid = "cluster.nodes = 4; cluster.machines = 2; plan.partitions = 2; plan.stages = 2";
    let made = planned(&dataset, grid).unwrap();
    let fits_in = |bytes: u64| {
        let job = job(&format!("{grid}; cluster.memory = {bytes}"));
        let (model, resources) =
            (Model::for_job(&job, dataset.meta()).unwrap(), Resources::alike(&job, HARDWARE));
        stratum_planner::has_the_memory(&job, &model, &dataset, &resources, &made.plan).unwrap()
    };
    let peak = made.prediction.peak_node_bytes;
    assert!(fits_in(peak + peak / 20) && !fits_in(peak - peak / 10));
}

#[test]
fn many_links_get_wider_windows_only_from_memory_that_is_to_spare() {
    let (_folder, dataset) = power_law(0.2);
    let on = |machines: u32, memory: u64| {
        let settings = format!(
            "model.num_layers = 2; cluster.nodes = {machines}; cluster.machines = {machines}; plan.stages = 1; \
             plan.partitions = {machines}; plan.hub_degree = 1000; plan.delta_coding = false; cluster.memory = {memory}"
        );
        planned(&dataset, &settings).unwrap()
    };
    let Planned { plan, prediction, needs, .. } = on(26, 2_000_000_000);
    let wider = prediction.memory.iter().find(|it| it.name == "wider windows").unwrap().bytes;
    assert!(plan.wider_window_bytes > 0 && wider > 3 * u64::from(plan.wider_window_bytes));
    assert!(needs.iter().all(|it| it.memory_bytes <= prediction.peak_node_bytes));
    let tight = on(26, prediction.peak_node_bytes - wider);
    assert_eq!((tight.plan.wider_window_bytes, tight.plan.stash), (0, plan.stash));
    assert_eq!(on(4, 2_000_000_000).plan.wider_window_bytes, 0);
}
