"""PyG's R-GCN, written as one sum of messages.

PyG follows each type of edge in turn, which here would take an exchange for each, and it builds
every type's matrix from the bases first. This computes the same from the same parameters.
"""

import inspect
import types
from typing import Any

import torch
from torch import Tensor

from stratum.tracing.refusal import Unsupported, is_users_module

# With more types than this, a full matrix for each is looked up by the edge too.
FEW_TYPES = 4
# The same for a signature. Runs have recorded theirs, so this never changes.
_FEW_IN_A_SIGNATURE = 16


def rewrite(part: Any, for_signature: bool) -> None:
    """Gives an R-GCN layer the `forward` below, until its attributes are put back."""
    if _is_altered(part):
        return
    if part.aggr not in ("add", "sum", "mean") or part.flow != "source_to_target":
        return
    if type(part).forward.__qualname__ == "RGCNConv.forward":
        is_factored = part.num_bases is not None or part.num_blocks is not None
        if not is_factored and part.num_relations <= (
            _FEW_IN_A_SIGNATURE if for_signature else FEW_TYPES
        ):
            return
    elif type(part).__name__ != "FastRGCNConv":
        return
    part.forward = types.MethodType(forward, part)


def altered_step(part: Any) -> str:
    """A method of a library's layer that the user has replaced or hooked into, if there is one."""
    for step in ("propagate", "message", "aggregate", "edge_update"):
        if any(getattr(part, f"_{step}_forward{when}_hooks", None) for when in ("", "_pre")):
            return step
    bases = (it for it in type(part).__mro__ if not is_users_module(it.__module__))
    steps = {name for base in bases for name, it in vars(base).items() if inspect.isfunction(it)}
    for step in ["forward", *sorted(steps - {*dir(torch.nn.Module)})]:
        home = getattr(getattr(part, step), "__module__", None)
        is_users = is_users_module(str(home)) or home == "functools"
        if is_users and not step.endswith("reset_parameters"):
            return step
    return ""


def _is_altered(part: Any) -> bool:
    return bool(altered_step(part))


def applied(result: Any, rows: Tensor) -> Any:
    """`result`, noted as what a layer's matrices make of `rows`."""
    return result.recorder.primitive("applied_to", result, rows)


def forward(conv: Any, x: Any, edge_index: Any, edge_type: Any = None) -> Tensor:
    x, own = x if isinstance(x, tuple) else (x, x)
    if x is None or edge_type is None:
        raise Unsupported("R-GCN needs rows and `edge_type`. Give it an `Embedding`'s `weight`")
    (source, target), recorder = edge_index, edge_index.recorder
    rows = x[source]
    if conv.aggr == "mean":
        counts = recorder.primitive("type_count", edge_type, target, conv.num_relations)
        rows = rows / counts.unsqueeze(1)
    if conv.num_bases is not None:
        messages = recorder.primitive("outer", conv.comp[edge_type], rows)
    else:
        blocks = conv.weight.view(
            conv.num_relations, conv.num_blocks or 1, -1, conv.weight.size(-1)
        )
        messages = recorder.primitive("block_product", rows, blocks[edge_type])
    out = torch.zeros(x.size(0), messages.size(1)).index_add(0, target, messages)
    if conv.num_bases is not None:
        out = out @ conv.weight.view(-1, conv.out_channels)
    out = applied(out, x) if conv.root is None else out + own @ conv.root
    return out if conv.bias is None else out + conv.bias
