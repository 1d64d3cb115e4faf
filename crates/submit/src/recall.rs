//! Reads old records from the machines' disks, for a monitor that lags by more than agents remember.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use stratum_archive::backup::records_in;
use stratum_base::timeouts::HEARTBEAT;
use stratum_cluster::net::{Client, Query, Roster};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::RunFolder;
use stratum_job::Job;
use stratum_protocol::agent::Wanted;
use stratum_protocol::monitor::Monitor;
use stratum_protocol::{Epoch, Machine, Record, Time};

/// Pages that may wait for the monitor.
const MOST_PAGES: usize = 16;

/// The machines that are being read, each on a thread of its own, so that none can hold up the telling of a stall.
pub struct Recall {
    streams: BTreeMap<Machine, Receiver<(Epoch, Vec<Record>)>>,
    ask_at: Time,
    /// The job's `backup`, which may have a record that has rotted on the machines.
    backup: Option<(String, RunFolder)>,
}

impl Recall {
    pub fn new(job: &Job, folder: &RunFolder) -> Self {
        let backup = job.training.backup.clone().map(|it| (it, folder.clone()));
        Self { streams: BTreeMap::new(), ask_at: Time::ZERO, backup }
    }

    /// Hands the monitor what has come, and asks for what it still lacks.
    pub fn serve(&mut self, now: Time, monitor: &mut Monitor, client: &Arc<Client>, roster: &Roster) {
        let known = monitor.commit_log().next_epoch();
        self.streams.retain(|machine, pages| {
            let take = |_| pages.try_recv().map(|(from, page)| monitor.recall(machine, from, &page));
            let end = (0..MOST_PAGES).try_for_each(take);
            end != Err(TryRecvError::Disconnected)
        });
        let next = monitor.commit_log().next_epoch();
        if next > known {
            self.ask_at = now + HEARTBEAT;
        }
        let idle: Vec<_> =
            monitor.sources_of_records().filter(|name| !self.streams.contains_key(name)).collect();
        let source = fastrand::choice(idle).and_then(|name| roster.contacts().get_key_value(name));
        if let Some((machine, contact)) = source.filter(|_| now >= self.ask_at) {
            self.streams
                .insert(machine.clone(), stream(client.clone(), contact.address, next, self.backup.clone()));
            self.ask_at = now + HEARTBEAT;
        }
    }
}

/// A machine's records from `epoch` on, until it has no more.
fn stream(
    client: Arc<Client>,
    address: SocketAddr,
    mut epoch: Epoch,
    backup: Option<(String, RunFolder)>,
) -> Receiver<(Epoch, Vec<Record>)> {
    let (sender, pages) = mpsc::sync_channel(MOST_PAGES);
    background("recall", move || -> Option<()> {
        loop {
            let page: Vec<Record> = client.json(address, &Query::Epoch(Wanted::Records(epoch))).ok()?;
            // A gap thus comes at the start of a page.
            let mut page =
                page.chunk_by(|earlier, later| earlier.epoch + 1 == later.first_epoch()).next()?.to_vec();
            if let Some((location, folder)) = backup.as_ref().filter(|_| page[0].first_epoch() > epoch) {
                let (found, end) = (records_in(location, folder, epoch), page[0].first_epoch());
                page.splice(..0, found.into_iter().flatten().filter(|it| it.epoch < end));
            }
            let from = std::mem::replace(&mut epoch, page.last()?.epoch + 1);
            sender.send((from, page)).ok()?;
        }
    });
    pages
}
