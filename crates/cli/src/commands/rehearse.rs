//! `stratum rehearse`, whose numbers Python holds against torch's before a job starts.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use bytemuck::cast_slice;
use stratum_base::Diverged;
use stratum_job::Job;
use stratum_model::links::{Pair, Scorer};
use stratum_model::{Model, Reference, Weights};
use stratum_supply::Need;

/// Takes a job's first steps as the reference does, and writes all that each gives, as files of float32.
#[derive(clap::Args)]
pub struct Args {
    /// The job file.
    job: PathBuf,
    /// The folder to write into.
    out: PathBuf,
    /// How many epochs to train. It stops sooner if training diverges.
    #[arg(long)]
    steps: u64,
    /// Heads, tails and types in turn. The scores that the model's own decoder gives these stand for its outputs.
    #[arg(long, value_delimiter = ',')]
    pairs: Vec<usize>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    let dataset = stratum_supply::open(&job.dataset, Need::Everything)?;
    let model = Model::for_job(&job, dataset.meta())?;
    let mut reference = Reference::new(&dataset, &model, &job)?;
    let flat = |weights: &Weights| Vec::from_iter(weights.iter().flat_map(|(_, it)| it).copied());
    for step in 0..=args.steps {
        let write =
            |name, numbers: &[f32]| fs::write(args.out.join(format!("{name}.{step}")), cast_slice(numbers));
        let weights = reference.state.weights(reference.state.version())?;
        write("weights", &flat(weights))?;
        write("predictions", &scored(reference.predictions()?, &model, weights, &args.pairs))?;
        if step < args.steps {
            let weights = weights.clone();
            let show = |outputs: &[f32], gradient: &Weights| {
                write("outputs", &scored(outputs.to_vec(), &model, &weights, &args.pairs))?;
                Ok(write("gradient", &flat(gradient))?)
            };
            match reference.train_epoch_showing(show) {
                Err(error) if error.is::<Diverged>() => break,
                loss => write("loss", &[loss? as f32])?,
            }
        }
    }
    Ok(())
}

fn scored(outputs: Vec<f32>, model: &Model, weights: &Weights, pairs: &[usize]) -> Vec<f32> {
    let Some(scorer) = Scorer::of(model) else { return outputs };
    let (mut scratch, rows) =
        (scorer.scratch(), Vec::from_iter(outputs.chunks(model.predicted(false).width)));
    scorer.load(&mut scratch, |param| &weights[param]);
    let pairs = pairs.as_chunks().0.iter().filter_map(|&[head, tail, pair_type]| {
        Some(Pair { ends: [*rows.get(head)?, *rows.get(tail)?], pair_type, draws: None })
    });
    pairs.map(|pair| scorer.score(&mut scratch, pair)).collect()
}
