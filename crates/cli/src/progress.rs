//! What the terminal shows while a job trains: a bar with the loss and the time left, and then the result.
//!
//! A thread of its own does the writing, so a terminal that is stopped or gone holds nothing else up.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use stratum_base::{lock, say};
use stratum_cluster::events::SampledSteps;
use stratum_job::TrainingSpec;
use stratum_planner::{Forecast, duration};
use stratum_protocol::monitor::Event;
use stratum_protocol::{CommitLog, Record, Scores, listed};
use stratum_submit::{News, User};

use crate::output::print;
use crate::signals;

/// Without a terminal there is no bar, but a line at most this often.
const LINE_EVERY: Duration = Duration::from_secs(1);

/// The time between two saves says more than the jitter of their news only if it is this long.
const LONG_EPOCH_SECONDS: f64 = 5.0;

/// A stall of 1,000 nodes need not list them all.
const MOST_NODES_NAMED: usize = 16;

/// Of the lines that a stopped terminal has not taken, the latest so many are kept.
const MOST_LINES_WAITING: usize = 10_000;

/// The bar, or the lines in its place.
pub struct Progress {
    terminal: Arc<Terminal>,
    wake: SyncSender<()>,
    has_bar: bool,
    epochs: u64,
    recent: Mutex<Recent>,
}

struct Terminal {
    /// It is held while anything is written.
    bar: Mutex<ProgressBar>,
    lines: Mutex<VecDeque<String>>,
    /// The bar's next position and message.
    position: Mutex<Option<(u64, String)>>,
}

impl Terminal {
    /// Writes all that waits.
    fn flush(&self) {
        let bar = lock(&self.bar);
        let lines = std::mem::take(&mut *lock(&self.lines));
        lines.iter().for_each(|line| bar.suspend(|| say(line)));
        let position = lock(&self.position).take();
        if let Some((epoch, message)) = position {
            bar.set_message(message);
            bar.set_position(epoch);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.terminal.flush();
        lock(&self.terminal.bar).finish_and_clear();
    }
}

struct Recent {
    forecast: Forecast,
    saved: Option<Instant>,
    val_score: Option<f64>,
    printed: Option<Instant>,
    /// The first sampled step, or count of answered questions, that was told of, and when.
    first_count: Option<(u64, Instant)>,
}

impl Recent {
    /// For work that has `done` some of its equal `steps`.
    fn time_left(&mut self, done: u64, steps: u64) -> String {
        let (first, began) = *self.first_count.get_or_insert((done, Instant::now()));
        let left = began.elapsed().as_secs_f64() * (steps - done) as f64 / (done - first) as f64;
        if first < done && done < steps { format!("  {} left", duration(left)) } else { String::new() }
    }
}

impl Progress {
    /// For a job with this `[training]` table. Nothing shows until there is news.
    pub fn new(training: &TrainingSpec) -> Result<Self> {
        let (style, epochs) = (ProgressStyle::with_template("{bar:30} {wide_msg}")?, training.epochs);
        let recent = Recent {
            forecast: Forecast::new(training),
            saved: None,
            val_score: None,
            printed: None,
            first_count: None,
        };
        let (bar, (wake, woken)) = (ProgressBar::new(epochs).with_style(style), mpsc::sync_channel(1));
        let has_bar = !bar.is_hidden();
        let terminal =
            Arc::new(Terminal { bar: bar.into(), lines: Mutex::default(), position: Mutex::default() });
        let shared = terminal.clone();
        std::thread::Builder::new().spawn(move || woken.iter().for_each(|()| shared.flush()))?;
        Ok(Self { terminal, wake, has_bar, epochs, recent: recent.into() })
    }

    /// Runs `command` with the news shown here, and with signals asking it to end cleanly.
    pub fn show<T>(&self, command: impl FnOnce(&User) -> Result<T>) -> Result<T> {
        let (stop, leave) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
        // A second Ctrl-C does not wait. Children die with this process in any case.
        signal_hook::flag::register_conditional_shutdown(SIGINT, 1, stop.clone())?;
        signal_hook::flag::register(SIGINT, stop.clone())?;
        signal_hook::flag::register(SIGTERM, leave.clone())?;
        // A terminal that is closed must not leave the log unfinished. Under `nohup` it ends nothing.
        if !signals::is_ignored(SIGHUP) {
            signal_hook::flag::register(SIGHUP, leave.clone())?;
        }
        let outcome = command(&User { tell: &|news| self.tell(news), stop: &stop, leave: &leave });
        self.terminal.flush();
        outcome
    }

    fn tell(&self, news: News) {
        match news {
            News::Note(text) => self.say(&text),
            News::Sampled(steps) => self.sampled(steps),
            News::Searched(done, total) => self.searched(done, total),
            News::Checked(epoch, took) => lock(&self.recent).forecast.checked(epoch, took.as_secs_f64()),
            News::Planned(prediction) => {
                lock(&self.recent).forecast.planned(prediction.link_seconds / prediction.epoch_seconds);
                self.say(&prediction.headline());
            }
            News::Event(Event::Saved(record)) => self.saved(record),
            News::Event(Event::Resumed(epoch)) => self.say(&format!("resumed after epoch {epoch}")),
            News::Event(Event::Stalled(stall)) => self.say(&match stall.unreachable.len() {
                0 => format!("stalled: {stall}"),
                1..=MOST_NODES_NAMED => {
                    format!("stalled: {stall} (unreachable nodes: {})", listed(&stall.unreachable))
                }
                many => format!("stalled: {stall} ({many} unreachable nodes)"),
            }),
            News::Event(Event::Repaired(epoch, machine)) => {
                self.say(&format!("machine {machine} has restored its copy of epoch {epoch}"))
            }
            News::Event(Event::Finished(_) | Event::Failed(_)) => {}
        }
    }

    fn say(&self, line: &str) {
        let lines = &mut *lock(&self.terminal.lines);
        lines.push_back(line.into());
        lines.drain(..lines.len().saturating_sub(MOST_LINES_WAITING));
        let _ = self.wake.try_send(());
    }

    /// Moves the bar to an epoch that has been saved.
    pub fn saved(&self, Record { epoch, facts, .. }: &Record) {
        let recent = &mut *lock(&self.recent);
        // An epoch's own seconds are its slowest node's, which in a late stage include some of the epoch before.
        let since_last = recent.saved.replace(Instant::now()).map(|saved| saved.elapsed().as_secs_f64());
        let since_last = since_last.filter(|&it| it > LONG_EPOCH_SECONDS && it > facts.seconds / 2.0);
        let seconds = since_last.map_or(facts.seconds, |it| it.min(facts.seconds));
        let left = recent.forecast.saved(*epoch, seconds);
        let left = if *epoch < self.epochs { format!("  {} left", duration(left)) } else { String::new() };
        recent.val_score = facts.scores.val_score.or(recent.val_score);
        let val = recent.val_score.map_or(String::new(), |score| format!("  val {score:.4}"));
        let line =
            format!("epoch {epoch}/{}  loss {:.4}{val}{left}", self.epochs, facts.loss.unwrap_or(f64::NAN));
        self.show_line(recent, *epoch, line, *epoch == self.epochs);
    }

    /// Shows how far the sampled steps have got.
    pub fn sampled(&self, SampledSteps { step, steps, loss }: SampledSteps) {
        let recent = &mut *lock(&self.recent);
        // After a flipped bit they begin again.
        recent.first_count.take_if(|(first, _)| step <= *first);
        let left = recent.time_left(step, steps);
        self.show_line(
            recent,
            0,
            format!("sampled step {step}/{steps}  loss {loss:.4}{left}"),
            step == steps,
        );
    }

    /// The Python API knows this line.
    fn searched(&self, done: usize, total: usize) {
        let recent = &mut *lock(&self.recent);
        let left = recent.time_left(done as u64, total as u64);
        self.show_line(recent, 0, format!("partners: {done}/{total} questions{left}"), done == total);
    }

    fn show_line(&self, recent: &mut Recent, epoch: u64, line: String, is_last: bool) {
        if self.has_bar {
            *lock(&self.terminal.position) = Some((epoch, line));
            let _ = self.wake.try_send(());
        } else if recent.printed.is_none_or(|printed| printed.elapsed() >= LINE_EVERY) || is_last {
            recent.printed = Some(Instant::now());
            self.say(&line);
        }
    }

    /// Prints the result: the last epoch's, and the best one's if that is another.
    pub fn finish(self, commit_log: &CommitLog) {
        drop(self);
        let Some(last) = commit_log.latest() else { return };
        let best = last.best_epoch().filter(|&best| best != last.epoch).and_then(|best| commit_log.get(best));
        let best = best.map_or(String::new(), |best| format!("best by validation: {}", summary(best)));
        // The terminal may be gone by now, and the run has finished all the same.
        let _ = print(format_args!("finished at {}\n{best}", summary(last)));
    }
}

fn summary(record: &Record) -> String {
    let Scores { val_loss, val_score, test_score, ref val_scores, ref test_scores, .. } = record.facts.scores;
    let numbers = [
        ("loss", record.facts.loss),
        ("val loss", val_loss),
        ("val score", val_score),
        ("test score", test_score),
    ];
    let numbers = numbers.iter().filter_map(|(name, number)| Some(format!(", {name} {:.4}", (*number)?)));
    let each = [("val", val_scores), ("test", test_scores)].into_iter().filter(|(_, all)| !all.is_empty());
    let each = each.map(|(split, all)| {
        let all = Vec::from_iter(all.iter().map(|(metric, score)| format!("{metric} {score:.4}")));
        format!("\n  {split}: {}", all.join(", "))
    });
    format!("epoch {}{}", record.epoch, numbers.chain(each).collect::<String>())
}
