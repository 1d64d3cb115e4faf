//! Which reverses `--undirected` adds.
//!
//! A source that lists each edge once gets them all, as from OGB's loader. One in which most edges have theirs already
//! lists both directions, and gets only those that it lacks. A reverse has the same type, weight and features.
//! `to_pyg()` follows the same rule, in `tracing/prepared.py`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::ops::Range;

use anyhow::Result;
use bytemuck::{bytes_of, cast_slice};
use serde::{Deserialize, Serialize};
use stratum_base::{bad_input, warn};
use xxhash_rust::xxh3::xxh3_64;

use crate::sorter::Sorted;
use crate::source::{Edge, Reverses, Source};
use crate::tasks::Results;
use crate::workspace::Workspace;

/// About how many edges are looked at to tell what share of all have their reverse.
const SAMPLED_EDGES: u64 = 1 << 16;
/// Edges are matched with their reverses only if more than one in so many seems to have one.
const FEW: u64 = 10;

/// A record has a hash of the edge's ends, its lesser and greater end, type, weight and features, and its position in two
/// halves. The position's highest bit says that it starts at the greater end. This many words are not features.
const FIXED_WORDS: usize = 7;
/// The hash takes about one value for so many edges.
const EDGES_PER_ROW: u64 = 8;

pub(super) fn choose(workspace: &Workspace, source: &Source) -> Result<Reverses> {
    if have_few_reverses(workspace, source)? {
        return Ok(Reverses::All);
    }
    let matching = match_up(workspace, source)?;
    let (matched, single) =
        matching.notes.iter().fold((0, 0), |sums, it| (sums.0 + it.matched, sums.1 + it.single));
    let clash = matching.notes.iter().filter_map(|it| it.clash).min();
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
    Ok(Reverses::Listed { edges: matching.files.section(0), count: single })
}

fn have_few_reverses(workspace: &Workspace, source: &Source) -> Result<bool> {
    // An edge and its reverse are in the sample together.
    let one_in = source.ends[0].shape[0].div_ceil(SAMPLED_EDGES).max(1);
    let is_sampled =
        |it: &Edge| it.from != it.to && xxh3_64(&it.unordered().to_le_bytes()).is_multiple_of(one_in);
    let samples =
        workspace.steps().run("looking for reverses", &source.edge_tasks(workspace, 32), |range, _| {
            Ok(BTreeSet::from_iter(
                source.read_edges(range)?.filter(is_sampled).map(|it| (it.from, it.to, it.kind)),
            ))
        })?;
    let sample = BTreeSet::from_iter(samples.notes.into_iter().flatten());
    let mutual = sample.iter().filter(|&&(from, to, kind)| sample.contains(&(to, from, kind))).count();
    Ok(FEW * mutual as u64 <= sample.len() as u64)
}

/// Brings each edge but the loops together with its repeats and reverses, and writes the reverses that lack.
fn match_up(workspace: &Workspace, source: &Source) -> Result<Results<Tally>> {
    let words = FIXED_WORDS + source.edge_features();
    let hashes = source.most_edges().div_ceil(EDGES_PER_ROW).min(1 << 28);
    let records_of = |range: &Range<u64>| {
        let mut records = Vec::with_capacity((range.end - range.start) as usize * words);
        source.each_edge_with_features(
            range,
            |edge @ Edge { from, to, kind, weight_bits, position }, features| {
                if from != to {
                    let (row, place) = (
                        xxh3_64(&edge.unordered().to_le_bytes()) % hashes,
                        u64::from(from > to) << 63 | position,
                    );
                    records.extend([row as u32, from.min(to), from.max(to), kind, weight_bits]);
                    records.extend_from_slice(cast_slice(features));
                    records.extend([(place >> 32) as u32, place as u32]);
                }
            },
        )?;
        Ok((records, ()))
    };
    workspace.steps().prepared(|steps, last| {
        let row_bytes = 4 * words as u64 * source.most_edges().div_ceil(hashes);
        // Chance fills some buckets more than others.
        let rows = workspace.buckets(hashes as u32, 1, |_| row_bytes / 4 * 5);
        let tasks = source.edge_tasks(workspace, 8 * words as u64);
        let shuffled = steps.shuffle("sorting edges", (words, &rows), &tasks, records_of)?;
        last.run("matching reverses", &shuffled.buckets, |bucket, output| {
            Matcher::run(&Sorted::of(workspace, bucket)?, output).inspect(|_| output.end_section())
        })
    })
}

#[derive(Default, Serialize, Deserialize)]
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
    first: Vec<u32>,
    /// How many of the group start at the lesser end, and at the greater.
    counts: [u64; 2],
    /// The ends and type of the latest reverse that was lacking.
    latest: [u32; 3],
}

impl Matcher {
    /// Writes the reverses that are lacking to `out`.
    fn run(sorted: &Sorted, out: &mut impl Write) -> Result<Tally> {
        let (mut matcher, alike) =
            (Self { first: vec![0; sorted.words], ..Self::default() }, sorted.words - 2);
        sorted.scan(0..sorted.count, |records| {
            for record in records.chunks(sorted.words) {
                if record[..alike] != matcher.first[..alike] {
                    matcher.end_group(out)?;
                    matcher.first.copy_from_slice(record);
                }
                matcher.counts[(record[alike] >> 31) as usize] += 1;
            }
            Ok(())
        })?;
        matcher.end_group(out)?;
        Ok(matcher.tally)
    }

    fn end_group(&mut self, out: &mut impl Write) -> io::Result<()> {
        let [_, a, b, kind, weight_bits, ref features @ .., high, low] = self.first[..] else {
            unreachable!("every record has these")
        };
        let [up, down] = std::mem::take(&mut self.counts);
        self.tally.matched += 2 * up.min(down);
        self.tally.single += up.abs_diff(down);
        let [from, to] = if up > down { [b, a] } else { [a, b] };
        if up != down && std::mem::replace(&mut self.latest, [from, to, kind]) == [to, from, kind] {
            self.tally.clash = self.tally.clash.into_iter().chain([[a, b]]).min();
        }
        let position = u64::from(high & !(1 << 31)) << 32 | u64::from(low);
        let reverse = Edge { from, to, kind, weight_bits, position };
        let mut parts = (0..up.abs_diff(down)).flat_map(|_| [bytes_of(&reverse), cast_slice(features)]);
        parts.try_for_each(|part| out.write_all(part))
    }
}
