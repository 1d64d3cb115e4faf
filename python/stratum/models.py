"""The `[model]` table: a built-in model, or a traced torch module.

A built-in model is an encoder, `num_layers` graph layers each followed by ReLU, and a head.
"""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, Literal

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from stratum._command import PathLike


@dataclass(frozen=True)
class Model:
    """A built-in model. `initial_weights` is a safetensors file holding a `state_dict`.

    `initial_weights_for`, such as `["encoder", "convs"]`, takes only those parts from it.
    `embeddings` gives each vertex a row of its own. Without features, it has a learned one.
    """

    kind: str = field(init=False, repr=False)
    num_layers: int
    hidden_channels: int
    dropout: float = field(default=0.0, kw_only=True)
    embeddings: Literal["learned", "random"] | None = field(default=None, kw_only=True)
    initial_weights: PathLike | None = field(default=None, kw_only=True)
    initial_weights_for: Sequence[str] | None = field(default=None, kw_only=True)

    def table(self, job_file: Path) -> dict[str, Any]:
        """The model's table in `job_file`."""
        table = {key.name: getattr(self, key.name) for key in fields(self)}
        return table | {"initial_weights": self.initial_weights and Path(self.initial_weights)}


@dataclass(frozen=True)
class GCN(Model):
    """Layers of PyG's `GCNConv`."""

    kind: str = field(default="gcn", init=False, repr=False)


@dataclass(frozen=True)
class SAGE(Model):
    """Layers of PyG's `SAGEConv`."""

    kind: str = field(default="sage", init=False, repr=False)


@dataclass(frozen=True, kw_only=True)
class GCNII(Model):
    """Layers of PyG's `GCN2Conv`."""

    kind: str = field(default="gcnii", init=False, repr=False)
    alpha: float = 0.1
    theta: float = 0.5


@dataclass(frozen=True)
class TracedModel:
    """A torch module as it was when it was traced."""

    operations: dict[str, Any]
    weights: dict[str, NDArray[np.float32]]

    def table(self, job_file: Path) -> dict[str, Any]:
        """The model's table in `job_file`, after writing the files that the table names."""
        graph, weights = (job_file.with_suffix(it) for it in (".model.json", ".safetensors"))
        graph.write_text(json.dumps(self.operations, default=lambda scalar: scalar.item()))
        safetensors.numpy.save_file(self.weights, weights)
        return {"kind": "custom", "graph": graph, "initial_weights": weights}


def built_in(table: Mapping[str, Any]) -> Model | None:
    """The built-in model that a `[model]` table with every key describes, if it is one."""
    for model in (GCN, SAGE, GCNII):
        if model.kind == table["kind"]:
            return model(
                **{
                    key.name: table[key.name]
                    for key in fields(model)
                    if key.init and key.name in table
                }
            )
    return None
