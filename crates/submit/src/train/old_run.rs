//! Whether a run can go on `--from` one that was trained on another dataset, and how its model has changed.

use std::mem::discriminant;
use std::path::Path;

use anyhow::Result;
use stratum_base::{BadInput, bad_input};
use stratum_cluster::assignment::Subject;
use stratum_graph::{Dataset, IDS_FILE, Kept, LIKE_FILE, NODE_TYPES_FILE};
use stratum_model::Op;
use stratum_model::shard::{Growth, Numbered, Origin};

use super::old_split::{self, OldSplit};
use crate::given::misfit;

/// The run in the folder `path`.
pub(super) struct OldRun<'a> {
    pub path: &'a Path,
    pub subject: &'a Subject,
    pub origin: Origin,
    pub split: &'a OldSplit,
}

impl OldRun<'_> {
    /// There is none if the `new` job's `dataset` is the run's own. Another must be like that.
    pub fn growth(&self, new: &Subject, dataset: &Dataset) -> Result<Option<Growth>> {
        let (Self { subject: old, origin, .. }, ours) = (self, dataset.name_digests()?);
        let (ids, fingerprint) = (origin.digest(IDS_FILE), &old.dataset.fingerprint);
        let mut ancestors = dataset.ancestors()?.into_iter();
        let ancestor = ancestors.find(|it| match ids {
            Some(ids) => it.ids.as_ref() == Some(ids),
            None => it.fingerprint == *fingerprint && (it.ids.is_none() || !origin.has_names()),
        });
        let is_renamed = origin.has_names()
            && ours.iter().any(|(file, it)| file != LIKE_FILE && origin.digest(file) != Some(it));
        if *fingerprint == new.dataset.fingerprint && !(is_renamed && ancestor.is_some()) {
            return Ok(None);
        }
        let same_ids =
            (ids.is_some() && ids == ours.get(IDS_FILE)).then(|| Kept::first(old.dataset.vertices as u32));
        let Some(kept) = same_ids.or(ancestor.map(|it| it.kept)) else {
            return Err(self.unlike("`dataset` is not the run's, and was not imported like it").into());
        };
        self.check_inputs(new, &kept)?;
        let known = old.model.parameters.iter().map(|it| it.name.clone()).collect();
        let named = Numbered::ALL.into_iter().filter(|it| *it != Numbered::Ids);
        if let Some(why) = misfit(origin, named, &known, &new.model, dataset)? {
            let advice = "If the dataset has other labels or columns, export the weights and take those that suit it with \
                          `initial_weights_for`";
            bad_input!("{}, and give the columns in the same order. {advice}", self.unlike(&why));
        }
        let has_other_kinds = origin.digest(NODE_TYPES_FILE) != ours.get(NODE_TYPES_FILE);
        let growth = Growth::between(
            (&old.model, &old.dataset),
            (&new.model, &new.dataset),
            kept.clone(),
            has_other_kinds,
        );
        let mut changes = new.changes_on_another_dataset(old);
        changes.extend(growth.as_ref().err().filter(|_| changes.is_empty()).cloned());
        Subject::refuse_to_go_on(self.path, &changes)?;
        old_split::check(self, new, &kept).map(|()| growth.ok())
    }

    /// With the command that makes a dataset like the run's.
    fn unlike(&self, why: &str) -> BadInput {
        BadInput(format!(
            "the job cannot go on from {}: {why}. Make the dataset with `stratum import SOURCE... NEW --like {}`",
            self.path.display(),
            self.subject.job.dataset
        ))
    }

    /// Refuses a dataset whose vertices the weights would misread.
    fn check_inputs(&self, new: &Subject, kept: &Kept) -> Result<()> {
        let [was, is] = [self.subject, new].map(|it| &it.dataset);
        let how = |has: bool| if has { "with" } else { "without" };
        let is_random = new.model.nodes.iter().any(|node| node.op == Op::Random);
        let why = if discriminant(&was.labels) != discriminant(&is.labels) {
            format!(
                "the run learned {}, and the dataset has {}; give its weights to a new `run` as `initial_weights`",
                was.labels, is.labels
            )
        } else if was.features != is.features {
            format!(
                "the run was trained on {} features, and the dataset has {}; import it with the same",
                was.features, is.features
            )
        } else if was.preparation.normalize_features != is.preparation.normalize_features {
            format!(
                "its dataset was imported {} --normalize-features; import the new one so too",
                how(was.preparation.normalize_features)
            )
        } else if was.preparation.undirected && !(is.symmetric || is.preparation.undirected) {
            "its dataset was imported with --undirected; import the new one so too".into()
        } else if is_random && kept.has_moved() {
            "the model draws a random embedding from each vertex's number, and some have other numbers now. List the vertices \
             that have gone in a table of vertices, and keep all kinds in one table; or train anew with learned embeddings"
                .into()
        } else {
            return Ok(());
        };
        bad_input!("the job cannot go on from {}: {why}", self.path.display())
    }
}
