//! How a run stands at one instant, for an onlooker who has not followed it.

use std::collections::BTreeMap;

use super::lookout::FIRST_ELECTION;
use super::{Narrator, Told};
use crate::{Machine, Order, Phase, Stall, Time, View};

impl Narrator {
    /// How things stand by one view from each agent that answers: the phase, and what holds the run up.
    pub fn glance(order: Order, views: BTreeMap<Machine, View>) -> (Phase, Option<Stall>) {
        let (mut narrator, now) = (Self::new(Time::ZERO, order, Told::default()), FIRST_ELECTION);
        views.iter().for_each(|(machine, view)| narrator.hear(now, machine, view.clone()));
        let (order, lineup) = (narrator.order.clone(), narrator.lineup());
        narrator.lookout.settle(now, &order, &lineup, views);
        let (phase, stall) = match narrator.standing.as_ref().map(|(_, it)| (it.phase, it.stall.clone())) {
            None => (Phase::Waiting, narrator.without_coordinator(now).map(|it| narrator.lookout.locate(it))),
            Some((Phase::Finished, _)) => return (Phase::Finished, None),
            Some((phase @ Phase::Running { .. }, _)) => (phase, narrator.first_hand(now)),
            Some((phase, stall)) => (phase, stall.or_else(|| narrator.first_hand(now))),
        };
        let victims = narrator.victims(now).into_iter();
        let victims = victims.chain(narrator.lookout.quiet(now, &order, &lineup));
        (phase, stall.map(|stall| stall.naming(victims.flat_map(|victim| victim.unreachable))))
    }
}
