//! The one counter that all of a run's assignments take their ids from.
//!
//! An id outlives its command, on machines that are away and in the site's etcd, and the highest wins. So no command
//! may begin below an id that an earlier one used. Each reserves a block durably when it starts, and the next block
//! long before that runs out, so that issuing an assignment never waits for the disk.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_cluster::process::unix_time;
use stratum_cluster::run_folder::{IDS, RunFolder};
use stratum_protocol::AssignmentId;

const BLOCK: u32 = 1 << 10;

/// How many of the folder's earlier commands are remembered.
const MOST_COMMANDS: usize = 32;

/// What the run's folder holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reservation {
    /// No id with a higher count has been used.
    count: u32,
    /// The tiebreaks of the folder's latest commands, with this one's first.
    commands: Vec<u32>,
}

pub struct Ids {
    last: AssignmentId,
    reservation: Reservation,
    is_filed: bool,
}

impl Ids {
    /// Reserves ids for the command that has just locked `folder`, whose assignment has the id `filed`.
    pub fn reserve(folder: &RunFolder, filed: AssignmentId) -> Result<Self> {
        // The clock stands in for a file that is lost, damaged, or back from a backup.
        let mut reservation: Reservation = folder.read(IDS).ok().flatten().unwrap_or_default();
        let seconds = u32::try_from(unix_time().as_secs()).ok().filter(|&it| it < u32::MAX / 8 * 7);
        let count = reservation.count.max(filed.count()).max(seconds.unwrap_or(0));
        let tiebreak = fastrand::u32(..);
        reservation.count = count + BLOCK;
        reservation.commands.insert(0, tiebreak);
        reservation.commands.truncate(MOST_COMMANDS);
        folder.write_durably(IDS, &reservation)?;
        Ok(Self { last: AssignmentId::new(count, tiebreak), reservation, is_filed: true })
    }

    /// An id above all before it, and above `highest_heard`.
    pub fn next(&mut self, highest_heard: AssignmentId) -> AssignmentId {
        self.last = self.last.max(highest_heard).next(self.last.tiebreak());
        if self.last.count() + BLOCK / 2 > self.reservation.count {
            (self.reservation.count, self.is_filed) = (self.last.count() + BLOCK, false);
        }
        self.last
    }

    /// The tiebreak that all ids of this command have.
    pub fn command(&self) -> u32 {
        self.last.tiebreak()
    }

    /// A further reservation, if one is to be written to the folder.
    pub fn take_unfiled(&mut self) -> Option<Reservation> {
        (!std::mem::replace(&mut self.is_filed, true)).then(|| self.reservation.clone())
    }

    /// Whether `id` is from a command that had the folder before this one, and so has ended.
    pub fn is_of_earlier_command(&self, id: AssignmentId) -> bool {
        self.reservation.commands[1..].contains(&id.tiebreak())
    }
}

#[test]
fn no_command_begins_below_an_id_that_an_earlier_one_used() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (folder, none) = (RunFolder(dir.path().into()), AssignmentId::default());
    let mut used = none;
    for issues in [1, 3, 5 * BLOCK, 1] {
        let mut ids = Ids::reserve(&folder, none)?;
        assert_eq!(ids.is_of_earlier_command(used), used > none);
        for _ in 0..issues {
            let id = ids.next(none);
            assert!(id > std::mem::replace(&mut used, id) && !ids.is_of_earlier_command(id));
            ids.take_unfiled().map_or(Ok(()), |more| folder.write_durably(IDS, &more))?;
        }
    }
    Ok(())
}
