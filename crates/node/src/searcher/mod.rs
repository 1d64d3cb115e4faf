//! A searcher: the process that answers [one request about partners](stratum_control::partners) for one partition.
//!
//! `search` has the products, `known` the links that are no new partners, and `best` the lists.

mod batch;
mod best;
mod known;
mod search;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use stratum_base::TileId;
use stratum_base::progress::{self, Pace};
use stratum_base::timeouts::HEARTBEAT;
use stratum_control::partners::{Pairing, Parcel, Request, Setup, Share, Side};
use stratum_graph::{Dataset, Vertex};
use stratum_model::twice::{digest, twice};
use stratum_plan::STACK_BYTES;

/// Runs this process as a searcher, on its stdin and stdout.
pub fn main() -> Result<()> {
    let line = io::stdin().lines().next().context("there is no setup")??;
    let setup: Setup = serde_json::from_str(&line)?;
    drop(line);
    std::thread::Builder::new().name("heartbeat".into()).stack_size(STACK_BYTES).spawn(|| {
        while progress::look() != Pace::Moving || io::stdout().write_all(b"\n").is_ok() {
            std::thread::sleep(HEARTBEAT);
        }
    })?;
    progress::watched(|| {
        let partition = Partition::open(&setup)?;
        let reply = partition.answer(|| Parcel::from_bytes(&fs::read(&setup.request)?))?;
        Ok(fs::write(&setup.reply, reply)?)
    })
}

/// A partition's tiles, and the embeddings of their vertices.
struct Partition<'a> {
    share: &'a Share,
    dataset: Dataset,
    embeddings: File,
}

/// A vertex of a tile.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    kind: u32,
    /// Its position in the tile.
    place: usize,
    original_id: u32,
}

impl<'a> Partition<'a> {
    fn open(setup: &'a Setup) -> Result<Self> {
        let dataset = Dataset::open(&setup.dataset)?;
        let is_same = dataset.meta().trains_like(&setup.meta);
        ensure!(is_same, "{} is no longer the dataset that the run began with", setup.dataset.display());
        setup.stamp.iter().try_for_each(|stamp| dataset.hold_to(stamp))?;
        let embeddings = File::open(&setup.embeddings).context("its embeddings are gone")?;
        Ok(Self { share: &setup.share, dataset, embeddings })
    }

    /// The reply to the request that `read` gives.
    fn answer(&self, read: impl Fn() -> Result<Parcel<Request>>) -> Result<Vec<u8>> {
        let Parcel { header, words } = read()?;
        if let Request::Search(search) = header {
            return search::search(self, (*search, words), read);
        }
        let mut reply = Vec::new();
        twice("a search for vertices", |_| {
            reply = Vec::new();
            reply = match read()? {
                Parcel { header: Request::Survey(kind), .. } => self.survey(kind)?.to_bytes(),
                Parcel { words, .. } => self.find(&words)?.to_bytes(),
            };
            Ok(digest(0, &reply))
        })?;
        Ok(reply)
    }

    /// A tile's vertices, in its order.
    fn members(&self, tile: TileId) -> Result<Vec<Member>> {
        progress::note();
        let rows = self.dataset.meta().tile_range(tile);
        let mut vertices = vec![Vertex::default(); rows.len()];
        self.dataset.read_vertices(rows, &mut vertices)?;
        let has_pairs = self.dataset.meta().pairs.is_some();
        let candidates = has_pairs.then(|| self.dataset.read_candidates(tile)).transpose()?;
        let kind =
            |place: usize| candidates.as_ref().map_or(vertices[place].kind.into(), |it| it[place].kind);
        let member = |place| Member { kind: kind(place), place, original_id: vertices[place].original_id };
        Ok((0..vertices.len()).map(member).collect())
    }

    /// Reads whole records of an id and an embedding, from that of a `place` in the partition's tile with this `number`.
    fn read_records(&self, number: usize, place: usize, into: &mut [u32]) -> io::Result<()> {
        let row = (number * self.dataset.meta().tile_rows + place) as u64;
        self.embeddings.read_exact_at(bytemuck::cast_slice_mut(into), 4 * row * (1 + self.share.width as u64))
    }

    /// What the digests of all records add up to.
    fn records_digest(&self) -> io::Result<u64> {
        let (mut bytes, end) = ([0; 8], self.embeddings.metadata()?.len().saturating_sub(8));
        self.embeddings.read_exact_at(&mut bytes, end).map(|()| u64::from_le_bytes(bytes))
    }

    fn survey(&self, kind: Option<u32>) -> Result<Parcel<BTreeSet<Pairing>>> {
        let (meta, mut ends) = (self.dataset.meta(), Vec::new());
        let mut reply = Parcel { header: BTreeSet::new(), words: Vec::new() };
        for &tile in &self.share.tiles {
            let (members, first) = (self.members(tile)?, meta.tile_range(tile).start);
            reply.words.extend(members.iter().filter(|it| Some(it.kind) == kind).map(|it| it.original_id));
            if meta.pairs.is_some() {
                self.dataset.read_pairs(tile, &mut ends)?;
            }
            let alike = ends.chunk_by(|a, b| a.has_query_of(b) && a.is_tail() == b.is_tail());
            reply.header.extend(alike.map(|ends| Pairing {
                kind: members[(ends[0].vertex - first) as usize].kind,
                pair_type: ends[0].pair_type() as u32,
                side: Side { kind: ends[0].answer().kind, as_tail: ends[0].is_tail() },
            }));
        }
        Ok(reply)
    }

    /// The embeddings are not checked here. The search that they are wanted for compares them with those that it checks.
    fn find(&self, wanted: &[u32]) -> Result<Parcel<()>> {
        let (mut words, mut record) = (Vec::new(), vec![0; 1 + self.share.width]);
        for (number, &tile) in self.share.tiles.iter().enumerate() {
            let first = self.dataset.meta().tile_range(tile).start;
            for Member { kind, place, original_id } in self.members(tile)? {
                if wanted.binary_search(&original_id).is_ok() {
                    self.read_records(number, place, &mut record)?;
                    words.extend([original_id, first + place as u32, kind].iter().chain(&record[1..]));
                }
            }
        }
        Ok(Parcel { header: (), words })
    }
}
