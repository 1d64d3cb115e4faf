//! The elected agent keeps the job's `backup` while it hears no `stratum train`.

use std::sync::Arc;

use stratum_archive::Place;
use stratum_archive::backup::{Keeper, Progress};
use stratum_base::lock;

use crate::context::AgentContext;

/// Starts, feeds or ends the machine's keeper. It never waits.
pub fn keep(context: &Arc<AgentContext>, is_elected: bool) {
    let (saved, is_followed) = {
        let heartbeat = lock(&context.heartbeat);
        (heartbeat.saved, heartbeat.knows_log)
    };
    let location = context.assignment().filter(|_| is_elected && !is_followed).and_then(|it| {
        let job = &it.standing().subject.job;
        job.training.backup.clone().filter(|_| job.cluster.launcher.outlives_the_command())
    });
    let mut keeper = lock(&context.backup);
    keeper.take_if(|it| Some(it.progress().location) != location);
    let Some((location, saved)) = location.zip(saved) else { return };
    let start = || {
        let place =
            Place { run: context.credentials.dir().into(), join: Some(context.contact.address.to_string()) };
        let known = Progress { location, ..Progress::default() };
        Keeper::start(place, context.credentials.id(), known, context.dir.join("backup"), |_| {})
    };
    keeper.get_or_insert_with(start).on_saved(saved);
}
