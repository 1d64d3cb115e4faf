//! The rules that a job's values must obey, as far as the job file alone can tell.

use std::fmt;

use crate::{Job, KeepEpochs, LrSchedule, OptimizerKind, WeightDecay};

/// A value that breaks a rule.
pub(crate) struct Mistake {
    /// The dotted key that holds it.
    pub key: &'static str,
    rule: String,
}

impl fmt::Display for Mistake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}` {}", self.key, self.rule)
    }
}

type Checked = Result<(), Mistake>;

fn require(holds: bool, key: &'static str, rule: impl Into<String>) -> Checked {
    if holds { Ok(()) } else { Err(Mistake { key, rule: rule.into() }) }
}

fn at_least_one(key: &'static str, count: Option<impl Into<u64>>) -> Checked {
    require(count.is_none_or(|count| count.into() >= 1), key, "must be at least 1")
}

fn not_negative(key: &'static str, value: f64) -> Checked {
    require(value.is_finite() && value >= 0.0, key, "must be finite, and 0 or more")
}

fn below_one(key: &'static str, value: f64) -> Checked {
    require((0.0..1.0).contains(&value), key, "must be at least 0 and below 1")
}

impl Job {
    pub(crate) fn first_mistake(&self) -> Option<Mistake> {
        let checks = [
            Self::check_paths,
            Self::check_model,
            Self::check_optimizer,
            Self::check_training,
            Self::check_grid,
        ];
        checks.iter().find_map(|check| check(self).err())
    }

    fn check_paths(&self) -> Checked {
        require(!self.dataset.is_empty(), "dataset", "must name a folder made by `stratum import`")?;
        require(!self.run.as_os_str().is_empty(), "run", "must name a folder for the run")
    }

    fn check_model(&self) -> Checked {
        let model = &self.model;
        at_least_one("model.num_layers", Some(model.num_layers as u64))?;
        at_least_one("model.hidden_channels", Some(model.hidden_channels as u64))?;
        below_one("model.dropout", model.dropout)?;
        require((0.0..=1.0).contains(&model.alpha), "model.alpha", "must be from 0 to 1")?;
        not_negative("model.theta", model.theta)?;
        let custom = model.kind == "custom";
        require(custom || model.graph.is_none(), "model.graph", "is only for kind = \"custom\"")?;
        require(
            !custom || model.graph.is_some(),
            "model.kind",
            "is \"custom\", so `graph` must name its file",
        )
    }

    fn check_optimizer(&self) -> Checked {
        let optimizer = &self.optimizer;
        not_negative("optimizer.lr", optimizer.lr)?;
        not_negative("optimizer.momentum", optimizer.momentum)?;
        not_negative("optimizer.dampening", optimizer.dampening)?;
        not_negative("optimizer.eps", optimizer.eps)?;
        below_one("optimizer.betas", optimizer.betas.0)?;
        below_one("optimizer.betas", optimizer.betas.1)?;
        require(
            optimizer.kind == OptimizerKind::Sgd || optimizer.momentum == 0.0,
            "optimizer.momentum",
            "is only for kind = \"sgd\"; Adam's momentum is `betas`",
        )?;
        require(
            !optimizer.nesterov || (optimizer.momentum > 0.0 && optimizer.dampening == 0.0),
            "optimizer.nesterov",
            "needs a `momentum` above 0 and no `dampening`",
        )?;
        require(
            optimizer.clip_grad_norm.is_none_or(|norm| norm.is_finite() && norm > 0.0),
            "optimizer.clip_grad_norm",
            "must be above 0; leave it out for no clipping",
        )?;
        let decays = match &optimizer.weight_decay {
            None => Vec::new(),
            Some(WeightDecay::All(decay)) => vec![*decay],
            Some(WeightDecay::Groups(groups)) => groups.values().copied().collect(),
        };
        decays.into_iter().try_for_each(|decay| not_negative("optimizer.weight_decay", decay))?;
        optimizer.schedule.as_ref().map_or(Ok(()), check_schedule)
    }

    fn check_training(&self) -> Checked {
        let training = &self.training;
        at_least_one("training.batches_per_epoch", Some(training.batches_per_epoch))?;
        at_least_one("training.patience", training.patience)?;
        require(
            training.keep_epochs != KeepEpochs::Latest(0),
            "training.keep_epochs",
            "must be at least 1, or \"all\"",
        )?;
        require(
            training.patience.is_none() || training.eval_every > 0,
            "training.patience",
            "watches the validation loss, so `eval_every` must be above 0",
        )?;
        let mut weights = training.class_weights.iter().flatten();
        weights.try_for_each(|&weight| not_negative("training.class_weights", weight.into()))
    }

    fn check_grid(&self) -> Checked {
        at_least_one("cluster.nodes", self.cluster.nodes)?;
        at_least_one("cluster.machines", self.cluster.machines)?;
        at_least_one("cluster.copies", self.cluster.copies)?;
        at_least_one("plan.partitions", self.plan.partitions)?;
        at_least_one("plan.stages", self.plan.stages)?;
        at_least_one("plan.threads", self.plan.threads)?;
        at_least_one("cluster.cores", self.cluster.cores)?;
        let speed = self.cluster.core_gflops;
        require(speed.is_none_or(|it| it.is_normal() && it > 0.0), "cluster.core_gflops", "must be above 0")?;
        let (partitions, stages) = (self.plan.partitions.unwrap_or(1), self.plan.stages.unwrap_or(1));
        let layers = self.model.num_layers + 2;
        require(
            stages as usize <= layers,
            "plan.stages",
            format!("can be at most {layers}, one for each graph layer, the encoder and the head; lower it"),
        )?;
        let Some(nodes) = self.cluster.nodes else { return Ok(()) };
        let cells = u64::from(partitions) * u64::from(stages);
        require(
            cells <= nodes.into(),
            "cluster.nodes",
            format!(
                "is {nodes}, but a grid of {partitions} partitions by {stages} stages needs {cells}; \
                 raise it, or lower `partitions` or `stages` under [plan]"
            ),
        )
    }
}

fn check_schedule(schedule: &LrSchedule) -> Checked {
    match *schedule {
        LrSchedule::Step { step_size, gamma } => {
            at_least_one("optimizer.schedule.step_size", Some(step_size))?;
            not_negative("optimizer.schedule.gamma", gamma)
        }
        LrSchedule::Exponential { gamma } => not_negative("optimizer.schedule.gamma", gamma),
        LrSchedule::Cosine { t_max, eta_min } => {
            at_least_one("optimizer.schedule.t_max", Some(t_max))?;
            not_negative("optimizer.schedule.eta_min", eta_min)
        }
    }
}
