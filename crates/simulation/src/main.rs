//! Runs many schedules, or replays one.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use stratum_simulation::{
    Bug, simulate, simulate_commands, simulate_detached, simulate_lasting, simulate_market, simulate_moves,
    simulate_notices, simulate_spread,
};

/// Runs Stratum's saving and recovery through seeded schedules of faults.
#[derive(Parser)]
struct Args {
    /// How many schedules to run.
    #[arg(long, default_value_t = 10_000)]
    schedules: u64,
    /// The first one's seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Run only this seed, and print all that happens.
    #[arg(long)]
    replay: Option<u64>,
    /// Deal faults that are never healed, and splits in which a new etcd is founded.
    #[arg(long)]
    lasting: bool,
    /// Deal faults while `stratum train` restarts, runs a pass or changes the plan.
    #[arg(long, conflicts_with = "lasting")]
    commands: bool,
    /// Lose machines for good, with no spare, while `stratum train` is gone or cut off.
    #[arg(long, conflicts_with_all = ["lasting", "commands"])]
    detached: bool,
    /// Give machines notice, and then take them with their disks.
    #[arg(long, conflicts_with_all = ["lasting", "commands", "detached"])]
    notices: bool,
    /// Deal each of those kinds in turn to a job with learned embeddings, on one rack or several.
    #[arg(long, conflicts_with_all = ["lasting", "commands", "detached", "notices"])]
    spread: bool,
    /// Take machines and whole racks, with notice and without, from a run that has spares.
    #[arg(long, conflicts_with_all = ["lasting", "commands", "detached", "notices", "spread"])]
    market: bool,
    /// Deal faults to a run that keeps moving tiles.
    #[arg(long, conflicts_with_all = ["lasting", "commands", "detached", "notices", "spread", "market"])]
    moves: bool,
    /// Plant a bug.
    #[arg(long)]
    bug: Option<Bug>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seeds = args.replay.map_or(args.first_seed..args.first_seed + args.schedules, |seed| seed..seed + 1);
    let simulate = match (args.lasting, args.commands) {
        (true, _) => simulate_lasting,
        (_, true) => simulate_commands,
        _ if args.detached => simulate_detached,
        _ if args.notices => simulate_notices,
        _ if args.spread => simulate_spread,
        _ if args.market => simulate_market,
        _ if args.moves => simulate_moves,
        _ => simulate,
    };
    let outcomes: Vec<_> =
        seeds.into_par_iter().map(|seed| (seed, simulate(seed, args.bug, args.replay.is_some()))).collect();
    let failures: Vec<_> =
        outcomes.iter().filter_map(|(seed, outcome)| Some((seed, outcome.as_ref().err()?))).collect();
    failures.iter().take(20).for_each(|(seed, broken)| println!("seed {seed}: {broken}"));
    let passed = outcomes.iter().filter_map(|(_, outcome)| outcome.as_ref().ok());
    println!("{} faults were survived", passed.sum::<u64>());
    println!("{} of {} schedules broke a promise", failures.len(), outcomes.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
