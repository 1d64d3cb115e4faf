"""The `[model]` table: an encoder, `num_layers` graph layers each followed by ReLU, and a head."""

import json
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any

from stratum._command import PathLike
from stratum.dataset import Dataset
from stratum.nn import Module, _stack


@dataclass(frozen=True)
class Model:
    """What all models share. `initial_weights` is a safetensors file holding a `state_dict`."""

    kind: str = field(init=False, repr=False)
    num_layers: int
    hidden_channels: int
    dropout: float = field(default=0.0, kw_only=True)
    initial_weights: PathLike | None = field(default=None, kw_only=True)

    def table(self, dataset: PathLike, job_file: Path) -> dict[str, Any]:
        """The model's table in `job_file`, after writing any file that the table names."""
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


@dataclass(frozen=True, kw_only=True)
class Custom(Model):
    """A stack of your own layer, written with `stratum.nn`.

    Each is made by `layer(hidden_channels)`, and also given its number from 1 if it has a
    parameter `layer`. Its `forward(x)` also gets the encoder's result if it has a parameter `x_0`.
    `bare` leaves out the dropout before and the ReLU after it, for blocks that bring their own.
    """

    kind: str = field(default="custom", init=False, repr=False)
    layer: Callable[..., Module]
    bare: bool = False

    def table(self, dataset: PathLike, job_file: Path) -> dict[str, Any]:
        sizes = Dataset(dataset)
        operations = _stack.record(
            self.layer,
            num_layers=self.num_layers,
            features=sizes.num_features,
            hidden_channels=self.hidden_channels,
            outputs=sizes.num_outputs,
            chance=self.dropout,
            bare=self.bare,
        )
        graph = job_file.with_suffix(".model.json")
        graph.write_text(json.dumps(operations, default=lambda numpy_scalar: numpy_scalar.item()))
        return super().table(dataset, job_file) | {"graph": graph, "layer": None, "bare": None}


def built_in(table: Mapping[str, Any]) -> Model | None:
    """The built-in model that a `[model]` table with every key describes, if it is one."""
    for model in (GCN, SAGE, GCNII):
        if model.kind == table["kind"]:
            return model(**{key.name: table[key.name] for key in fields(model) if key.init})
    return None
