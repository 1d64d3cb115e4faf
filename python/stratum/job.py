"""A job: what to train, on what, and where. It is the job file, as an object."""

import contextlib
import dataclasses
import functools
import json
import os
import tempfile
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from numbers import Integral
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import tomli_w

from stratum._command import PathLike, execute, flags
from stratum._job_file import drafted, relative_to
from stratum._paths import is_url, local, located
from stratum._progress import Watcher
from stratum.errors import BadInputError, StratumError
from stratum.events import Epoch, Stall
from stratum.models import Model, TracedModel
from stratum.optim import Adam, Optimizer
from stratum.run import Run, Which, kinds_of

if TYPE_CHECKING:
    import torch


Precision = Literal["float32", "int16", "int8"]
Metric = (
    Literal["accuracy", "f1", "macro_f1", "roc_auc", "average_precision", "r2", "mrr"]
    | Literal["hits@1", "hits@3", "hits@10", "hits@20", "hits@50", "hits@100"]
)
# A module's own decoder gives logits, as in PyG's examples, and scores each negative apart.
_OWN_DECODER = {"loss": "binary_cross_entropy", "negatives": 64, "eval_negatives": 1000}


@dataclass(frozen=True, kw_only=True)
class Training:
    """The `[training]` table.

    The best epoch has the least validation loss, or with `best_by="val_score"` the greatest
    `metric`. `patience` stops a run at the first evaluation that comes that many epochs or more
    after it. `class_weights` is torch's `weight` for classes, or `pos_weight` for multi-label.
    `metrics` are reported beside `metric`, in each epoch's `val_scores` and `test_scores`.
    `layer_precision` gives some layers another precision, as in `{"convs.3": "int16"}`.
    Saved epochs are also copied to `backup`, a folder or a bucket such as `"s3://bucket/prefix"`.
    `loss`, `negatives` and `eval_negatives` are for link prediction.
    `sampled_steps` on subgraphs of about `sampled_rows` vertices (2,048) make epoch 0.
    """

    epochs: int = 100
    batches_per_epoch: int = 1
    staleness: int = 0
    precision: Precision = "float32"
    layer_precision: Mapping[str, Precision] | None = None
    seed: int = 0
    save_every: int = 1
    eval_every: int = 10
    keep_epochs: int | Literal["all"] = 3
    backup: PathLike | None = None
    patience: int | None = None
    metric: Metric | None = None
    metrics: Sequence[Metric] | None = None
    best_by: Literal["val_loss", "val_score"] = "val_loss"
    class_weights: Sequence[float] | None = None
    recompute_every: int = 0
    loss: Literal["cross_entropy", "binary_cross_entropy"] | None = None
    negatives: int | None = None
    eval_negatives: int | None = None
    trace: bool = False
    sampled_steps: int = 0
    sampled_rows: int | None = None


@dataclass(frozen=True)
class Plan:
    """The planner's choice and its predictions. `details` has all of `stratum plan --json`."""

    partitions: int
    stages: int
    epoch_seconds: float
    peak_node_bytes: int
    bytes_between_nodes: int
    naive_bytes: int
    busiest_machine_ratio: float
    details: dict[str, Any] = field(repr=False)


@dataclass(frozen=True)
class Job:
    """Everything that a job file says.

    `model` is a built-in one, or a `torch.nn.Module` whose `forward` takes `x` and `edge_index`,
    and whatever else of the dataset it names, such as `edge_attr`. Training starts from its weights
    and leaves it as it is. With a module, `optimizer` may be torch's own, along with a `scheduler`
    that steps once an epoch and a `clip_grad_norm`. Its `loss` may be your own function of the
    training vertices' outputs and labels, which returns each one's loss or their mean.

    `cluster` is the `[cluster]` table, such as `{"nodes": 44, "machines": 11, "memory": "2GB"}`;
    left out, the run gets a small local cluster. `pin` is the `[plan]` table, such as
    `{"partitions": 11}`, which takes choices away from the planner.

    On a dataset with pairs, the model's output is an embedding of each vertex, and `decoder` scores
    two of them. Left out, it is DistMult if pairs have types, and else the dot product. A module
    whose `forward` takes `edge_label_index` may instead return those pairs' scores.

    State of a module or a loss that changes between calls is refused. `ignore_state` names that on
    which no result depends, such as `["calls"]` for `self.calls`.
    """

    dataset: PathLike
    run: PathLike
    model: "Model | torch.nn.Module"
    optimizer: "Optimizer | torch.optim.Optimizer" = field(default_factory=Adam)
    training: Training = field(default_factory=Training)
    _: KW_ONLY
    loss: Callable[[Any, Any], Any] | None = None
    scheduler: "torch.optim.lr_scheduler.LRScheduler | None" = None
    clip_grad_norm: float | None = None
    cluster: Mapping[str, Any] | None = None
    pin: Mapping[str, Any] | None = None
    decoder: Literal["dot", "distmult", "distmult_reciprocal"] | None = None
    ignore_state: Sequence[str] = ()
    allow_unchecked: bool = False
    """Trains a module even if it cannot be checked against torch on a piece of the graph."""
    share_ties: bool = False
    """Has neighbours that tie for a maximum always share its gradient, at a cost in traffic."""
    dataset_seal: str | None = None
    """The seal that import printed. A dataset with any other is refused."""
    weights_by_position: bool = False
    """Starts from an export, or from `to_pyg()`'s module, even if it was made for other names."""

    def __post_init__(self) -> None:
        local(self.run, "run")

    def save(self, path: PathLike) -> Path:
        """Writes the job file, for `stratum train` or a scheduler's script.

        A module goes beside it, as `NAME.model.json` and `NAME.initial.safetensors`. If another
        file has such a name, it is left as it is, and the new one's name gets a number. A relative
        `dataset`, `run` or `backup` is given from the file, so a copied project has its own.
        """
        file = self._writer()(path)
        file.write_text(relative_to(file, file.read_text(), self._relative_keys()))
        return file

    def _relative_keys(self) -> list[str]:
        places = {"dataset": self.dataset, "run": self.run, "backup": self.training.backup}
        paths = {key: os.fspath(it) for key, it in places.items() if it and not is_url(it)}
        return [key for key, it in paths.items() if not it.startswith(("/", "~/"))]

    def _writer(self, from_run: PathLike | None = None) -> Callable[[PathLike], Path]:
        """Traces the model now, for any number of job files."""
        return functools.partial(self._write, *self._learning(from_run))

    def _learning(
        self, from_run: PathLike | None = None, restores: bool = False
    ) -> tuple[Model | TracedModel, dict[str, Any]]:
        """The model, and the `[optimizer]` table."""
        clipping = _plain({"clip_grad_norm": self.clip_grad_norm})
        is_ours = isinstance(self.optimizer, Optimizer)
        if is_ours and self.scheduler is not None:
            raise BadInputError(
                "`scheduler` is for torch's optimizers; Stratum's take a `schedule`"
            )
        if isinstance(self.model, Model):
            if not is_ours:
                raise BadInputError(
                    "a built-in model takes `stratum.Adam` and the like as `optimizer`"
                )
            if self.loss is not None:
                raise BadInputError(
                    "`loss` needs a torch module, such as `stratum.pyg.Network(model, ...)`"
                )
            return self.model, _plain(self.optimizer) | clipping
        if not hasattr(self.model, "named_parameters") or isinstance(self.model, type):
            raise BadInputError(
                f"`model` is {self.model!r}: pass a `torch.nn.Module`, or a built-in model such as "
                "`stratum.GCNII(num_layers=32, hidden_channels=64)`"
            )
        names = self.ignore_state
        is_list = isinstance(names, Collection) and not isinstance(names, str)
        if not (is_list and all(it and isinstance(it, str) for it in names)):
            raise BadInputError(f'`ignore_state` is {names!r}: pass names, as in `["calls"]`')
        from stratum.tracing import outside

        with outside.refused(self.model, self.loss, self.ignore_state):
            return self._traced(self.model, clipping, from_run, restores)

    def _traced(
        self,
        network: "torch.nn.Module",
        clipping: dict[str, Any],
        from_run: PathLike | None,
        restores: bool,
    ) -> tuple[TracedModel, dict[str, Any]]:
        from stratum.tracing import copying, guard, inputs, model, optimizer, origins

        meta = json.loads(execute("describe", self._dataset_location()))
        meta = model.with_kinds(network, self._dataset_location(), meta)
        old = dataclasses.replace(self, run=from_run or self.run).open()
        backup = self.training.backup if restores else None
        own = self.open()._trained_operations() or _tracing_in(backup)
        if begun := own or old._trained_operations() or _tracing_in(from_run):
            meta = copying.as_begun(network, meta, begun, not own)
        graph = inputs.GraphShape.of(meta)
        if isinstance(self.optimizer, Optimizer):
            learning = guard.Learning(_plain(self.optimizer) | clipping, self.loss)
        else:
            model.prepare(network, graph)
            is_links = graph.task == "links"
            stepping = self.optimizer, self.scheduler, self.training.epochs
            table = _plain(optimizer.table(*stepping, network, is_links))
            learning = guard.Learning(
                table | clipping, self.loss, self.optimizer, self.scheduler, self.clip_grad_norm
            )
        # The command says what is wrong with any other value.
        batches = self.training.batches_per_epoch
        batches = max(int(batches), 1) if isinstance(batches, Integral) else 1
        learning = dataclasses.replace(learning, batches=batches, ignore_state=self.ignore_state)
        learning = dataclasses.replace(learning, names_its_decoder=self.decoder is not None)
        precisions = {k: it for k, it in _plain(self.training).items() if k.endswith("precision")}
        metrics = str((self.training.metric, self.training.metrics))
        learning = dataclasses.replace(
            learning,
            allow_unchecked=self.allow_unchecked,
            share_ties=self.share_ties,
            has_begun=bool(begun),
            precisions=None if precisions == {"precision": "float32"} else precisions,
            takes_areas="roc_auc" in metrics or "average_precision" in metrics,
        )
        traced = model.trace(network, self._dataset_location(), meta, learning)
        if inherited := origins.listed(
            network, lambda: guard.takes_relations_by_name(network, meta)
        ):
            traced = dataclasses.replace(
                traced, operations=traced.operations | {"origins": inherited}
            )
        decoder = self.decoder or ("distmult" if graph.has_pair_types else "dot")
        if learning.scheduler and decoder != "dot" and "scorer" not in traced.operations:
            return traced, optimizer.with_decoder(learning.table, self.optimizer, self.scheduler)
        return traced, learning.table

    def _write(self, model: Model | TracedModel, optimizer: dict[str, Any], path: PathLike) -> Path:
        path = local(path, "path").absolute()
        path.parent.mkdir(parents=True, exist_ok=True)
        has_decoder = isinstance(model, TracedModel) and "scorer" in model.operations
        backup = {"backup": self.training.backup and located(self.training.backup)}
        choices = {"decoder": self.decoder, "weights_by_position": self.weights_by_position or None}
        tables = {
            "dataset": self._dataset_location(),
            "dataset_seal": self.dataset_seal,
            "run": local(self.run, "run"),
            "model": model.table(path) | choices,
            "optimizer": optimizer,
            "training": (_OWN_DECODER if has_decoder else {}) | _plain(self.training) | backup,
            "cluster": self.cluster,
            "plan": self.pin,
        }
        path.write_text(tomli_w.dumps(_plain(tables)))
        return path

    def plan(self) -> Plan:
        """Plans the job and trains nothing. Raises `PlanRefusedError` if it cannot fit."""
        with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
            details = json.loads(execute("plan", self.save(Path(folder, "job.toml")), "--json"))
        names = [f.name for f in dataclasses.fields(Plan) if f.name != "details"]
        return Plan(**{name: details[name] for name in names}, details=details)

    def train(
        self,
        *,
        progress: bool = True,
        on_epoch: Callable[[Epoch], object] | None = None,
        on_stall: Callable[[Stall], object] | None = None,
        redo_lost_epochs: bool = False,
        new_etcd: bool = False,
        gone: Sequence[str] = (),
        from_run: PathLike | None = None,
        epoch: Which = "latest",
        old_dataset: PathLike | None = None,
        same_split: bool = False,
        salvage: PathLike | None = None,
    ) -> Run:
        """Trains on the cluster, or resumes the run if it exists.

        `on_epoch` is called for each epoch once it is saved, while training goes on, and may raise
        `StopTraining`. If every copy of the latest epoch is bad, this raises unless
        `redo_lost_epochs` allows going back, to the `backup` if all else is gone. `new_etcd` lets a
        run go on that has lost most of etcd's members for good, and `gone` names machines that are
        surely not running, if it asks for that. With `from_run`, this new run begins with that
        one's weights and optimizer state at its `epoch`, which may be `"best"`. It may have another
        rate, schedule or precision, and a dataset that was imported `like` that run's. Its split is
        then compared with the old one's, which is at `old_dataset` if it has moved. If that is
        gone, `same_split` says that nothing it trained on is held out now. `salvage` is another
        name for `from_run`. The job file is left beside the run as `<run>.toml`, unless one of
        your own is there.
        """
        options = flags(
            {"redo_lost_epochs": redo_lost_epochs, "new_etcd": new_etcd, "gone": list(gone)}
        )
        options += _from_flags(from_run := from_run or salvage, epoch, old_dataset, same_split)
        model, optimizer = self._learning(from_run, redo_lost_epochs)
        write = functools.partial(self._write, model, optimizer)
        with (
            drafted(write, local(self.run, "run"), self._relative_keys()) as (job_file, on_poll),
            self._watched(on_epoch, model) as watched,
        ):
            watcher = Watcher(self.training.epochs, progress, watched, on_stall)
            watcher.follow(local(self.run, "run"), on_poll, "train", job_file, *options)
        return self.open()

    def _watched(self, on_epoch: Any, traced: Any) -> contextlib.AbstractContextManager[Any]:
        if on_epoch is None or isinstance(self.model, Model):
            return contextlib.nullcontext(on_epoch)
        from stratum.tracing import callbacks, guard, inputs

        meta = json.loads(execute("describe", self._dataset_location()))
        graph = inputs.GraphShape.of(meta | kinds_of(traced.operations))
        learning = guard.Learning(
            {}, self.loss, self.optimizer, self.scheduler, ignore_state=self.ignore_state
        )
        epochs, keeps_its_graph = self.training.epochs, traced.operations["keeps_its_graph"]
        return callbacks.watched(on_epoch, self.open(), graph, learning, epochs, keeps_its_graph)

    def reference(
        self,
        run: PathLike,
        *,
        from_run: PathLike | None = None,
        epoch: Which = "latest",
        old_dataset: PathLike | None = None,
        same_split: bool = False,
    ) -> Run:
        """Trains in one plain process, into `run`. A cluster gives exactly the same weights."""
        options = _from_flags(from_run, epoch, old_dataset, same_split)
        with drafted(self._writer(from_run), local(run, "run"), self._relative_keys()) as (
            job_file,
            _,
        ):
            execute("reference", job_file, "--run", run, *options)
        return Run(Path(run).absolute(), self._dataset_location(), self.model)

    def open(self) -> Run:
        """The job's run as it is now, which another process may be training."""
        return Run(local(self.run, "run").absolute(), self._dataset_location(), self.model)

    def _dataset_location(self) -> PathLike:
        """A bucket's URL, or a path that stays good if the working directory changes."""
        return located(self.dataset) if is_url(self.dataset) else Path(self.dataset).absolute()


def _tracing_in(backup: PathLike | None) -> dict[str, Any]:
    """How the module of a backup's run was traced. The command says what is wrong with a backup."""
    with contextlib.suppress(StratumError):
        if backup:
            return dict(_plain(json.loads(execute("describe", located(backup), "--tracing"))))
    return {}


def _from_flags(
    run: PathLike | None, epoch: Which, old_dataset: PathLike | None, same_split: bool
) -> list[str]:
    if epoch != "latest" and not run:
        raise BadInputError(
            "`epoch` says where `from_run` goes on; give that, or `Training(epochs=...)`"
        )
    which = {"from": run and located(run), "epoch": None if epoch == "latest" else str(epoch)}
    split = {"old_dataset": old_dataset and located(old_dataset), "same_split": bool(same_split)}
    return flags(which | split)


def _plain(value: Any) -> Any:
    """What TOML can hold: no `None`, no arrays of numpy or torch, and paths good from anywhere."""
    if dataclasses.is_dataclass(value):
        value = {f.name: getattr(value, f.name) for f in dataclasses.fields(value)}
    if isinstance(value, Mapping):
        return {key: _plain(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    if isinstance(value, os.PathLike):
        return located(value)
    return value.tolist() if hasattr(value, "tolist") else value
