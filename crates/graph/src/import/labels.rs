//! Masks and labels: which vertices count, and what is predicted for them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice;

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use stratum_base::{bad_input, warn};

use super::scales::Peaks;
use crate::meta::MAX_WIDTH;
use crate::pairs::MAX_KINDS;
use crate::source::read_ids;
use crate::source::{Array, MASKS, Source};
use crate::workspace::{PASS_ROWS, Workspace};
use crate::{Labels, Meta, Vertex};

/// What the labels mean, where the user says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Each vertex has one class, numbered from 0.
    Classes,
    /// Each vertex has a row of zeros and ones.
    MultiLabel,
    /// Each vertex has one or more real numbers.
    Regression,
}

impl Task {
    pub(crate) fn of(labels: Labels) -> Option<Self> {
        match labels {
            Labels::Classes(_) => Some(Self::Classes),
            Labels::MultiLabel(_) => Some(Self::MultiLabel),
            Labels::Regression(_) => Some(Self::Regression),
            Labels::Links => None,
        }
    }

    fn admits(self, value: f32) -> bool {
        match self {
            Self::Classes => (0.0..MAX_WIDTH as f32).contains(&value) && value.fract() == 0.0,
            Self::MultiLabel => value == 0.0 || value == 1.0,
            Self::Regression => value.is_finite(),
        }
    }

    fn demand(self) -> &'static str {
        match self {
            Self::Classes => "a class from 0 to 16777215",
            Self::MultiLabel => "labels that are 0 or 1",
            Self::Regression => "a finite label",
        }
    }
}

/// The flags of [`Vertex::split`] for each vertex of the source.
pub(super) fn read_splits(workspace: &Workspace, source: &Source) -> Result<Vec<u8>> {
    let mut splits = vec![0; source.vertices() as usize];
    for (bit, mask) in source.masks.iter().enumerate() {
        let Some(mask) = mask else { continue };
        fill_by_rows(workspace, &mut splits, |rows, splits| {
            for ((row, value), split) in rows.clone().zip(mask.integers(&[rows])?).zip(splits) {
                if !(0..=1).contains(&value) {
                    bad_input!(
                        "{} has {value} at row {row}; a mask is true or false for each vertex",
                        mask.place
                    );
                }
                *split |= (value as u8) << bit;
            }
            Ok(())
        })?;
    }
    if let Some(Array { place, .. }) = &source.masks[0]
        && count_in(&splits, Vertex::TRAIN) == 0
    {
        bad_input!("{place} selects no training vertices; set it to true for at least one labelled vertex");
    }
    for [a, b] in [[0, 1], [0, 2], [1, 2]] {
        let shared = count_in(&splits, 1 << a | 1 << b);
        if shared > 0 {
            warn(format_args!(
                "{} and {} overlap in {shared} vertices, so the scores flatter the model; give each vertex one mask",
                MASKS[a], MASKS[b]
            ));
        }
    }
    Ok(splits)
}

/// How many vertices are in all the masks that have these `flags`.
pub(super) fn count_in(splits: &[u8], flags: u8) -> u64 {
    splits
        .par_chunks(PASS_ROWS)
        .map(|it| it.iter().filter(|&&split| split & flags == flags).count() as u64)
        .sum()
}

/// Has all threads `fill` a byte for each vertex. The error of the first rows is the one reported.
fn fill_by_rows(
    workspace: &Workspace,
    all: &mut [u8],
    fill: impl Fn(Range<u64>, &mut [u8]) -> Result<()> + Sync,
) -> Result<()> {
    let at_once = workspace.scan_bytes() as usize / 16;
    let filled = all
        .par_chunks_mut(at_once)
        .enumerate()
        .map(|(at, some)| fill((at * at_once) as u64..(at * at_once + some.len()) as u64, some));
    filled.find_first(Result::is_err).unwrap_or(Ok(()))
}

/// Each vertex's `node_type`, if the source has any.
pub(super) fn read_kinds(workspace: &Workspace, source: &Source) -> Result<Vec<u8>> {
    let Some(node_type) = &source.node_type else { return Ok(Vec::new()) };
    let mut kinds = vec![0; source.vertices() as usize];
    fill_by_rows(workspace, &mut kinds, |rows, kinds| {
        let read = read_ids(node_type, &rows, MAX_KINDS, "kinds of vertex")?;
        kinds.iter_mut().zip(read).for_each(|(kind, read)| *kind = read as u8);
        Ok(())
    })?;
    Ok(kinds)
}

/// Decides what the labels are, and checks those of the vertices that are in a mask. Says too if some are missing,
/// and if targets are far apart in scale.
pub(super) fn infer(workspace: &Workspace, source: &Source, splits: &[u8]) -> Result<(Labels, bool, bool)> {
    if source.masks[0].is_none() {
        warn("the graph has no labels and no split, so it can be predicted on but not trained on");
        return Ok((Labels::Classes(1), false, false));
    }
    let (y, width) = (&source.y, source.y.width() as usize);
    let survey = Survey::take(workspace, y, splits)?;
    let task = workspace.options.task.unwrap_or_else(|| survey.guess_task(source));
    if task == Task::Classes && width != 1 {
        bad_input!(
            "{} has shape {:?}; give one class for each vertex, such as y.argmax(1)",
            y.place,
            y.shape
        );
    }
    if let Some((row, value)) = survey.misfits[task as usize] {
        let (place, demand) = (&y.place, task.demand());
        bad_input!(
            "{place} has {value} at row {row}, which is in a mask; give it {demand}, take it out of the masks, \
             or choose another --task"
        );
    }
    if survey.missing > 0 {
        warn(format_args!(
            "{} has NaN for {} labels in the masks, which loss and scores skip",
            y.place, survey.missing
        ));
    }
    let labels = match task {
        Task::Classes => Labels::Classes(survey.count_classes(y)?),
        Task::MultiLabel => Labels::MultiLabel(width),
        Task::Regression => Labels::Regression(width),
    };
    Ok((labels, survey.missing > 0, task == Task::Regression && survey.peaks.are_far_apart(&y.place)))
}

/// A label as it is stored: 0 stands for whatever marks an unlabelled vertex in the source.
pub(super) fn stored(&Meta { labels, has_missing_labels, .. }: &Meta, value: f32) -> f32 {
    if has_missing_labels && value.is_nan() {
        return f32::NAN;
    }
    let is_marker = matches!(labels, Labels::Classes(count) if value >= count as f32);
    if Task::of(labels).is_some_and(|task| task.admits(value)) && !is_marker { value } else { 0.0 }
}

/// What one pass over the labels tells.
#[derive(Default, Serialize, Deserialize)]
struct Survey {
    /// By [`Task`]: the first label in a mask that it does not admit, with its row.
    misfits: [Option<(u64, f32)>; 3],
    /// How many labels in the masks are NaN. Only a row of several binary labels may have any.
    missing: usize,
    /// Whether a label in a mask is finite and no whole number.
    has_fractions: bool,
    /// Whether a label outside the masks is NaN or -1.
    has_gaps: bool,
    /// The labels that could be classes: those in a mask, and those outside.
    classes: [BTreeSet<u32>; 2],
    /// Of the labels in a mask.
    peaks: Peaks,
}

impl Survey {
    /// Of more classes than this, only the greatest are remembered.
    const MOST_CLASSES: usize = 1 << 16;

    fn take(workspace: &Workspace, y: &Array, splits: &[u8]) -> Result<Self> {
        let survey_rows = |pieces: &[Range<u64>]| {
            let mut part = Self::default();
            for rows in pieces {
                let labels = y.floats(slice::from_ref(rows))?;
                let rows = rows.clone().zip(labels.chunks(y.width() as usize));
                rows.for_each(|(row, values)| part.see(row, values, splits[row as usize] != 0));
            }
            Ok(part)
        };
        let (tasks, mut whole) =
            (workspace.tasks_with_notes(y.shape[0], 8 * y.width(), 4 * y.width()), Self::default());
        let parts = workspace.steps().run("checking labels", &tasks, |rows, _| survey_rows(rows))?;
        parts.notes.into_iter().for_each(|part| whole.merge(part));
        Ok(whole)
    }

    fn see(&mut self, row: u64, values: &[f32], is_in_a_mask: bool) {
        if let &[value] = values
            && Task::Classes.admits(value)
        {
            self.remember(usize::from(!is_in_a_mask), value as u32);
        }
        if !is_in_a_mask {
            self.has_gaps |= values.iter().any(|&value| value.is_nan() || value == -1.0);
            return;
        }
        self.peaks.raise(values);
        self.missing += values.iter().filter(|value| value.is_nan()).count();
        self.has_fractions |= values.iter().any(|value| value.fract().abs() > 0.0);
        for task in [Task::Classes, Task::MultiLabel, Task::Regression] {
            let may_miss = task == Task::MultiLabel && values.len() > 1;
            let fits = |value: f32| task.admits(value) || may_miss && value.is_nan();
            let misfit = || values.iter().find(|&&value| !fits(value)).map(|&value| (row, value));
            self.misfits[task as usize] = self.misfits[task as usize].or_else(misfit);
        }
    }

    fn remember(&mut self, set: usize, class: u32) {
        if self.classes[set].insert(class) && self.classes[set].len() > Self::MOST_CLASSES {
            self.classes[set].pop_first();
        }
    }

    fn merge(&mut self, later: Self) {
        self.misfits = std::array::from_fn(|task| self.misfits[task].or(later.misfits[task]));
        self.has_fractions |= later.has_fractions;
        self.missing += later.missing;
        self.has_gaps |= later.has_gaps;
        self.peaks.merge(&later.peaks);
        for (set, classes) in later.classes.into_iter().enumerate() {
            classes.into_iter().for_each(|class| self.remember(set, class));
        }
    }

    /// What labels of this type and with these values usually mean. Where that is in doubt, the user is told.
    fn guess_task(&self, source: &Source) -> Task {
        let (y, admitted_by) = (&source.y, |task: Task| self.misfits[task as usize].is_none());
        // A -1 or a gap among a table's classes is a mistake to point out, and no sign of regression.
        if y.width() == 1 && (!y.element.is_float() || source.untyped_labels && !self.has_fractions) {
            return Task::Classes;
        }
        if !y.element.is_float() || admitted_by(Task::MultiLabel) {
            return Task::MultiLabel;
        }
        // Only floats can hold a NaN, which explains why classes would be floats.
        let used = self.classes[0].len();
        let is_dense = self.classes[0].last().is_some_and(|&last| (last as usize) < 2 * used);
        if self.has_gaps && is_dense && used < Self::MOST_CLASSES && admitted_by(Task::Classes) {
            warn(format_args!(
                "{} holds floats, which are taken as classes since all the known ones are whole numbers; \
                 if they are quantities, choose the task \"regression\"",
                y.place
            ));
            return Task::Classes;
        }
        if !self.has_fractions && admitted_by(Task::Regression) {
            warn(format_args!(
                "{} holds floats, which are taken as regression targets though all are whole numbers; \
                 if they are classes or flags, choose the task \"classes\" or \"multi-label\"",
                y.place
            ));
        }
        Task::Regression
    }

    /// One more than the greatest class, in a mask or not.
    fn count_classes(&self, y: &Array) -> Result<usize> {
        let [masked, others] = &self.classes;
        let mut classes = masked | others;
        // An unsigned type turns -1 into its greatest number, far above every class.
        if let Some(marker) = y.element.minus_one().filter(|&marker| classes.len() < marker as usize / 2) {
            if masked.contains(&marker) {
                bad_input!(
                    "{} has {marker} in a mask, which is -1 in its unsigned type; take unlabelled vertices out \
                     of the masks, or convert it to int64 if that is a class",
                    y.place
                );
            }
            if classes.remove(&marker) {
                warn(format_args!(
                    "{} has {marker}, which is -1 in its unsigned type and taken as no label",
                    y.place
                ));
            }
        }
        let count = classes.last().map_or(0, |&last| last as usize) + 1;
        if masked.len() < count {
            let used = if masked.len() < Self::MOST_CLASSES { "only" } else { "at least" };
            warn(format_args!(
                "{} makes {count} classes, as its greatest label is {}, and the masks hold {used} {} of them; \
                 number classes from 0, as numpy.unique(y, return_inverse=True) does, mark the unlabelled \
                 with -1, or choose the task \"regression\" for quantities",
                y.place,
                count - 1,
                masked.len()
            ));
        }
        Ok(count)
    }
}
