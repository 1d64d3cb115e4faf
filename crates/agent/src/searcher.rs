//! An agent's part in listing partners: it starts a [searcher](stratum_control::partners) for each request.

use std::fs::File;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use stratum_base::timeouts::{HEARTBEAT, POLL, REPLACE_AFTER, SILENCE};
use stratum_cluster::net::{Query, SearchTask, note_for_asker};
use stratum_cluster::process::{Output, Process, be_nice, itself};
use stratum_control::partners::Setup;

use crate::context::AgentContext;

/// Fetches the task's request from the command, and returns the file of the searcher's reply.
pub fn ask(
    context: &AgentContext,
    SearchTask { at_rest, request, share, cap_bytes }: SearchTask,
) -> Result<File> {
    let asked = Instant::now();
    while context.assignment().is_some_and(|it| it.spec.id < at_rest) && asked.elapsed() < SILENCE {
        std::thread::sleep(POLL);
    }
    // Under any other assignment, nodes need the memory, and may replace the embeddings.
    let assignment = || context.assignment().filter(|it| it.spec.id == at_rest).context("it has other work");
    let (assignment_then, scratch) = (assignment()?, context.outbox.scratch_for_search()?);
    let (dataset, stamp) = crate::tiles::last_prepared(context, &assignment_then)?;
    let setup = Setup {
        embeddings: context.outbox.predictions_path(share.node),
        request: scratch.path().join("request"),
        reply: scratch.path().join("reply"),
        meta: assignment_then.subject.dataset.clone(),
        share,
        dataset,
        stamp,
    };
    let mut file = File::create(&setup.request)?;
    context.client.stream(context.address_of(None)?, &Query::Offered(request), &mut file)?;

    let (mut command, (tell, outputs)) = (itself(), mpsc::channel());
    be_nice(command.arg("searcher"), context.node_niceness);
    let process = Process::spawn(command, Some(cap_bytes), move |output| drop(tell.send(output)))?;
    process.tell(&setup);
    let mut moved = Instant::now();
    loop {
        match outputs.recv_timeout(HEARTBEAT) {
            Ok(Output::Line(_)) => {
                moved = Instant::now();
                note_for_asker();
            }
            Ok(Output::Exit(exit)) if exit.code == Some(0) => return Ok(File::open(&setup.reply)?),
            Ok(Output::Exit(exit)) => bail!("its searcher {}", exit.how),
            Err(RecvTimeoutError::Timeout) => ensure!(moved.elapsed() < REPLACE_AFTER, "its searcher hangs"),
            Err(RecvTimeoutError::Disconnected) => bail!("its searcher is gone"),
        }
        assignment()?;
    }
}
