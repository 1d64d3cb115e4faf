//! The undirected, weighted graph that is clustered. Memory holds where each list begins, and the lists themselves only
//! if they fit a task. Results are the same either way.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use bytemuck::{Pod, Zeroable, cast};
use rayon::prelude::*;

use super::passes::{all_below, scattered, tabulate, totals};
use crate::tasks::{Blob, Files, Note, Output, ReadAt, Steps, group_by};
use crate::workspace::prefer_huge_pages;

/// Stands for no vertex.
pub(super) const NONE: u32 = u32::MAX;
pub(super) const LINK_BYTES: u64 = size_of::<Link>() as u64;
pub(super) const TITLE: &str = "finding communities";
/// The fewest tasks that a sweep over some stored lists is shared among, if they are large enough.
const TASKS_PER_SWEEP: u64 = 128;
/// A large cluster gets more, but none below this size, as one leader deals them all.
const SHARED_SWEEP_BYTES: u64 = 8 << 20;
/// All notes pass through one process and one file, so a task of a sweep that finds more than this writes it.
const MOST_NOTED_BYTES: usize = 16 << 10;

/// The first graph's links are renamed in so many rounds, so that scratch space holds only a part of their records. Those that
/// come of it take as few as that room allows.
const RENAMING_ROUNDS: u64 = 4;

/// One entry of a vertex's list.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Link {
    pub weight: f32,
    pub to: u32,
}

/// Adds up links by their end, in the order in which they come.
#[derive(Default)]
pub(super) struct Sums {
    /// A hash table. Vertices are shuffled already, so their low bits serve as the hash.
    slots: Vec<Link>,
    mask: usize,
    used: Vec<u32>,
    count: usize,
}

impl Sums {
    const FREE: Link = Link { weight: 0.0, to: NONE };

    /// Makes room for so many links, in a graph of so many vertices.
    #[inline]
    pub fn expect(&mut self, links: usize, vertices: usize) {
        self.mask = (2 * links).max(2048).min(vertices).next_power_of_two() - 1;
        if self.slots.len() <= self.mask {
            self.slots.resize(self.mask + 1, Self::FREE);
            self.used.resize(self.mask + 2, 0);
        }
    }

    #[inline]
    pub fn add(&mut self, links: impl Iterator<Item = Link>) {
        let (mask, mut count) = (self.mask, self.count);
        let (slots, used) = (&mut self.slots[..=mask], &mut self.used[..]);
        for Link { to, weight } in links {
            let mut at = to as usize & mask;
            // Whether the end is new cannot be predicted, so that takes no branch.
            while (slots[at].to ^ to).min(!slots[at].to) != 0 {
                at = (at + 1) & mask;
            }
            used[count] = at as u32;
            count += usize::from(slots[at].to == NONE);
            slots[at] = Link { to, weight: slots[at].weight + weight };
        }
        self.count = count;
    }

    /// Visits the sums and forgets them.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(Link)) {
        for &at in &self.used[..std::mem::take(&mut self.count)] {
            visit(std::mem::replace(&mut self.slots[at as usize], Self::FREE));
        }
    }
}

/// The lists of some consecutive vertices, in the making.
#[derive(Default)]
pub(super) struct Lists {
    pub links: Vec<Link>,
    heads: Vec<Head>,
    ended: usize,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    degree: u32,
    volume: f32,
}

impl Lists {
    /// From records of a row, an end and a weight's bits.
    fn of(rows: &Range<u32>, records: Vec<u32>, vertices: u32) -> Self {
        let (grouped, starts) = group_by(&records, 3, rows.len(), |row| (row - rows.start) as usize);
        drop(records);
        let (mut lists, mut sums) = (Self::default(), Sums::default());
        lists.links.reserve_exact(grouped.len() / 3);
        for ends in starts.windows(2) {
            sums.expect((ends[1] - ends[0]) / 3, vertices as usize);
            sums.add(links_of(&grouped[ends[0]..ends[1]]));
            lists.push(&mut sums);
        }
        lists.links.shrink_to_fit();
        lists
    }

    fn push(&mut self, sums: &mut Sums) {
        sums.drain(|link| self.links.push(link));
        self.end_list();
    }

    pub fn end_list(&mut self) {
        let list = &self.links[std::mem::replace(&mut self.ended, self.links.len())..];
        self.heads
            .push(Head { degree: list.len() as u32, volume: list.iter().map(|link| link.weight).sum() });
    }

    pub fn write(&self, output: &mut Output) -> Result<()> {
        output.section(&self.links)?;
        output.section(&self.heads)
    }
}

fn links_of(records: &[u32]) -> impl Iterator<Item = Link> {
    records.as_chunks().0.iter().map(|&[_, to, weight]| Link { to, weight: f32::from_bits(weight) })
}

/// The lists of some consecutive vertices, in memory.
pub(super) struct Window<'a> {
    pub vertices: Range<u32>,
    offsets: &'a [u64],
    pub links: &'a [Link],
}

impl Window<'_> {
    /// Each vertex, and where its list lies in `links`.
    pub fn spans(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let at = |offset: u64| (offset - self.offsets[0]) as usize;
        self.vertices.clone().zip(self.offsets.windows(2).map(move |it| at(it[0])..at(it[1])))
    }
}

/// A graph without loops, in which each edge is listed at both of its ends.
pub(super) struct Links {
    lists: Place,
    offsets: Vec<u64>,
    /// Each vertex's total weight, until it is scaled for a clustering.
    pub volumes: Vec<f32>,
    /// The outputs that hold nothing else of use but its stored lists.
    files: Vec<Files>,
    /// How many links are renamed in one round.
    round_links: u64,
}

enum Place {
    Held(Vec<Link>),
    Stored(Blob),
}

impl Links {
    /// The graph whose [`Lists`] the tasks of one or more steps have written.
    pub fn written_to(steps: &Steps, mut files: Vec<Files>) -> Result<Self> {
        let [lists, mut heads] = [0, 1].map(|at| {
            files[1..].iter().fold(files[0].section(at), |all, more| all.followed_by(&more.section(at)))
        });
        let task_bytes = steps.workspace.largest_task_bytes();
        let is_small = lists.bytes() <= (32 * steps.least_task_bytes()).min(task_bytes);
        let lists = if is_small { Place::Held(lists.read_all()?) } else { Place::Stored(lists) };
        if is_small {
            files.clear();
        } else {
            // Whoever comes late reads the heads again, so they must outlast the lists.
            let pieces = heads.by_file();
            let copy = |piece: &&Blob, output: &mut Output| output.section(&piece.read_all::<u8>()?);
            heads =
                steps.run_near(TITLE, &Vec::from_iter(&pieces), |it| it.file_at(0), copy)?.files.section(0);
        }
        let vertices = heads.bytes() / size_of::<Head>() as u64;
        steps.workspace.check_room_for_arrays(vertices, 12)?;
        let mut offsets = vec![0; vertices as usize + 1];
        prefer_huge_pages(&mut offsets);
        heads.load_into(&mut offsets[1..])?;
        Ok(Self { files, ..Self::new(lists, offsets) })
    }

    /// Frees its scratch space too. All steps that read it must be done.
    pub fn discard(self, steps: &Steps) {
        self.files.iter().for_each(|files| steps.discard(files));
    }

    pub fn held(Lists { links, heads, .. }: Lists) -> Self {
        Self::new(Place::Held(links), [0].into_iter().chain(heads.into_iter().map(cast)).collect())
    }

    /// Afterwards chance alone would link two vertices with the product of their volumes. Returns the sum of all.
    pub fn scale_volumes(&mut self) -> f64 {
        let scale = self.volumes.iter().map(|&it| f64::from(it)).sum::<f64>().sqrt() as f32;
        self.volumes.iter_mut().filter(|it| **it > 0.0).for_each(|it| *it /= scale);
        scale.into()
    }

    /// Each of `offsets` but the first comes as the bits of a [`Head`].
    fn new(lists: Place, mut offsets: Vec<u64>) -> Self {
        let volumes =
            tabulate(offsets.len() as u32 - 1, |it| cast::<_, Head>(offsets[it as usize + 1]).volume);
        let mut count = 0;
        for offset in &mut offsets[1..] {
            count += u64::from(cast::<_, Head>(*offset).degree);
            *offset = count;
        }
        Self { lists, volumes, offsets, files: Vec::new(), round_links: count.div_ceil(RENAMING_ROUNDS) }
    }

    pub fn vertices(&self) -> u32 {
        self.offsets.len() as u32 - 1
    }

    pub fn link_count(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    pub fn is_held(&self) -> bool {
        matches!(self.lists, Place::Held(_))
    }

    pub fn degree(&self, vertex: u32) -> u64 {
        self.offsets[vertex as usize + 1] - self.offsets[vertex as usize]
    }

    /// Where the links of some vertices lie among all.
    pub fn span(&self, vertices: &Range<u32>) -> Range<u64> {
        self.offsets[vertices.start as usize]..self.offsets[vertices.end as usize]
    }

    /// Some vertices as a graph of their own. Their links must stay among them, and count from the first.
    pub fn part(&self, steps: &Steps, vertices: &Range<u32>) -> Result<Self> {
        let (span, at) = (self.span(vertices), vertices.start as usize..vertices.end as usize);
        let lists = match &self.lists {
            Place::Held(all) => Place::Held(all[span.start as usize..span.end as usize].to_vec()),
            Place::Stored(all)
                if (span.end - span.start) * LINK_BYTES <= steps.workspace.largest_task_bytes() =>
            {
                Place::Held(all.read(span.clone())?)
            }
            Place::Stored(all) => Place::Stored(all.slice(span.start * LINK_BYTES..span.end * LINK_BYTES)),
        };
        let offsets = self.offsets[at.start..=at.end].iter().map(|offset| offset - span.start).collect();
        let round_links = (span.end - span.start).div_ceil(RENAMING_ROUNDS);
        Ok(Self { lists, offsets, volumes: self.volumes[at].to_vec(), files: Vec::new(), round_links })
    }

    /// The same with its lists in the store of `steps`, which may be far nearer.
    pub fn copied(self, steps: &Steps) -> Result<Self> {
        let Place::Stored(all) = &self.lists else { return Ok(self) };
        let copy = steps.run(TITLE, &steps.workspace.tasks(all.bytes(), 1), |span, output| {
            output.section(&all.read::<u8>(span.clone())?)
        })?;
        Ok(Self { lists: Place::Stored(copy.files.section(0)), files: vec![copy.files], ..self })
    }

    /// The output that has the middle of some vertices' lists.
    pub fn file_of(&self, vertices: &Range<u32>) -> Option<&str> {
        let (Place::Stored(all), span) = (&self.lists, self.span(vertices)) else { return None };
        all.file_at(span.start.midpoint(span.end) * LINK_BYTES)
    }

    fn with_window<T>(&self, vertices: &Range<u32>, visit: impl FnOnce(Window) -> T) -> Result<T> {
        let (span, offsets) =
            (self.span(vertices), &self.offsets[vertices.start as usize..=vertices.end as usize]);
        let visit = |links: &[Link]| visit(Window { vertices: vertices.clone(), offsets, links });
        Ok(match &self.lists {
            Place::Held(all) => visit(&all[span.start as usize..span.end as usize]),
            Place::Stored(all) => visit(&all.read(span)?),
        })
    }

    /// Runs of `vertices` whose lists are each a task, of up to so many `bytes`. A task ends with a file if it can, so that the
    /// holder of that file reads from nobody else.
    fn tasks(&self, steps: &Steps, vertices: Range<u32>, bytes: u64) -> Vec<Range<u32>> {
        let bytes = bytes.max(steps.least_task_bytes()).min(steps.workspace.largest_task_bytes());
        let links_from = |first: u64| {
            let (Place::Stored(all), start) = (&self.lists, first * LINK_BYTES) else { return u64::MAX };
            let left = (all.file_end(start + bytes.min(steps.least_task_bytes()) / 2) - start).max(1);
            left.div_ceil(left.div_ceil(bytes)) / LINK_BYTES
        };
        let from = |start: u32| {
            let ends = &self.offsets[start as usize + 1..=vertices.end as usize];
            let (first, links) = (self.offsets[start as usize], links_from(self.offsets[start as usize]));
            let fitting = ends.partition_point(|&end| end - first <= links);
            (start < vertices.end).then(|| start..start + fitting.max(1) as u32)
        };
        std::iter::successors(from(vertices.start), |task| from(task.end)).collect()
    }

    /// Fills `found` with what `visit` finds in the lists of some vertices, which must rise with them. `scratch` is only
    /// for reuse.
    pub fn sweep<S: Default, N: Note + Pod + Ord>(
        &self,
        steps: &Steps,
        vertices: Range<u32>,
        (scratch, found): (&mut S, &mut Vec<N>),
        visit: impl Fn(Window, &mut S, &mut Vec<N>) + Sync,
    ) -> Result<()> {
        if self.is_held() {
            return self.with_window(&vertices, |window| visit(window, scratch, found));
        }
        let all_bytes = self.span(&vertices).count() as u64 * LINK_BYTES;
        let for_all = (all_bytes / steps.workspace.tasks_for_all()).max(SHARED_SWEEP_BYTES);
        let results = steps.run_near(
            TITLE,
            &self.tasks(steps, vertices, (all_bytes / TASKS_PER_SWEEP).min(for_all)),
            |it| self.file_of(it),
            |vertices, output| {
                let mut found = Vec::new();
                self.with_window(vertices, |window| visit(window, &mut S::default(), &mut found))?;
                let noted = if size_of_val(&found[..]) <= MOST_NOTED_BYTES { found.len() } else { 0 };
                output.section(found.drain(noted..).as_slice())?;
                Ok(found)
            },
        )?;
        *found = results.files.section(0).load()?;
        found.extend(results.notes.into_iter().flatten());
        found.sort();
        Ok(())
    }

    /// A graph of `count` vertices, in which each vertex's links go to its `name`, and parallel ones are added up.
    /// `end` gets the names at both ends of a link, and gives what it is to point to, or [`NONE`] to drop it.
    pub fn renamed<E: Fn(u32) -> u32>(
        &self,
        steps: &Steps,
        count: u32,
        name: &[u32],
        end: impl Fn(u32) -> E + Sync,
    ) -> Result<Self> {
        let records_of = |window: Window, rows: &Range<u32>| {
            let spans =
                || window.spans().filter(|(it, span)| !span.is_empty() && rows.contains(&name[*it as usize]));
            let mut records = Vec::with_capacity(spans().map(|(_, span)| span.len()).sum());
            for (vertex, span) in spans() {
                let row = name[vertex as usize];
                records.extend(window.links[span].iter().map(|link| [row, link.to, link.weight.to_bits()]));
            }
            // A loop of its own keeps many of these reads in flight.
            records.iter_mut().for_each(|it| it[1] = name[it[1] as usize]);
            let (mut seen, mut kept) = (0, 0);
            for (vertex, span) in spans() {
                let end = end(name[vertex as usize]);
                for at in seen..seen + span.len() {
                    let [row, other, weight] = records[at];
                    records[kept] = [row, end(other), weight];
                    kept += usize::from(records[kept][1] != NONE);
                }
                seen += span.len();
            }
            records.truncate(kept);
            records.into_flattened()
        };
        if self.is_held() {
            let records = self.with_window(&(0..self.vertices()), |it| records_of(it, &(0..count)))?;
            return Ok(Self::held(Lists::of(&(0..count), records, count)));
        }

        steps.workspace.check_room_for_arrays(count.into(), 4)?;
        let add = |load: &mut u32, vertex| *load = load.saturating_add(self.degree(vertex) as u32);
        let loads = totals(count, name, add);
        let rows = steps.workspace.buckets(count, 1, |row| 12 * u64::from(loads[row as usize]) + 16);
        drop(loads);
        let task_bytes = steps.workspace.task_bytes_for(self.link_count() * LINK_BYTES * 3 / 2);
        let (tasks, mut files) = (self.tasks(steps, 0..self.vertices(), task_bytes), Vec::new());
        for some in rows.chunks(rows.len().div_ceil(self.link_count().div_ceil(self.round_links) as usize)) {
            let all = some[0].start..some[some.len() - 1].end;
            let shuffled = steps.shuffle_near(
                TITLE,
                (3, some),
                &tasks,
                |it| self.file_of(it),
                |vertices| Ok((self.with_window(vertices, |it| records_of(it, &all))?, ())),
            )?;
            let written = steps.run(TITLE, &shuffled.buckets, |bucket, output| {
                if bucket.rows.len() > 1 {
                    return Lists::of(&bucket.rows, bucket.records.read_all()?, count).write(output);
                }
                // A huge cluster has a bucket to itself, which may be of any size.
                let (mut lists, mut sums) = (Lists::default(), Sums::default());
                sums.expect(bucket.count() as usize, count as usize);
                bucket.scan(steps, |records| sums.add(links_of(records)))?;
                lists.push(&mut sums);
                lists.write(output)
            })?;
            steps.discard(&shuffled.files);
            files.push(written.files);
        }
        Ok(Self { round_links: self.round_links, ..Self::written_to(steps, files)? })
    }

    /// The graph of the clusters, and the cluster that each of its vertices stands for. Clusters of vertices without
    /// links are left out, which makes every level much smaller than the last.
    pub fn contract(&self, steps: &Steps, cluster_of: &[u32]) -> Result<(Self, Vec<u32>)> {
        steps.workspace.check_room_for_arrays(self.vertices().into(), 8)?;
        let is_linked = |vertex: u32| self.degree(vertex) > 0;
        // It has 1 more than a cluster's vertex in the new graph, so that 0 becomes `NONE`.
        let mut clusters = Vec::new();
        let coarse_of = scattered(cluster_of.len(), |coarse_of| {
            let entry = |cluster: u32| &coarse_of[cluster as usize];
            // Writing again would take a large cluster's entry from one core's cache to the next.
            let unmarked = |it: u32| {
                Some(entry(cluster_of[it as usize])).filter(|entry| is_linked(it) && entry.load(Relaxed) == 0)
            };
            all_below(self.vertices()).filter_map(unmarked).for_each(|entry| entry.store(1, Relaxed));
            clusters = all_below(self.vertices()).filter(|&it| entry(it).load(Relaxed) > 0).collect();
            all_below(clusters.len() as u32)
                .for_each(|it| entry(clusters[it as usize]).store(it + 1, Relaxed));
        });
        steps.workspace.check_room_for_arrays(self.vertices().into(), 4)?;
        let name =
            tabulate(self.vertices(), |it| coarse_of[cluster_of[it as usize] as usize].wrapping_sub(1));
        drop(coarse_of);

        let outward = |own: u32| move |other: u32| if other == own { NONE } else { other };
        let mut coarse = self.renamed(steps, clusters.len() as u32, &name, outward)?;
        steps.workspace.check_room_for_arrays(clusters.len() as u64, 8)?;
        let volume_of = |vertex: u32| if is_linked(vertex) { self.volumes[vertex as usize] } else { 0.0 };
        let volumes =
            totals(clusters.len() as u32, &name, |sum: &mut f64, it| *sum += f64::from(volume_of(it)));
        coarse.volumes.iter_mut().zip(volumes).for_each(|(volume, sum)| *volume = sum as f32);
        Ok((coarse, clusters))
    }
}

#[test]
fn sweeps_keep_within_files_and_heads_outlast_discarded_lists() -> Result<()> {
    const VERTICES: u32 = 1 << 20;
    crate::tasks::with_steps(|steps| {
        let parts = [0..300_000, 300_000..700_001, 700_001..VERTICES];
        let graph = |steps: &Steps| {
            let written = steps.run(TITLE, &parts, |vertices, output| {
                let mut lists = Lists::default();
                for vertex in vertices.clone() {
                    lists.links.push(Link { to: vertex ^ 1, weight: 1.0 });
                    lists.end_list();
                }
                lists.write(output)
            })?;
            Links::written_to(steps, vec![written.files])
        };
        let (again, first) = (steps.replayed(), graph(steps)?);
        let tasks = first.tasks(steps, 0..VERTICES, 1 << 20);
        assert_eq!(tasks.len(), 10);
        assert!(tasks.iter().all(|task| parts.iter().any(|it| it.start <= task.start && task.end <= it.end)));
        first.discard(steps);
        let late = graph(&again)?;
        assert_eq!(late.link_count(), u64::from(VERTICES));
        assert!(late.with_window(&(0..1), |_| ()).is_err());
        Ok(())
    })
}

#[test]
fn a_sweep_keeps_the_order_of_what_was_noted_and_of_what_was_written() -> Result<()> {
    const VERTICES: u32 = 1 << 20;
    crate::tasks::with_steps(|steps| {
        let mut lists = Lists::default();
        for vertex in 0..VERTICES {
            lists.links.push(Link { to: vertex ^ 1, weight: 1.0 });
            lists.end_list();
        }
        let graph = Links::written_to(steps, vec![steps.run(TITLE, &[lists], Lists::write)?.files])?;
        assert!(!graph.is_held());
        let (is_wanted, mut found) = (|&it: &u32| it >> 17 & 1 == 1 || it.is_multiple_of(100), Vec::new());
        graph.sweep(steps, 0..VERTICES, (&mut (), &mut found), |window, (), found| {
            found.extend(window.vertices.filter(is_wanted))
        })?;
        assert!(found.into_iter().eq((0..VERTICES).filter(is_wanted)));
        Ok(())
    })
}
