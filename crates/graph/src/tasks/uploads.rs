//! Joins the tasks' results into the dataset's files, in parts that are tasks too.
//!
//! Parts are equally long and begin at multiples of a page, as buckets and NFS need when several hosts write one file.

use anyhow::Result;

use super::{Blob, Steps, Store};
use crate::workspace::ranges;

const ALIGNMENT: u64 = 64 << 10;

/// A file of which all parts are written.
pub(crate) struct Upload {
    name: &'static str,
    id: String,
    tags: Vec<String>,
}

impl Upload {
    pub fn all(steps: &Steps, files: &[(&'static str, Blob)]) -> Result<Vec<Self>> {
        let (workspace, home) = (steps.workspace, &steps.workspace.attempt.home);
        let begin = |(name, _): &(&str, _)| home.begin_upload(name, workspace.attempt.folder());
        let ids: Vec<String> = steps.decided_by_leader(|| files.iter().map(begin).collect())?;
        let mut parts = Vec::new();
        for (file, (_, blob)) in files.iter().enumerate() {
            let part_bytes = workspace.task_bytes_for(blob.bytes()).max(home.least_part_bytes(blob.bytes()));
            let spans = ranges(blob.bytes(), part_bytes.next_multiple_of(ALIGNMENT));
            parts.extend(spans.into_iter().enumerate().map(|(number, span)| (file, number, span)));
        }
        let written = steps.run("joining files", &parts, |(file, number, span), _| {
            let (name, blob) = &files[*file];
            home.upload_part([name, &ids[*file]], *number, span.start, blob.read(span.clone())?)
        })?;
        let mut all =
            Vec::from_iter(files.iter().zip(ids).map(|((name, _), id)| Self { name, id, tags: Vec::new() }));
        parts.iter().zip(written.notes).for_each(|((file, ..), tag)| all[*file].tags.push(tag));
        Ok(all)
    }

    pub fn complete(self, home: &dyn Store) -> Result<()> {
        home.complete_upload([self.name, &self.id], self.tags)
    }
}
