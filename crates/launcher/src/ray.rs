//! The Ray launcher. Ray is driven from Python, so the work is in `python/stratum/_ray.py`.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::path::{PathBuf, absolute};
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::json;
use stratum_base::timeouts::{SCHEDULER_PATIENCE, SCHEDULER_POLL};
use stratum_cluster::net::stated_host;
use stratum_cluster::process::{Exit, Output, Process, executable, gather};
use stratum_cluster::run_folder::{DISMISSED, RAY};
use stratum_protocol::Machine;
use stratum_wire::Credentials;

use crate::{Absent, LaunchHandle, Report, Search, SearchRequest, Shutdown, Site};

/// A line from Python. Any other is a note for the user.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    /// Where the agents listen.
    Agents(BTreeMap<Machine, SocketAddr>),
    /// Ray has found this machine's host dead.
    Dead(Machine),
    /// A search is over.
    Absent(Absent),
    /// A machine of a new reservation cannot start an agent.
    Failure(String),
}

/// With no `machines`, it reserves nothing, and ends after one order.
fn start(site: &Site, machines: &[Machine]) -> Result<(Process, Receiver<Output>)> {
    let request = json!({
        "run_id": Credentials::load(&site.credentials())?.id(),
        "machines": machines,
        "lasting": site.is_lasting,
        "cores": site.cluster.cores,
        "memory_bytes": site.cluster.machine_memory,
        "binary": executable(),
        "version": env!("CARGO_PKG_VERSION"),
        "credentials": absolute(site.credentials())?,
        "hosts": absolute(site.folder.path(RAY))?,
        "collect_into": site.needs_collector.then(|| absolute(&site.folder.0)).transpose()?,
        "scratch": site.scratch(),
        "host": stated_host(&site.cluster),
        "interface": site.cluster.interface,
        "port": site.address.port(),
        "ports": site.cluster.ports,
    });
    let mut command = Command::new(python()?);
    // Python looks for modules in its current directory, and Ray has every worker look in that of the driver.
    command.current_dir("/").args(["-P", "-u", "-m", "stratum._ray", &request.to_string()]);
    let (sender, outputs) = mpsc::channel();
    let launcher = Process::spawn(super::apart(command), None, move |output| drop(sender.send(output)))
        .context("the Ray launcher needs Python, with `pip install stratum[ray]`")?;
    Ok((launcher, outputs))
}

/// Fetches from every host that has served the run, and returns those that cannot be read.
pub fn search_hosts(site: &Site, search: &Search) -> Result<Vec<String>> {
    let (launcher, outputs) = start(site, &[])?;
    launcher.tell(search);
    loop {
        match outputs.recv()? {
            Output::Line(line) => {
                if let Ok(Line::Absent(Absent { hosts, .. })) = serde_json::from_str(&line) {
                    return Ok(hosts);
                }
            }
            Output::Exit(exit) => bail!("the Ray launcher {}", exit.how),
        }
    }
}

/// Gives the run's reservation back.
pub fn release(site: &Site) -> Result<()> {
    let (launcher, outputs) = start(site, &[])?;
    launcher.tell(&Shutdown::Done);
    loop {
        if let Output::Exit(exit) = outputs.recv_timeout(SCHEDULER_PATIENCE).context("Ray does not answer")? {
            ensure!(exit.code == Some(0), "the Ray launcher {}", exit.how);
            return site.folder.remove(DISMISSED);
        }
    }
}

/// Reserves machines, or finds the run's reservation, and settles it when the command ends.
///
/// Ray ends a client that has been without its head for a minute. Once a run has had its machines, that ends no command.
pub fn keep_machines(site: &Site, searches: &Receiver<SearchRequest>, handle: &LaunchHandle) -> Result<()> {
    let (mut has_served, mut has_told) = (false, false);
    loop {
        let mut serves = false;
        let Some(exit) = run_launcher(site, searches, handle, &mut serves)? else { return Ok(()) };
        has_served |= serves;
        ensure!(has_served && site.is_lasting, "the Ray launcher {}", exit.how);
        if !std::mem::replace(&mut has_told, true) || serves {
            handle.note(format!("the Ray launcher {}. It is started again until Ray answers", exit.how));
        }
        std::thread::sleep(SCHEDULER_POLL);
        if handle.shutdown().is_some() {
            return Ok(());
        }
    }
}

/// One life of the launcher, which `serves` once it has named an agent. Returns its exit, if it was not told to end.
fn run_launcher(
    site: &Site,
    searches: &Receiver<SearchRequest>,
    handle: &LaunchHandle,
    serves: &mut bool,
) -> Result<Option<Exit>> {
    let (launcher, outputs) = start(site, &site.machines())?;
    let (mut told, mut searchers): (Option<Instant>, _) = (None, VecDeque::new());
    while told.is_none_or(|told| told.elapsed() < SCHEDULER_PATIENCE) {
        for (search, reply) in searches.try_iter() {
            launcher.tell(&search);
            searchers.push_back(reply);
        }
        for output in gather(&outputs) {
            match output {
                Output::Line(line) => match serde_json::from_str(&line) {
                    Ok(Line::Agents(addresses)) => {
                        *serves |= !addresses.is_empty();
                        handle.report(Report::Agents(addresses))
                    }
                    Ok(Line::Absent(absent)) => drop(searchers.pop_front().map(|reply| reply.send(absent))),
                    Ok(Line::Dead(machine)) => handle.report(Report::Dead(machine)),
                    Ok(Line::Failure(why)) => handle.report(Report::Failure(why)),
                    Err(_) => handle.note(line),
                },
                Output::Exit(exit) if told.is_none() => {
                    // Any former host may have what they look for.
                    for reply in searchers {
                        _ = reply.send(Absent {
                            hosts: vec!["Ray".into()],
                            forgotten: Vec::new(),
                            known: None,
                        });
                    }
                    return Ok(Some(exit));
                }
                Output::Exit(exit) => {
                    let is_released =
                        matches!((handle.shutdown(), exit.code), (Some(Shutdown::Done), Some(0)));
                    return is_released.then(|| site.folder.remove(DISMISSED)).transpose().map(|_| None);
                }
            }
        }
        if let (None, Some(shutdown)) = (told, handle.shutdown()) {
            launcher.tell(&shutdown);
            told = Some(Instant::now());
        }
    }
    Ok(None)
}

/// The Python that this binary was installed for, unless `STRATUM_PYTHON` names another.
pub fn python() -> Result<PathBuf> {
    let beside = Some(executable().with_file_name("python3")).filter(|python| python.exists());
    let python = std::env::var_os("STRATUM_PYTHON").map(PathBuf::from).or(beside).unwrap_or("python3".into());
    Ok(if python.components().count() > 1 { absolute(python)? } else { python })
}
