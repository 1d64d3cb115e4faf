//! The time of one optimizer's step of GCNII 32 x 256, with its guards, on one thread and on all.
//!
//!     cargo run --profile quick -p stratum-model --example soap_step

use std::time::Instant;

use stratum_job::Job;
use stratum_model::{Model, Optimizer, Weights, shard};

fn main() -> anyhow::Result<()> {
    let model =
        "dataset = 'd'\nrun = 'r'\nmodel = { kind = 'gcnii', num_layers = 32, hidden_channels = 256 }";
    for rule in
        ["kind = 'adam'", "kind = 'muon'", "kind = 'soap'", "kind = 'soap', precondition_frequency = 10"]
    {
        let job = Job::parse(&format!("{model}\noptimizer = {{ {rule} }}"), "job")?;
        let model = Model::new(&job.model, 128, 40)?;
        let (optimizer, first) =
            (Optimizer::new(&job.optimizer, &model, 1)?, shard::initial_state(&model, &job)?);
        for (threads, mut state) in [(1, first.clone()), (rayon::current_num_threads(), first.in_parallel())]
        {
            let mut milliseconds = Vec::new();
            for batch in 0..20 {
                let (gradient, began) = (Weights::random(&model, batch), Instant::now());
                state.step(&model, &optimizer, batch, &gradient, 1.0)?;
                milliseconds.push(began.elapsed().as_secs_f64() * 1e3);
            }
            let mean = milliseconds[10..].iter().sum::<f64>() / 10.0;
            println!("{rule}, {threads} threads: {mean:.0} ms, digest {:x}", state.digest());
        }
    }
    Ok(())
}
