//! `stratum plan`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_base::say;
use stratum_cluster::run_folder::RunFolder;
use stratum_job::{Job, Launcher};
use stratum_model::Model;
use stratum_planner::{Description, Hardware, Prediction, Resources};
use stratum_submit::{check_machines, sampled};
use stratum_supply::Need;

use crate::output::print;

/// Shows how a job would be split, and trains nothing.
#[derive(clap::Args)]
pub struct Args {
    /// The job file.
    job: PathBuf,
    /// Prints JSON in place of a page of text.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    graph: Imagined,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Without data, on machines as [cluster] describes them")]
struct Imagined {
    /// Plans for a graph with this many vertices (such as 400e6), and leaves the job's dataset unread.
    #[arg(long, requires = "edges", value_parser = count)]
    vertices: Option<u64>,
    /// Its directed edges.
    #[arg(long, requires = "vertices", value_parser = count)]
    edges: Option<u64>,
    /// Its features a vertex.
    #[arg(long, default_value_t = 256, requires = "vertices", value_parser = count)]
    features: u64,
    /// Its classes.
    #[arg(long, default_value_t = 32, requires = "vertices", value_parser = count)]
    classes: u64,
    /// The share of its edges that join different communities; 1 if it has none.
    #[arg(long, default_value_t = 0.25, requires = "vertices")]
    mixing: f64,
    /// The share of its vertices with d neighbours falls as d to minus this power.
    #[arg(long, default_value_t = 2.3, requires = "vertices")]
    degree_exponent: f64,
    /// The most neighbours that a vertex has.
    #[arg(long, default_value = "1e6", requires = "vertices", value_parser = count)]
    largest_degree: u64,
}

/// A count, which may be written like `400e6`.
fn count(text: &str) -> Result<u64, &'static str> {
    let number = text.parse::<f64>().ok().filter(|number| (1.0..=1e15).contains(number));
    number.map(|number| number as u64).ok_or("give a number from 1 to 1e15")
}

impl Imagined {
    fn description(&self) -> Option<Description> {
        Some(Description {
            vertices: self.vertices?,
            edges: self.edges?,
            features: self.features as usize,
            classes: self.classes as usize,
            mixing: self.mixing,
            degree_exponent: self.degree_exponent,
            largest_degree: self.largest_degree.min(self.vertices?),
        })
    }
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    stratum_planner::refuse_without_memory();
    let job = Job::load(&args.job)?;
    job.cluster.machines.map_or(Ok(()), |machines| check_machines(&job, machines as usize))?;
    let prediction = match args.graph.description() {
        Some(graph) => without_data(&job, &graph)?,
        None => with_data(&job)?,
    };
    print(if args.json { serde_json::to_string_pretty(&prediction)? } else { prediction.to_string() })
}

fn with_data(job: &Job) -> Result<Prediction> {
    let need = Need::StructureBelow(job.edges_for_machines());
    let dataset = stratum_supply::open(&job.dataset, need)?;
    dataset.check_seal(job.dataset_seal.as_deref(), &job.dataset)?;
    let model = Model::for_job(job, dataset.meta())?;
    let sampled_steps_bytes = sampled::plan_memory(job, &model, dataset.meta(), Some(&dataset))?;
    let folder = RunFolder(job.run.clone());
    let run_disk = folder.disk(job.cluster.launcher)?;
    let mut resources = if job.cluster.launcher == Launcher::Local {
        Resources::local(job, run_disk)?
    } else {
        say("The machines are taken to be like this one, except where [cluster] says otherwise.");
        Resources { run_disk: Some(run_disk), ..Resources::imagined(job, Hardware::probe(&job.run)?) }
    };
    // It is for `stratum train` to refuse a folder that cannot be read.
    resources.needs_third_holders = folder.subject().ok().flatten().is_none_or(|it| it.needs_third_holders);
    let prediction = if need.has_edges(dataset.meta()) {
        stratum_planner::plan(job, &model, &dataset, &resources)?.prediction
    } else {
        say(
            "This is estimated from the dataset's summary. `stratum train` has its machines count every edge first.",
        );
        stratum_planner::estimate(job, &model, &dataset, &resources)?
    };
    Ok(Prediction { sampled_steps_bytes, ..prediction })
}

fn without_data(job: &Job, graph: &Description) -> Result<Prediction> {
    let model = Model::for_graph(&job.model, &graph.meta())?;
    let sampled_steps_bytes = sampled::plan_memory(job, &model, &graph.meta(), None)?;
    let resources = Resources::imagined(job, Hardware::probe(&job.run)?);
    Ok(Prediction { sampled_steps_bytes, ..stratum_planner::imagine(job, &model, graph, &resources)? })
}
