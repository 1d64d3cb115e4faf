//! Reads a job file, and turns whatever is wrong with it into a message that names the line and the fix.

use std::ops::Range;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use stratum_base::{BadInput, bad_input, require_local};
use toml::de::DeTable;

use crate::{EtcdSpec, Job, TrainingSpec};

const LEFT_BY_PYTHON: &str = "# Written by stratum.Job";

const TABLES: [&str; 5] = ["model", "optimizer", "training", "cluster", "plan"];

impl Job {
    /// Reads and checks the job file at `path`. The job's paths come out absolute.
    pub fn load(path: &Path) -> Result<Job> {
        let text = stratum_base::input::open_text(path)
            .and_then(std::io::read_to_string)
            .map_err(|error| BadInput(format!("cannot read the job file {}: {error}", path.display())))?;
        let mut job = Job::parse(&text, &path.display().to_string())?;
        // Python gives paths from where it has left the file, and not from a link to that.
        let path = &path
            .canonicalize()
            .ok()
            .filter(|_| text.starts_with(LEFT_BY_PYTHON) && path.is_symlink())
            .unwrap_or(path.into());
        job.resolve_paths(std::path::absolute(path)?.parent().unwrap_or(Path::new("/")))?;
        if job.run.is_file() {
            bad_input!("{}: `run` is the file {}; name a folder", path.display(), job.run.display());
        }
        // Python leaves its file beside the run. If it is now beside another that Python has made, both were copied or renamed.
        let made_by_python = |run: &Path| run.join("job/job.toml").canonicalize().ok();
        let beside = made_by_python(&path.with_extension("")).filter(|_| text.starts_with(LEFT_BY_PYTHON));
        if beside.zip(made_by_python(&job.run)).is_some_and(|(beside, named)| beside != named) {
            bad_input!(
                "{} lies beside the run {}, but its `run` is {}; correct that, and any other path in it",
                path.display(),
                path.with_extension("").display(),
                job.run.display()
            );
        }
        Ok(job)
    }

    /// Parses and checks a job file's text, calling it `name` in messages. Paths are left as written.
    pub fn parse(text: &str, name: &str) -> Result<Job, BadInput> {
        let source = Source { name, text };
        let mut job: Job =
            toml::from_str(text).map_err(|error| source.complain(error.span(), &explain(error.message())))?;
        job.optimizer.fill_in_for_kind(|key| source.find(&format!("optimizer.{key}")).is_some());
        for (key, path) in job.local_paths() {
            require_local(path)
                .map_err(|why| source.complain(source.find(key), &format!("`{key}` {why}")))?;
        }
        match job.first_mistake() {
            None => {
                job.training.staleness =
                    job.training.staleness.saturating_sub(job.optimizer.predict_weights.into());
                Ok(job)
            }
            Some(mistake) => Err(source.complain(source.find(mistake.key), &mistake.to_string())),
        }
    }

    /// The text of a job file that means this job.
    pub fn to_toml(&self) -> Result<String> {
        let training = TrainingSpec { staleness: self.staleness_bound(), ..self.training.clone() };
        Ok(toml::to_string(&Job { training, ..self.clone() })?)
    }

    fn resolve_paths(&mut self, folder: &Path) -> Result<(), BadInput> {
        let resolve = |path: &Path| {
            let at_home = path.strip_prefix("~").ok().zip(std::env::home_dir());
            let whole = at_home.map_or_else(|| folder.join(path), |(rest, home)| home.join(rest));
            // So a place has one spelling, from whichever folder a job file names it.
            let mut plain = PathBuf::new();
            for step in whole.components() {
                if step == Component::ParentDir && plain.file_name().is_some() && !plain.is_symlink() {
                    plain.pop();
                } else {
                    plain.push(step);
                }
            }
            plain.into_os_string().into_string().map_err(|path| {
                BadInput(format!("the name of {} is not UTF-8, as a job's paths must be", path.display()))
            })
        };
        if !self.reads_a_bucket() {
            self.dataset = resolve(Path::new(&self.dataset))?;
        }
        if let Some(backup) = self.training.backup.as_mut().filter(|it| !stratum_base::is_url(it)) {
            *backup = resolve(Path::new(backup))?;
        }
        self.local_paths().try_for_each(|(_, path)| resolve(path).map(|whole| *path = whole.into()))
    }

    /// Every path but the dataset's and the backup's, which may be URLs, with its key.
    fn local_paths(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let etcd =
            self.cluster.etcd.iter_mut().flat_map(|EtcdSpec { ca, cert, key, password_file, .. }| {
                [
                    ("cluster.etcd.ca", ca),
                    ("cluster.etcd.cert", cert),
                    ("cluster.etcd.key", key),
                    ("cluster.etcd.password_file", password_file),
                ]
            });
        let optional = [
            ("model.graph", &mut self.model.graph),
            ("model.initial_weights", &mut self.model.initial_weights),
            ("cluster.scratch", &mut self.cluster.scratch),
        ];
        let given = optional.into_iter().chain(etcd).filter_map(|(key, path)| Some((key, path.as_mut()?)));
        given.chain([("run", &mut self.run)])
    }
}

struct Source<'a> {
    name: &'a str,
    text: &'a str,
}

impl Source<'_> {
    /// Where the value of a dotted key such as `training.epochs` is written, if it is.
    fn find(&self, dotted_key: &str) -> Option<Range<usize>> {
        let root = DeTable::parse(self.text).ok()?;
        let mut keys = dotted_key.split('.');
        let mut value = root.get_ref().get(keys.next()?)?;
        for key in keys {
            value = value.get_ref().get(key)?;
        }
        Some(value.span())
    }

    fn complain(&self, span: Option<Range<usize>>, message: &str) -> BadInput {
        let Some(before) = span.filter(|span| span.end > 0).and_then(|span| self.text.get(..span.start))
        else {
            return BadInput(format!("{}: {message}", self.name));
        };
        let row = before.matches('\n').count();
        let line = self.text.lines().nth(row).unwrap_or_default();
        BadInput(format!("{}, line {}: {message}\n    {}", self.name, row + 1, line.trim()))
    }
}

/// Rewrites serde's complaints in the user's terms.
fn explain(message: &str) -> String {
    let quoted = quoted_words(message);
    match quoted.split_first() {
        Some((key, known)) if message.starts_with("unknown field") => {
            let fix = match (table_holding(key), nearest(key, known)) {
                (Some(place), _) => format!("it belongs {place}"),
                (None, Some(near)) => format!("did you mean `{near}`?"),
                (None, None) => format!("the keys here are {}", known.join(", ")),
            };
            format!("unknown key `{key}`; {fix}")
        }
        Some((value, known)) if message.starts_with("unknown variant") => {
            format!("\"{value}\" is not known; choose from {}", known.join(", "))
        }
        Some((key, _)) if message.starts_with("missing field") => format!("`{key}` is missing; add it"),
        _ => message
            .replace("expected u64", "expected a whole number, 0 or more")
            .replace("expected u32", "expected a whole number, 0 or more")
            .replace("expected usize", "expected a whole number, 0 or more")
            .replace("expected f64", "expected a number")
            .replace("expected a tuple of size 2", "expected two numbers"),
    }
}

fn quoted_words(message: &str) -> Vec<&str> {
    message.split('`').skip(1).step_by(2).collect()
}

fn nearest<'a>(word: &str, known: &[&'a str]) -> Option<&'a str> {
    let scored = known.iter().map(|&name| (strsim::jaro_winkler(word, name), name));
    scored.filter(|&(likeness, _)| likeness > 0.8).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, name)| name)
}

/// Where a key that is right but misplaced should go. Serde lists a table's keys when it meets a strange one.
fn table_holding(key: &str) -> Option<String> {
    let holds = |header: &str| {
        let probe = toml::from_str::<Job>(&format!("{header}\n'?' = 0"));
        probe.is_err_and(|error| quoted_words(error.message()).contains(&key))
    };
    let table = TABLES.iter().map(|table| format!("[{table}]")).find(|header| holds(header));
    table.map(|header| format!("under {header}")).or(holds("").then(|| "at the top, before any table".into()))
}
