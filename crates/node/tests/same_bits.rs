//! Random jobs on random grids, each node on its own threads and sockets, against the reference.

mod custom;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, PipeWriter, Write, pipe};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use anyhow::{Result, bail};
use stratum_base::progress::Pace;
use stratum_base::{NodeId, Partition};
use stratum_control::{EpochDone, Order, Report, Setup, Start, Task};
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Direction, Labels, TileEdges};
use stratum_job::{DecoderKind, Embeddings, Job, Metric, Precision};
use stratum_kernels::random::Stream;
use stratum_model::{Init, Model, Reference, Tape, shard};
use stratum_plan::{
    Amendment, AmendmentId, Cell, Choices, Counts, Cover, ListedMirrors, Plan, Program, Racks, Stash,
};
use stratum_wire::Credentials;

struct Dice(Stream, u32);

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        self.1 += 1;
        self.0.bits(self.1) as usize % end
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}

fn random_job(dice: &mut Dice) -> Result<Job> {
    let text = format!(
        "dataset = 'dataset'\nrun = 'run'\n\
         [model]\nkind = '{}'\nnum_layers = {}\nhidden_channels = {}\ndropout = {:.1}\n\
         [optimizer]\nlr = 0.01\n{}\n\
         [training]\nepochs = 6\nbatches_per_epoch = {}\nstaleness = {}\neval_every = {}",
        dice.pick(&["gcn", "sage", "gcnii"]),
        1 + dice.below(7),
        dice.pick(&[1, 5, 16, 16, 33, 33, 70, 70, 100, 600]),
        dice.pick(&[0.0, 0.3]),
        dice.pick(&["", "kind = 'sgd'\nmomentum = 0.9", "clip_grad_norm = 0.1", "predict_weights = true"]),
        1 + dice.below(3),
        dice.pick(&[0, 0, 1, 3, 7]),
        dice.below(3),
    );
    Ok(Job::parse(&text, "job")?)
}

fn random_plan(
    dice: &mut Dice,
    dataset: &Dataset,
    layers: usize,
    hub_degrees: &[u64],
    racks: Racks,
    precision: Precision,
) -> Result<Plan> {
    let partitions = racks.each().last().map_or(1 + dice.below(5), |rack| rack.end as usize);
    let owners = (0..dataset.meta().tiles()).map(|_| Partition(dice.below(partitions) as u32)).collect();
    let cuts: Vec<usize> = (0..=layers).filter(|&cut| cut % layers == 0 || dice.below(2) == 0).collect();
    let hub_degree = dice.pick(hub_degrees);
    let mut plan = Plan {
        owners,
        hub_degree,
        hubs: dataset.hubs(hub_degree)?.len() as u64,
        listed: ListedMirrors::default(),
        largest_tile_edges: dataset.meta().edges,
        counts: vec![Counts::default(); partitions],
        crossing: vec![Counts::default(); racks.each().len()],
        racks: racks.clone(),
        stash: (0..layers).map(|_| dice.pick(&[Stash::Keep, Stash::Recompute, Stash::Spill])).collect(),
        cells: (0..partitions * (cuts.len() - 1))
            .map(|_| Cell { machine: dice.below(2) as u32, threads: 1 + dice.below(3) })
            .collect(),
        parked: Vec::new(),
        delta_coding: (partitions + cuts.len()) % 3 < 2,
        uncoded_eighths: [0, 3][partitions % 2],
        // Three quarters have wider windows, and so one umpire, or with less room several. A grid's precisions take turns.
        wider_window_bytes: match (partitions + layers + precision as usize) % 4 {
            0 | 2 => 1 << 20,
            1 => (40 + 25 * layers as u32) * dataset.meta().vertices as u32 / 2,
            _ => 0,
        },
        layers: cuts.windows(2).map(|ends| ends[0]..ends[1]).collect(),
        unsaved_epochs: stratum_plan::MOST_UNSAVED_EPOCHS,
    };
    // Some plans list no mirrors, some a few, and some half of all that there could be.
    let (dice, vertices) = (&mut Dice(dice.0.split(1), 0), 0..dataset.meta().vertices as u32);
    let eighths = dice.pick(&[0, 1, 4]);
    for partition in (0..partitions as u32).map(Partition) {
        let others =
            vertices.clone().filter(|&id| plan.owners[dataset.meta().tile_of(id).index()] != partition);
        plan.listed.0.push(others.filter(|_| dice.below(8) < eighths).collect());
    }
    count(&mut plan, dataset)?;
    Ok(plan)
}

/// `plan` with a third of its tiles elsewhere, and fewer mirrors. Often its first partition has nothing.
fn random_amendment(dice: &mut Dice, plan: &Plan, dataset: &Dataset) -> Result<Plan> {
    let (partitions, emptied) = (plan.counts.len(), dice.below(2).min(plan.counts.len() - 1));
    let owner = |&owner: &Partition| match owner.index() < emptied || dice.below(3) == 0 {
        true => Partition((emptied + dice.below(partitions - emptied)) as u32),
        false => owner,
    };
    let moved = Amendment::runs(&plan.owners, &Vec::from_iter(plan.owners.iter().map(owner)));
    let kept_mirrors =
        (0..partitions).map(|at| if at < emptied { 0 } else { dice.pick(&[9, u64::MAX]) }).collect();
    let mut amended =
        Amendment { moved, kept_mirrors, ..Amendment::none_of(plan) }.applied_to(plan, dataset.meta());
    count(&mut amended, dataset).map(|()| amended)
}

/// Has about half of the layers park.
fn park_some(dice: &mut Dice, plan: &mut Plan, model: &Model, job: &Job, labels: Labels) {
    plan.stash.iter_mut().for_each(|stash| *stash = dice.pick(&[*stash, Stash::Park]));
    let tape = Tape::for_job(model, &job.training, labels);
    let programs =
        plan.layers.iter().map(|layers| Program::compile(model, &tape, layers.clone(), &plan.stash));
    plan.parked = programs.map(|program| program.parked()).collect();
}

/// Fills in the plan's counts straight from their definitions.
fn count(plan: &mut Plan, dataset: &Dataset) -> Result<()> {
    let (meta, hubs) = (dataset.meta(), BTreeMap::from_iter(dataset.hubs(plan.hub_degree)?));
    let owner = |vertex| plan.owners[meta.tile_of(vertex).index()].index();
    let is_hub_end = |a, b| hubs.contains_key(&a) && (hubs.get(&a), a) > (hubs.get(&b), b);
    let listed =
        plan.listed.0.iter().enumerate().flat_map(|(site, ids)| ids.iter().map(move |&id| (site, id)));
    let (mut mirrors, mut sums, mut edges) =
        (BTreeSet::from_iter(listed), BTreeSet::new(), TileEdges::default());
    let (index, mut cover) = (plan.listed.by_vertex(), Cover::new(plan.counts.len(), &plan.racks));
    let mut flows = vec![[stratum_plan::Flow::default(); 2]; plan.counts.len()];
    for (way, direction) in [Direction::In, Direction::Out].into_iter().enumerate() {
        for to in 0..meta.vertices as u32 {
            dataset.read_edges(meta.tile_of(to), direction, &mut edges)?;
            let sources = &edges.neighbours[edges.span(to as usize % meta.tile_rows)];
            let choices = |&from: &u32| Choices {
                usual: Partition(owner(if is_hub_end(from, to) { to } else { from }) as u32),
                mirrors: index.of(from),
            };
            cover.find(Partition(owner(to) as u32), sources.iter().map(choices));
            for &from in sources {
                let site = cover.site(choices(&from)).index();
                mirrors.extend((site != owner(from)).then_some((site, from)));
                if site == owner(to) {
                    flows[site][way].local_edges += 1;
                    continue;
                }
                let is_delegated = u64::from(!index.of(from).is_empty());
                flows[site][way].remote_edges += 1;
                flows[site][way].adopted_edges += is_delegated;
                flows[owner(to)][way].delegated_edges += is_delegated;
                let relay = plan.racks.relay(Partition(site as u32), Partition(owner(to) as u32)).index();
                for (sender, receiver) in [(site, relay), (relay, owner(to))] {
                    let is_new = u64::from(sender != receiver && sums.insert((way, sender, to)));

                    flows[sender][way].rows_out += is_new;
                    flows[receiver][way].rows_in += is_new;
                    flows[receiver][way].relayed_rows += is_new * u64::from(receiver != owner(to));
                }
            }
        }
    }
    for (p, (counts, [forward, backward])) in plan.counts.iter_mut().zip(flows).enumerate() {
        let tiles = plan.owners.iter().filter(|owner| owner.index() == p).count() as u64;
        let mirrored = mirrors.iter().filter(|&&(_, hub)| owner(hub) == p).count() as u64;
        let passed_on = mirrors.iter().filter(|&&(site, hub)| {
            site != p && plan.racks.relay(Partition(site as u32), Partition(owner(hub) as u32)).index() == p
        });
        let hubs = passed_on.clone().map(|&(_, hub)| hub).filter(|&hub| !mirrors.contains(&(p, hub)));
        counts.relayed_totals = [passed_on.count() as u64, BTreeSet::from_iter(hubs).len() as u64];
        let mirrors = mirrors.iter().filter(|&&(site, _)| site == p).count() as u64;
        let listed =
            (0..meta.vertices as u32).filter(|&id| owner(id) == p && !index.of(id).is_empty()).count() as u64;
        *counts = Counts { tiles, mirrors, mirrored, listed, forward, backward, ..*counts };
    }
    Ok(())
}

const AMENDMENT: AmendmentId = AmendmentId(7);

struct Node {
    orders: Arc<Mutex<PipeWriter>>,
    reports: mpsc::IntoIter<Report>,
    /// How often it has asked for a plan.
    moves: Arc<AtomicUsize>,
}

impl Node {
    /// It is given the `amended` plan, or its first, whenever it asks.
    fn start(setup: &Setup, amended: &Plan) -> Result<Self> {
        let ((input, orders), (lines, output), (relay, reports)) = (pipe()?, pipe()?, mpsc::channel());
        std::thread::spawn(|| stratum_node::serve(BufReader::new(input), output, || ()));
        let mut node =
            Self { orders: Arc::new(orders.into()), reports: reports.into_iter(), moves: Arc::default() };
        node.tell(setup)?;
        let (orders, moves, plans) =
            (Arc::downgrade(&node.orders), node.moves.clone(), [&setup.plan, amended].map(Plan::clone));
        std::thread::spawn(move || {
            for line in BufReader::new(lines).lines() {
                let report = serde_json::from_str(&line.ok()?).ok()?;
                if let Report::WantsPlan(id) = report {
                    moves.fetch_add(1, Ordering::SeqCst);
                    let order = Order::Plan(plans[usize::from(id == AMENDMENT)].clone().into());
                    writeln!(orders.upgrade()?.lock().ok()?, "{}", serde_json::to_string(&order).ok()?)
                        .ok()?;
                }
                relay.send(report).ok()?;
            }
            Some(())
        });
        Ok(node)
    }

    fn tell(&mut self, message: &impl serde::Serialize) -> Result<()> {
        Ok(writeln!(self.orders.lock().unwrap(), "{}", serde_json::to_string(message)?)?)
    }

    /// The next report of a generation that `wanted` accepts. A minute of heartbeats in which nothing moves is a
    /// deadlock. An epoch may take that long on a busy host, but not ten times as long.
    fn await_report<T>(&mut self, number: u64, wanted: impl Fn(Report) -> Option<T>) -> Result<T> {
        let mut still = 0;
        for report in self.reports.by_ref().take(1500) {
            let has_moved = matches!(
                report,
                Report::Heartbeat { pace: Pace::Moving, .. } | Report::Heartbeat { has_exchanged: true, .. }
            );
            still = if has_moved { 0 } else { still + 1 };
            match report {
                _ if still > 150 => break,
                Report::Fault { generation, reason, .. } if generation.is_none_or(|g| g == number) => {
                    bail!(reason)
                }
                report => {
                    if let Some(found) = wanted(report) {
                        return Ok(found);
                    }
                }
            }
        }
        bail!("the node fell silent")
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Case {
    BuiltIn,
    Custom,
    /// Wide layers on tiles of full size, which passes take in several strips.
    Strips,
    /// Custom models on such tiles.
    CustomStrips,
    /// Either kind of model, where some lists are long enough to be summed before the rounds.
    LongLists,
    /// Pairs in the place of labels, and embeddings.
    Links,
    /// Learned embeddings beside labels.
    Tables,
    /// Messages that read their edges' features and types, some of them on long lists.
    Formulas,
    /// The same with attention to both ends, a matrix for each type, and products with part of a parameter.
    Relations,
    /// Sums whose terms are not all finite, which the model then cleans.
    NotFinite,
}

/// What a custom model begins with.
#[derive(Clone, Copy, PartialEq)]
enum Input {
    Features,
    /// Its mirrors must then find their owners' gradients all the way back.
    Table,
}

/// Several hubs have many thousands of repeated edges, and the greatest has little but loops.
fn graph_of_long_lists(seed: u64) -> InMemoryGraph {
    let mut edges = InMemoryGraph::awkward(seed).edges;
    let at_hubs = Vec::from_iter(edges.iter().copied().filter(|&(from, to)| from == 7 || to == 3));
    edges.extend(at_hubs.repeat(100).into_iter().chain(std::iter::repeat_n((20, 20), 30_000)));
    InMemoryGraph { edges, ..InMemoryGraph::awkward(seed) }
}

/// Full tiles and then a short one, which ends within a strip.
fn graph_of_full_tiles(dice: &mut Dice, seed: u64) -> InMemoryGraph {
    let vertices = 16 * 256 + 150;
    let mut edges = InMemoryGraph::awkward(seed).edges;
    edges.extend((0..3 * vertices).map(|at| (at % vertices, dice.below(vertices as usize) as u32)));
    InMemoryGraph::with_edges(vertices, edges, 13, Labels::Classes(5), seed)
}

/// The share of validation vertices that the nodes' predictions get right. Each vertex must be there once.
fn accuracy(graph: &InMemoryGraph, files: impl Iterator<Item = PathBuf>) -> Result<f64> {
    let files = files.map(std::fs::read).collect::<Result<Vec<_>, _>>()?;
    let bytes = Vec::from_iter(files.iter().map(|it| &it[..it.len() - size_of::<u64>()])).concat();
    let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|&word| f32::from_le_bytes(word)));
    let mut records = Vec::from_iter(words.chunks(1 + graph.labels.outputs()));
    records.sort_by_key(|record| record[0].to_bits());
    assert!(records.iter().map(|record| record[0].to_bits()).eq(0..graph.y.len() as u32));
    let hits = (records.iter().zip(&graph.y).zip(&graph.masks[1]))
        .filter(|&(_, &validates)| validates)
        .map(|((record, &label), _)| record[1..].iter().all(|&x| x <= record[1 + label as usize]));
    Ok(hits.clone().filter(|&hit| hit).count() as f64 / hits.count() as f64)
}

/// Fails generation 1 with weights that overflow. Nothing that it leaves in a node may fail the next.
fn diverge(nodes: &mut [Node], peers: &[SocketAddr], model: &Model, job: &Job, shard: &Path) -> Result<()> {
    let mut overflowing = model.clone();
    overflowing.parameters.iter_mut().for_each(|parameter| parameter.init = Init::Constant(f32::MAX));
    shard::write_initial(shard, &overflowing, job)?;
    let (peers, shards) = (peers.to_vec(), vec![shard.into()]);
    let order = Order::Start(Start {
        generation: 1,
        peers,
        epoch: 0,
        shards,
        task: Task::Train,
        also_saves: Vec::new(),
    });
    nodes.iter_mut().try_for_each(|node| node.tell(&order))?;
    let fault = |report| matches!(report, Report::Fault { .. }).then_some(());
    nodes.iter_mut().try_for_each(|node| node.await_report(0, fault))
}

/// A node answers no roll call that its peers have not passed on, and all answer one that they have.
fn call_the_roll(nodes: &mut [Node], generation: u64) -> Result<()> {
    if nodes.len() > 1 {
        nodes[0].tell(&Order::Roll(7, 1))?;
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    nodes.iter_mut().try_for_each(|node| node.tell(&Order::Roll(7, 2)))?;
    let answer = |report| matches!(report, Report::Present(..)).then_some(report);
    for node in nodes {
        assert_eq!(node.await_report(generation, answer)?, Report::Present(7, 2));
    }
    Ok(())
}

/// Trains, and starts a new generation from a saved epoch while later ones are under way.
fn check(
    seed: u64,
    (case, input): (Case, Input),
    racks: Racks,
    precision: Precision,
    folder: &Path,
) -> Result<()> {
    let dice = &mut Dice(Stream::new(seed), 0);
    let is_custom = matches!((case, seed % 2), (Case::Custom | Case::CustomStrips, _) | (Case::LongLists, 1));
    let has_strips = matches!(case, Case::Strips | Case::CustomStrips);
    let mut graph = match case {
        Case::Strips | Case::CustomStrips => graph_of_full_tiles(dice, seed),
        Case::LongLists => graph_of_long_lists(seed),
        Case::NotFinite if seed % 4 == 3 => graph_of_long_lists(seed),
        Case::Formulas | Case::Relations => {
            let mut graph = InMemoryGraph::awkward(seed);
            // Enough for a long list, and for a tile whose edges go back in two pieces.
            graph.edges.extend((0..4200 * u32::from(seed % 4 == 3)).flat_map(|at| [(7, at % 280), (20, 3)]));
            graph.edges.extend_from_within(..300);
            // Repeated edges that differ only in their features must not be mixed up.
            graph.edge_weights = graph.edges.iter().map(|edge| 0.5 + (edge.0 % 3) as f32).collect();
            graph.typed(3).with_edge_features(dice.pick(&[1, 5]), seed)
        }
        Case::BuiltIn | Case::Custom | Case::Tables | Case::NotFinite => InMemoryGraph::awkward(seed),
        Case::Links => InMemoryGraph::awkward(seed).linked(dice.pick(&[1, 3]), dice.pick(&[1, 3]), seed),
    };
    if is_custom {
        // Pairs of repeated edges straddle the ends of a hub's narrow sums.
        graph.edges.extend_from_within(..);
        graph = graph.weighted(seed).typed(2);
    }
    let dataset = testing::dataset(&folder.join("dataset"), &graph);
    let mut job = random_job(dice)?;
    job.training.precision = precision;
    if case == Case::Links {
        job.model.embeddings = dice.pick(&[None, Some(Embeddings::Learned), Some(Embeddings::Random)]);
        job.training.metric =
            Some(dice.pick(&[Metric::Mrr, Metric::Hits10, Metric::RocAuc, Metric::AveragePrecision]));
        job.model.decoder = (seed % 3 == 2).then_some(DecoderKind::Reciprocal);
        job.training.negatives = Some(dice.pick(&[1, 20, 1000]));
        job.training.eval_negatives = Some(dice.pick(&[30, 1000]));
    }
    if case == Case::Tables {
        job.model.embeddings = Some(Embeddings::Learned);
    }
    if !matches!(dataset.meta().labels, Labels::Regression(_) | Labels::Links) && seed.is_multiple_of(2) {
        job.training.metrics = Some(vec![Metric::RocAuc, Metric::AveragePrecision]);
    }
    if has_strips {
        job.model.hidden_channels = [256, 200, 300, 100][seed as usize % 4];
        job.model.num_layers = job.model.num_layers.min(2);
        (job.training.epochs, job.training.batches_per_epoch) = (3, 1);
    }
    let mut model = match case {
        Case::CustomStrips => custom::wide_model(dice, dataset.meta()),
        Case::Formulas => custom::formulas::random_model(dice, dataset.meta()),
        Case::Relations => custom::formulas::relational_model(dice, dataset.meta()),
        Case::NotFinite => custom::cleaning_model(dice, dataset.meta()),
        _ if is_custom => custom::random_model(dice, dataset.meta()),
        _ => Model::for_job(&job, dataset.meta())?,
    };
    if input == Input::Table {
        custom::learn_features(&mut model, dataset.meta());
    }
    if precision == Precision::Int16 && seed % 2 == 1 {
        let each = [Precision::Int8, Precision::Int8, precision, precision, Precision::Float32];
        job.training.layer_precision = Some(model.layer_names.iter().cloned().zip(each).collect());
    }
    let hub_degrees: &[u64] = if has_strips { &[8, 12] } else { &[0, 6, 100, u64::MAX] };
    let mut plan = random_plan(dice, &dataset, model.layers(), hub_degrees, racks, precision)?;
    if job.training.staleness == 0 && seed % 4 != 1 {
        park_some(&mut Dice(dice.0.split(2), 0), &mut plan, &model, &job, dataset.meta().labels);
    }
    let rebalances = job.training.staleness == 0 && model.tables().is_empty();
    let amended = random_amendment(&mut Dice(dice.0.split(3), 0), &plan, &dataset)?;
    Credentials::create(&folder.join("credentials"))?;
    let setup = |node| Setup {
        node: NodeId(node as u32),
        plan: plan.clone(),
        rebalances,
        model: model.clone(),
        optimizer: job.optimizer.clone(),
        training: job.training.clone(),
        dataset: folder.join("dataset"),
        meta: dataset.meta().clone(),
        likeness: stratum_graph::Likeness::of(&dataset).ok(),
        stamp: None,
        outbox: folder.into(),
        credentials: folder.join("credentials"),
        tls: seed.is_multiple_of(5),
        listen: [127, 0, 0, 1].into(),
        ports: None,
    };
    let mut nodes =
        (0..plan.cells.len()).map(|node| Node::start(&setup(node), &amended)).collect::<Result<Vec<_>>>()?;
    let address = |report| if let Report::Ready(address) = report { Some(address) } else { None };
    let peers = nodes.iter_mut().map(|node| node.await_report(0, address)).collect::<Result<Vec<_>>>()?;

    if is_custom {
        diverge(&mut nodes, &peers, &model, &job, &folder.join("overflowing"))?;
    }
    let (mut reference, mut generation) = (Reference::new(&dataset, &model, &job)?, 1);
    let mut shards: Vec<PathBuf> = vec![folder.join("initial")];
    shard::write_initial(&shards[0], &model, &job)?;
    for epoch in 1..=job.training.epochs {
        let mut order = Order::Saved(epoch - 1);
        if epoch == 1 || epoch == 3 {
            generation += 1;
            order = Order::Start(Start {
                generation,
                peers: peers.clone(),
                epoch: epoch - 1,
                shards,
                task: Task::Train,
                also_saves: Vec::new(),
            });
        }
        nodes.iter_mut().try_for_each(|node| node.tell(&order))?;
        // In the second generation, the first node has its offer an epoch after the others.
        if rebalances && epoch <= 4 && epoch != 2 {
            let late = usize::from(epoch == 3);
            nodes
                .iter_mut()
                .skip(late)
                .try_for_each(|node| node.tell(&Order::Offer(generation, AMENDMENT)))?;
        }
        let done = |report| match report {
            Report::Epoch(done) if done.generation == generation => Some(done),
            _ => None,
        };
        let done = nodes
            .iter_mut()
            .map(|node| node.await_report(generation, done))
            .collect::<Result<Vec<EpochDone>>>()?;

        let loss = reference.train_epoch()?;
        let scores = job.training.evaluates(epoch).then(|| reference.evaluate()).transpose()?;
        for replicas in done.chunks(plan.layers.len()) {
            let last = &replicas[replicas.len() - 1];
            assert_eq!(
                (last.epoch, last.loss, last.scores.as_deref()),
                (epoch, Some(loss), scores.as_ref()),
                "seed {seed}"
            );
            let digest = replicas.iter().map(|done| done.digest).fold(0, u64::wrapping_add);
            assert_eq!(digest, reference.state.digests().replicated, "seed {seed}");
        }
        shards =
            done.into_iter().filter_map(|done| Some(done.shard.filter(|it| !it.is_replica)?.path)).collect();
        assert_eq!(shard::Snapshot::open(&shards)?.digest(), reference.state.digest(), "seed {seed}");
    }
    call_the_roll(&mut nodes, generation)?;
    let has_moved = |node: &Node| node.moves.load(Ordering::SeqCst) > 0;
    assert!(has_strips || nodes.iter().all(|node| has_moved(node) == rebalances), "seed {seed}");
    if has_strips {
        let (epoch, task) = (job.training.epochs, Task::Predict { embeddings: false });
        let order = Order::Start(Start {
            generation: generation + 1,
            peers,
            epoch,
            shards,
            task,
            also_saves: Vec::new(),
        });
        nodes.iter_mut().try_for_each(|node| node.tell(&order))?;
        let rows = |report| if let Report::Predicted { rows, .. } = report { Some(rows) } else { None };
        let files = nodes.iter_mut().map(|node| node.await_report(generation + 1, rows));
        let found = accuracy(&graph, files.collect::<Result<Vec<_>>>()?.into_iter().flatten())?;
        assert_eq!(Some(found), reference.evaluate()?.val_score, "seed {seed}");
    }
    Ok(())
}

fn check_many(case: Case, usual: u64) {
    check_many_with(case, Input::Features, usual);
}

fn check_many_with(case: Case, input: Input, usual: u64) {
    check_many_in(case, input, usual, |_| Racks::default());
}

const IS_ALONE: &str = "STRATUM_TEST_IS_ALONE";

/// Runs all of the current test in a process of its own, unless it has done so.
///
/// In one process, all tests' nodes would share the lock of one address space, and their references one pool of threads.
fn run_alone() {
    thread_local!(static HAS_RUN: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if !HAS_RUN.replace(true) {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        alone.args(["--nocapture", "--exact", std::thread::current().name().unwrap()]);
        let done = alone.envs([(IS_ALONE, "1"), ("RAYON_NUM_THREADS", "2")]).output().unwrap();
        let said = String::from_utf8_lossy(&[done.stdout, done.stderr].concat()).into_owned();
        assert!(done.status.success() && said.contains("1 passed"), "{said}");
    }
}

fn check_many_in(case: Case, input: Input, usual: u64, racks: impl Fn(u64) -> Racks) {
    if std::env::var_os(IS_ALONE).is_none() {
        return run_alone();
    }
    let cases = std::env::var("STRATUM_RANDOM_GRIDS").map_or(usual, |cases| cases.parse().unwrap());
    for (seed, precision) in (0..cases)
        .flat_map(|seed| [Precision::Float32, Precision::Int16, Precision::Int8].map(|it| (seed, it)))
    {
        let folder = tempfile::tempdir().unwrap();
        check(seed, (case, input), racks(seed), precision, folder.path())
            .unwrap_or_else(|error| panic!("seed {seed}, {precision:?}: {error:#}"));
    }
}

#[test]
fn every_grid_gives_the_reference_bits() {
    check_many(Case::BuiltIn, 24);
}

#[test]
fn so_it_does_for_maxima_attention_and_weighted_or_typed_edges() {
    check_many(Case::Custom, 24);
}

#[test]
fn so_it_does_for_tiles_of_several_strips_and_predictions_miss_no_row() {
    check_many(Case::Strips, 4);
}

#[test]
fn so_it_does_for_maxima_and_attention_on_tiles_of_several_strips() {
    check_many(Case::CustomStrips, 4);
}

#[test]
fn so_it_does_for_racks_that_relay() {
    const SIZES: [&[u32]; 7] = [&[2, 2], &[2, 1], &[3, 2, 1], &[1, 4], &[2, 2, 2], &[2, 5], &[1, 1, 2, 1]];
    let cases = [
        (Case::BuiltIn, 3),
        (Case::Custom, 3),
        (Case::Strips, 1),
        (Case::LongLists, 1),
        (Case::Links, 1),
        (Case::Formulas, 1),
        (Case::NotFinite, 1),
    ];
    for (first, (case, usual)) in cases.into_iter().enumerate() {
        let sizes = |seed| SIZES[(4 * first + seed as usize) % SIZES.len()].iter().copied();
        check_many_in(case, Input::Features, usual, |seed| Racks::new(sizes(seed)).relaying().unwrap());
    }
}

#[test]
fn so_it_does_for_pairs_and_embeddings() {
    check_many(Case::Links, 16);
}

#[test]
fn so_it_does_for_tables_that_are_split_by_vertex() {
    check_many(Case::Tables, 16);
}

#[test]
fn so_it_does_for_tables_under_maxima_attention_and_means() {
    check_many_with(Case::Custom, Input::Table, 8);
}

#[test]
fn so_it_does_for_tables_under_formulas_and_sums_that_are_not_finite() {
    check_many_with(Case::Formulas, Input::Table, 3);
    check_many_with(Case::NotFinite, Input::Table, 3);
}

#[test]
fn so_it_does_for_messages_by_formula() {
    check_many(Case::Formulas, 8);
}

#[test]
fn so_it_does_for_scores_of_both_ends_and_matrices_by_type() {
    check_many(Case::Relations, 8);
}

#[test]
fn so_it_does_for_hubs_with_long_lists() {
    check_many(Case::LongLists, 8);
}

#[test]
fn so_it_does_for_sums_that_are_not_finite_and_are_cleaned_afterwards() {
    check_many(Case::NotFinite, 12);
}
