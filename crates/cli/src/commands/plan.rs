//! `stratum plan`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use stratum_job::{Job, Launcher};
use stratum_model::Model;
use stratum_planner::{Description, Hardware, Prediction, Resources};
use stratum_supply::Need;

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
    #[arg(long, requires = "edges")]
    vertices: Option<f64>,
    /// Its directed edges.
    #[arg(long, requires = "vertices")]
    edges: Option<f64>,
    /// Its features a vertex.
    #[arg(long, default_value_t = 256, requires = "vertices")]
    features: usize,
    /// Its classes.
    #[arg(long, default_value_t = 32, requires = "vertices")]
    classes: usize,
    /// The share of its edges that join different communities; 1 if it has none.
    #[arg(long, default_value_t = 0.25, requires = "vertices")]
    mixing: f64,
    /// The share of its vertices with d neighbours falls as d to minus this power.
    #[arg(long, default_value_t = 2.3, requires = "vertices")]
    degree_exponent: f64,
    /// The most neighbours that a vertex has.
    #[arg(long, default_value_t = 1e6, requires = "vertices")]
    largest_degree: f64,
}

impl Imagined {
    fn description(&self) -> Option<Description> {
        let Self { features, classes, mixing, degree_exponent, .. } = *self;
        let (vertices, edges) = (self.vertices? as u64, self.edges? as u64);
        let largest_degree = vertices.min(self.largest_degree as u64);
        Some(Description { vertices, edges, features, classes, mixing, degree_exponent, largest_degree })
    }
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    let prediction = match args.graph.description() {
        Some(graph) => without_data(&job, &graph)?,
        None => with_data(&job)?,
    };
    let text =
        if args.json { serde_json::to_string_pretty(&prediction)? + "\n" } else { prediction.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

fn with_data(job: &Job) -> Result<Prediction> {
    let dataset = stratum_supply::open(&job.dataset, Need::Structure)?;
    let model = Model::for_job(job, dataset.meta())?;
    let resources = if job.cluster.launcher == Launcher::Local {
        Resources::local(job)?
    } else {
        eprintln!("The machines are taken to be like this one, except where [cluster] says otherwise.");
        Resources::imagined(job, Hardware::probe(&job.run)?)
    };
    Ok(stratum_planner::plan(job, &model, &dataset, &resources)?.prediction)
}

fn without_data(job: &Job, graph: &Description) -> Result<Prediction> {
    let model = Model::new(&job.model, graph.features, graph.classes)?;
    stratum_planner::imagine(job, &model, graph, &Resources::imagined(job, Hardware::probe(&job.run)?))
}
