//! The elected agent keeps the job's `backup` while it hears no `stratum train`.

use std::sync::Arc;

use stratum_archive::Place;
use stratum_archive::backup::Keeper;
use stratum_base::lock;
use stratum_cluster::assignment::Subject;
use stratum_cluster::identity::RunId;

use crate::context::AgentContext;

/// Starts, feeds or ends the machine's keeper. It never waits.
pub fn keep(context: &Arc<AgentContext>, is_elected: bool) {
    let (saved, is_followed) = {
        let heartbeat = lock(&context.heartbeat);
        (heartbeat.saved, heartbeat.knows_log)
    };
    let task = context.assignment().filter(|_| is_elected && !is_followed).and_then(|it| {
        let Subject { job, id, .. } = &it.standing().subject;
        let location = job.training.backup.clone().filter(|_| job.cluster.launcher.outlives_the_command())?;
        Some((location, id.clone().unwrap_or_else(|| RunId::of_older_run(&context.credentials)).writer))
    });
    let mut keeper = lock(&context.backup);
    keeper.take_if(|it| task.as_ref().is_none_or(|(location, _)| it.progress().location != *location));
    let Some(((location, writer), saved)) = task.zip(saved) else { return };
    let start = || {
        let place =
            Place { run: context.credentials.dir().into(), join: Some(context.contact.address.to_string()) };
        Keeper::start(place, writer, location, context.dir.join("backup"), |_| {})
    };
    keeper.get_or_insert_with(start).on_saved(saved);
}
