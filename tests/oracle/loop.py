"""An ordinary PyTorch training loop, written from the design's definitions alone."""

import copy
import dataclasses
import inspect
from collections import deque

import numpy as np
import torch
from torch.nn import functional
from torch.optim import lr_scheduler

import stratum
from graphs import Graph
from oracle import draws

Weights = dict[str, np.ndarray]


class TorchLoop:
    """Trains `module` as `job` says. With staleness k, batch t uses version max(0, t - k)."""

    def __init__(self, module, graph: Graph, job: stratum.Job, dtype=torch.float64):
        self.module = copy.deepcopy(module).to(dtype)
        self.data = {name: _tensor(array, dtype) for name, array in graph.items()}
        self.graph, self.job = graph, job
        self.optimizers = _optimizers(self.module, job.optimizer)
        self.schedulers = [_scheduler(optimizer, job.optimizer) for optimizer in self.optimizers]
        self.versions = deque(maxlen=job.training.staleness + 2)
        self.batch = 0

    def weights(self) -> Weights:
        return {name: value.numpy().copy() for name, value in self.module.state_dict().items()}

    def logits(self, module=None) -> torch.Tensor:
        module = module or self.module
        names = inspect.signature(module.forward).parameters
        return module(**{name: self.data[name] for name in names if name in self.data})

    def loss(self, logits: torch.Tensor, mask: torch.Tensor) -> torch.Tensor:
        y, weights = self.data["y"], self.job.training.class_weights
        weights = weights and torch.tensor(weights, dtype=logits.dtype)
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
        k = self.job.training.staleness
        self.versions.append(copy.deepcopy(self.module))
        before, used = (self.versions[-min(age, len(self.versions))] for age in (k + 2, k + 1))
        delayed = copy.deepcopy(used)
        if self.job.optimizer.predict_weights:
            for weight, earlier in zip(delayed.parameters(), before.parameters(), strict=True):
                weight += k * (weight - earlier)
        return delayed

    def _step(self, mask: torch.Tensor) -> float:
        delayed = self._delayed()
        delayed.dropout = draws.Dropout(self.job.model.dropout, self.job.training.seed, self.batch)
        loss = self.loss(self.logits(delayed), mask)
        gradients = torch.autograd.grad(loss, list(delayed.parameters()))
        for parameter, gradient in zip(self.module.parameters(), gradients, strict=True):
            parameter.grad = gradient
        if limit := self.job.optimizer.clip_grad_norm:
            torch.nn.utils.clip_grad_norm_(self.module.parameters(), limit)
        for optimizer in self.optimizers:
            optimizer.step()
        self.batch += 1
        return loss.item()

    def gradients(self) -> Weights:
        """The gradient of the training loss at the newest weights."""
        names, parameters = zip(*self.module.named_parameters(), strict=True)
        loss = self.loss(self.logits(), self.data["train_mask"])
        gradients = torch.autograd.grad(loss, parameters)
        return {name: gradient.numpy() for name, gradient in zip(names, gradients, strict=True)}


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
    own = ("lr", "momentum", "dampening", "nesterov", "betas", "eps")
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
