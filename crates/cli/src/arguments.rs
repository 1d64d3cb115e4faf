//! Arguments that several commands take, and the checks that refuse a wrong one before any work is done.

use std::path::{Path, PathBuf};

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{ArgMatches, Command};
use stratum_archive::Place;
use stratum_base::{BadInput, private, require_local};

/// Where a run is.
#[derive(clap::Args)]
pub struct RunArgs {
    /// The run's folder, or its backup. With --join, a copy of its credentials folder will do.
    #[arg(value_parser = folder())]
    run: PathBuf,
    /// Ask the run's machines, starting with the agent here.
    #[arg(long, value_name = "HOST:PORT")]
    join: Option<String>,
    /// RUN is the job's `backup` in a bucket. One in a folder is known without this.
    #[arg(long, conflicts_with = "join")]
    backup: bool,
}

impl From<RunArgs> for Place {
    fn from(RunArgs { run, join, .. }: RunArgs) -> Self {
        Self { run, join }
    }
}

/// A question about a run.
#[derive(clap::Args)]
pub struct Inquiry {
    #[command(flatten)]
    pub run: RunArgs,
    /// Print one JSON object.
    #[arg(long)]
    pub json: bool,
}

/// Refuses a URL in any argument whose type is a path. One that may name a bucket is a `String`, or a run with `--backup`.
pub fn refuse_urls(command: &Command, matches: &ArgMatches) -> Result<(), BadInput> {
    let reads_a_backup = matches!(matches.try_get_one("backup"), Ok(Some(true)));
    for argument in command.get_arguments().filter(|it| !(reads_a_backup && it.get_id() == "run")) {
        let id = argument.get_id().as_str();
        let name = argument.get_long().map_or_else(|| format!("`{id}`"), |long| format!("--{long}"));
        for path in matches.try_get_many::<PathBuf>(id).into_iter().flatten().flatten() {
            require_local(path).map_err(|why| BadInput(format!("{name} {why}")))?;
        }
    }
    let inner = matches.subcommand().and_then(|(name, its)| Some((command.find_subcommand(name)?, its)));
    inner.map_or(Ok(()), |(command, matches)| refuse_urls(command, matches))
}

/// A folder, which need not exist yet.
pub fn folder() -> impl TypedValueParser<Value = PathBuf> {
    path_unless(Path::is_file, "it is a file; name a folder")
}

/// A file to write. It is replaced as a whole, which suits no pipe or device, and which must not befall a link to it.
pub fn output() -> impl TypedValueParser<Value = PathBuf> {
    file().try_map(|path| {
        if path.exists() && !path.is_file() {
            return Err("it is a pipe or a device; name a plain file".to_owned());
        }
        if path.is_symlink() {
            private::follow_own_links(&path).map_err(|error| error.to_string())
        } else {
            Ok(path)
        }
    })
}

/// A file.
pub fn file() -> impl TypedValueParser<Value = PathBuf> {
    let is_folder = |path: &Path| path.is_dir() || path.to_string_lossy().ends_with('/');
    path_unless(is_folder, "it is a folder; name the file to write")
}

fn path_unless(is_wrong: fn(&Path) -> bool, why: &'static str) -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(move |path| if is_wrong(&path) { Err(why) } else { Ok(path) })
}
