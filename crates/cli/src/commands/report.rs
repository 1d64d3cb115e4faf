//! `stratum report`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use stratum_report::{Observer, Server};

use crate::output::print;

/// Writes RUN/report.html: one page with the curves, the nodes, the traffic, the timeline and the stalls.
#[derive(clap::Args)]
pub struct Args {
    /// The run's folder.
    run: PathBuf,
    /// Serve the page live, and /metrics for Prometheus, to those who have the token in the printed URL.
    #[arg(long)]
    serve: bool,
    /// Where to serve.
    #[arg(long, requires = "serve", value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Only print the metrics, in Prometheus's text format.
    #[arg(long, conflicts_with = "serve")]
    metrics: bool,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let mut observer = Observer::new(&args.run)?;
    if args.serve {
        let server = Server::bind(observer, args.listen)?;
        print(server.url()?)?;
        server.run()
    } else {
        let snapshot = observer.look()?;
        print(if args.metrics { snapshot.metrics()? } else { snapshot.write_page()?.display().to_string() })?;
        snapshot.require_known()
    }
}
