//! The Ray launcher. Ray is driven from Python, so the work is in `python/stratum/_ray.py`.

use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use stratum_base::timeouts::SCHEDULER_PATIENCE;
use stratum_wire::Credentials;

use super::{LaunchHandle, Site};
use crate::process::{Output, Process, executable, gather};

/// Reserves machines, or finds the run's reservation, and settles it when the command ends.
pub fn keep_machines(site: &Site, handle: &LaunchHandle) -> Result<()> {
    let request = json!({
        "reservation": format!("stratum-{}", Credentials::load(&site.credentials())?.id()),
        "machines": site.machines(),
        "restoring": site.restoring(),
        "cores": site.cluster.cores,
        "memory_bytes": site.cluster.machine_memory,
        "binary": executable(),
        "credentials": site.credentials(),
        "scratch": site.scratch(),
        "host": site.host(),
        "port": site.address.port(),
        "ports": site.cluster.ports,
    });
    let mut command = Command::new(python());
    command.args(["-u", "-m", "stratum._ray", &request.to_string()]);
    let (sender, outputs) = mpsc::channel();
    let launcher = Process::spawn(super::apart(command), None, move |output| drop(sender.send(output)))
        .context("the Ray launcher needs Python, with `pip install stratum[ray]`")?;
    let mut told: Option<Instant> = None;
    while told.is_none_or(|told| told.elapsed() < SCHEDULER_PATIENCE) {
        for output in gather(&outputs) {
            match output {
                Output::Line(line) => handle.note(line),
                Output::Exit(exit) => {
                    ensure!(told.is_some(), "the Ray launcher {}", exit.how);
                    return Ok(());
                }
            }
        }
        if let (None, Some(shutdown)) = (told, handle.shutdown()) {
            launcher.tell(&shutdown);
            told = Some(Instant::now());
        }
    }
    Ok(())
}

/// The Python that this binary was installed for, unless `STRATUM_PYTHON` names another.
fn python() -> PathBuf {
    let beside = Some(executable().with_file_name("python3")).filter(|python| python.exists());
    std::env::var_os("STRATUM_PYTHON").map(PathBuf::from).or(beside).unwrap_or("python3".into())
}
