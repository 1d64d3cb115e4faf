//! Seeded schedules in which faults strike while `stratum train` restarts, runs a pass or changes the plan.

use std::time::Duration;

use crate::{Bug, Setup, World};

const ROUNDS: u64 = 4;

/// Runs the schedule of `seed`. Returns how many faults there were, or the first promise that was broken.
pub fn simulate_commands(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    deal(Setup { seed, bug, trace, ..Setup::default() })
}

pub(crate) fn deal(base @ Setup { seed, .. }: Setup) -> Result<u64, String> {
    let (machines, spares) = (2 + seed as usize % 4, 1 + seed as usize / 4 % 2);
    let mut world = World::new(Setup { machines, spares, has_late_requests: true, ..base });
    world.run_to_epoch(2)?;
    (0..ROUNDS).try_for_each(|_| world.command_under_fault()).map(|()| ROUNDS)
}

impl World {
    fn command_under_fault(&mut self) -> Result<(), String> {
        let mut hosts = Vec::from_iter(0..self.hosts.len());
        self.rng.shuffle(&mut hosts);
        hosts.truncate(self.rng.usize(2..=hosts.len()));
        let (victim, command, dies) = (self.rng.usize(..self.hosts.len()), self.rng.u8(..3), self.rng.bool());
        let (fault, span) = (self.choose_fault(victim, true), self.choose_span());
        self.trace(format_args!("command {command} for {hosts:?}; train dies: {dies}"));
        match command {
            0 => self.begin_pass(&hosts),
            1 => self.change_plan(&hosts),
            _ => self.kill_train(),
        }
        self.run_for_a_moment()?;
        if dies {
            self.kill_train();
        }
        self.strike(fault);
        self.run(span)?;
        let is_back_early = self.rng.bool();
        if is_back_early && !self.submitter.is_up {
            self.restart_train();
        }
        self.run_for_a_moment()?;
        self.heal(fault);
        self.run_for_a_moment()?;
        if !self.submitter.is_up {
            self.restart_train();
        }
        self.end_pass();
        self.run_to_epoch(self.saved().max(self.committed()) + 40)?;
        self.run_until_repaired()
    }

    fn run_for_a_moment(&mut self) -> Result<(), String> {
        let millis = self.rng.u64(100..3000);
        self.run(Duration::from_millis(millis))
    }
}
