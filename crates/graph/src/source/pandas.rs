//! What pandas notes of a frame's index in a Parquet file.

use parquet::file::metadata::FileMetaData;
use serde_json::Value;

#[derive(Default)]
pub(super) struct Index {
    /// The columns that were the index.
    pub names: Vec<String>,
    /// A named index of evenly spaced numbers, as ids often are, is stored in the note alone.
    pub range: Option<Range>,
}

pub(super) struct Range {
    pub name: String,
    start: i64,
    step: i64,
}

impl Index {
    pub fn of(file: &FileMetaData) -> Self {
        let note = file.key_value_metadata().into_iter().flatten().find(|it| it.key == "pandas");
        let note: Value =
            note.and_then(|it| serde_json::from_str(it.value.as_ref()?).ok()).unwrap_or_default();
        let levels = || note["index_columns"].as_array().into_iter().flatten();
        let range = levels().find_map(|level| Range::of(level, file));
        let stored = levels().filter_map(|level| Some(level.as_str()?.to_owned()));
        Self { names: stored.chain(range.as_ref().map(|it| it.name.clone())).collect(), range }
    }
}

impl Range {
    fn of(level: &Value, file: &FileMetaData) -> Option<Self> {
        let (name, [start, stop, step]) =
            (level["name"].as_str()?, ["start", "stop", "step"].map(|it| level[it].as_i64()));
        let (start, step) = (start?, step?);
        // The note outlives a filter that another library applies, and then no longer tells the rows' numbers.
        let beyond = step.checked_mul(file.num_rows())?.checked_add(start)?.checked_sub(stop?)?;
        let is_stored = file.schema().get_fields().iter().any(|field| field.name() == name);
        (beyond.checked_div(step)? == 0 && beyond.signum() != -step.signum() && !is_stored).then(|| Self {
            name: name.into(),
            start,
            step,
        })
    }

    pub fn number_of(&self, row: u64) -> i64 {
        self.start.wrapping_add(self.step.wrapping_mul(row as i64))
    }
}
