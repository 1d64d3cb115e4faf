//! `stratum agent`.

use std::io::Write;
use std::path::{PathBuf, absolute};
use std::time::Duration;

use anyhow::Result;
use stratum_agent::Options;
use stratum_agent::supervisor::{Ending, supervise};
use stratum_agent::watchdog::watch;
use stratum_base::{Rack, say};
use stratum_cluster::held;
use stratum_job::{Network, Ports};

use crate::arguments::folder;
use crate::signals::notice_and_stop;

/// Joins this machine to a run, and keeps its processes alive until it is stopped.
///
/// SIGTERM is a notice: the agent first hands its saved epochs to machines that stay, and its nodes to a spare at the
/// epoch's end. A second one, or Ctrl-C, ends it at once.
#[derive(clap::Args)]
pub struct Args {
    /// Where `stratum train` listens, or any agent of the run.
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "supervised")]
    join: Option<String>,
    /// A copy of the run's credentials folder.
    #[arg(long, value_name = "DIR", required_unless_present = "supervised")]
    credentials: Option<PathBuf>,
    /// A folder on this machine's own disk, for its saved epochs, tiles and spills.
    #[arg(long, required_unless_present = "supervised", value_parser = folder())]
    dir: Option<PathBuf>,
    /// Also write saved epochs to this folder, which serves this run and this machine name alone, and start from it.
    #[arg(long, hide = true)]
    mirror: Option<PathBuf>,
    /// Carry out only the assignments of the command that has this number.
    #[arg(long, hide = true)]
    command: Option<u32>,
    /// While this file is there, train only once a `stratum train` has said how far the run has got.
    #[arg(long, hide = true)]
    hold: Option<PathBuf>,
    /// Have the Slurm job queued again once this host, which runs its script, is lost.
    #[arg(long, hide = true, requires = "watch_every")]
    batch_host: Option<String>,
    /// The seconds between looks at that host.
    #[arg(long, hide = true, requires = "batch_host")]
    watch_every: Option<u64>,
    /// The machine's name [default: the one last used with this folder, or the host's]
    #[arg(long)]
    name: Option<String>,
    /// The rack that the machine stands in: those that share its uplink, and may be lost with it [default: its switch in
    /// Slurm's topology]
    #[arg(long, value_name = "NAME")]
    rack: Option<Rack>,
    /// The network to train on, like ib0 or 10.20.0.0/16 [default: the job's `interface`, or the one facing --join]
    #[arg(long, value_name = "NAME|SUBNET")]
    interface: Option<Network>,
    /// The name or address by which other machines reach this one, as behind NAT [default: its own on that network]
    #[arg(long, value_name = "HOST", conflicts_with = "interface")]
    advertise: Option<String>,
    /// The agent's own port, for `--join` of other commands [default: the highest free one of --ports]
    #[arg(long)]
    port: Option<u16>,
    /// The ports to listen on: one for each node, and a dozen more [default: any]
    #[arg(long, value_name = "FIRST-LAST")]
    ports: Option<Ports>,
    /// How long the machine stays after SIGTERM. The agent exits 5 s sooner at the latest [default: 30]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(10..=86_400))]
    notice: Option<u64>,
    /// Take a line on stdin as a notice of so many seconds.
    #[arg(long, hide = true)]
    notice_on_stdin: bool,
    /// Exit once `stratum train` has finished or is stopped, instead of staying to serve the saved epochs.
    #[arg(long)]
    exit_when_done: bool,
    /// Has no effect: any agent is given the epochs that the run's folder has and the machines lack.
    #[arg(long, hide = true)]
    inherit: bool,
    /// Be the agent itself, with these options as JSON, and not its supervisor.
    #[arg(long, hide = true)]
    supervised: Option<String>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let Args { name, rack, interface, advertise, port, ports, exit_when_done, .. } = args;
    let (Some(join), Some(credentials), Some(dir)) = (args.join, args.credentials, args.dir) else {
        let options: Options = serde_json::from_str(&args.supervised.unwrap_or_default())?;
        let [notice, stop] = if options.takes_notice() { notice_and_stop()? } else { Default::default() };
        let run_folder = options.dir.ancestors().nth(2).filter(|_| options.emulated);
        let _while_it_runs =
            run_folder.map(|it| held::hold(it).map(|()| held::exit_when_lost(it))).transpose()?;
        return stratum_agent::run(options, Ending { notice: &notice, stop: &stop });
    };
    let (credentials, dir) = (absolute(credentials)?, absolute(dir)?);
    let mirror = args.mirror.map(absolute).transpose()?;
    let options = Options {
        join,
        credentials,
        dir,
        mirror,
        command: args.command,
        hold: args.hold,
        name,
        rack: rack.or_else(stratum_cluster::slurm::rack),
        interface,
        advertise,
        port,
        ports,
        notice: args.notice.map(Duration::from_secs),
        notice_on_stdin: args.notice_on_stdin,
        exit_when_done,
        emulated: false,
        refusal_to_train: None,
    };
    let [notice, stop] = notice_and_stop()?;
    if let Some((host, seconds)) = args.batch_host.zip(args.watch_every) {
        watch(host, Duration::from_secs(seconds));
    }
    // The Slurm launcher reads stdout as it comes, and stderr only once the step has ended.
    let tell = |note: String| {
        if options.mirror.is_some() {
            _ = writeln!(std::io::stdout(), "{note}");
        }
        say(note)
    };
    supervise(&options, Ending { notice: &notice, stop: &stop }, &tell)
}
