"""Calls a module on real tensors, as the user's own loop would.

The check against torch would repeat any mistake in how the tracer fills `forward`'s arguments if it
used the tracer's code. So this has its own, which hands over whatever the graph has of each name.
"""

import inspect
import itertools
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from stratum.tracing import outside
from stratum.tracing.kinds import LABELS, PAIRS, Kinds, is_made_by_to_hetero
from stratum.tracing.prepared import sparse_matrix


@dataclass(frozen=True)
class Offer:
    """One of the dataset's arrays that `forward` does not name, to see whether it would use it."""

    array: str
    # Without one it follows the other arguments.
    keyword: str


def _spans(arrays: Mapping[str, Tensor]) -> list[slice]:
    ends = [0, *arrays["node_type"].bincount().cumsum(0).tolist()]
    return [slice(*it) for it in itertools.pairwise(ends)]


def by_kind(arrays: Mapping[str, Tensor], kinds: Kinds) -> dict[str, Any]:
    """The `HeteroData` that import would make those arrays of, and its dictionaries."""
    from torch_geometric.data import HeteroData

    data, spans = HeteroData(), dict(zip(kinds.names, _spans(arrays), strict=True))

    def local(ends: Tensor, source: str, target: str) -> Tensor:
        return torch.stack([ends[0] - spans[source].start, ends[1] - spans[target].start])

    for kind, rows in spans.items():
        data[kind].num_nodes = rows.stop - rows.start
        if kind not in kinds.renumbered:
            data[kind].node_id = data[kind].n_id = torch.arange(rows.stop - rows.start)
    for kind, columns in kinds.columns["x"].items():
        data[kind].x = arrays["x"][spans[kind], columns].clone()
    labelled = [kinds.names[it] for it in kinds.labelled]
    for kind, name in itertools.product(labelled, arrays.keys() & LABELS):
        data[kind][name] = arrays[name][spans[kind]]
    for number, relation in enumerate(kinds.relations):
        store, chosen = data[relation], (arrays["edge_type"] == number).nonzero()[:, 0]
        store.edge_index = local(arrays["edge_index"][:, chosen], *relation[::2])
        if relation in kinds.weighted:
            store.edge_weight = arrays["edge_weight"][chosen]
        if (name := "__".join(relation)) in kinds.columns["edge_attr"]:
            store.edge_attr = arrays["edge_attr"][chosen, kinds.columns["edge_attr"][name]]
    held = {"data": data, "x_dict": {}}
    if len(labelled) == 1:
        held |= {name: data[labelled[0]][name] for name in arrays.keys() & LABELS}
    if len(kinds.paired) == 1:
        pairs = {name: arrays[name] for name in arrays.keys() & PAIRS}
        pairs[PAIRS[0]] = local(pairs[PAIRS[0]], *(kinds.names[it] for it in kinds.paired[0]))
        for relation in kinds.with_pairs:
            data[relation].update(pairs)
        held |= pairs
    return held | {f"{name}_dict": data.collect(name) for name in data.keys()}  # noqa: SIM118


def _as_one_graph(arrays: Mapping[str, Tensor], vertices: int, module: Module) -> dict[str, Any]:
    held: dict[str, Any] = dict(arrays)
    names, ends = list(inspect.signature(module.forward).parameters), arrays["edge_index"]
    if names[0] == "data" or "adj_t" in names:
        dtype = next((it.dtype for it in module.parameters() if it.is_floating_point()), None)
        values = held.get("edge_weight", torch.ones(ends.size(1), dtype=dtype))
        held["adj_t"] = sparse_matrix(ends.flip(0), values, vertices)
    if names[0] == "data":
        from torch_geometric.data import Data

        held["data"] = Data(**held)
    return held


def call(
    module: Module,
    arrays: Mapping[str, Tensor],
    vertices: int,
    kinds: Kinds | None,
    offer: Offer | None,
) -> Any:
    """What the module returns for a graph of those arrays."""
    parameters = inspect.signature(module.forward).parameters
    held = by_kind(arrays, kinds) if kinds else _as_one_graph(arrays, vertices, module)
    usual = [f"{it}_dict" if kinds else it for it in ("x", "edge_index")]
    if kinds and is_made_by_to_hetero(module):
        held |= {name[:-5]: it for name, it in held.items() if name.endswith("_dict")}
    listed: list[Any] = []
    named = {}
    for at, (name, it) in enumerate(parameters.items()):
        if it.kind in (it.VAR_POSITIONAL, it.VAR_KEYWORD):
            listed += [] if at else map(held.get, usual)
            continue
        if name in held and not isinstance(it.default, int | float | str):
            named[name] = held[name]
        elif it.default is not it.empty:
            continue
        elif name.endswith("_mask"):
            named[name] = torch.zeros_like(held["train_mask"])
        else:
            is_usual = at < 2 and usual[at] not in parameters and name != "edge_weight"
            named[name] = held.get(usual[at]) if is_usual else None
        if at == len(listed) and it.kind != it.KEYWORD_ONLY:
            listed.append(named.pop(name))
    if offer:
        listed += [] if offer.keyword else [held[offer.array]]
        named |= {offer.keyword: held[offer.array]} if offer.keyword else {}
    with outside.watched():
        return module(*listed, **named)


def joined(output: Any, arrays: Mapping[str, Tensor], kinds: Kinds) -> Tensor:
    """The rows of the kinds that are learned, with zeros for the others' in between."""
    if isinstance(output, Tensor):
        output = {kinds.names[kinds.learned[0]]: output}
    like = output[kinds.names[kinds.learned[0]]]
    if len(like) == len(arrays["node_type"]):
        return torch.as_tensor(like)
    blocks = [like.new_zeros(it.stop - it.start, *like.shape[1:]) for it in _spans(arrays)]
    for kind in kinds.learned:
        blocks[kind] = output[kinds.names[kind]]
    return torch.cat(blocks)
