//! Matches two datasets by name. Classes, kinds, types and ids are numbered as they come, so a number of one dataset
//! means the same in another only if their names agree.

use std::collections::BTreeMap;
use std::io::{self, Read};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;
use stratum_cluster::run_folder::{NAMES, RunFolder};
use stratum_graph::{
    CLASSES_FILE, Columns, Dataset, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE, NODE_TYPES_FILE,
    PAIR_TYPES_FILE,
};
use stratum_protocol::store::Checksum;

/// What a dataset's numbers stand for, as far as it says so.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Names {
    pub feature_columns: Option<String>,
    pub kinds: Option<String>,
    edge_types: Option<String>,
    classes: Option<String>,
    pub ids: Option<Checksum>,
    /// Older runs have none, and lack some of the rest too.
    pub columns: Option<Columns>,
    /// Of each file of names. Older runs do not say.
    sha256: Option<BTreeMap<String, String>>,
}

/// How far a dataset's names of one sort agree with a run's, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Agreement {
    /// Some number stands for something else, or for nothing that the run has a name for.
    Differs,
    /// It has only numbers, which its user chose.
    Numbers,
    /// It has only the run's first names.
    Fewer,
    Same,
}

impl Names {
    /// Those that a run began with. A new run has none.
    pub fn recorded(folder: &RunFolder) -> Result<Option<Self>> {
        folder.read(NAMES)
    }

    pub fn of(dataset: &Dataset) -> Result<Self> {
        let text = |file| anyhow::Ok(dataset.names(file)?.map(lossy_text).transpose()?);
        Ok(Self {
            feature_columns: text(FEATURE_COLUMNS_FILE)?,
            kinds: text(NODE_TYPES_FILE)?,
            edge_types: text(EDGE_TYPES_FILE)?,
            classes: text(CLASSES_FILE)?,
            ids: dataset.names(IDS_FILE)?.map(Checksum::of_stream).transpose()?,
            columns: Some(dataset.columns()?),
            sha256: Some(dataset.name_digests()?.clone()),
        })
    }

    /// These, and `others` where these have none.
    pub fn or(self, others: Self) -> Self {
        Self {
            feature_columns: self.feature_columns.or(others.feature_columns),
            kinds: self.kinds.or(others.kinds),
            edge_types: self.edge_types.or(others.edge_types),
            classes: self.classes.or(others.classes),
            ids: self.ids.or(others.ids),
            columns: self.columns.or(others.columns),
            sha256: self.sha256.or(others.sha256.filter(|_| self.ids.is_none() || self.ids == others.ids)),
        }
    }

    fn lines(&self, file: &str) -> Option<&str> {
        match file {
            FEATURE_COLUMNS_FILE => self.feature_columns.as_deref(),
            NODE_TYPES_FILE => self.kinds.as_deref(),
            EDGE_TYPES_FILE => self.edge_types.as_deref(),
            CLASSES_FILE => self.classes.as_deref(),
            _ => None,
        }
    }

    /// The first names of a `file`, for a message.
    pub fn listed(&self, file: &str) -> String {
        self.lines(file)
            .map_or("they had no names".into(), |it| Vec::from_iter(it.lines().take(20)).join(", "))
    }

    /// How far one `file` of a `new` dataset's names agrees with these, a run's.
    pub fn agreement(&self, new: &Self, file: &str) -> Agreement {
        let [ours, theirs] = [self, new].map(|it| it.sha256.as_ref().map(|all| all.get(file)));
        let is_same = match ours {
            Some(_) => ours == theirs,
            None if file == IDS_FILE => self.ids.is_none() || self.ids == new.ids,
            None => {
                self.lines(file) == new.lines(file) || (self.columns.is_none() && self.lines(file).is_none())
            }
        };
        // Import names kinds by their numbers if they have no others.
        let are_numbers = |names: &str| names.lines().enumerate().all(|(at, name)| name == at.to_string());
        match (self.lines(file), new.lines(file)) {
            _ if is_same => Agreement::Same,
            (Some(old), Some(new)) if old.starts_with(new) => Agreement::Fewer,
            (Some(old), Some(new))
                if file == NODE_TYPES_FILE
                    && are_numbers(new)
                    && new.lines().count() <= old.lines().count() =>
            {
                Agreement::Numbers
            }
            _ if theirs.flatten().is_none() => Agreement::Numbers,
            _ => Agreement::Differs,
        }
    }

    /// Whether both these and a `new` dataset's names have a `file`, and not the same.
    pub fn contradict(&self, new: &Self, file: &str) -> bool {
        let [ours, theirs] = [self, new].map(|it| it.sha256.as_ref()?.get(file));
        ours.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Refuses a `dataset` whose numbers stand for other things than these names say, which the `run` began with.
    pub fn require_same(&self, dataset: &Dataset, run: &RunFolder) -> Result<()> {
        let new = Self::of(dataset)?;
        let files =
            [IDS_FILE, CLASSES_FILE, NODE_TYPES_FILE, EDGE_TYPES_FILE, PAIR_TYPES_FILE, FEATURE_COLUMNS_FILE];
        let Some(file) = files.iter().find(|file| self.agreement(&new, file) != Agreement::Same) else {
            return Ok(());
        };
        let way_out = run.path(NAMES).exists().then(|| {
            format!(
                ". If the new names are meant, remove {NAMES} and .{NAMES}.spare from {}",
                run.0.display()
            )
        });
        bad_input!(
            "the dataset at {} has another {file} than the run began with; import or copy it again{}",
            dataset.folder().display(),
            way_out.unwrap_or_default()
        )
    }
}

fn lossy_text(mut file: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map(|_| String::from_utf8_lossy(&bytes).into_owned())
}

/// Refuses a dataset that has lost its names, or has others than the run in `folder` began with.
pub(super) fn check_names(folder: &RunFolder, dataset: &Dataset) -> Result<()> {
    Names::recorded(folder)?.unwrap_or_default().require_same(dataset, folder)
}

/// Keeps the names that a run begins with, since its dataset may be gone or replaced when a new graph comes.
pub(super) fn record_names(folder: &RunFolder, dataset: &Dataset) -> Result<()> {
    let recorded = Names::recorded(folder)?.unwrap_or_default();
    if recorded.columns.is_some() {
        return Ok(());
    }
    folder.write_durably(NAMES, &recorded.or(Names::of(dataset)?))
}
