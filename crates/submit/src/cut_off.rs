//! Under Slurm, tells machines that go on beyond a cut from machines that are lost, by their [`Sign`]s in the run's folder.
//!
//! While those come, what the command takes for a stall is none, and is held back. The machines log any that is.

use std::thread::JoinHandle;

use stratum_base::timeouts::{HEARTBEAT, SILENCE};
use stratum_cluster::events::{Sign, runs_well};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::RunFolder;
use stratum_protocol::monitor::Event;
use stratum_protocol::{Heartbeat, Machine, Stall, Time};

#[derive(Default)]
pub struct CutOff {
    /// The folder's file system may hang.
    reading: Option<JoinHandle<Option<Sign>>>,
    due: Time,
    /// The last sign that was read since machines fell silent. The first may be of any age.
    last: Option<Sign>,
    /// The last that was seen to be new, and when.
    fresh: Option<(Sign, Time)>,
    held: Vec<Stall>,
}

impl CutOff {
    /// Reads the signs, for as long as the command `misses` a machine.
    pub fn look(&mut self, now: Time, folder: &RunFolder, misses: bool) {
        if let Some(sign) = self.reading.take_if(|it| it.is_finished()).and_then(|it| it.join().ok()?) {
            self.take(now, sign);
        }
        if !misses {
            self.last = None;
        } else if self.reading.is_none() && now >= self.due {
            let folder = folder.clone();
            (self.reading, self.due) =
                (Some(background("signs", move || Sign::read(&folder))), now + HEARTBEAT);
        }
    }

    fn take(&mut self, now: Time, sign: Sign) {
        if self.last.replace(sign.clone()).is_some_and(|last| last != sign) {
            self.fresh = Some((sign, now));
        }
    }

    /// What is to be told now, given a monitor's new `events`, whether the log `is_stalled`, and who is `heard`.
    pub fn sift<'a>(
        &mut self,
        now: Time,
        events: &[Event],
        is_stalled: bool,
        heard: impl Fn(&Machine) -> Option<&'a Heartbeat>,
    ) -> Vec<Event> {
        let sign = self.fresh.as_ref().filter(|(sign, seen)| {
            now < *seen + SILENCE
                // As a cut heals, the machines are heard before the monitor ends its stall.
                && (heard(&sign.witness).is_none() || !self.held.is_empty())
                && sign.placement.iter().filter_map(&heard).all(runs_well)
        });
        let mut told = Vec::from_iter(self.held.extract_if(.., |_| sign.is_none()).map(Event::Stalled));
        for event in events {
            match event {
                Event::Stalled(stall) if sign.is_some() => self.held.push(stall.clone()),
                Event::Resumed(_) | Event::Finished(_) | Event::Failed(_) => {
                    let is_untold = !std::mem::take(&mut self.held).is_empty() && !is_stalled;
                    told.extend((!is_untold || !matches!(event, Event::Resumed(_))).then(|| event.clone()));
                }
                _ => told.push(event.clone()),
            }
        }
        told
    }
}

#[cfg(test)]
mod tests {
    use stratum_protocol::Cause;

    use super::*;

    fn stall() -> [Event; 1] {
        [Event::Stalled(Stall::new(Cause::Machine, "m1 is unreachable"))]
    }

    fn with_signs(count: usize) -> CutOff {
        let mut cut_off = CutOff::default();
        for witness in ["m1", "m2"].into_iter().take(count) {
            cut_off.take(Time::ZERO, Sign::new(witness.into(), vec!["m1".into(), "m2".into()]));
        }
        cut_off
    }

    #[test]
    fn a_stall_is_told_once_the_signs_end_and_never_if_the_cut_heals() {
        let (mut lost, mut healed) = (with_signs(2), with_signs(2));
        assert_eq!(lost.sift(HEARTBEAT, &stall(), false, |_| None), []);
        assert_eq!(lost.sift(SILENCE, &[], false, |_| None), stall());
        assert_eq!(healed.sift(HEARTBEAT, &stall(), false, |_| None), []);
        assert_eq!(healed.sift(HEARTBEAT, &[Event::Resumed(1)], false, |_| None), []);
        assert_eq!(healed.sift(SILENCE, &[], false, |_| None), []);
    }

    #[test]
    fn neither_an_old_sign_nor_one_that_a_worker_belies_delays_a_stall() {
        assert_eq!(with_signs(1).sift(HEARTBEAT, &stall(), false, |_| None), stall());
        let idle = Heartbeat::default();
        let heard = |machine: &Machine| (machine.as_str() == "m1").then_some(&idle);
        assert_eq!(with_signs(2).sift(HEARTBEAT, &stall(), false, heard), stall());
    }
}
