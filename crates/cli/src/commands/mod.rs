//! The commands, one file each.

mod agent;
mod collect;
mod coordinator;
mod describe;
mod export;
mod generate;
pub mod import;
mod node;
mod plan;
mod planner;
mod predict;
mod reference;
mod rehearse;
mod report;
mod sample;
mod searcher;
mod status;
mod subgraphs;
mod train;
mod verify;

/// Runs `stratum import`.
pub type Import = fn(import::Args) -> anyhow::Result<()>;

/// What the user asked for.
#[derive(clap::Subcommand)]
pub enum Command {
    Import(Box<import::Args>),
    Generate(generate::Args),
    Describe(describe::Args),
    Plan(plan::Args),
    Train(train::Args),
    Reference(reference::Args),
    Agent(agent::Args),
    Status(status::Args),
    Export(export::Args),
    Predict(predict::Args),
    Verify(verify::Args),
    Report(report::Args),
    #[command(hide = true)]
    Node(node::Args),
    #[command(hide = true)]
    Searcher(searcher::Args),
    #[command(hide = true)]
    Coordinator(coordinator::Args),
    #[command(hide = true)]
    Planner(planner::Args),
    #[command(hide = true)]
    Collect(collect::Args),
    #[command(hide = true)]
    Sample(sample::Args),
    #[command(hide = true)]
    Subgraphs(subgraphs::Args),
    #[command(hide = true)]
    Rehearse(rehearse::Args),
}

impl Command {
    /// Runs the command to its end.
    pub fn run(self, import: Import) -> anyhow::Result<()> {
        match self {
            Self::Import(args) => import(*args),
            Self::Generate(args) => generate::run(args),
            Self::Describe(args) => describe::run(args),
            Self::Plan(args) => plan::run(args),
            Self::Train(args) => train::run(args),
            Self::Reference(args) => reference::run(args),
            Self::Agent(args) => agent::run(args),
            Self::Status(args) => status::run(args),
            Self::Export(args) => export::run(args),
            Self::Predict(args) => predict::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Report(args) => report::run(args),
            Self::Node(args) => node::run(args),
            Self::Searcher(args) => searcher::run(args),
            Self::Coordinator(args) => coordinator::run(args),
            Self::Planner(args) => planner::run(args),
            Self::Collect(args) => collect::run(args),
            Self::Sample(args) => sample::run(args),
            Self::Subgraphs(args) => subgraphs::run(args),
            Self::Rehearse(args) => rehearse::run(args),
        }
    }
}
