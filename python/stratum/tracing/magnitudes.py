"""Finds the tensors that make some columns of a row far larger than others, as units do.

The engine then gives each such column a scale of its own: see `balance.rs`.
"""

from collections.abc import Iterable

import torch

from stratum.tracing.operations import Value

# A column this much smaller than its neighbour would lose 8 of its 24 bits on a shared scale.
MOST_RATIO = 256


def uneven(values: Iterable[Value], state: dict[str, torch.Tensor], learned: set[str]) -> set[str]:
    """The names of those among the tensors that `values` read."""
    uses = {(value.kind, name) for value in values for name in value.parameters}
    return {name for kind, name in uses if _is_uneven(kind, state[name], name in learned)}


def _is_uneven(kind: str, tensor: torch.Tensor, is_drawn: bool) -> bool:
    sizes = tensor.detach().float().abs()
    if kind == "mat_mul":
        matrix = sizes.reshape(-1, sizes.shape[-1] if sizes.dim() else 1)
        return any(_are_far_apart(matrix.amax(dim), is_drawn) for dim in (0, 1))
    if kind == "bias":
        return _are_far_apart(sizes.flatten().clamp(min=1), is_drawn)
    return kind in ("gain", "parameter") and _are_far_apart(sizes.flatten(), is_drawn)


def _are_far_apart(sizes: torch.Tensor, is_drawn: bool) -> bool:
    """Of many drawn numbers a few are tiny by chance, so those have to be far tinier."""
    sizes = sizes[sizes > 0].sort().values
    if not len(sizes):
        return False
    small = min(sizes[len(sizes) // 4], sizes[0] * MOST_RATIO**2) if is_drawn else sizes[0]
    return bool(sizes[-1] > MOST_RATIO * small)
