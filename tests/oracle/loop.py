"""An ordinary PyTorch training loop, written from the design's definitions alone."""

import copy
import dataclasses
import inspect
from collections import deque

import numpy as np
import torch
from torch.nn import functional
from torch.optim import lr_scheduler
from torch_geometric.data import Data
from torch_geometric.utils import add_remaining_self_loops

import stratum
from graphs import Graph
from oracle import draws
from oracle.soap import Soap
from stratum.tracing.module import state_of

Weights = dict[str, np.ndarray]


class TorchLoop:
    """Trains `module` as `job` says. With staleness k, batch t uses version max(0, t - k)."""

    def __init__(self, module, graph: Graph, job: stratum.Job, dtype=torch.float64):
        self.module = copy.deepcopy(module).to(dtype).train()
        self.data = {name: _tensor(array, dtype) for name, array in graph.items()}
        self.graph, self.job = graph, job
        self.optimizers = _optimizers(self.module, job.optimizer)
        self.schedulers = [_scheduler(optimizer, job.optimizer) for optimizer in self.optimizers]
        self.versions = deque(maxlen=job.training.staleness + 2)
        self.batch = 0

    def weights(self) -> Weights:
        return {
            name: value.detach().numpy().copy() for name, value in state_of(self.module).items()
        }

    def logits(self, module=None) -> torch.Tensor:
        module = module or self.module
        names = inspect.signature(module.forward).parameters
        if "args" in names:
            return module(self.data["x"], self.data["edge_index"])
        if "data" in names:
            return module(Data(**self.data))
        return module(**{name: self.data[name] for name in names if name in self.data})

    def loss(self, logits: torch.Tensor, mask: torch.Tensor) -> torch.Tensor:
        y, weights = self.data["y"], self.job.training.class_weights
        weights = weights and torch.tensor(weights, dtype=logits.dtype)
        if self.job.loss:
            losses = self.job.loss(logits[mask], y[mask].nan_to_num())
            return losses[~y[mask].isnan()].mean() if y.isnan().any() else losses.mean()
        if y.isnan().any():
            known = mask[:, None] & ~y.isnan()
            weights = weights if weights is None else weights.expand_as(y)[known]
            return functional.binary_cross_entropy_with_logits(
                logits[known], y[known], pos_weight=weights
            )
        if not y.is_floating_point():
            return functional.cross_entropy(logits[mask], y[mask], weight=weights)
        if ((y == 0) | (y == 1)).all():
            return functional.binary_cross_entropy_with_logits(
                logits[mask], y[mask], pos_weight=weights
            )
        return functional.mse_loss(logits[mask], y[mask])

    def train_epoch(self) -> float:
        """Returns the mean of the batches' losses, each before its step."""
        training, vertices = self.job.training, len(self.data["x"])
        shares = torch.from_numpy(draws.batch_shares(training, vertices))
        masks = [self.data["train_mask"] & (shares == s) for s in range(training.batches_per_epoch)]
        losses = [self._step(mask) for mask in masks]
        for scheduler in self.schedulers:
            scheduler.step()
        return sum(losses) / len(losses)

    @torch.no_grad()
    def _delayed(self):
        """The batch's version, or with `predict_weights`, k more steps like its last one."""
        # A forecast reads the version before its own too, and that one may be `staleness` old.
        k = max(self.job.training.staleness - self.job.optimizer.predict_weights, 0)
        self.versions.append(copy.deepcopy(self.module))
        before, used = (self.versions[-min(age, len(self.versions))] for age in (k + 2, k + 1))
        delayed = copy.deepcopy(used)
        if self.job.optimizer.predict_weights:
            for weight, earlier in zip(delayed.parameters(), before.parameters(), strict=True):
                weight += k * (weight - earlier)
        return delayed

    def _dropout(self) -> draws.Dropout:
        looped, _ = add_remaining_self_loops(self.data["edge_index"], num_nodes=len(self.data["x"]))
        return draws.Dropout(self.job.training.seed, self.batch, looped)

    def _step(self, mask: torch.Tensor) -> float:
        delayed = self._delayed()
        for old, newest in zip(delayed.buffers(), self.module.buffers(), strict=True):
            old.data = newest.data
        with self._dropout():
            loss = self.loss(self.logits(delayed), mask)
        delayed.zero_grad()
        loss.backward()
        for parameter, old in zip(self.module.parameters(), delayed.parameters(), strict=True):
            parameter.grad = old.grad
        if limit := self.job.optimizer.clip_grad_norm:
            torch.nn.utils.clip_grad_norm_(self.module.parameters(), limit)
        for optimizer in self.optimizers:
            optimizer.step()
        self.batch += 1
        return loss.item()

    def gradients(self) -> Weights:
        """The gradient of the training loss at the newest weights."""
        module = copy.deepcopy(self.module)
        with self._dropout():
            self.loss(self.logits(module), self.data["train_mask"]).backward()
        return {
            name: it.grad.numpy() for name, it in module.named_parameters() if it.grad is not None
        }


def _tensor(array: np.ndarray, dtype) -> torch.Tensor:
    tensor = torch.from_numpy(np.ascontiguousarray(array))
    return tensor.to(dtype) if tensor.is_floating_point() else tensor


def _muon_and_adamw(module, spec: stratum.Muon) -> list[torch.optim.Optimizer]:
    own = dict(spec.adamw or {})
    named, hidden, others = tuple(own.pop("params", ["encoder", "head"])), [], []
    for name, weight in module.named_parameters():
        (hidden if weight.dim() == 2 and not name.startswith(named) else others).append(weight)
    given = {name: value for name, value in dataclasses.asdict(spec).items() if value is not None}
    muons = {name: given[name] for name in given.keys() & torch.optim.Muon(hidden).defaults.keys()}
    shared = {name: given[name] for name in given.keys() & {"lr", "weight_decay"}}
    return [torch.optim.Muon(hidden, **muons), torch.optim.AdamW(others, **shared | own)]


def _optimizers(module, spec) -> list[torch.optim.Optimizer]:
    if isinstance(spec, stratum.Muon):
        return _muon_and_adamw(module, spec)
    if isinstance(spec, stratum.SOAP):
        return [Soap(module.parameters(), spec)]
    own = ("lr", "momentum", "dampening", "nesterov", "betas", "eps", "amsgrad")
    options = {name: value for name, value in dataclasses.asdict(spec).items() if name in own}
    groups = []
    for name, parameter in module.named_parameters():
        decay = spec.weight_decay
        if isinstance(decay, dict):
            decay = decay.get(name.split(".")[0], 0.0)
        groups.append({"params": [parameter]} | ({} if decay is None else {"weight_decay": decay}))
    return [getattr(torch.optim, type(spec).__name__)(groups, **options)]


def _scheduler(optimizer, spec) -> lr_scheduler.LRScheduler:
    if spec.schedule is None:
        schedule = lr_scheduler.ConstantLR(optimizer, factor=1.0)
    else:
        _, *arguments = dataclasses.astuple(spec.schedule)
        schedule = getattr(lr_scheduler, type(spec.schedule).__name__)(optimizer, *arguments)
    if not (epochs := spec.warmup_epochs):
        return schedule
    warmup = lr_scheduler.LinearLR(optimizer, start_factor=1 / epochs, total_iters=epochs - 1)
    return lr_scheduler.SequentialLR(optimizer, [warmup, schedule], milestones=[epochs])
