//! `stratum predict`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use stratum_archive::backup::{Backup, is_backup};
use stratum_archive::{Place, export, latest_saved};
use stratum_base::{bad_input, say};
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk::{replace_durably, scratch_in};
use stratum_cluster::run_folder::RunFolder;
use stratum_job::{Launcher, TrainingSpec};
use stratum_model::links::Decoder;
use stratum_model::shard;
use stratum_submit::{Inquiry, Question, Wanted, Whose, open_dataset, predict, questions};
use tempfile::TempDir;

use crate::arguments::{file, folder, output};
use crate::pairs::{self, OwnDecoder, Scorer};
use crate::progress::Progress;

/// Writes every vertex's logits, computed on the run's cluster, in the source's vertex order. For link prediction
/// it writes their embeddings, or answers questions about pairs.
#[derive(clap::Args)]
pub struct Args {
    /// The run's folder, or its backup.
    #[arg(value_parser = folder())]
    run: PathBuf,
    /// RUN is the job's `backup` in a bucket. One in a folder is known without this.
    #[arg(long)]
    backup: bool,
    /// The .npy file to write, or for pairs and partners a file of lines.
    #[arg(value_parser = output(), required_unless_present = "parts")]
    out: Option<PathBuf>,
    /// Instead have each machine write its rows, with their ids, to this new folder or prefix of a bucket. Lists of
    /// partners are written there in parts too.
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["out", "pairs"])]
    parts: Option<String>,
    /// The epoch whose weights to use [default: the latest saved]
    #[arg(long)]
    epoch: Option<u64>,
    /// Write what the head is given, instead of what it gives.
    #[arg(long)]
    embeddings: bool,
    /// Score the pairs in this file. A line has two ids, and a type if pairs have any, with tabs between them.
    #[arg(long, value_parser = file(), conflicts_with_all = ["embeddings", "new_graph", "whose"])]
    pairs: Option<PathBuf>,
    /// List the best new partners of the vertices in this file. A line has an id, and a type if pairs have any.
    #[arg(long, value_parser = file(), group = "whose", conflicts_with = "embeddings")]
    partners: Option<PathBuf>,
    /// List the best new partners of every vertex of this kind, for each type of pair that the kind has.
    #[arg(long, value_name = "KIND", group = "whose", conflicts_with = "embeddings")]
    partners_of: Option<String>,
    /// List only partners of this kind.
    #[arg(long, value_name = "KIND", requires = "whose")]
    among: Option<String>,
    /// For a batch job: what the command that submitted it has made of those options.
    #[arg(long, hide = true, value_parser = file())]
    inquiry: Option<PathBuf>,
    /// How many partners to list for each.
    #[arg(long, default_value_t = 10, requires = "whose")]
    top: usize,
    /// The dataset's folder or bucket [default: where it was when the run last trained]
    #[arg(long)]
    dataset: Option<String>,
    /// Predict on this dataset instead. It needs the same features, and no labels.
    #[arg(long, value_name = "DATASET")]
    new_graph: Option<String>,
    /// What the tracer knows the run's module by on a graph of that one's size.
    #[arg(long, hide = true, requires = "new_graph")]
    signature: Option<String>,
}

/// Runs the command.
pub fn run(mut args: Args) -> Result<()> {
    let (in_parts, out) =
        (args.parts.is_some(), args.out.take().or(args.parts.take().map(PathBuf::from)).unwrap_or_default());
    let restored = (args.backup || is_backup(&args.run))
        .then(|| restore(&args, if in_parts { Path::new("parts") } else { &out }))
        .transpose()?;
    restored.iter().for_each(|folder| args.run = folder.path().into());
    let [dataset, new_graph, signature] = [&args.dataset, &args.new_graph, &args.signature].map(Clone::clone);
    let Args { epoch, embeddings, .. } = args;
    let mut question =
        Question { epoch, embeddings, in_parts, dataset, new_graph, signature, partners: None };
    if let Some(whose) = args.partners.map(Whose::Listed).or(args.partners_of.map(Whose::Kind)) {
        let wanted = Wanted { whose, among: args.among, top: args.top };
        let (inquiry, epoch) = Inquiry::new(&args.run, &wanted, &question)?;
        (question.partners, question.epoch) = (Some(inquiry.into()), Some(epoch));
    } else if question.dataset.is_some() && question.new_graph.is_some() {
        bad_input!(
            "--dataset cannot be used with --new-graph, except to list partners; leave one of them out"
        );
    } else if let Some(path) = &args.inquiry {
        question.partners = Some(Inquiry::read(path)?.into());
    }
    let epoch = match &args.pairs {
        Some(asked) => score_pairs(&args.run, asked, &out, question)?,
        None => write_rows(&args.run, &out, question)?,
    };
    say(format_args!("wrote {} with the weights of epoch {epoch}", out.display()));
    Ok(())
}

/// A run's folder with the wanted epoch of a backup, for as long as the command takes.
fn restore(Args { run, epoch, .. }: &Args, out: &Path) -> Result<TempDir> {
    let epoch = latest_saved(&Place { run: run.clone(), join: None }, *epoch)?.epoch;
    let backup = Backup::open(&run.to_string_lossy())?;
    // Slurm's machines see the folder that they have written the backup to, and need not see that of the result.
    let job = backup.description()?.assignment.subject.job;
    let is_seen = job.cluster.launcher == Launcher::Slurm
        && job
            .training
            .backup
            .is_some_and(|it| Path::new(&it).canonicalize().ok() == run.canonicalize().ok());
    let within = is_seen.then(|| scratch_in(run, ".predict-").ok()).flatten();
    let scratch = within.map_or_else(|| scratch_beside(out), Ok)?;
    backup.restore(&RunFolder(scratch.path().into()), |it| it == epoch)?;
    Ok(scratch)
}

fn scratch_beside(out: &Path) -> Result<TempDir> {
    let Ok(scratch) = scratch_in(&std::path::absolute(out)?.with_file_name(""), ".predict-") else {
        bad_input!("cannot write {}: its folder is missing or read-only", out.display());
    };
    Ok(scratch)
}

fn write_rows(run: &Path, out: &Path, question: Question) -> Result<u64> {
    Progress::new(&TrainingSpec { epochs: 0, ..TrainingSpec::default() })?
        .show(|user| predict(run, out, question, user))
}

/// Checks the pairs, has the cluster make the embeddings, and scores them from those.
fn score_pairs(run: &Path, asked: &Path, out: &Path, question: Question) -> Result<u64> {
    let (dataset, Subject { job, model, dataset: meta, .. }, by_kind) =
        open_dataset(run, question.dataset.clone())?;
    questions::require_pairs(&meta)?;
    let lines = questions::read(asked, 2, &dataset)?;
    let scratch = scratch_beside(out)?;
    let [rows, weights] = ["rows.npy", "weights.safetensors"].map(|name| scratch.path().join(name));
    let epoch = export(&Place { run: run.into(), join: None }, &weights, question.epoch)?;
    let relations = match model.decoder {
        Some(Decoder::DistMult(param)) => shard::read_exported(&weights, &model.parameters[param.0].name)?,
        _ => Vec::new(),
    };
    let own = OwnDecoder::of(&model, &weights)?;
    if !relations.is_empty() || own.is_some() {
        let untrained =
            questions::untrained(&job.dataset, &meta, lines.iter().map(|it| it.pair_type).collect())?;
        questions::refuse_untrained(&lines, |it| untrained.contains(&it))?;
    }
    if by_kind {
        pairs::check_kinds(&lines, &dataset, own.is_some())?;
    }
    write_rows(run, &rows, Question { epoch: Some(epoch), ..question })?;
    let scorer =
        Scorer { embeddings: File::open(rows)?, width: model.predicted(false).width, relations, own };
    replace_durably(out, |draft| {
        let mut file = BufWriter::new(File::create(draft)?);
        pairs::score(&lines, &dataset, &scorer, &mut file)?;
        Ok(file.flush()?)
    })?;
    Ok(epoch)
}
