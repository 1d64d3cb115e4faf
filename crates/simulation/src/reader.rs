//! `stratum status --join`, run again and again, from each host in turn.

use std::collections::BTreeMap;

use stratum_base::timeouts::{HEARTBEAT, PROMPT};
use stratum_protocol::monitor::Monitor;
use stratum_protocol::saved::{Answers, Saved, Vantage};
use stratum_protocol::{Epoch, Heartbeat, Stall, Time};

use crate::World;

#[derive(Debug, Default)]
pub struct Reader {
    host: usize,
    began: Time,
    answers: Answers,
    /// How long into the call each host is next asked.
    due: BTreeMap<usize, Time>,
    /// The latest epoch that had been announced when the call began, and that any call had given.
    announced: Epoch,
    given: Epoch,
}

impl World {
    /// The stall that `status` tells if every machine that is up answers it at once.
    pub fn status(&mut self) -> Option<Stall> {
        let heartbeats = self.hosts.iter_mut().filter_map(|host| {
            let up = host.up.as_mut()?;
            Some((host.name.clone(), up.agent.heartbeat_for_command(up.clock.read(self.now))))
        });
        Monitor::snapshot(self.spec.clone(), heartbeats.collect()).1
    }

    pub(crate) fn answer_reader(&mut self, index: usize, time: Time) {
        let (asked, age) =
            (self.reader.due.get(&index).copied().unwrap_or_default(), self.now - self.reader.began);
        if age >= asked && !self.is_cut(index, self.reader.host) && !self.is_cut(self.reader.host, index) {
            let rumour = (!asked.is_zero()).then(|| self.reader.answers.rumour(&self.spec));
            let heartbeat = self.hosts[index].up.as_mut().map(|up| {
                let heartbeat = up.agent.heartbeat_for_command(time);
                up.given = up.given.max(rumour);
                Heartbeat { saved: heartbeat.saved.max(up.given), ..heartbeat }
            });
            self.reader.answers.hear(&self.hosts[index].name, heartbeat, asked..age);
            self.reader.due.insert(index, age + HEARTBEAT / 2);
        }
    }

    /// No call takes an epoch for the latest that is older than one which was announced or given before it began.
    pub(crate) fn step_reader(&mut self) -> Result<(), String> {
        let Reader { host, began, announced, mut given, ref answers, .. } = self.reader;
        match answers.saved(&self.spec, 0, Vantage::Joined) {
            Saved::Exactly(epoch) if epoch < announced.max(given) && !self.checker.may_go_back => {
                return Err(format!(
                    "host {host} is told of epoch {epoch}, after {announced} was announced and {given} given"
                ));
            }
            Saved::Exactly(epoch) if epoch == given => {}
            Saved::Exactly(epoch) => {
                self.trace(format_args!("host {host} is told of epoch {epoch}"));
                given = epoch;
            }
            Saved::AtLeast(_) if self.now < began + PROMPT => return Ok(()),
            Saved::AtLeast(_) => {}
        }
        let (host, announced) = ((host + 1) % self.hosts.len(), self.saved());
        self.reader = Reader { host, began: self.now, announced, given, ..Reader::default() };
        self.reader.answers.asked.extend(self.hosts.iter().map(|host| host.name.clone()));
        Ok(())
    }
}
