//! The end of `trace.json`, small enough for a page however long the run was.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{BufRead, BufReader};

use serde::Deserialize;
use stratum_cluster::run_folder::{RunFolder, TRACE};

/// About 40 bytes each on the page.
const MOST_SPANS: usize = 40_000;

/// Start and length in microseconds, partition, stage, name, batch, and the other stage that took part.
pub(crate) type Span = (u64, u64, u32, u32, String, u64, Option<u32>);

#[derive(Deserialize)]
struct TraceEvent {
    ts: u64,
    dur: u64,
    pid: u32,
    tid: u32,
    cat: String,
    args: Arguments,
}

#[derive(Deserialize)]
struct Arguments {
    batch: u64,
    neighbour: Option<u32>,
}

/// The latest spans, each before those within it. The file has one event a line, so it is never held whole.
pub(crate) fn latest_spans(run: &RunFolder) -> Vec<Span> {
    let Ok(file) = stratum_base::input::open_plain(&run.path(TRACE)) else { return Vec::new() };
    let mut latest = BinaryHeap::new();
    for line in BufReader::new(file).lines().map_while(Result::ok) {
        if let Ok(TraceEvent { ts, dur, pid, tid, cat, args }) =
            serde_json::from_str(line.trim_end_matches(','))
        {
            latest.push(Reverse((ts, dur, pid, tid, cat, args.batch, args.neighbour)));
        }
        if latest.len() > MOST_SPANS {
            latest.pop();
        }
    }
    let mut spans: Vec<Span> = latest.into_iter().map(|Reverse(span)| span).collect();
    spans.sort_by_key(|&(start, length, ..)| (start, Reverse(length)));
    spans
}
