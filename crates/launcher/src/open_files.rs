//! The limit on open files. The usual soft limit of 1,024 is too low for a job of a hundred machines.

use std::io;

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use stratum_base::Refused;
use stratum_cluster::process::{host_name, limit_self};
use stratum_job::{ClusterSpec, Launcher};

/// What a process holds whatever the job's size: logs, locks and the dataset.
const OWN_FILES: u64 = 64;
/// A member of etcd keeps 150 files back from its clients, and does not start with fewer.
const LEAST_FILES: u64 = 256;
/// A command's connections to an agent: heartbeats each way, and queries.
const SOCKETS_PER_MACHINE: u64 = 7;
/// A parent has three pipes to each child, and a node has two sockets for each peer.
const FILES_PER_PROCESS: u64 = 3;

/// Lifts this process's soft limit to its hard one. Its children inherit that.
pub fn lift_open_files_limit() -> io::Result<()> {
    limit_self(Resource::Nofile, None)
}

/// Refuses a job of so many `machines` if this host would run out of files, which would look like their silence.
pub fn check_open_files(cluster: &ClusterSpec, machines: usize) -> Result<()> {
    let machines = machines as u64;
    let children = match cluster.launcher {
        Launcher::Local => machines.max(cluster.nodes.map_or(0, u64::from)),
        Launcher::Slurm => machines,
        Launcher::Ray | Launcher::Manual => 0,
    };
    let needed = LEAST_FILES.max(OWN_FILES + SOCKETS_PER_MACHINE * machines + FILES_PER_PROCESS * children);
    match getrlimit(Resource::Nofile).current {
        Some(limit) if limit < needed => Err(Refused(format!(
            "this job of {machines} machines needs up to {needed} open files on {}, whose hard limit is {limit}. \
             Raise that with `ulimit -Hn`, `nofile` in limits.conf, or `LimitNOFILE` for a service",
            host_name()
        ))
        .into()),
        _ => Ok(()),
    }
}
