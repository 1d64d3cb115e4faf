//! Reading the shards of a spread epoch where they lie: to hash its weights, and to gather what the nodes start from.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use stratum_base::lock;
use stratum_base::progress::watched;
use stratum_cluster::net::{Query, ShardFile};
use stratum_cluster::process::background;
use stratum_model::shard::{self, Selection, ShardBytes, Snapshot};
use stratum_protocol::agent::{Gathering, Supply, Wanted};
use stratum_protocol::{Epoch, GenerationId, Machine, Origin};

use crate::context::AgentContext;

/// An agent as the supplier of its own disk work.
pub struct Supplier(pub Arc<AgentContext>);

/// A shard on a machine, or with the submitter.
#[derive(Clone)]
struct ShardAt(Arc<AgentContext>, Option<Machine>, ShardFile);

impl ShardAt {
    fn bytes(&self, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
        let Self(context, holder, file) = self;
        match holder {
            Some(holder) if *holder == context.name => context.ranges_of(*file, ranges),
            _ => context.ask_for(holder.as_ref(), Query::Ranges(*file, ranges.into())),
        }
    }
}

impl ShardBytes for ShardAt {
    fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()> {
        self.bytes(ranges)?.as_slice().read_exact(into)
    }
}

/// One whose tensors are read from end to end. The piece after each is on its way while that one is hashed.
/// All of an epoch's shards share the count of the pieces that are.
struct ReadAhead(ShardAt, Mutex<VecDeque<Coming>>, Arc<AtomicUsize>);

type Coming = (Range<u64>, JoinHandle<io::Result<Vec<u8>>>);

impl ShardBytes for ReadAhead {
    fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()> {
        /// A table and its ids are read in turns.
        const STREAMS: usize = 2;
        const MOST_UNDER_WAY: usize = 16;
        let ([range], mut coming) = (ranges, lock(&self.1)) else { return self.0.read(ranges, into) };
        let own = coming.iter().position(|(it, _)| it == range).and_then(|at| coming.remove(at));
        let bytes = own.and_then(|(_, thread)| thread.join().ok()?.ok());
        let bytes = bytes.map_or_else(|| self.0.bytes(ranges), Ok)?;
        let (shard, next) = (self.0.clone(), range.end..2 * range.end - range.start);
        let under_way = self.2.clone();
        if under_way.fetch_update(Relaxed, Relaxed, |it| (it < MOST_UNDER_WAY).then_some(it + 1)).is_ok() {
            coming.truncate(STREAMS - 1);
            coming.push_front((
                next.clone(),
                background("read ahead", move || {
                    let bytes = watched(|| shard.bytes(&[next]));
                    under_way.fetch_sub(1, Relaxed);
                    bytes
                }),
            ));
        }
        bytes.as_slice().read_exact(into)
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
    fn shard_at(&self, holder: Option<&Machine>, file: ShardFile) -> ShardAt {
        ShardAt(self.0.clone(), holder.cloned(), file)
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
            let lot = |holder: &Machine| crc32fast::hash(format!("{holder} {}", self.0.name).as_bytes());
            holders.sort_by_key(|&holder| (failed.contains(holder), *holder != self.0.name, lot(holder)));
            for holder in holders {
                written = shard::excerpts(
                    Box::new(self.shard_at(Some(holder), ShardFile::Stored(epoch, shard))),
                    &wanted,
                );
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

    fn read_own(&self, wanted: Wanted) -> io::Result<Vec<u8>> {
        let store = self.0.store.clone();
        stratum_base::progress::unless_hung(stratum_base::timeouts::LATE, move || wanted.read(&store))?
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
        let under_way = Arc::new(AtomicUsize::new(0));
        let shards = shards.map(|shard| Box::new(ReadAhead(shard, Mutex::default(), under_way.clone())) as _);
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

    fn lineage(&self) -> Option<String> {
        self.0.assignment()?.subject.lineage.name()
    }
}
