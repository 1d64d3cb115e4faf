//! Local shards that were fetched from Ray's former hosts. Machines take only copies from the run's folder.

use stratum_base::timeouts::STALL_DEADLINE;
use stratum_cluster::disk::store_at;
use stratum_cluster::net::Query;
use stratum_cluster::run_folder::{RAY, RunFolder};
use stratum_protocol::store::Contents;
use stratum_protocol::{Epoch, Machine};

use crate::export::rebuild;
use crate::{Holder, ask_at_once, records_from};

/// Puts a whole copy beside those of each epoch that `is_lacking`, if they make one together with the `agents`' own.
pub fn complete_local_shards(
    folder: &RunFolder,
    agents: &[(Machine, Holder)],
    is_lacking: impl Fn(Epoch) -> bool,
) -> anyhow::Result<()> {
    let stores = folder.stores();
    let mut homes = std::collections::BTreeMap::new();
    for (_, path) in stores.iter().filter(|(_, path)| path.starts_with(folder.path(RAY))) {
        let store = store_at(path);
        let epochs = (&store.list_local()? - &store.list()?).into_iter().filter(|&epoch| is_lacking(epoch));
        homes.extend(epochs.map(|epoch| (epoch, path)));
    }
    let in_folder = stores.iter().map(|(name, path)| (name.clone(), Holder::Folder(path.clone())));
    let holders = Vec::from_iter(in_folder.chain(agents.iter().cloned()));
    for (epoch, home) in homes {
        let page = records_from(holders.iter().map(|(_, holder)| holder), epoch).unwrap_or_default();
        let Some(record) = page.first().filter(|it| it.epoch == epoch) else { continue };
        let asked = holders.iter().map(|(_, holder)| holder.clone()).enumerate();
        let answers =
            Vec::<(usize, Contents)>::from_iter(ask_at_once(asked, Query::Contents(0), STALL_DEADLINE));
        let found = answers.iter().map(|(at, contents)| (&holders[*at].0, &holders[*at].1, contents));
        rebuild(record, found, &store_at(home))?;
    }
    Ok(())
}
