//! How often slowness alone raises a stall, among six machines whose packets are lost and whose disks block.

use super::*;

const MACHINES: usize = 6;
const STEP: Duration = Duration::from_millis(100);

/// Faults begin once the machines have met.
const CALM_UNTIL: f64 = 3.0;

struct Slowness {
    loss: f64,
    /// How often a disk that works begins to block, and for how long at most.
    blocks_per_second: f64,
    block_seconds: f64,
}

/// Times are in seconds.
#[derive(Clone, Default)]
struct Host {
    /// When each machine was last heard here, and when it next will be. Its own place is for its views.
    heard: [(f64, f64); MACHINES],
    disk_signs: u64,
    pulse_due: f64,
    blocked_until: f64,
}

impl Host {
    fn step(&mut self, rng: &mut fastrand::Rng, second: f64, slowness: &Slowness) {
        if second >= self.blocked_until {
            if second >= self.pulse_due {
                (self.disk_signs, self.pulse_due) = (self.disk_signs + 1, second + 1.0);
            }
            if second > CALM_UNTIL && rng.f64() < slowness.blocks_per_second * STEP.as_secs_f64() {
                self.blocked_until = second + slowness.block_seconds * (0.6 + 0.4 * rng.f64());
            }
        }
        for heard in self.heard.iter_mut().filter(|(_, next)| second >= *next) {
            // TCP waits twice as long each time. No gap reaches the 6 s that would be a stall by itself.
            let waits = [0.3, 0.6, 1.2, 2.4].into_iter();
            let delay: f64 = waits.take_while(|_| second > CALM_UNTIL && rng.f64() < slowness.loss).sum();
            *heard = (second, second + 0.49 + delay);
        }
    }
}

fn stalls_within_a_minute(seed: u64, slowness: &Slowness) -> bool {
    let machines = (0..MACHINES).map(|slot| Machine::from(&*format!("m{slot}"))).collect();
    let order = Order { slots: vec![Vec::new(); MACHINES], machines, ..order() };
    let (mut narrator, mut rng) =
        (Narrator::new(NOW, order.clone(), Told::default()), fastrand::Rng::with_seed(seed));
    let mut hosts = vec![Host::default(); MACHINES];
    (0..600).any(|step| {
        let (now, second) = (STEP * step, (STEP * step).as_secs_f64());
        for (slot, host) in hosts.iter_mut().enumerate() {
            host.step(&mut rng, second, slowness);
            if host.heard[slot].0 == second {
                let promise = Promise { generation: Ballot(1), lineup: order.first_lineup() };
                let standing = Standing { promise, phase: RUNNING, uneasy: true, ..Standing::default() };
                let view = View {
                    standing: Some(Standing { sequence: step.into(), ..standing }),
                    uneasy: host.heard.iter().any(|(last, _)| second >= last + 2.0),
                    has_odometer: true,
                    disk_signs: host.disk_signs,
                    ..at_work(0)
                };
                narrator.hear(now, &order.machines[slot], view);
            }
        }
        narrator.narrate(now).iter().any(|event| matches!(event, Event::Stalled(_)))
    })
}

#[test]
fn lossy_links_and_disks_that_block_seldom_raise_a_stall() {
    for (loss, blocks_per_second, block_seconds, most) in
        [(0.1, 0.0, 0.0, 5), (0.0, 0.02, 3.0, 0), (0.0, 4.0, 5.0, 0), (0.1, 0.02, 3.0, 25)]
    {
        let slowness = Slowness { loss, blocks_per_second, block_seconds };
        let stalled = (0..300).filter(|&seed| stalls_within_a_minute(seed, &slowness)).count();
        assert!(stalled <= most, "{stalled} of 300 minutes at {loss}, {blocks_per_second}, {block_seconds}");
    }
}
