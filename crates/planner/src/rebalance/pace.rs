//! What is believed of one machine's cores, from noisy windows of epochs.

/// Paces that differ by less than this are alike, however long they were measured. In a short time, noise adds so many seconds.
pub(super) const ALIKE: f64 = 0.08;
const NOISE_SECONDS: f64 = 0.6;

/// A change that passes the noise by less than this is believed once the next window shows it too.
const DOUBTED: f64 = 0.12;

/// A steady pace is the mean of about this many seconds.
const MEMORY_SECONDS: f64 = 20.0;

/// A machine that slows again within so many windows of a recovery has relapsed. Its next recovery must last for twice as
/// many windows as the last, up to the second figure. Relapses are forgotten after the third.
const RELAPSE_WINDOWS: u32 = 3;
const MOST_WINDOWS: u32 = 8;
const FORGOTTEN_WINDOWS: u32 = 32;

/// The factor by which a pace that was measured for so many seconds may be off.
pub(super) fn noise(seconds: f64) -> f64 {
    1.0 + ALIKE + NOISE_SECONDS / seconds
}

pub(super) fn ratio(a: f64, b: f64) -> f64 {
    a.max(b) / a.min(b)
}

/// The time that some cores take for their work, over the usual one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    pub mean: f64,
    /// How long that has been measured.
    pub seconds: f64,
    /// The last window's, if that was too far from it to be noise and is not yet believed, and how many in a row were.
    doubted: Option<(f64, u32)>,
    /// The windows that a recovery must last, and those since the last one.
    probation: u32,
    recovered_for: u32,
}

impl Pace {
    pub const USUAL: Self =
        Self { mean: 1.0, seconds: 0.0, doubted: None, probation: 1, recovered_for: FORGOTTEN_WINDOWS };

    /// Takes in the `pace` of a window of so many `seconds`.
    pub fn take_in(&mut self, pace: f64, seconds: f64) {
        let (change, has_risen) = (ratio(pace, self.mean), pace > self.mean);
        let doubted = self.doubted.take().filter(|it| (it.0 > self.mean) == has_risen);
        self.recovered_for = self.recovered_for.saturating_add(1);
        if change < noise(seconds) {
            if self.recovered_for > FORGOTTEN_WINDOWS && self.mean < noise(seconds) {
                self.probation = 1;
            }
            return self.blend(self.mean, self.seconds.min(MEMORY_SECONDS), pace, seconds);
        }
        let (windows, is_slight) = (doubted.map_or(1, |it| it.1 + 1), change < noise(seconds) + DOUBTED);
        if windows < u32::max(1 + u32::from(is_slight), if has_risen { 1 } else { self.probation }) {
            return self.doubted = Some((pace, windows));
        }
        match has_risen {
            true if self.recovered_for <= RELAPSE_WINDOWS => {
                self.probation = MOST_WINDOWS.min(2 * self.probation)
            }
            true => {}
            false => self.recovered_for = 0,
        }
        let (earlier, kept) = doubted.filter(|_| is_slight).map_or((pace, 0.0), |it| (it.0, seconds));
        self.blend(earlier, kept, pace, seconds);
    }

    fn blend(&mut self, earlier: f64, kept: f64, pace: f64, seconds: f64) {
        (self.mean, self.seconds) = ((earlier * kept + pace * seconds) / (kept + seconds), kept + seconds);
    }
}
