//! Which reverses `--undirected` adds.
//!
//! A source that lists each edge once gets them all, as from OGB's loader. One in which most edges have theirs already
//! lists both directions, and gets only those that it lacks. A reverse has the same type, weight and features.
//! `to_pyg()` follows the same rule, in `tracing/prepared.py`.

use std::collections::BTreeSet;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::slice;

use anyhow::Result;
use bytemuck::{bytes_of, cast_slice};
use stratum_base::{bad_input, warn};
use xxhash_rust::xxh3::xxh3_64;

use super::Census;
use crate::sorter::{Sorted, Sorter};
use crate::source::{Edge, Reverses, Source};
use crate::workspace::Workspace;

/// About how many edges are looked at to tell what share of all have their reverse.
const SAMPLED_EDGES: u64 = 1 << 16;
/// Edges are matched with their reverses only if more than one in so many seems to have one.
const FEW: u64 = 10;

/// An edge's lesser and greater end, its type, its weight, 64 bits of its features' hash, and its position in two
/// halves. The position's highest bit says that it starts at the greater end.
type Record = [u32; 8];

pub(super) fn choose(workspace: &Workspace, source: &Source) -> Result<Reverses> {
    if have_few_reverses(workspace, source)? {
        return Ok(Reverses::All);
    }
    let census = Census::take(workspace, source)?;
    if census.symmetric && source.edge_attr.is_none() {
        warn("every edge has its reverse already, so --undirected adds none");
        return Ok(Reverses::None);
    }
    let (mut file, mut all) = (workspace.edge_file()?, Tally::default());
    let match_up = |_, sorted: Sorted<8>| {
        let mut lacking = workspace.spooled_file();
        let tally = Matcher::run(&sorted, &mut lacking)?;
        lacking.rewind()?;
        Ok((tally, lacking))
    };
    sort(workspace, source, &census)?.drain(
        workspace,
        "matching reverses",
        match_up,
        |(tally, mut lacking)| {
            all.matched += tally.matched;
            all.single += tally.single;
            all.clash = all.clash.or(tally.clash);
            Ok(io::copy(&mut lacking, &mut file).map(drop)?)
        },
    )?;
    let Tally { matched, single, clash } = all;
    if matched <= single {
        if FEW * matched > matched + single {
            warn(format_args!(
                "{matched} of the edges have their reverse already, and --undirected makes those count twice; list \
                 each edge once, unless that is meant"
            ));
        }
        return Ok(Reverses::All);
    }
    if let Some([a, b]) = clash {
        bad_input!(
            "most edges have their reverse already, but those between vertices {a} and {b} differ from theirs in \
             weight or features; make both directions agree, list each edge once, or drop --undirected"
        );
    }
    if single == 0 {
        warn("every edge has its reverse already, so --undirected adds none");
        return Ok(Reverses::None);
    }
    warn(format_args!(
        "most edges have their reverse already, so --undirected adds only the {single} that lack"
    ));
    Ok(Reverses::Listed { file, count: single })
}

fn have_few_reverses(workspace: &Workspace, source: &Source) -> Result<bool> {
    // An edge and its reverse are in the sample together.
    let one_in = source.ends[0].shape[0].div_ceil(SAMPLED_EDGES).max(1);
    let is_sampled =
        |it: &Edge| it.from != it.to && xxh3_64(&it.unordered().to_le_bytes()).is_multiple_of(one_in);
    let read = |range: &Range<u64>| {
        Ok(BTreeSet::from_iter(
            source.read_edges(range)?.filter(is_sampled).map(|it| (it.from, it.to, it.kind)),
        ))
    };
    let mut sample = BTreeSet::new();
    workspace.map_in_order("looking for reverses", &source.edge_tasks(workspace, 32), read, |more| {
        sample.extend(more);
        Ok(())
    })?;
    let mutual = sample.iter().filter(|&&(from, to, kind)| sample.contains(&(to, from, kind))).count();
    Ok(FEW * mutual as u64 <= sample.len() as u64)
}

/// Brings each edge but the loops together with its repeats and reverses.
fn sort(workspace: &Workspace, source: &Source, census: &Census) -> Result<Sorter<8>> {
    let sorter = Sorter::new(workspace, source.vertices() as u32, 256, |vertex| census.degree(vertex))?;
    let width = source.edge_attr.as_ref().map_or(0, |attr| attr.width());
    let push = |range: &Range<u64>| {
        let attr =
            source.edge_attr.as_ref().map_or(Ok(Vec::new()), |it| it.floats(slice::from_ref(range)))?;
        let record = |Edge { from, to, kind, weight_bits, position }| {
            let features = &attr[((position - range.start) * width) as usize..][..width as usize];
            let [hash, place] = [xxh3_64(cast_slice(features)), u64::from(from > to) << 63 | position]
                .map(|it| [(it >> 32) as u32, it as u32]);
            [from.min(to), from.max(to), kind, weight_bits, hash[0], hash[1], place[0], place[1]]
        };
        sorter.push(source.read_edges(range)?.filter(|it| it.from != it.to).map(record))
    };
    workspace.map_in_order("sorting edges", &source.edge_tasks(workspace, 64 + 8 * width), push, Ok)?;
    Ok(sorter)
}

#[derive(Default)]
struct Tally {
    /// Edges that have a reverse of their own.
    matched: u64,
    /// The others.
    single: u64,
    /// The first two vertices that have such others of one type in both directions.
    clash: Option<[u32; 2]>,
}

/// Goes through sorted records, one group of alike edges at a time.
#[derive(Default)]
struct Matcher {
    tally: Tally,
    first: Record,
    /// How many of the group start at the lesser end, and at the greater.
    counts: [u64; 2],
    /// The ends and type of the latest reverse that was lacking.
    latest: [u32; 3],
}

impl Matcher {
    /// Writes the reverses that are lacking to `out`.
    fn run(sorted: &Sorted<8>, out: &mut impl Write) -> Result<Tally> {
        let (mut matcher, mut out) = (Self::default(), io::BufWriter::new(out));
        sorted.scan(0..sorted.count(), |records| {
            for record in records {
                if record[..6] != matcher.first[..6] {
                    matcher.end_group(&mut out)?;
                    matcher.first = *record;
                }
                matcher.counts[(record[6] >> 31) as usize] += 1;
            }
            Ok(())
        })?;
        matcher.end_group(&mut out)?;
        out.flush()?;
        Ok(matcher.tally)
    }

    fn end_group(&mut self, out: &mut impl Write) -> io::Result<()> {
        let ([up, down], [a, b, kind, weight_bits, _, _, high, low]) =
            (std::mem::take(&mut self.counts), self.first);
        self.tally.matched += 2 * up.min(down);
        self.tally.single += up.abs_diff(down);
        let [from, to] = if up > down { [b, a] } else { [a, b] };
        if up != down && std::mem::replace(&mut self.latest, [from, to, kind]) == [to, from, kind] {
            self.tally.clash.get_or_insert([a, b]);
        }
        let position = u64::from(high & !(1 << 31)) << 32 | u64::from(low);
        let reverse = Edge { from, to, kind, weight_bits, position };
        (0..up.abs_diff(down)).try_for_each(|_| out.write_all(bytes_of(&reverse)))
    }
}
