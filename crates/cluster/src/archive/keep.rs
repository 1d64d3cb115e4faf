//! Collecting the epochs that a run keeps into its folder, and handing them back to new machines.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use stratum_base::timeouts::STORE_SCAN;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::{Contents, Store};
use stratum_protocol::{CommitLog, Epoch, Machine, Record};
use stratum_wire::Credentials;

use super::export::{download, holders};
use super::{Archive, Holder, Place};
use crate::disk::{self, Folder, store_at};
use crate::net::{Client, Query};
use crate::run_folder::KEPT;

/// Copies the epochs that the run keeps into the run's folder, so that they outlast the machines.
/// Returns the older ones that no machine which answers has, since the run can go on without those.
pub fn keep_locally(place: &Place, commit_log: &CommitLog) -> Result<Vec<Epoch>> {
    let (archive, Some(last)) = (Archive::open(place)?, commit_log.latest()) else { return Ok(Vec::new()) };
    let store = store_at(archive.folder.path(KEPT));
    disk::create_private(&store.0.root)?;
    let (contents, mut missing) = (archive.ask_all(Query::Contents(0), STORE_SCAN), Vec::new());
    let kept = commit_log.since(0).iter().rev().filter(|record| last.keeps(record.epoch));
    for record in kept.filter(|record| store.check(record.epoch).is_err()) {
        let holders = holders(&contents, record);
        if holders.is_empty() && record.epoch < last.epoch {
            missing.push(record.epoch);
        } else {
            download(&archive.holders, record, &holders, &store)?;
        }
    }
    complete_records(&archive.holders, commit_log, &store)?;
    disk::prune(&store, last)?;
    Ok(missing)
}

/// Copies back into a machine's store what the submitter has kept, if that is further on.
///
/// A scheduler may give a resumed run none of the machines that it had before.
pub fn inherit(credentials: &Credentials, submitter: SocketAddr, store: &Store<Folder>) -> Result<()> {
    let holder = Holder::Agent(Arc::new(Client::new(credentials.clone())), submitter);
    let Contents { commit_log, copies, .. } = holder.json(&Query::Kept)?;
    if commit_log.next_epoch() > store.survey(0).commit_log.next_epoch() {
        let holders = BTreeMap::from([(Machine::from(KEPT), holder)]);
        for record in copies.keys().filter_map(|&epoch| commit_log.get(epoch)) {
            download(&holders, record, &[KEPT.into()], store)?;
        }
        complete_records(&holders, &commit_log, store)?;
    }
    Ok(())
}

/// Makes a store's records as many as `commit_log`'s. Those that it has forgotten are read from `sources`.
fn complete_records(
    sources: &BTreeMap<Machine, Holder>,
    commit_log: &CommitLog,
    store: &Store<Folder>,
) -> Result<()> {
    let mut stored = store.mend_records(commit_log.since(0))?;
    while stored.next_epoch() < commit_log.next_epoch() {
        let next = stored.next_epoch();
        let ask = |holder: &Holder| holder.json::<Vec<Record>>(&Query::Epoch(Wanted::Records(next))).ok();
        let recall = || {
            let has_next = |page: &Vec<Record>| page.first().is_some_and(|first| first.first_epoch() == next);
            sources.values().filter_map(ask).find(has_next).or_else(|| sources.values().find_map(ask))
        };
        let page = commit_log.covering(next).map(|_| commit_log.page(next)).or_else(recall);
        let mut page =
            page.with_context(|| format!("no machine that answers has the record of epoch {next}"))?;
        // Only the first record may follow a gap, since another source may have what this one lacks further on.
        page.retain(|record| record.epoch < commit_log.next_epoch());
        stored.adopt(next, &page[..page.len().min(1)]);
        stored.extend(&page);
        ensure!(stored.next_epoch() > next, "the record of epoch {next} is lost");
        store.record(stored.since(next))?;
        stored.forget(CommitLog::RECENT, Epoch::MAX);
    }
    Ok(())
}
