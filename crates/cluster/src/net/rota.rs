//! Whom of the roster to write to. Each takes a thread and a socket, and a long run loses many machines for good.
//!
//! One that is lost cannot be told from one that is cut off, so those who are neither needed nor heard are not
//! given up on. They take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_protocol::{Machine, SILENCE, Time};

use super::{Contact, Roster};

/// How long a new contact has to answer, before it must wait for its turn.
const WELCOME: Duration = Duration::from_secs(3);

/// Long enough for one dial to fail.
const TURN: Duration = SILENCE;

/// Each contact, and when it was first known.
#[derive(Debug, Default)]
pub struct Rota(BTreeMap<Machine, (Contact, Time)>);

/// Who is worth writing to: the lineup, each machine that is heard here, and the spares that those hear.
pub fn wanted<'a>(
    lineup: &'a [Machine],
    heard: impl Iterator<Item = (&'a Machine, &'a [Machine])>,
) -> BTreeSet<&'a Machine> {
    heard.flat_map(|(machine, spares)| spares.iter().chain([machine])).chain(lineup).collect()
}

impl Rota {
    /// Those who are `wanted`, those whose contact is new, and one of the others.
    pub fn choose(
        &mut self,
        now: Time,
        roster: &Roster,
        wanted: impl Fn(&Machine) -> bool,
    ) -> BTreeMap<Machine, Contact> {
        let (mut chosen, mut others) = (BTreeMap::new(), Vec::new());
        for (machine, &contact) in roster.contacts() {
            let known = self.0.entry(machine.clone()).or_insert((contact, now));
            if known.0 != contact {
                *known = (contact, now);
            }
            if now < known.1 + WELCOME || wanted(machine) {
                chosen.insert(machine.clone(), contact);
            } else {
                others.push((machine.clone(), contact));
            }
        }
        let turn = ((now.as_secs() / TURN.as_secs()) as usize).checked_rem(others.len());
        chosen.extend(turn.map(|turn| others.swap_remove(turn)));
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_machines_take_turns_and_one_that_starts_again_is_written_to_at_once() {
        let (mut roster, mut rota) = (Roster::default(), Rota::default());
        let contact = |life| Contact { address: ([127, 0, 0, 1], 1).into(), life };
        let names = ["needed", "lost1", "lost2", "lost3"].map(Machine::from);
        assert!(names.iter().all(|name| roster.meet(name, contact(1))));
        let mut choose = |now, roster: &Roster| rota.choose(now, roster, |name| *name == names[0]);
        assert_eq!(choose(Time::ZERO, &roster).len(), 4);

        let turns: Vec<_> = (1..=3).map(|turn| choose(TURN * turn, &roster)).collect();
        assert!(turns.iter().all(|chosen| chosen.len() == 2 && chosen.contains_key(&names[0])));
        assert_eq!(turns.iter().flat_map(BTreeMap::keys).collect::<BTreeSet<_>>().len(), 4);

        roster.meet(&names[2], contact(2));
        assert_eq!(choose(TURN * 3, &roster).get(&names[2]), Some(&contact(2)));
    }
}
