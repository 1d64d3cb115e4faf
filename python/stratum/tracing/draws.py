"""torch's random numbers, each written with numbers that are uniform below 1.

The engine draws those from the seed, the batch and the vertex's original id. For the check against
torch, both sides are given the same ones.
"""

import math
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from stratum.tracing.both_ends import greatest_draw

# A call's draws are numbered below this. Multiples of it tell apart the parts of one draw.
KEYS = 1 << 32

# Gives such numbers in the shape of a tensor.
Uniform = Callable[[Tensor], Tensor]

RANDOM = (
    "it draws random numbers that are not each vertex's or edge's own. Use `F.dropout`, or "
    "`torch.rand`, `randn` or `bernoulli` with a row for each"
)


def _normal(uniform: Uniform, like: Tensor, mean: Any = 0, std: Any = 1, **_: Any) -> Tensor:
    """By Box and Muller's transform."""
    radius, angle = uniform(like.unsqueeze(-1).expand(*like.shape, 2)).unbind(-1)
    return (-2 * (-radius).log1p()).sqrt() * (2 * math.pi * angle).cos() * std + mean


def _between(uniform: Uniform, like: Tensor, least: float = 0, most: float = 1, **_: Any) -> Tensor:
    return uniform(like) * (most - least) + least


def _bernoulli(uniform: Uniform, like: Tensor, chance: Any = 0.5, **_: Any) -> Tensor:
    return (uniform(like) < chance).to(like.dtype)


# By operator. One that fills a tensor in place is named as its plain form is.
DRAWS: dict[str, Callable[..., Tensor]] = {
    "rand.default": lambda uniform, size, **_: uniform(torch.empty(size)),
    "randn.default": lambda uniform, size, **_: _normal(uniform, torch.empty(size)),
    "rand_like.default": _between,
    "randn_like.default": _normal,
    "uniform.default": _between,
    "normal.default": _normal,
    "normal.Tensor_float": lambda uniform, mean, std=1, **_: _normal(uniform, mean, mean, std).data,
    "bernoulli.default": lambda uniform, chance, **_: _bernoulli(uniform, chance, chance),
    "bernoulli.float": _bernoulli,
    "bernoulli.Tensor": _bernoulli,
}


def fixed(key: int, width: int, places: NDArray[Any]) -> NDArray[np.float32]:
    """A check's draws of one key. Vertices that have the same of `places` get the same row."""
    return np.random.default_rng(key).random((places.max() + 1, width), np.float32)[places]


def keys_of(program: Mapping[str, Any], kind: str = "uniform") -> dict[int, dict[str, Any]]:
    """The operations that draw, by their keys."""
    nodes = (it for it in program["nodes"] if isinstance(it["op"], dict))
    return {it["op"][kind]: it for it in nodes if kind in it["op"]}


class Rehearsed(TorchDispatchMode):
    """Meanwhile torch drops nothing out, and draws what the `program` does in a check.

    That is the `fixed` rows for vertices, and for edges the greatest number, as no coin is lost.
    """

    def __init__(self, program: Mapping[str, Any], places: NDArray[Any]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.keys, self.of_edges = keys_of(program), {it % KEYS for it in keys_of(program, "draw")}
        self.key, self.greatest = -1, greatest_draw(program.get("edition", 0))
        # How many times torch would have drawn.
        self.draws = 0
        # Some vertices are known by how many they are.
        self.places = {len(places): places}

    def __torch_dispatch__(self, operator: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if self.keys and operator.overloadpacket in _CHOOSING:
            self._note(tree_leaves(args)[-1])
        if torch.Tag.nondeterministic_seeded not in operator.tags:
            return operator(*args, **kwargs or {})
        self.key, self.draws = self.key + 1, self.draws + 1
        is_dropout = operator is torch.ops.aten.bernoulli_.float
        if self.key in self.keys or (self.key in self.of_edges and not is_dropout):
            draw = DRAWS[operator.__name__.replace("_.", ".")]
            drawn = draw(self._uniform, *args, **kwargs or {})
            return args[0].copy_(drawn) if operator._schema.is_mutable else drawn
        # Dropout draws a mask and divides it by the chance of keeping. This makes that 1.
        if is_dropout:
            return args[0].fill_(args[1] if len(args) > 1 else 0.5)
        before, result = torch.get_rng_state(), operator(*args, **kwargs or {})
        self.draws -= torch.equal(before, torch.get_rng_state())
        return result

    def _note(self, mask: Any) -> None:
        is_mask = isinstance(mask, Tensor) and mask.dtype == torch.bool and mask.dim() == 1
        if is_mask and len(mask) in self.places:
            chosen = self.places[len(mask)][mask.numpy()]
            self.places[len(chosen)] = chosen

    def _uniform(self, like: Tensor) -> Tensor:
        if self.key in self.of_edges:
            return torch.full(like.shape, self.greatest)
        axis = next(at for at, size in enumerate(like.shape) if size in self.places)
        count, *row = like.movedim(axis, 0).shape
        drawn = torch.tensor(fixed(self.key, math.prod(row), self.places[count]))
        dtype = like.dtype if like.is_floating_point() else None
        return drawn.view(count, *row).movedim(0, axis).to(dtype).contiguous()


_CHOOSING = (torch.ops.aten.index, torch.ops.aten.sum, torch.ops.aten.nonzero)
