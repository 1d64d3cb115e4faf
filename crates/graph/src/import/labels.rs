//! Masks and labels: which vertices count, and what is predicted for them.

use std::ops::Range;
use std::slice;

use anyhow::Result;
use stratum_base::bad_input;

use crate::meta::MAX_WIDTH;
use crate::source::{Array, MASKS, Source};
use crate::workspace::Workspace;
use crate::{Labels, Vertex};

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
    pub(crate) fn of(labels: Labels) -> Self {
        match labels {
            Labels::Classes(_) => Self::Classes,
            Labels::MultiLabel(_) => Self::MultiLabel,
            Labels::Regression(_) => Self::Regression,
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
        for rows in workspace.tasks(source.vertices(), 8) {
            for (row, value) in rows.clone().zip(mask.integers(&[rows])?) {
                if !(0..=1).contains(&value) {
                    bad_input!(
                        "{} has {value} at row {row}; a mask is true or false for each vertex",
                        mask.place
                    );
                }
                splits[row as usize] |= (value as u8) << bit;
            }
        }
    }
    if splits.iter().all(|split| split & Vertex::TRAIN == 0) {
        let place = source.masks[0].as_ref().map_or(MASKS[0], |mask| &mask.place);
        bad_input!("{place} selects no training vertices; set it to true for at least one labelled vertex");
    }
    Ok(splits)
}

/// Decides what the labels are, and checks those of the vertices that are in a mask.
pub(super) fn infer(workspace: &Workspace, source: &Source, splits: &[u8]) -> Result<Labels> {
    let (y, width) = (&source.y, source.y.width() as usize);
    let all = |admits: &(dyn Fn(f32) -> bool + Sync)| {
        survey(workspace, y, splits, admits).map(|survey| survey.misfit.is_none())
    };
    let task = match workspace.options.task {
        Some(task) => task,
        None if !y.element.is_float() && width == 1 => Task::Classes,
        None if !y.element.is_float() => Task::MultiLabel,
        // A -1 or a gap among classes is a mistake to point out, and no sign of regression.
        None if source.untyped_labels
            && width == 1
            && all(&|value| value.is_nan() || value.fract() == 0.0)? =>
        {
            Task::Classes
        }
        None if all(&|value| Task::MultiLabel.admits(value))? => Task::MultiLabel,
        None => Task::Regression,
    };
    if task == Task::Classes && width != 1 {
        bad_input!(
            "{} has shape {:?}; give one class for each vertex, such as y.argmax(1)",
            y.place,
            y.shape
        );
    }
    let Survey { misfit, greatest } = survey(workspace, y, splits, &|value| task.admits(value))?;
    if let Some((row, value)) = misfit {
        let (place, demand) = (&y.place, task.demand());
        bad_input!(
            "{place} has {value} at row {row}, which is in a mask; give it {demand}, take it out of the masks, \
             or choose another --task"
        );
    }
    Ok(match task {
        Task::Classes => Labels::Classes(greatest as usize + 1),
        Task::MultiLabel => Labels::MultiLabel(width),
        Task::Regression => Labels::Regression(width),
    })
}

/// A label as it is stored: 0 stands for whatever marks an unlabelled vertex in the source.
pub(super) fn stored(labels: Labels, value: f32) -> f32 {
    if Task::of(labels).admits(value) { value } else { 0.0 }
}

#[derive(Default)]
struct Survey {
    /// The first label in a mask that is not admitted, with its row.
    misfit: Option<(u64, f32)>,
    /// The greatest label that is admitted, in a mask or not.
    greatest: f32,
}

fn survey(
    workspace: &Workspace,
    y: &Array,
    splits: &[u8],
    admits: &(dyn Fn(f32) -> bool + Sync),
) -> Result<Survey> {
    let survey_rows = |rows: &Range<u64>| {
        let mut part = Survey::default();
        for (row, values) in rows.clone().zip(y.floats(slice::from_ref(rows))?.chunks(y.width() as usize)) {
            for &value in values {
                if admits(value) {
                    part.greatest = part.greatest.max(value);
                } else if splits[row as usize] != 0 {
                    part.misfit.get_or_insert((row, value));
                }
            }
        }
        Ok(part)
    };
    let mut whole = Survey::default();
    workspace.map_in_order(
        "checking labels",
        &workspace.tasks(y.shape[0], 8 * y.width()),
        survey_rows,
        |part| {
            whole =
                Survey { misfit: whole.misfit.or(part.misfit), greatest: whole.greatest.max(part.greatest) };
            Ok(())
        },
    )?;
    Ok(whole)
}
