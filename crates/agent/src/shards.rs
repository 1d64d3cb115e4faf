//! Reading the shards of a spread epoch where they lie: to hash its weights, and to gather what the nodes start from.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use stratum_cluster::net::{Query, ShardFile};
use stratum_model::shard::{self, Selection, ShardBytes, Snapshot};
use stratum_protocol::agent::{Gathering, Supply, Wanted};
use stratum_protocol::{Epoch, GenerationId, Machine, Origin};

use crate::context::AgentContext;

/// An agent as the supplier of its own disk work.
pub struct Supplier(pub Arc<AgentContext>);

/// A shard on a machine, or with the submitter.
struct ShardAt(Arc<AgentContext>, Option<Machine>, ShardFile);

impl ShardBytes for ShardAt {
    fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()> {
        let Self(context, holder, file) = self;
        let bytes = match holder {
            Some(holder) if *holder == context.name => context.ranges_of(*file, ranges),
            _ => context.ask_for(holder.as_ref(), Query::Ranges(*file, ranges.into())),
        }?;
        (bytes.len() == into.len())
            .then(|| into.copy_from_slice(&bytes))
            .ok_or(ErrorKind::UnexpectedEof.into())
    }
}

impl AgentContext {
    /// The answer to [`Query::Ranges`].
    pub fn ranges_of(&self, file: ShardFile, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
        match file {
            ShardFile::Stored(epoch, shard) => self.store.0.ranges_of_shard(epoch, shard, ranges),
            ShardFile::Fresh(generation, epoch, node) => {
                self.outbox.ranges_of_shard(generation, epoch, node, ranges)
            }
        }
    }
}

impl Supplier {
    fn shard_at(&self, holder: Option<&Machine>, file: ShardFile) -> Box<dyn ShardBytes> {
        Box::new(ShardAt(self.0.clone(), holder.cloned(), file))
    }

    /// Each node gets excerpts with its own rows, and all share those with the other tensors.
    fn write_excerpts(
        &self,
        &Gathering { epoch, generation, ref nodes, ref holders }: &Gathering,
    ) -> Result<()> {
        let (outbox, mut shared) = (&self.0.outbox, Selection::default());
        let own = nodes
            .iter()
            .map(|&node| Ok((Some(node), Selection::read(&outbox.selection_path(node), &mut shared)?)));
        let mut selections = own.collect::<Result<Vec<_>>>()?;
        selections.push((None, shared));
        let (folder, mut failed, mut gathered) =
            (outbox.begin_excerpts(generation)?, BTreeSet::new(), Vec::new());
        // Each machine begins at a shard of its own, so that they do not all ask the same holder at once.
        let first = holders.iter().position(|it| it.contains(&self.0.name)).unwrap_or(0);
        for shard in (first..holders.len()).chain(0..first) {
            let wanted = Vec::from_iter(
                selections.iter().enumerate().map(|(at, (_, it))| (it, folder.join(format!("{at}-{shard}")))),
            );
            let (mut holders, mut written) =
                (Vec::from_iter(&holders[shard]), Err(anyhow!("nobody has shard {shard}")));
            // One that has gone silent is not waited for at every shard.
            holders.sort_by_key(|holder| failed.contains(holder));
            for holder in holders {
                written =
                    shard::excerpts(self.shard_at(Some(holder), ShardFile::Stored(epoch, shard)), &wanted);
                if written.is_ok() {
                    break;
                }
                failed.insert(holder);
            }
            let (written, readers) = (written?, selections.iter().map(|&(node, _)| node));
            gathered.extend(
                readers.zip(wanted.into_iter().map(|(_, path)| path)).filter(|(_, it)| written.contains(it)),
            );
        }
        outbox.offer_excerpts(gathered);
        Ok(())
    }
}

impl Supply for Supplier {
    fn ask(&self, holder: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        match wanted {
            Wanted::FreshShard(generation, epoch, node, offset) if holder == Some(&self.0.name) => {
                self.0.outbox.piece_of_shard(generation, epoch, node, offset)
            }
            _ => self.0.ask_for(holder, Query::Epoch(wanted)),
        }
    }

    fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        self.0.store.0.weights_sha256(paths)
    }

    fn weights_sha256_at(
        &self,
        epoch: Epoch,
        generation: GenerationId,
        origins: &[(usize, Origin)],
    ) -> io::Result<String> {
        let shards = origins.iter().map(|&(shard, ref origin)| match origin {
            Origin::Submitter => self.shard_at(None, ShardFile::Stored(epoch, shard)),
            Origin::Copies(holders) => self.shard_at(holders.first(), ShardFile::Stored(epoch, shard)),
            Origin::Outbox(machine, node, _) => {
                self.shard_at(Some(machine), ShardFile::Fresh(generation, epoch, *node))
            }
        });
        Snapshot::skim(shards.collect()).and_then(|it| it.sha256()).map_err(io::Error::other)
    }

    fn gather(&self, gathering: &Gathering) -> io::Result<()> {
        self.write_excerpts(gathering).map_err(|error| {
            io::Error::new(
                error.downcast_ref().map_or(ErrorKind::Other, io::Error::kind),
                format!("{error:#}"),
            )
        })
    }

    fn job(&self) -> Option<String> {
        self.0.assignment().map(|assignment| assignment.subject.job_id())
    }
}
