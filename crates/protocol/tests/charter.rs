//! When etcd is founded afresh, and when it is not. The lineup is `a` and `b`.

mod common;

use stratum_protocol::charter::{Charter, Founder, Outlook, Seat};
use stratum_protocol::*;

use self::common::{NOW, order};

fn seat(name: &str) -> Seat {
    Seat { machine: name.into(), life: 0, peer_address: ([0; 4], 0).into() }
}

#[test]
fn the_loss_of_a_sole_member_is_told_of_though_etcd_is_founded_afresh_at_once() {
    let present = &[seat("a")];
    let (mut founder, lineup, generation) = (Founder::new(NOW, "a".into()), &order().machines, Ballot(1));
    let lost =
        Outlook { present, lineup, others: &[], copies: 2, etcd_answers: false, lost_members: 1, generation };
    founder.hear(NOW, &Charter { id: Ballot(1), seats: present.to_vec() });
    founder.lose_member(HEARTBEAT);
    founder.decide(HEARTBEAT, lost, 0);
    assert!(founder.charter().id > Ballot(1) && founder.has_just_lost_member());
    founder.decide(SILENCE, Outlook { etcd_answers: true, lost_members: 0, ..lost }, 0);
    assert!(!founder.has_just_lost_member());
}

#[test]
fn etcd_gets_its_three_seats_back_as_soon_as_the_machines_return() {
    let (present, mut founder) = (&["a", "b", "c"].map(seat), Founder::new(NOW, "a".into()));
    founder.hear(NOW, &Charter { id: Ballot(1), seats: vec![seat("c")] });
    let (lineup, generation) = (&order().machines, Ballot(1));
    founder.decide(
        NOW,
        Outlook { present, lineup, others: &[], copies: 2, etcd_answers: true, lost_members: 0, generation },
        0,
    );
    assert_eq!(founder.charter().seats, present);
}

#[test]
fn a_machine_that_is_alone_founds_no_etcd_while_a_spare_may_have_taken_its_place() {
    let founds = |present: &[Seat], seats: &[Seat], others: &[Machine]| {
        let (mut founder, lineup, generation) = (Founder::new(NOW, "a".into()), &order().machines, Ballot(1));
        founder.hear(NOW, &Charter { id: Ballot(1), seats: seats.to_vec() });
        let outlook =
            Outlook { present, lineup, others, copies: 2, etcd_answers: false, lost_members: 0, generation };
        founder.decide(10 * SILENCE, outlook, 0);
        founder.charter().id > Ballot(1)
    };
    let (all, spare) = (["a", "b", "c"].map(seat), ["c".into()]);
    assert!(!founds(&all[..1], &all[1..2], &spare), "the order names a spare");
    assert!(!founds(&all[..1], &all, &[]), "a spare came later, and has a seat");
    assert!(founds(&all[..1], &all[1..2], &[]), "there is no spare, and a coordinator must ask for one");
    assert!(founds(&[seat("a"), seat("d")], &all, &spare), "a new machine has come");
}

#[test]
fn a_machine_that_returns_waits_to_hear_all_the_others_before_it_founds() {
    let founds_after = |etcd_answers| {
        let (mut founder, lineup, back) = (Founder::new(NOW, "a".into()), &order().machines, 10 * SILENCE);
        founder.hear(NOW, &Charter { id: Ballot(1), seats: ["b", "c", "d"].map(seat).into() });
        let (present, generation) = (&["a", "b", "e"].map(seat), Ballot(1));
        let met =
            Outlook { present, lineup, others: &[], copies: 2, etcd_answers, lost_members: 0, generation };
        founder.decide(back, Outlook { present: &present[..1], etcd_answers: false, ..met }, 0);
        (1..60).map(|beats| HEARTBEAT * beats).find(|&waited| {
            founder.decide(back + waited, met, 0);
            founder.charter().id > Ballot(1)
        })
    };
    assert_eq!([true, false].map(founds_after), [Some(SILENCE), Some(4 * HEARTBEAT)]);
}

/// Each of `a` and `b` believes that the other has lost its slot, and so its seat.
#[test]
fn two_machines_that_cannot_hear_each_other_do_not_found_by_turns() {
    let mut rivals = ["a", "b"].map(|name| (name, Founder::new(NOW, name.into())));
    let mut charter = Charter { id: Ballot(1), seats: ["a", "b", "c"].map(seat).into() };
    for now in (0..120).map(|beats| HEARTBEAT * beats) {
        for (name, founder) in &mut rivals {
            let (present, lineup) = (&[*name, "c", "d"].map(seat), &[*name, "c"].map(Machine::from));
            let (others, generation) = (&[], Ballot(1));
            founder.hear(now, &charter);
            founder.decide(
                now,
                Outlook {
                    present,
                    lineup,
                    others,
                    copies: 2,
                    etcd_answers: true,
                    lost_members: 0,
                    generation,
                },
                0,
            );
            charter = founder.charter().clone();
        }
    }
    assert_eq!(charter.id.round(), 1);
}
