//! `stratum import`, and what `stratum generate` shares with it.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use stratum_base::{BadInput, ByteSize, bad_input, is_url, require_local, say};
use stratum_graph::{
    Cancelled, Draw, DrawnSplit, Ended, Meta, Options, Precedent, Prefix, Progress, Quotes, Role, Sharing,
    SimilarNames, Store, TableFile, Tables, Task, TextFormat, UnknownEnds, remove_finished_work,
};
use stratum_job::{Network, Ports};
use stratum_launcher::workers::Workers;
use stratum_sharing::Wire;
use stratum_supply::{Need, Upload};

use crate::output::print;
use crate::signals::interruption;

const BAR_LENGTH: u64 = 1000;

/// Turns arrays, an OGB folder or tables into a dataset.
#[derive(clap::Args)]
#[command(override_usage = "stratum import [OPTIONS] [SOURCE]... <DATASET>")]
#[command(group = clap::ArgGroup::new("drawn").args(["draw_split", "fold"]))]
pub struct Args {
    /// SOURCE is a folder of .npy files or one .npz, with edge_index, x, y and train_mask, and optionally val_mask,
    /// test_mask, edge_weight and edge_type; for link prediction, train_edge_index replaces y and the masks, and
    /// train_edge_label may mark negatives with 0.
    /// Or an OGB folder. Or, with --edges, a table of vertices, or KIND=FILE for each kind of vertex.
    /// Without one, the ends of the edges are the vertices. DATASET is the folder to make, in which an earlier dataset is
    /// replaced, or a new s3://bucket/prefix.
    #[arg(required = true, value_name = "SOURCE... DATASET")]
    places: Vec<OsString>,
    /// Divide each row of features by the sum of its absolute values, as published results on Cora and Pubmed do.
    #[arg(long)]
    normalize_features: bool,
    /// What y means. By default integers are classes, as are whole floats with NaN for the unlabelled; 0/1 floats
    /// are multi-label and others are regression.
    #[arg(long)]
    task: Option<TaskName>,
    /// Keep the numbers that this older dataset gave to ids, classes, kinds and types, so that `train --from` can go on from a run
    /// on it. With the same vertices and edges, its order is kept too, which saves the clustering.
    #[arg(long, value_name = "OLD_DATASET")]
    like: Option<String>,
    /// Draw the split of the labelled vertices or of a table's pairs as fold K of N. The N test sets are disjoint and cover
    /// all, and one in N of the rest is for validation.
    #[arg(long, value_name = "K/N", value_parser = fold, conflicts_with = "split")]
    fold: Option<Draw>,
    /// Keep the source's order of vertices instead of finding communities.
    #[arg(long)]
    keep_order: bool,
    /// Add the reverse of every edge but loops, for a source that lists each undirected edge once. If most edges have theirs
    /// already, add only those that lack.
    #[arg(long)]
    undirected: bool,
    /// Keep an OGB folder's edges as they are listed. By default they get their reverses if OGB's loader adds those.
    #[arg(long, conflicts_with = "undirected")]
    directed: bool,
    /// For link prediction: learn only this share of the training pairs, and keep every edge between their ends out
    /// of the messages.
    #[arg(long, value_name = "SHARE")]
    disjoint_train_ratio: Option<f64>,
    /// Which of an OGB folder's splits to use, if it has several.
    #[arg(long, conflicts_with = "edges")]
    split: Option<String>,
    #[command(flatten)]
    limits: Limits,
    #[command(flatten)]
    columns: Columns,
}

#[derive(clap::Args)]
#[command(
    next_help_heading = "Tables (Parquet or text; each a file, a folder of parts or a pattern, here or in s3://)"
)]
struct Columns {
    /// A table with a row for each edge. Repeat it for several, each as TYPE=FILE, or as KIND:TYPE:KIND=FILE to say
    /// which kinds of vertex its sources and targets are.
    #[arg(long)]
    edges: Vec<OsString>,
    /// The vertices' unique ids.
    #[arg(long, default_value = "id", requires = "edges")]
    id_column: String,
    /// Class names, numbers or lists of numbers; empty where unknown. Repeat it for several labels. In a table of
    /// pairs, 1 for a true pair and 0 for a measured negative, which is left out.
    #[arg(long, default_value = "label", requires = "edges")]
    label_column: Vec<String>,
    /// Says train, val, test or nothing.
    #[arg(long, default_value = "split", requires = "edges")]
    split_column: String,
    /// Numbers or lists of numbers. Repeat it for several [default: all other columns]
    #[arg(long, requires = "edges")]
    feature_column: Vec<String>,
    /// The id at which an edge starts.
    #[arg(long, default_value = "source", requires = "edges")]
    source_column: String,
    /// The id at which an edge ends.
    #[arg(long, default_value = "target", requires = "edges")]
    target_column: String,
    /// The edges' weights.
    #[arg(long, requires = "edges")]
    weight_column: Option<String>,
    /// The edges' types, as names or numbers.
    #[arg(long, requires = "edges")]
    type_column: Option<String>,
    /// The edges' features, as numbers or lists of numbers. Repeat it for several.
    #[arg(long, requires = "edges")]
    edge_feature_column: Vec<String>,
    /// For link prediction, a table with a row for each pair: its source, target, split, and perhaps type. It is
    /// named and repeated as --edges is.
    #[arg(long, requires = "edges")]
    pairs: Vec<OsString>,
    /// The vertices' kinds, as names or numbers. A feature that a kind lacks may then be left empty.
    #[arg(long, requires = "edges")]
    kind_column: Option<String>,
    /// Whether an end that is no vertex becomes one, or its row is left out [default: refuse it]
    #[arg(long, requires = "edges", value_parser = one_of(UNKNOWN_ENDS))]
    unknown_ends: Option<UnknownEnds>,
    /// Draw the split of the labelled vertices or the pairs, with these shares. A table that is given as both --edges
    /// and --pairs keeps no edge that is drawn for validation or test.
    #[arg(long, requires = "edges", value_name = "TRAIN,VAL,TEST", value_parser = shares)]
    draw_split: Option<[f64; 3]>,
    /// Another seed draws another split [default: 0]
    #[arg(long, requires = "drawn")]
    split_seed: Option<u64>,
    /// A column to leave out. Repeat it for several.
    #[arg(long, requires = "edges")]
    ignore_column: Vec<String>,
    /// What parts the names in a label that lists several, as in GO:1|GO:2. The task is then multi-label.
    #[arg(long, requires = "edges", value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    label_separator: Option<String>,
    /// What stands for a label that is not known, such as ? or -999. Repeat it for several.
    #[arg(long, requires = "edges", value_name = "TEXT", allow_negative_numbers = true)]
    missing_label: Vec<String>,
    /// A label that is a class, though it looks like a missing one, such as unknown. Repeat it for several.
    #[arg(long, requires = "edges", value_name = "TEXT")]
    class_name: Vec<String>,
    /// Whether names of classes, types or kinds are one if they differ only in case, spacing or the like
    /// [default: refuse them]
    #[arg(long, requires = "edges", value_parser = one_of(SIMILAR_NAMES))]
    similar_names: Option<SimilarNames>,
    /// The tables that have no header. Their columns are called 0, 1 and so on, and ids, or sources and targets, come
    /// first. Repeat it for several.
    #[arg(long, requires = "edges", value_name = "TABLES", value_parser = one_of(ROLES))]
    no_header: Vec<Role>,
    /// The tables whose first line is a header though it looks like a row. Repeat it for several.
    #[arg(long, requires = "edges", value_name = "TABLES", value_parser = one_of(ROLES))]
    header: Vec<Role>,
    /// What parts the cells, in each table whose first line has it [default: a comma, tab, semicolon, bar or space]
    #[arg(long, requires = "edges", value_name = "CHARACTER", value_parser = character)]
    separator: Option<u8>,
    /// Skip the lines that begin with this.
    #[arg(long, requires = "edges", value_name = "CHARACTER", value_parser = character)]
    comment: Option<u8>,
    /// Whether quotation marks enclose cells, do so and follow a backslash within one, or are characters like any other.
    /// With escaped-backslashes, two backslashes are also one [default: they enclose cells, and one that seems to hold rows is refused]
    #[arg(long, requires = "edges", value_parser = one_of(QUOTES))]
    quotes: Option<Quotes>,
    /// Numbers are written as 12,5.
    #[arg(long, requires = "edges")]
    decimal_comma: bool,
}

const ROLES: &[(&str, Role)] =
    &[("vertices", Role::Vertices), ("edges", Role::Edges), ("pairs", Role::Pairs)];
const UNKNOWN_ENDS: &[(&str, UnknownEnds)] = &[("add", UnknownEnds::Add), ("skip", UnknownEnds::Skip)];
const QUOTES: &[(&str, Quotes)] = &[
    ("enclosing", Quotes::Enclosing),
    ("escaped", Quotes::Escaped),
    ("escaped-backslashes", Quotes::EscapedBackslashes),
    ("literal", Quotes::Literal),
];
const SIMILAR_NAMES: &[(&str, SimilarNames)] =
    &[("merge", SimilarNames::Merge), ("keep", SimilarNames::Keep)];

fn one_of<T: Copy + Send + Sync>(choices: &'static [(&str, T)]) -> impl TypedValueParser<Value = T> {
    let chosen =
        |word: String| choices.iter().find(|(name, _)| *name == word).expect("clap has checked it").1;
    PossibleValuesParser::new(choices.iter().map(|(name, _)| *name)).map(chosen)
}

fn shares(text: &str) -> Result<[f64; 3], &'static str> {
    let shares: Option<Vec<f64>> =
        text.split(',').map(|it| it.trim().parse().ok().filter(|it| *it >= 0.0)).collect();
    let shares = shares.and_then(|it| <[f64; 3]>::try_from(it).ok());
    shares
        .filter(|it| it[0] > 0.0 && it.iter().sum::<f64>() < 1.0 + 1e-9)
        .ok_or("give three shares that add up to 1 at most, such as 0.8,0.1,0.1")
}

fn fold(text: &str) -> Result<Draw, &'static str> {
    match text.split_once('/').and_then(|(number, count)| number.parse().ok().zip(count.parse().ok())) {
        Some((number @ 1.., count @ 2..)) if number <= count => Ok(Draw::Fold { number, count }),
        _ => Err("give a fold's number from 1 and how many folds there are, at least two, such as 2/5"),
    }
}

fn character(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("give one ASCII character that is no quote, or \\t for a tab"),
    }
}

impl Columns {
    fn into_tables(self, vertices: &[OsString], drawn_split: Option<DrawnSplit>) -> Option<Tables> {
        (!self.edges.is_empty()).then(|| Tables {
            vertices: named(vertices),
            id_column: self.id_column,
            label_columns: self.label_column,
            split_column: self.split_column,
            feature_columns: self.feature_column,
            edges: named(&self.edges),
            source_column: self.source_column,
            target_column: self.target_column,
            weight_column: self.weight_column,
            type_column: self.type_column,
            edge_feature_columns: self.edge_feature_column,
            pairs: named(&self.pairs),
            kind_column: self.kind_column,
            ignored_columns: self.ignore_column,
            label_separator: self.label_separator,
            missing_labels: self.missing_label,
            class_names: self.class_name,
            unknown_ends: self.unknown_ends,
            drawn_split,
            open_storage: Some(stratum_supply::open_tables),
            similar_names: self.similar_names,
            format: TextFormat {
                separator: self.separator,
                comment: self.comment,
                quotes: self.quotes,
                decimal_comma: self.decimal_comma,
                header: self.header,
                no_header: self.no_header,
            },
        })
    }
}

/// Reads each argument as `NAME=FILE`, unless the sign is part of a path, as in `edges/year=*`.
fn named(arguments: &[OsString]) -> Vec<TableFile> {
    let begins_a_path =
        |name: &str| is_url(name) || name.contains('*') || Path::new(name).parent().is_some_and(Path::is_dir);
    let is_a_partition = |name: &str, path: &str| {
        let mut here = std::fs::read_dir(".").into_iter().flatten().flatten();
        path.split('/')
            .next()
            .is_some_and(|it| it.contains(['*', '?', '[']) || Path::new(&format!("{name}={it}")).is_dir())
            && here.any(|it| it.file_name().to_string_lossy().starts_with(&format!("{name}=")))
    };
    let each = arguments.iter().map(Path::new).map(|whole| {
        match whole.to_str().and_then(|text| text.split_once('=')) {
            Some((name, path)) if !whole.exists() && !begins_a_path(name) && !is_a_partition(name, path) => {
                TableFile { name: Some(name.into()), path: path.into() }
            }
            _ => TableFile { name: None, path: whole.into() },
        }
    });
    each.collect()
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TaskName {
    Classes,
    MultiLabel,
    Regression,
}

/// What making a dataset may use. None of it changes the dataset.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("shared").multiple(true))]
pub struct Limits {
    /// The most threads to use [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// The most memory to use. A graph with too many vertices for it is refused. One that may just fit is tried, and
    /// is stopped once it nears the cap [default: what the vertices need, and a share of what is free]
    #[arg(long)]
    memory: Option<ByteSize>,
    /// A folder for this host's scratch files, best on its own disk [default: beside the dataset, or TMPDIR for a worker]
    #[arg(long)]
    scratch: Option<PathBuf>,
    /// Replace even a dataset that another version of Stratum made, and that this one cannot make again.
    #[arg(long)]
    replace: bool,
    /// Let workers on other hosts join in. They must see the source and the dataset's folder or bucket, and reach
    /// this host and each other.
    #[arg(long, group = "shared")]
    share: bool,
    /// Be a worker for the same command with --share.
    #[arg(long, group = "shared")]
    worker: bool,
    /// Share the work, and start workers with this scheduler.
    #[arg(long, requires = "machines", group = "shared")]
    launcher: Option<Launcher>,
    /// How many machines the launcher asks for, or how many workers --share should expect.
    #[arg(long, requires = "shared", value_parser = clap::value_parser!(u32).range(1..=1000))]
    machines: Option<u32>,
    /// The network that a shared import uses, like ib0 or 10.20.0.0/16 [default: that of the name of the host with --share]
    #[arg(long, requires = "shared", value_name = "NAME|SUBNET")]
    interface: Option<Network>,
    /// The name or address by which workers reach the command with --share, as behind NAT
    #[arg(long, requires = "shared", value_name = "HOST", conflicts_with = "interface")]
    advertise: Option<String>,
    /// The ports on which a shared import may listen: one for each process [default: any]
    #[arg(long, requires = "shared", value_name = "FIRST-LAST")]
    ports: Option<Ports>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Launcher {
    Slurm,
    Ray,
}

impl Limits {
    fn sharing(&self) -> Sharing {
        match (self.worker, self.share || self.launcher.is_some()) {
            (true, _) => Sharing::Worker,
            (false, true) => Sharing::Leader,
            (false, false) => Sharing::Alone,
        }
    }

    fn start_workers(&self) -> Result<Option<Workers>> {
        let start = |(launcher, machines)| match launcher {
            Launcher::Slurm => Workers::on_slurm(machines),
            Launcher::Ray => Workers::on_ray(machines),
        };
        self.launcher.zip(self.machines).filter(|_| !self.worker).map(start).transpose()
    }
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let task = args.task.map(|name| match name {
        TaskName::Classes => Task::Classes,
        TaskName::MultiLabel => Task::MultiLabel,
        TaskName::Regression => Task::Regression,
    });
    let (disjoint_train_ratio, directed) = (args.disjoint_train_ratio, args.directed);
    let Args {
        places, normalize_features, keep_order, undirected, split, like, fold, limits, columns, ..
    } = args;
    let seed = columns.split_seed.unwrap_or(0);
    let drawn = fold.or(columns.draw_split.map(Draw::Shares)).map(|draw| DrawnSplit { draw, seed });
    let old = like.as_ref().map(|it| stratum_supply::open(it, Need::Structure)).transpose()?;
    let (dataset, source) = places.split_last().expect("clap requires one");
    make_dataset(dataset.as_ref(), &limits, |dataset, options| {
        let options = Options {
            normalize_features,
            keep_order,
            undirected,
            directed,
            disjoint_train_ratio,
            ogb_split: split.as_deref(),
            task,
            like: old
                .as_ref()
                .zip(like.as_deref())
                .map(|(dataset, location)| Precedent { dataset, location }),
            fold: drawn.filter(|_| columns.edges.is_empty()),
            ..options
        };
        match (columns.into_tables(source, drawn), source) {
            (Some(tables), _) => stratum_graph::import_tables(&tables, dataset, &options),
            (None, [source]) => {
                require_local(source.as_ref()).map_err(|why| BadInput(format!("`source` {why}")))?;
                stratum_graph::import(source.as_ref(), dataset, &options)
            }
            (None, []) => bad_input!("name a source and then the dataset, or add --edges"),
            (None, _) => {
                bad_input!("only tables of vertices come several at a time; add --edges, or give one source")
            }
        }
    })
}

/// Runs `make` with a progress bar, lets Ctrl-C stop it cleanly, and says what it made. A dataset for a bucket is made
/// in a hidden folder first, or only its small files are if workers share it.
pub fn make_dataset(
    dataset: &Path,
    limits: &Limits,
    make: impl FnOnce(&Path, Options) -> Result<Meta>,
) -> Result<()> {
    let ctrl_c = std::sync::Arc::default();
    signal_hook::flag::register(signal_hook::consts::SIGINT, std::sync::Arc::clone(&ctrl_c))?;
    let (started, interrupted) = (Instant::now(), interruption()?);
    let url = dataset.to_string_lossy();
    let steps =
        url.split('/').filter(|it| !it.is_empty()).map(|it| it.replace('%', "%25").replace('+', "%2B"));
    let staged = || {
        limits.scratch.clone().unwrap_or_default().join(Vec::from_iter(steps).join("+").replacen(':', "", 1))
    };
    let folder = if is_url(&url) { staged() } else { dataset.into() };
    let remove_work = |bucket: &dyn Store| remove_finished_work(&folder, limits.scratch.as_deref(), bucket);
    let sharing = limits.sharing();
    let upload = is_url(&url).then(|| Upload::to(&url, sharing, remove_work)).transpose()?;
    let style = ProgressStyle::with_template("{elapsed:>4} {bar:30} {percent:>3}% {msg}")?;
    let bar = ProgressBar::new(BAR_LENGTH).with_style(style);
    let show = |Progress { step, done }: Progress| {
        if interrupted.load(Ordering::SeqCst) {
            ensure!(sharing != Sharing::Alone || !ctrl_c.load(Ordering::SeqCst), Cancelled);
            bail!("interrupted; the same command resumes it");
        }
        if bar.message() != step {
            bar.set_message(step.to_owned());
            if bar.is_hidden() {
                say(format_args!("{:6.1} s  {step}", started.elapsed().as_secs_f64()));
            }
        }
        bar.set_position((done * BAR_LENGTH as f64) as u64);
        Ok(())
    };
    let seal = std::sync::OnceLock::new();
    let wire = Wire {
        interface: limits.interface.clone(),
        advertise: limits.advertise.clone(),
        ports: limits.ports.clone(),
        interrupted: interrupted.clone(),
    };
    let workers = limits.start_workers()?;
    let made = make(
        &folder,
        Options {
            threads: limits.threads,
            memory_bytes: limits.memory.map_or_else(
                || Options::memory_within(stratum_planner::available_memory_bytes(), sharing),
                |it| it.0,
            ),
            workers: limits.machines.unwrap_or(0),
            is_memory_a_cap: limits.memory.is_some(),
            progress: Some(&show),
            seal: Some(&seal),
            scratch: limits.scratch.as_deref(),
            sharing,
            network: Some(&wire),
            bucket: upload.as_ref().map(|it| it as &dyn Prefix),
            replace: limits.replace,
            ..Options::default()
        },
    );
    bar.finish_and_clear();
    drop(workers);
    if limits.worker && made.as_ref().is_err_and(|error| error.is::<Ended>()) {
        say("the import has no more work");
        return Ok(());
    }
    let summary = summary(&made?);
    print(format_args!("{}: {summary}\nseal {}", dataset.display(), seal.into_inner().unwrap_or_default()))?;
    say(format_args!("made in {:.1} s", started.elapsed().as_secs_f64()));
    Ok(())
}

fn summary(meta: &Meta) -> String {
    let [vertices, edges, train, val, test] =
        [meta.vertices, meta.edges, meta.train, meta.val, meta.test].map(HumanCount);
    let Meta { features, labels, fingerprint, .. } = meta;
    let labels = if meta.train == 0 { "no labels".into() } else { labels.to_string() };
    let what = if meta.pairs.is_some() { "pairs" } else { "vertices" };
    format!(
        "{vertices} vertices, {edges} edges, {features} features, {labels}\n\
         {train} {what} for training, {val} for validation, {test} for test\n\
         fingerprint {fingerprint}"
    )
}
