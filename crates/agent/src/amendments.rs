//! The agent's part in moving tiles: it fetches those that its nodes are to gain, and then offers them the amendment.
//!
//! None of this is saved. The machine keeps all the tiles of the plan that the run was issued with, and every
//! generation begins with that.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use stratum_base::{NodeId, lock};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::Offered;
use stratum_control::Carried;
use stratum_plan::{Amendment, AmendmentId, Plan};
use stratum_protocol::GenerationId;

use crate::context::AgentContext;
use crate::tiles;

/// What the loop shares with the threads that answer queries.
#[derive(Default)]
pub struct Amendments {
    /// The generation that the nodes were last started in, and what each has told of it.
    pub generation: GenerationId,
    pub carried: BTreeMap<NodeId, Carried>,
    /// What they are to be offered, and have not been.
    pub due: Option<(GenerationId, AmendmentId)>,
    /// Those that they may ask for, the latest last.
    known: Vec<(AmendmentId, Arc<Amendment>)>,
    /// The plan with the latest. It is made before the offer, so that the nodes' pause need not wait for it.
    ready: Option<(AmendmentId, Arc<Plan>)>,
}

impl Amendments {
    /// The plan that a node has asked for.
    pub fn plan(
        context: &AgentContext,
        Assignment { plan, subject, .. }: &Assignment,
        id: AmendmentId,
    ) -> Result<Plan> {
        if id == AmendmentId::NONE {
            return Ok(plan.clone());
        }
        let ready = lock(&context.amendments).ready.clone();
        if let Some((_, plan)) = ready.filter(|it| it.0 == id) {
            return Ok(Plan::clone(&plan));
        }
        let found = lock(&context.amendments).known.iter().find(|it| it.0 == id).map(|it| it.1.clone());
        Ok(found
            .context("its tiles were to move in a way that is no longer known")?
            .applied_to(plan, &subject.dataset))
    }
}

/// Returns once the machine has the tiles, and its nodes are about to have the offer.
pub fn take(
    context: &AgentContext,
    Offered { assignment, generation, id, amendment }: Offered,
) -> Result<()> {
    let _alone = lock(&context.amending);
    let assignment =
        context.assignment().filter(|it| it.spec.id == assignment).context("it has another job")?;
    let (node, known) = {
        let mut state = lock(&context.amendments);
        let Amendments { generation: running, carried, known, .. } = &mut *state;
        let node =
            carried.keys().next().filter(|_| *running == generation).context("its nodes have stopped")?;
        // They may be voting on the last offer.
        let last = known.last().map(|it| it.0);
        known.retain(|(id, _)| Some(*id) == last || carried.values().any(|it| it.amendment == *id));
        ensure!(amendment.suits(&assignment.plan), "the amendment is of another plan");
        known.push((id, amendment.into()));
        (*node, known.clone())
    };
    tiles::hold_more(context, &assignment, node, &Vec::from_iter(known.iter().map(|it| &*it.1)))?;
    lock(&context.amendments).ready = None;
    let ready = (id, Amendments::plan(context, &assignment, id)?.into());
    let mut state = lock(&context.amendments);
    (state.ready, state.due) = (Some(ready), Some((generation, id)));
    Ok(())
}
