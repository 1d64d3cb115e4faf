//! The records of all of a run's epochs, in pages.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use anyhow::Result;
use stratum_protocol::{Epoch, Record};

use super::Backup;
use super::files::Twins;

const RECORDS: &str = "records";
const EPOCHS_A_PAGE: Epoch = 256;

type Page = BTreeMap<Epoch, Record>;

impl Backup {
    /// The records from `epoch` to the end of a page, and of none that is newer than the newest copy.
    pub(super) fn records_from(&self, epoch: Epoch) -> io::Result<Vec<Record>> {
        let newest = self.newest().unwrap_or(0);
        for number in epoch / EPOCHS_A_PAGE..=newest / EPOCHS_A_PAGE {
            let mut page = self.page(number)?;
            // A copy may be of an epoch that the run skipped when it trained that stretch again.
            let is_covered =
                |epoch| page.range(epoch..).next().is_some_and(|(_, it)| it.first_epoch() <= epoch);
            let labels = self.copies.values().map(|it| &it.record);
            let labels = labels.filter(|it| it.epoch / EPOCHS_A_PAGE == number && !is_covered(it.epoch));
            page.extend(Vec::from_iter(labels.map(|it| (it.epoch, it.clone()))));
            page.retain(|it, _| (epoch..=newest).contains(it));
            if !page.is_empty() {
                return Ok(page.into_values().collect());
            }
        }
        Ok(Vec::new())
    }

    /// Shows `take` the records from `next` to `last`, a page at a time. None reaches back over the one before it.
    pub(super) fn walk_records(
        &self,
        mut next: Epoch,
        last: Epoch,
        mut take: impl FnMut(&[Record]) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let mut page = self.records_from(next)?;
            page.retain(|it| it.epoch <= last);
            if page.is_empty() {
                return Ok(());
            }
            for record in &mut page {
                (record.skipped, next) = (record.skipped.min(record.epoch - next), record.epoch + 1);
            }
            take(&page)?;
        }
    }

    /// Makes `records`, which have no gap, all that the pages say of their stretch of epochs.
    ///
    /// A run that has gone back may save other epochs the second time.
    pub(super) fn record(&self, records: &[Record]) -> Result<()> {
        let Some((first, last)) = records.first().zip(records.last()) else { return Ok(()) };
        let (stretch, page_of) = (first.first_epoch()..=last.epoch, |epoch| epoch / EPOCHS_A_PAGE);
        let mut numbers = self.pages()?;
        numbers.extend(records.iter().map(|it| page_of(it.epoch)));
        for &number in numbers.range(page_of(*stretch.start())..=page_of(*stretch.end())) {
            let mut page = self.page(number)?;
            page.retain(|epoch, _| !stretch.contains(epoch));
            let own = records.iter().filter(|it| page_of(it.epoch) == number);
            page.extend(own.map(|it| (it.epoch, it.clone())));
            self.files.ensure(&self.page_twins(number), &page)?;
        }
        Ok(())
    }

    pub(super) fn pages(&self) -> Result<BTreeSet<u64>> {
        let names = self.files.store.list(&self.path(RECORDS))?;
        Ok(names.iter().filter_map(|name| name.split_once('.')?.0.parse().ok()).collect())
    }

    pub(super) fn page_twins(&self, number: u64) -> Twins {
        self.twins(&format!("{RECORDS}/{number:06}"))
    }

    /// A page that is lost with its twin leaves a gap in the history, and no more.
    fn page(&self, number: u64) -> io::Result<Page> {
        Ok(self.files.get_either(&self.page_twins(number)).if_good()?.unwrap_or_default())
    }
}
