//! Seeded schedules in which machines are lost, with no spare, while `stratum train` is gone or cut off.

use std::time::Duration;

use crate::Fault::*;
use crate::{Bug, Setup, World};

const SECOND: Duration = Duration::from_secs(1);

/// Runs the schedule of `seed`. Returns how many faults there were, or the first promise that was broken.
pub fn simulate_detached(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    deal(Setup { seed, bug, trace, ..Setup::default() })
}

pub(crate) fn deal(base @ Setup { seed, .. }: Setup) -> Result<u64, String> {
    let (machines, vacancies) = ([4, 4, 5, 8][seed as usize % 4], 1 + seed / 4 % 2);
    let mut world = World::new(Setup { machines, vacancies, has_late_requests: true, ..base });
    world.run_to_epoch(2)?;
    world.shrink_unattended()
}

impl World {
    fn shrink_unattended(&mut self) -> Result<u64, String> {
        let mut sound = Vec::from_iter(0..self.hosts.len());
        self.rng.shuffle(&mut sound);
        let (mut held, is_cut_off) = (Vec::new(), self.rng.bool());
        if self.rng.u8(..4) == 0 {
            self.begin_pass(&sound[..2]);
            // The machines may or may not hear of it.
            let moment = Duration::from_millis(self.rng.u64(..2000).saturating_sub(1000));
            self.run(moment)?;
        }
        let submitter = self.submitter();
        match is_cut_off {
            true => self.cuts.extend((0..submitter).flat_map(|host| [(host, submitter), (submitter, host)])),
            false => self.kill_train(),
        }
        self.checker.is_troubled = true;
        for victim in sound.split_off(sound.len() - sound.len() / 4) {
            let lasting = [PowerLoss, Unplug, Freeze, HungDisk, FullDisk][self.rng.usize(..5)](victim);
            self.strike(lasting);
            held.push(lasting);
            // Many of these end at about the time at which the run shrinks.
            let pause = Duration::from_millis(self.rng.u64(40_000..70_000));
            self.run(pause)?;
            self.move_a_member();
            let other = sound[self.rng.usize(..sound.len())];
            let (passing, span) = (self.choose_fault(other, false), self.choose_span());
            self.suffer(passing, span)?;
            let (goal, deadline) = (self.committed() + 20, self.now + 300 * SECOND);
            while self.committed() < goal {
                self.run(SECOND)?;
                self.move_a_member();
                if self.now > deadline {
                    return Err(format!("the run does not go on after {lasting:?} and {passing:?}"));
                }
            }
        }
        let dealt = 2 * held.len() as u64;
        held.into_iter().for_each(|fault| self.heal(fault));
        if self.rng.bool() {
            // Some are whole again by then, and some are about to be.
            let wait = Duration::from_millis(self.rng.u64(200_000..260_000));
            self.run(wait)?;
            let host = self.rng.usize(..self.hosts.len());
            let (passing, span) = (self.choose_fault(host, false), self.choose_span());
            self.suffer(passing, span)?;
        }
        self.cuts.clear();
        if !is_cut_off {
            self.restart_train();
        }
        self.end_pass();
        self.run_to_epoch(self.saved().max(self.committed()) + 40)?;
        self.run_until_repaired().map(|()| dealt)
    }
}
