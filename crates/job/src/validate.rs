//! The rules that a job's values must obey, as far as the job file alone can tell.

use std::fmt;

use crate::{Job, KeepEpochs, LrSchedule, OptimizerKind, OptimizerSpec, Stash, WeightDecay};

// Far beyond any real job. They keep a slip of the finger from overflowing a count or filling the memory.
const MOST_LAYERS: u64 = 10_000;
const MOST_CHANNELS: u64 = 1 << 24;
const MOST_EPOCHS: u64 = 1_000_000_000_000;
const MOST_BATCHES: u64 = 1_000_000;
const MOST_SAMPLED_STEPS: u64 = 10_000_000;
const MOST_SAMPLED_ROWS: u64 = 1 << 24;
const MOST_MACHINES: u64 = 100_000;
const MOST_NEGATIVES: u64 = 100_000_000;

/// An agent's own, and one for a node.
const FEWEST_PORTS: usize = 5;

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

fn within(key: &'static str, count: impl Into<u64>, least: u64, most: u64) -> Checked {
    require((least..=most).contains(&count.into()), key, format!("must be from {least} to {most}"))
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
            Self::check_cluster,
            Self::check_grid,
        ];
        checks.iter().find_map(|check| check(self).err())
    }

    fn check_paths(&self) -> Checked {
        require(!self.dataset.is_empty(), "dataset", "must name a folder made by `stratum import`")?;
        let is_seal = |it: &String| it.len() == 64 && it.bytes().all(|byte| byte.is_ascii_hexdigit());
        let rule = "must be the 64 digits that import printed after `seal`";
        require(self.dataset_seal.as_ref().is_none_or(is_seal), "dataset_seal", rule)?;
        require(!self.run.as_os_str().is_empty(), "run", "must name a folder for the run")
    }

    fn check_model(&self) -> Checked {
        let model = &self.model;
        within("model.num_layers", model.num_layers as u64, 1, MOST_LAYERS)?;
        at_least_one("model.hidden_channels", Some(model.hidden_channels as u64))?;
        within("model.hidden_channels", model.hidden_channels as u64, 1, MOST_CHANNELS)?;
        below_one("model.dropout", model.dropout)?;
        require((0.0..=1.0).contains(&model.alpha), "model.alpha", "must be from 0 to 1")?;
        not_negative("model.theta", model.theta)?;
        require(
            model
                .initial_weights_for
                .as_ref()
                .is_none_or(|parts| !parts.is_empty() && model.initial_weights.is_some()),
            "model.initial_weights_for",
            "must name some parameters to take from `initial_weights`",
        )?;
        let custom = model.kind == "custom";
        require(custom || model.graph.is_none(), "model.graph", "is only for kind = \"custom\"")?;
        require(
            !custom || model.graph.is_some(),
            "model.kind",
            "is \"custom\", so `graph` must name its file",
        )
    }

    fn check_optimizer(&self) -> Checked {
        self.optimizer.each_group().chain(self.optimizer.adamw_beside_muon()).try_for_each(|group| {
            Self::check_settings(&group).and_then(|()| Self::check_options_suit_the_rule(&group))
        })
    }

    fn check_settings(optimizer: &OptimizerSpec) -> Checked {
        not_negative("optimizer.lr", optimizer.lr)?;
        not_negative("optimizer.momentum", optimizer.momentum)?;
        not_negative("optimizer.dampening", optimizer.dampening)?;
        not_negative("optimizer.eps", optimizer.eps)?;
        within("optimizer.ns_steps", optimizer.ns_steps, 0, 99)?;
        let are_finite = optimizer.ns_coefficients.iter().all(|factor| factor.is_finite());
        require(are_finite, "optimizer.ns_coefficients", "must be finite")?;
        below_one("optimizer.alpha", optimizer.alpha.unwrap_or(0.0))?;
        not_negative("optimizer.lr_decay", optimizer.lr_decay.unwrap_or(0.0))?;
        not_negative(
            "optimizer.initial_accumulator_value",
            optimizer.initial_accumulator_value.unwrap_or(0.0),
        )?;
        below_one("optimizer.shampoo_beta", optimizer.shampoo_beta())?;
        at_least_one("optimizer.precondition_frequency", optimizer.precondition_frequency)?;
        within("optimizer.max_precond_dim", optimizer.max_precond_dim() as u64, 2, 1 << 16)?;
        below_one("optimizer.betas", optimizer.betas.0)?;
        below_one("optimizer.betas", optimizer.betas.1)?;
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

    /// An option of another rule would be ignored, where torch refuses it.
    fn check_options_suit_the_rule(optimizer: &OptimizerSpec) -> Checked {
        let default = OptimizerSpec::default();
        let is_muon = optimizer.kind == OptimizerKind::Muon;
        for (key, is_default) in [
            ("optimizer.ns_coefficients", optimizer.ns_coefficients == default.ns_coefficients),
            ("optimizer.ns_steps", optimizer.ns_steps == default.ns_steps),
            ("optimizer.adjust_lr_fn", optimizer.adjust_lr_fn == default.adjust_lr_fn),
            ("optimizer.adamw", optimizer.adamw.is_none()),
        ] {
            require(is_muon || is_default, key, "is only for kind = \"muon\"")?;
        }
        let [is_rmsprop, is_adagrad, is_soap] =
            [OptimizerKind::RmsProp, OptimizerKind::Adagrad, OptimizerKind::Soap]
                .map(|it| optimizer.kind == it);
        for (key, suits, kind) in [
            ("optimizer.alpha", is_rmsprop || optimizer.alpha.is_none(), "rmsprop"),
            ("optimizer.centered", is_rmsprop || optimizer.centered.is_none(), "rmsprop"),
            ("optimizer.lr_decay", is_adagrad || optimizer.lr_decay.is_none(), "adagrad"),
            (
                "optimizer.initial_accumulator_value",
                is_adagrad || optimizer.initial_accumulator_value.is_none(),
                "adagrad",
            ),
            ("optimizer.shampoo_beta", is_soap || optimizer.shampoo_beta.is_none(), "soap"),
            (
                "optimizer.precondition_frequency",
                is_soap || optimizer.precondition_frequency.is_none(),
                "soap",
            ),
            ("optimizer.max_precond_dim", is_soap || optimizer.max_precond_dim.is_none(), "soap"),
        ] {
            require(suits, key, format!("is only for kind = \"{kind}\""))?;
        }
        let is_adam = matches!(optimizer.kind, OptimizerKind::Adam | OptimizerKind::AdamW);
        require(is_adam || !optimizer.amsgrad, "optimizer.amsgrad", "is only for Adam and AdamW")?;
        if optimizer.kind == OptimizerKind::Sgd {
            let rule = "is only for Adam and AdamW; SGD has `momentum`";
            require(optimizer.betas == default.betas, "optimizer.betas", rule)?;
            require(optimizer.eps == default.eps, "optimizer.eps", rule)?;
        } else if is_rmsprop || is_adagrad {
            require(optimizer.betas == default.betas, "optimizer.betas", "is only for Adam and its kin")?;
            require(is_rmsprop || optimizer.momentum == 0.0, "optimizer.momentum", "is not for Adagrad")?;
            require(optimizer.dampening == 0.0, "optimizer.dampening", "is only for kind = \"sgd\"")?;
            return require(!optimizer.nesterov, "optimizer.nesterov", "is only for SGD and Muon");
        } else if is_muon {
            require(optimizer.eps > 0.0, "optimizer.eps", "must be above 0 for Muon")?;
            return require(optimizer.dampening == 0.0, "optimizer.dampening", "is only for kind = \"sgd\"");
        } else {
            let rule = "is only for kind = \"sgd\"; Adam's momentum is `betas`";
            require(optimizer.momentum == default.momentum, "optimizer.momentum", rule)?;
            require(optimizer.dampening == default.dampening, "optimizer.dampening", rule)?;
        }
        require(
            !optimizer.nesterov || (optimizer.momentum > 0.0 && optimizer.dampening == 0.0),
            "optimizer.nesterov",
            "needs a `momentum` above 0 and no `dampening`",
        )
    }

    fn check_training(&self) -> Checked {
        let training = &self.training;
        within("training.epochs", training.epochs, 0, MOST_EPOCHS)?;
        within("training.batches_per_epoch", training.batches_per_epoch, 1, MOST_BATCHES)?;
        within("training.sampled_steps", training.sampled_steps, 0, MOST_SAMPLED_STEPS)?;
        within("training.sampled_rows", training.sampled_rows() as u64, 64, MOST_SAMPLED_ROWS)?;
        within("training.save_every", training.save_every, 1, MOST_EPOCHS)?;
        within("training.staleness", training.staleness, 0, MOST_BATCHES)?;
        at_least_one("training.patience", training.patience)?;
        within("training.negatives", training.negatives.unwrap_or(1), 1, MOST_NEGATIVES)?;
        within("training.eval_negatives", training.eval_negatives.unwrap_or(1), 1, MOST_NEGATIVES)?;
        require(
            training.keep_epochs != KeepEpochs::Latest(0),
            "training.keep_epochs",
            "must be at least 1, or \"all\"",
        )?;
        require(
            training.patience.is_none() || training.eval_every > 0,
            "training.patience",
            "watches the evaluations, so `eval_every` must be above 0",
        )?;
        require(
            training.recompute_every == 0 || training.keep_epochs != KeepEpochs::Latest(1),
            "training.recompute_every",
            "starts from the epoch before the latest, so `keep_epochs` must be at least 2",
        )?;
        let is_place =
            |it: &str| if stratum_base::is_url(it) { it.starts_with("s3:/") } else { !it.is_empty() };
        let rule = "must be a folder, or a bucket as in \"s3://bucket/prefix\"";
        require(training.backup.as_deref().is_none_or(is_place), "training.backup", rule)?;
        let mut weights = training.class_weights.iter().flatten();
        weights.try_for_each(|&weight| not_negative("training.class_weights", weight.into()))
    }

    fn check_cluster(&self) -> Checked {
        let cluster = &self.cluster;
        at_least_one("cluster.nodes", cluster.nodes)?;
        at_least_one("cluster.cores", cluster.cores)?;
        within("cluster.copies", cluster.copies(), 1, MOST_MACHINES)?;
        within("cluster.machines", cluster.machine_count() as u64, 1, MOST_MACHINES)?;
        within(
            "cluster.max_machines",
            cluster.most_machines() as u64,
            cluster.machine_count() as u64,
            MOST_MACHINES,
        )?;
        within("cluster.spares", cluster.spares, 0, MOST_MACHINES)?;
        within("cluster.racks", cluster.racks.unwrap_or(1), 1, cluster.machine_count() as u64)?;
        let speed = cluster.core_gflops;
        let rule = "must be above 0, from a millionth to a billion";
        require(speed.is_none_or(|it| (1e-6..=1e9).contains(&it)), "cluster.core_gflops", rule)?;
        for (key, rate) in [
            ("cluster.disk_rate", cluster.disk_rate),
            ("cluster.link_rate", cluster.link_rate),
            ("cluster.uplink_rate", cluster.uplink_rate),
        ] {
            require(
                rate.is_none_or(|it| it.0.is_finite() && it.0 >= 1.0),
                key,
                "must be finite, and at least 1B/s",
            )?;
        }
        for (key, cost) in [
            ("cluster.link_round_trip_ms", cluster.link_round_trip_ms),
            ("cluster.link_core_seconds_per_gb", cluster.link_core_seconds_per_gb),
        ] {
            require(cost.is_none_or(|it| (0.0..=1e6).contains(&it)), key, "must be from 0 to a million")?;
        }
        require(
            cluster.ports.as_ref().is_none_or(|ports| ports.0.len() >= FEWEST_PORTS),
            "cluster.ports",
            "is too narrow; allow one for each of a machine's nodes, and a dozen more",
        )?;
        let has_port = |it: &String| it.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        require(cluster.listen.as_ref().is_none_or(has_port), "cluster.listen", "is no HOST:PORT")?;
        let Some(etcd) = &cluster.etcd else { return Ok(()) };
        let is_url =
            |it: &String| ["http://", "https://"].iter().any(|start| it.to_lowercase().starts_with(start));
        let rule = "must have at least one URL, like \"https://etcd-1:2379\"";
        require(etcd.endpoints.iter().any(is_url), "cluster.etcd.endpoints", rule)?;
        let rule = "needs both `user` and `password_file`, or neither";
        require(etcd.user.is_some() == etcd.password_file.is_some(), "cluster.etcd", rule)?;
        require(
            etcd.cert.is_some() == etcd.key.is_some(),
            "cluster.etcd",
            "needs both `cert` and `key`, or neither",
        )
    }

    fn check_grid(&self) -> Checked {
        at_least_one("plan.partitions", self.plan.partitions)?;
        at_least_one("plan.stages", self.plan.stages)?;
        at_least_one("plan.threads", self.plan.threads)?;
        require(
            self.plan.stash != Some(Stash::Park) || self.training.staleness == 0,
            "plan.stash",
            "can be \"park\" only with staleness 0, where stages take turns; remove one of the two",
        )?;
        let (partitions, stages) = (self.plan.partitions.unwrap_or(1), self.plan.stages.unwrap_or(1));
        // A custom model's depth is in its graph's file, so the planner checks that.
        let layers = self.model.num_layers + 2;
        require(
            self.model.graph.is_some() || stages as usize <= layers,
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
        LrSchedule::Listed { ref rates, ref momenta } => {
            require(!rates.is_empty(), "optimizer.schedule.rates", "must list at least one rate")?;
            rates.iter().try_for_each(|&rate| not_negative("optimizer.schedule.rates", rate))?;
            momenta.iter().try_for_each(|&momentum| below_one("optimizer.schedule.momenta", momentum))
        }
        LrSchedule::Exponential { gamma } => not_negative("optimizer.schedule.gamma", gamma),
        LrSchedule::Cosine { t_max, eta_min } => {
            at_least_one("optimizer.schedule.t_max", Some(t_max))?;
            not_negative("optimizer.schedule.eta_min", eta_min)
        }
    }
}
