"""What `forward` can be given: as stand-ins for a trace, and made up for a first call in torch."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch

from stratum.errors import BadInputError
from stratum.tracing.editions import Edition
from stratum.tracing.kinds import LABELS, Kinds
from stratum.tracing.messages import EdgeSet, Ends, Types
from stratum.tracing.tensors import Tensors, Traced


@dataclass(frozen=True)
class GraphShape:
    """What a trace needs to know of a dataset."""

    vertices: int
    edges: int
    features: int
    outputs: int
    weighted: bool
    typed: bool
    task: str
    has_missing_labels: bool
    # The rows of a table of vertices' embeddings, which `larger` leaves alone.
    table_rows: int
    edge_features: int
    has_unequal_loops: bool
    # See `copying.as_begun`.
    edition: Edition = Edition.NEWEST
    has_node_type: bool = False
    has_pair_types: bool = False
    # If the module takes the graph kind by kind.
    kinds: Kinds | None = None
    # Those of the labels and masks that no vertex has. Only an argument with no default gets them.
    absent: tuple[str, ...] = ()
    # How much further apart than usual the counts are that a trace makes up.
    spacing: int = 0

    @classmethod
    def of(cls, meta: Mapping[str, Any]) -> "GraphShape":
        """From a dataset's `meta.json`."""
        if not meta["train"]:
            raise BadInputError(
                "`dataset` has no labels, so it can only be `predict`'s `new_graph`"
            )
        ((task, outputs),) = [("links", 0)] if "pairs" in meta else meta["labels"].items()
        pairs = meta.get("pairs", {})
        sizes = meta["vertices"], meta["edges"], meta["features"], outputs
        return cls(
            *sizes,
            meta["weighted"],
            meta["edge_types"] > 0,
            task,
            "has_missing_labels" in meta,
            meta["vertices"],
            meta.get("edge_features", 0),
            "has_unequal_loops" in meta,
            Edition(meta.get("edition", Edition.NEWEST)),
            _has_node_type(meta),
            bool(pairs.get("types")),
            Kinds.of(meta) if "kinds" in meta else None,
            _absent(meta),
        )

    def on(self, meta: Mapping[str, Any]) -> "GraphShape":
        """The same task, on the new graph that `meta` describes."""
        return replace(
            self,
            vertices=meta["vertices"],
            edges=meta["edges"],
            weighted=meta["weighted"],
            typed=meta["edge_types"] > 0,
            edge_features=meta.get("edge_features", 0),
            has_node_type=_has_node_type(meta),
            kinds=self.kinds and self.kinds.on(meta),
            absent=_absent(meta),
        )

    def larger(self) -> "GraphShape":
        """With slightly other true counts, and made-up ones in quite other proportions."""
        spacing = 3 * (self.vertices + self.edges)
        return replace(self, vertices=self.vertices + 7, edges=self.edges + 11, spacing=spacing)


def _has_node_type(meta: Mapping[str, Any]) -> bool:
    return "has_kinds" in meta or "kinds" in meta or len(meta.get("pairs", {}).get("kinds", ())) > 1


def _absent(meta: Mapping[str, Any]) -> tuple[str, ...]:
    splits = zip(LABELS, ("train", "train", "val", "test"), strict=True)
    return tuple(name for name, split in splits if "pairs" in meta or not meta[split])


def traced_inputs(t: Tensors, graph: GraphShape) -> dict[str, Traced]:
    inputs = {}
    if graph.features:
        features = t.ops.record("features", None, [], graph.features).columns[None]
        inputs["x"] = Traced((graph.vertices, graph.features), torch.float32, 0, features)
    ends, ones = Ends(np.array([[0], [1]])), t.ops.constant([1])
    inputs["edge_index"] = t.of_edges(((EdgeSet(), ends),), (2, 1), 1, torch.int64)
    if graph.weighted:
        weights = t.messages.gathered(ones, weighted=True)
        inputs["edge_weight"] = t.of_edges(((EdgeSet(), weights),), (1,), 0, torch.float32)
    if graph.edge_features:
        attr = t.messages.gathered(t.messages.of_edge("attr", graph.edge_features)[None])
        inputs["edge_attr"] = t.of_edges(
            ((EdgeSet(), attr),), (1, graph.edge_features), 0, torch.float32
        )
    if graph.typed:
        inputs["edge_type"] = t.of_edges(((EdgeSet(), Types()),), (1,), 0, torch.int64)

    def rows(dtype: torch.dtype, kind: str, argument: Any = None, *row: int) -> Traced:
        columns = t.ops.record(kind, argument, [], *row or [1]).columns.reshape(1, *row)
        return Traced((graph.vertices, *row), dtype, 0, columns)

    if graph.has_node_type:
        inputs["node_type"] = rows(torch.int64, "kind")
    if graph.task == "links":
        both = t.ops.record("pair_ends", None, [], 2).columns[:, None]
        inputs["edge_label_index"] = Traced((2, t.pairs), torch.int64, 1, both)
        if graph.has_pair_types:
            inputs["edge_label_type"] = replace(rows(torch.int64, "pair_type"), shape=(t.pairs,))
        return inputs
    if graph.task == "classes":
        inputs["y"] = rows(torch.int64, "known_label")
    else:
        inputs["y"] = rows(torch.float32, "known_label", None, graph.outputs)
    return inputs | {it: rows(torch.bool, "in_split", 1 << at) for at, it in enumerate(LABELS[1:])}


def made_up_inputs(graph: GraphShape, is_whole: bool) -> dict[str, torch.Tensor]:
    """Two vertices of each kind, or all if it `is_whole`, and a few edges. Features are NaN."""
    sizes = graph.kinds.sizes if graph.kinds else [graph.vertices]
    counts = torch.tensor(sizes if is_whole else [2] * len(sizes))
    firsts, vertices = counts.cumsum(0) - counts, int(counts.sum())
    ends = firsts[graph.kinds.ends()] if graph.kinds else torch.tensor([[0, 1], [1, 0]])
    pairs = firsts[torch.tensor(graph.kinds.paired[:1] or [[0, 0]]).T] if graph.kinds else ends
    edges, is_links = ends.size(1), graph.task == "links"
    y = torch.zeros(vertices, dtype=torch.int64)
    each = {
        "x": (torch.full((vertices, graph.features), torch.nan), graph.features),
        "edge_index": (ends, True),
        "edge_weight": (torch.ones(edges), graph.weighted),
        "edge_type": (torch.arange(edges) * bool(graph.kinds), graph.typed),
        "edge_attr": (torch.full((edges, graph.edge_features), torch.nan), graph.edge_features),
        "node_type": (torch.repeat_interleave(counts), graph.has_node_type),
        "edge_label_index": (pairs, is_links),
        "edge_label_type": (torch.zeros_like(pairs[0]), graph.has_pair_types),
        "y": (y if graph.task == "classes" else torch.zeros(vertices, graph.outputs), not is_links),
        **dict.fromkeys(LABELS[1:], (y == 0, not is_links)),
    }
    return {name: it for name, (it, is_there) in each.items() if is_there}
