"""The `[model]` table: a built-in model, or a traced torch module.

A built-in model is an encoder, `num_layers` graph layers each followed by ReLU, and a head.
"""

import filecmp
import functools
import json
import os
import tempfile
from collections.abc import Callable, Mapping, Sequence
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
        text = json.dumps(self.operations, default=lambda scalar: scalar.item())
        graph = _beside(job_file, "model", "json", lambda it: it.write_text(text))
        save = functools.partial(safetensors.numpy.save_file, self.weights)
        weights = _beside(job_file, "initial", "safetensors", save)
        return {"kind": "custom", "graph": graph, "initial_weights": weights}


def _beside(job_file: Path, what: str, suffix: str, write: Callable[[Path], object]) -> Path:
    """Writes a file under the first of its names that is free, or that has the same bytes."""
    with tempfile.TemporaryDirectory(prefix=".stratum-", dir=job_file.parent) as folder:
        write(new := Path(folder, what))
        path, number = job_file.with_suffix(f".{what}.{suffix}"), 1
        while os.path.lexists(path):
            if path.is_file() and filecmp.cmp(path, new, shallow=False):
                return path
            number += 1
            path = job_file.with_suffix(f".{what}-{number}.{suffix}")
        return new.rename(path)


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
