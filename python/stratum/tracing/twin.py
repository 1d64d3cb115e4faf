"""The user's own module, loss and optimizer in torch, on a piece of their graph."""

import contextlib
import functools
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from torch.nn import Module, functional
from torch.utils._python_dispatch import _disable_current_modes

from stratum.tracing import draws, loop, piece
from stratum.tracing.inputs import GraphShape
from stratum.tracing.kinds import LABELS
from stratum.tracing.module import state_of
from stratum.tracing.piece import Arrays

# By about this share, a shaking changes every input.
SHAKING = 1e-6

OUTPUTS, PREDICTIONS = "the outputs in training", "the outputs in evaluation"
GRADIENT = "the gradient of "


class Twin:
    """The user's module in torch, on a piece. It draws and scores as the `program` does."""

    def __init__(
        self,
        module: Module,
        arrays: Arrays,
        graph: GraphShape,
        program: Mapping[str, Any],
        is_flat: bool = False,
    ) -> None:
        self.module, self.state, self.graph = module, state_of(module), graph
        dtype = next((it.dtype for it in self.state.values()), torch.float32)
        made = {name: torch.tensor(it) for name, it in arrays.items() if name != "num_nodes"}
        self.inputs = {k: it.to(dtype) if it.is_floating_point() else it for k, it in made.items()}
        self.y, self.mask = self.inputs["y"], self.inputs["train_mask"]
        self.y = self.y.flatten() if is_flat else self.y
        if graph.task == "links":
            self.negative_shares = self.inputs.pop("negative_shares")
            self.inputs = {name: it for name, it in self.inputs.items() if name not in LABELS}
        self.last_step_of_scores = program.get("scorer", [{}])[-1].get("op")
        self.draws = program, piece.places(arrays, bool(graph.kinds))
        self.keeps_ties = False
        # Whether its embeddings are scored by their dot products, so that a loss of pairs applies.
        self.takes_products = False
        self.kinds = graph.kinds
        self.offer: loop.Offer | None = None
        self.each_pass: Callable[[], contextlib.AbstractContextManager[Any]]
        self.each_pass = contextlib.nullcontext
        # How many times the last call that trained drew at random.
        self.drawn = 0

    def weights(self) -> Arrays:
        return {name: _array(it).astype("f4") for name, it in self.state.items()}

    def load(self, weights: Arrays, shake: Callable[[Any], Any] = lambda it: it) -> None:
        for name, tensor in self.state.items():
            tensor.grad, tensor.data = None, shake(torch.tensor(weights[name], dtype=tensor.dtype))

    def call(self, training: bool, shake: Callable[[Any], Any] = lambda it: it) -> Any:
        inputs = {name: shake(it.clone()) for name, it in self.inputs.items()}
        if "edge_weight" in inputs:
            inputs["edge_weight"] = _alike(shake, self.inputs["edge_weight"])
        self.module.train(training)
        with torch.set_grad_enabled(training):
            output = loop.call(self.module, inputs, len(self.y), self.kinds, self.offer)
            if self.kinds and (self.takes_products or not self.last_step_of_scores):
                output = loop.joined(output, inputs, self.kinds)
            if self.takes_products:
                heads, tails = output.reshape(len(output), -1)[inputs["edge_label_index"]]
                return (heads * tails).sum(1)
            return output

    def _compared(self, outputs: torch.Tensor) -> np.ndarray[Any, Any]:
        return _array(piece.shown(outputs.flatten()) if self.last_step_of_scores else outputs)

    def _shaker(self, seed: int) -> Callable[[torch.Tensor], torch.Tensor]:
        return functools.partial(_alike, _shaker(seed)) if self.keeps_ties else _shaker(seed)

    def predict(self, weights: Arrays, seed: int) -> Arrays:
        self.load(weights, self._shaker(seed))
        with self.each_pass():
            return {PREDICTIONS: self._compared(self.call(False, self._shaker(seed and -seed)))}

    def outputs(self, weights: Arrays) -> np.ndarray[Any, Any]:
        """Those in training and those in evaluation, in one row."""
        self.load(weights)
        with self.each_pass(), draws.Rehearsed(*self.draws):
            trained = self._compared(self.call(True))
        return np.concatenate([trained.ravel(), self.predict(weights, 0)[PREDICTIONS].ravel()])

    def train(self, weights: Arrays, loss: Any, learned: set[str], seed: int) -> Arrays:
        """In the order in which they are made. A `seed` other than 0 shakes all inputs."""
        self.load(weights, self._shaker(seed))
        with self.each_pass(), draws.Rehearsed(*self.draws) as dice, torch.enable_grad():
            outputs = self.call(True, self._shaker(seed and -seed))
            results, self.drawn = {OUTPUTS: self._compared(outputs)}, dice.draws
            # `checkpoint` updates statistics again on the way back, and is ignored.
            results |= {f"`{k}`": _array(it) for k, it in self.state.items() if k not in learned}
            if self.last_step_of_scores:
                value = self.loss_of_pairs(outputs.flatten(), loss)
            elif self.graph.task == "links":
                value = self.usual_loss(outputs[self.mask], self.y[self.mask])
            else:
                value = (loss or self.usual_loss)(outputs[self.mask], self.y[self.mask]).mean()
            value.backward()
        gradients = {
            f"{GRADIENT}`{name}`": np.zeros(it.shape) if it.grad is None else _array(it.grad)
            for name, it in reversed(self.state.items())
            if name in learned
        }
        self.reached = {name for name in learned if self.state[name].grad is not None}
        return results | {"the loss": _array(value)} | self.predict(weights, seed) | gradients

    def loss_of_pairs(self, scores: torch.Tensor, loss: Any) -> torch.Tensor:
        if loss:
            true, false = scores[: piece.PAIRS], scores[piece.PAIRS :]
            total: torch.Tensor = loss(true, torch.ones_like(true)).mean()
            for share in self.negative_shares.unique():
                some = false[self.negative_shares == share]
                total = total + loss(some, torch.zeros_like(some)).mean() * share * len(some)
            return total / 2
        logits = scores.logit() if self.last_step_of_scores == {"map": "sigmoid"} else scores
        true, false = -logits[: piece.PAIRS], logits[piece.PAIRS :]
        return functional.softplus(true).mean() + functional.softplus(false) @ self.negative_shares

    def usual_loss(self, outputs: torch.Tensor, y: torch.Tensor) -> torch.Tensor:
        if self.graph.task == "classes":
            return functional.cross_entropy(outputs.reshape(len(y), -1), y)
        is_binary = self.graph.task == "multi_label"
        loss = functional.binary_cross_entropy_with_logits if is_binary else functional.mse_loss
        return loss(outputs, y.to(outputs.dtype))

    def step(self, learning: Any, weights: Arrays, gradient: Arrays) -> Arrays:
        self.load(weights)
        for name in self.reached:
            self.state[name].grad = torch.tensor(gradient[name], dtype=self.state[name].dtype)
        if learning.clip_grad_norm:
            torch.nn.utils.clip_grad_norm_(self.state.values(), learning.clip_grad_norm)
        learning.optimizer.step()
        if learning.scheduler is not None:
            learning.scheduler.step()
        return {name: _array(it) for name, it in self.state.items()}


def _array(tensor: torch.Tensor) -> np.ndarray[Any, Any]:
    return np.array(tensor.detach().to_dense().double().numpy())


def _shaker(seed: int) -> Callable[[torch.Tensor], torch.Tensor]:
    generator = torch.Generator().manual_seed(seed)

    def shake(x: torch.Tensor) -> torch.Tensor:
        if not seed or not x.is_floating_point():
            return x
        # Or it would be taken for one of the module's own draws.
        with _disable_current_modes():
            return x * (1 + SHAKING * torch.randn(x.shape, generator=generator, dtype=x.dtype))

    return shake


def _alike(shake: Callable[[Any], Any], x: torch.Tensor) -> Any:
    """Equal numbers stay equal, or the shaking would explain away their ties for a maximum."""
    distinct, each = x.unique(return_inverse=True)
    return shake(distinct)[each]
