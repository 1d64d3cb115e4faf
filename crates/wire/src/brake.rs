//! Slows a link that keeps losing large packets to less than TCP itself would ever send. There is no I/O here.
//!
//! TCP never has less than one packet in flight. Where packets are large and connections many, that alone keeps a slow
//! network's queue full, and heartbeats are lost with the rest (journal/crowded-links.md).

use std::mem::replace;

/// Losses for each packet that arrives. A fast link that is merely busy has a few in a hundred.
const HEAVY_LOSS: f64 = 0.15;

/// Loss with a shorter queue than this is not that of a slow network, and is left to TCP.
const LONG_QUEUE_SECONDS: f64 = 0.04;

/// The kernel's figure is an average, which falls by an eighth with each packet once the queue has gone.
const DRAINING: f64 = 0.9;

/// Any slower, and the link would pass for stuck.
const LEAST_PACKETS_PER_SECOND: f64 = 1.0;

/// The nth clean look in a row raises the limit by n times this.
const GROWTH: f64 = 0.1;

/// A heavy loss that follows another after fewer clean looks than this applies the brake.
const SOON: u32 = 4;

/// After this many the limit is lifted.
const MOST_CLEAN_LOOKS: u32 = 10;

/// How far a connection has got.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counts {
    pub seconds: f64,
    /// In packets of full size.
    pub arrived: f64,
    pub lost: u32,
    /// How much longer than at best a round trip has lately taken.
    pub queue_seconds: f64,
}

/// One link's limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Brake {
    before: Counts,
    /// Since the last heavy loss, if that is recent. Idle looks count, or a run would wait for each link in turn.
    clean_looks: Option<u32>,
    packets_per_second: Option<f64>,
}

impl Brake {
    /// Takes in a look, about twice a second, and returns the most packets a second that may be sent.
    ///
    /// A cut or a burst loses much at once, so it takes a second heavy loss, soon after the first, to brake.
    pub fn look(&mut self, now: Counts) -> Option<f64> {
        let seconds = now.seconds - replace(&mut self.before.seconds, now.seconds);
        let arrived = now.arrived - self.before.arrived;
        let lost = now.lost.saturating_sub(self.before.lost);
        if arrived == 0.0 && lost > 0 {
            return self.packets_per_second;
        }
        let is_queued = now.queue_seconds >= LONG_QUEUE_SECONDS.max(DRAINING * self.before.queue_seconds);
        self.before = now;
        if f64::from(lost) <= HEAVY_LOSS * arrived || !is_queued {
            self.clean_looks = self.clean_looks.map(|n| n + 1).filter(|&n| n < MOST_CLEAN_LOOKS);
            let raised = |(rate, looks): (f64, u32)| rate * (1.0 + GROWTH * f64::from(looks));
            self.packets_per_second = self.packets_per_second.zip(self.clean_looks).map(raised);
        } else if self.clean_looks.replace(0).is_some_and(|n| n < SOON) || self.packets_per_second.is_some() {
            let rate = self.packets_per_second.unwrap_or(f64::MAX).min(arrived / seconds);
            self.packets_per_second = Some((rate / 2.0).max(LEAST_PACKETS_PER_SECOND));
        }
        self.packets_per_second
    }

    /// Whether there was a heavy loss lately, while other packets arrived.
    pub fn has_seen_crowding(&self) -> bool {
        self.clean_looks.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after each look, given what has arrived and been lost since the one before.
    fn limits(queue_seconds: f64, looks: impl IntoIterator<Item = (u32, u32)>) -> Vec<Option<f64>> {
        let (mut brake, mut counts) = (Brake::default(), Counts { queue_seconds, ..Counts::default() });
        let look = |(arrived, lost): (u32, u32)| {
            counts.seconds += 0.5;
            counts.arrived += f64::from(arrived);
            counts.lost += lost;
            brake.look(counts)
        };
        looks.into_iter().map(look).collect()
    }

    #[test]
    fn a_cut_a_burst_light_loss_and_a_short_queue_are_no_reason_to_brake() {
        let cut = [(100, 0), (0, 1), (0, 1), (0, 1), (3, 10), (100, 0)];
        let bursts = [(10, 5), (10, 0), (0, 0), (0, 0), (10, 0), (10, 5)];
        for looks in [&cut[..], &bursts, &[(100, 10); 9]] {
            assert!(limits(0.1, looks.iter().copied()).iter().all(Option::is_none));
        }
        assert!(limits(0.01, [(4, 2); 9]).iter().all(Option::is_none));
    }

    #[test]
    fn a_loss_after_the_queue_has_gone_does_not_prolong_the_limit() {
        let mut brake = Brake::default();
        let limits = (1..=3 + MOST_CLEAN_LOOKS).map(|look| {
            let queue_seconds = 0.2 * 0.875f64.powi(look.saturating_sub(3) as i32);
            brake.look(Counts {
                seconds: f64::from(look),
                arrived: f64::from(look),
                lost: look,
                queue_seconds,
            })
        });
        let limits = Vec::from_iter(limits);
        assert!(limits[2].is_some() && limits.last() == Some(&None));
    }

    #[test]
    fn heavy_loss_brakes_down_to_a_packet_a_second_and_five_seconds_without_lift_the_limit() {
        let limits = limits(0.1, [(4, 2); 5].into_iter().chain([(0, 0); MOST_CLEAN_LOOKS as usize]));
        assert_eq!(limits[..5], [None, Some(4.0), Some(2.0), Some(1.0), Some(1.0)]);
        assert!(limits[4..limits.len() - 1].is_sorted() && limits.last() == Some(&None));
    }
}
