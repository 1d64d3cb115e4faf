//! The parts of a message that grow with the cluster seldom change. A connection carries them only when they do.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_protocol::RunState;

use super::{Message, Usage};

/// Those parts, as one connection last carried them. Each of its ends has a copy.
#[derive(Debug, Default)]
pub(super) struct Repeats {
    run: Option<Arc<RunState>>,
    usage: Vec<Usage>,
}

/// A message without them, and those that have changed.
#[derive(Serialize, Deserialize)]
struct Frame(Message, Vec<Change>);

#[derive(Serialize, Deserialize)]
enum Change {
    Run(Option<Arc<RunState>>),
    Usage(Vec<Usage>),
}

impl Repeats {
    pub fn encode(&mut self, mut message: Message) -> Vec<u8> {
        let before = std::mem::take(self);
        match &mut message {
            Message::Heartbeat(it) => self.run = it.run.take(),
            Message::Directive(it) => self.run = Some(std::mem::take(&mut it.run)),
            Message::Status(it) => {
                (self.run, self.usage) = (it.heartbeat.run.take(), std::mem::take(&mut it.usage))
            }
            Message::Follow(_) => {}
        }
        let run = (self.run != before.run).then(|| Change::Run(self.run.clone()));
        let usage = (self.usage != before.usage).then(|| Change::Usage(self.usage.clone()));
        serde_json::to_vec(&Frame(message, run.into_iter().chain(usage).collect())).expect("plain data")
    }

    pub fn decode(&mut self, bytes: &[u8]) -> serde_json::Result<Message> {
        let Frame(mut message, changes) = serde_json::from_slice(bytes)?;
        for change in changes {
            match change {
                Change::Run(run) => self.run = run,
                Change::Usage(usage) => self.usage = usage,
            }
        }
        match &mut message {
            Message::Heartbeat(it) => it.run = self.run.clone(),
            Message::Directive(it) => it.run = self.run.clone().unwrap_or_default(),
            Message::Status(it) => (it.heartbeat.run, it.usage) = (self.run.clone(), self.usage.clone()),
            Message::Follow(_) => {}
        }
        Ok(message)
    }
}

#[test]
fn messages_arrive_whole_and_only_a_change_costs_more_in_a_larger_cluster() -> serde_json::Result<()> {
    use stratum_protocol::{Directive, Heartbeat};
    let sizes = |machines: usize| {
        let placement = Vec::from_iter((0..machines).map(|it| format!("m{it}").as_str().into()));
        let run =
            |sequence| Arc::new(RunState { sequence, placement: placement.clone(), ..RunState::default() });
        let beat = |run, released| Message::Heartbeat(Heartbeat { run, released, ..Heartbeat::default() });
        let order = Message::Directive(Directive { run: run(2), ..Directive::default() });
        let (mut sender, mut receiver) = <(Repeats, Repeats)>::default();
        let messages = [beat(Some(run(1)), 0), beat(Some(run(1)), 1), beat(None, 1), order.clone(), order];
        Result::<Vec<_>, _>::from_iter(messages.map(|message| {
            let bytes = sender.encode(message.clone());
            receiver.decode(&bytes).inspect(|it| assert_eq!(*it, message)).map(|_| bytes.len())
        }))
    };
    let grows = Vec::from_iter(sizes(3)?.iter().zip(sizes(1000)?).map(|(few, many)| many > *few));
    assert_eq!(grows, [true, false, false, true, false]);
    Ok(())
}
