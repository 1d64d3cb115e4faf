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
    /// Serve HTTPS with this certificate, such as RUN/credentials/cert.pem.
    #[arg(long, requires_all = ["serve", "key"], value_name = "PEM")]
    cert: Option<PathBuf>,
    /// The certificate's key.
    #[arg(long, requires = "cert", value_name = "PEM")]
    key: Option<PathBuf>,
    /// Only print the metrics, in Prometheus's text format.
    #[arg(long, conflicts_with = "serve")]
    metrics: bool,
    /// Draw this run's curves beside them. It may be given several times.
    #[arg(long, value_name = "RUN", conflicts_with_all = ["serve", "metrics"])]
    compare: Vec<PathBuf>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let mut observer = Observer::new(&args.run)?;
    if args.serve {
        let mut server = Server::bind(observer, args.listen)?;
        args.cert.zip(args.key).map_or(Ok(()), |(cert, key)| server.encrypt(&cert, &key))?;
        print(server.url()?)?;
        server.run()
    } else {
        let mut snapshot = observer.look()?;
        for other in &args.compare {
            snapshot.compare_with(&Observer::new(other)?.look()?);
        }
        print(if args.metrics { snapshot.metrics()? } else { snapshot.write_page()?.display().to_string() })?;
        snapshot.require_known()
    }
}
