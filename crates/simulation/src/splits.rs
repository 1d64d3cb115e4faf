//! Schedules in which the network splits in two for long, with spares enough for both sides to train.

use std::time::Duration;

use stratum_protocol::narrator::Event;
use stratum_protocol::{Cause, Goal, Order, Training};

use crate::faults::Fault;
use crate::network::{Happening, up_to};
use crate::world::{World, index_of};

/// Seeds from this one on have splits among their faults.
pub const FIRST_SPLIT_SEED: u64 = 1_000_000_000;

impl World {
    /// Adds the spares, and makes the job long enough for both sides to have work.
    pub fn plan_splits(&mut self) {
        let (_, mut order) = self.orders.pop_last().expect("there is an order");
        for _ in 0..order.machines.len() {
            self.add_machine(Duration::ZERO);
            order.others.extend(self.names.last().cloned());
        }
        self.training = Training { epochs: 3 * self.training.epochs, patience: None, ..self.training };
        self.orders.insert(order.id, Order { goal: Goal::Train(self.training), ..order });
        // A new plan is the user's word on which machines to use, and needs no quorum.
        self.weather.kinds.retain(|&kind| kind != Fault::ChangeGrid);
        self.weather.is_harsh = true;
        let (first, more) = (up_to(&mut self.rng, 8000), self.rng.u32(..4));
        self.net.after(first, Happening::Split(more));
    }

    /// The submitter is on one side, or hears both.
    pub fn split(&mut self, more: u32) {
        if self.checker.has_finished() {
            return;
        }
        let lasting = up_to(&mut self.rng, 90_000);
        let (until, submitter_side) = (self.net.now + lasting, [Some(true), None][self.rng.usize(..2)]);
        let sides: Vec<_> = self.hosts.iter().map(|_| self.rng.bool()).collect();
        self.log(|| {
            format!("FAULT Split into {sides:?}, the submitter with {submitter_side:?}, for {lasting:?}")
        });
        self.checker.count("Split");
        self.net.submitter_cut_until.clear();
        for (one, &side) in sides.iter().enumerate() {
            for other in (0..sides.len()).filter(|&other| sides[other] != side) {
                self.net.cut_until.insert((one, other), until);
            }
            self.net.submitter_cut_until.extend((submitter_side == Some(!side)).then_some((one, until)));
        }
        self.weather.calm_from = self.weather.calm_from.max(until);
        // The next may begin just as this one heals, which moves machines and the submitter from side to side.
        let pause = [Duration::ZERO, up_to(&mut self.rng, 5000)][self.rng.usize(..2)];
        more.checked_sub(1)
            .into_iter()
            .for_each(|more| self.net.after(lasting + pause, Happening::Split(more)));
    }

    pub fn user_reads(&mut self, event: &Event) {
        match event {
            Event::Stalled(stall) => self.weather.user_was_asked |= stall.cause == Cause::NeedsMajority,
            _ => self.weather.user_was_asked = false,
        }
    }

    /// The user does as the stall says, but only if most of the machines really are destroyed.
    pub fn give_leave_if_due(&mut self) {
        if !self.weather.user_was_asked || !self.is_calm() {
            return;
        }
        let lineup = self.order().latest_lineup([&self.voted_for].into_iter());
        if !lineup.has_quorum(|machine| !self.weather.destroyed.contains(&index_of(machine)), true) {
            self.checker.count("UserGivesLeave");
            let order = Order {
                id: self.order().id.next(0),
                goal: Goal::Train(Training { redo_lost: true, ..self.training }),
                machines: lineup.machines,
                reported: Some(self.told.epoch).filter(|&epoch| epoch > 0),
                ..self.order().clone()
            };
            self.orders.insert(order.id, order);
            (self.submitter, self.weather.user_was_asked) = (None, false);
            self.net.after(Duration::ZERO, Happening::Submit);
        }
    }
}
