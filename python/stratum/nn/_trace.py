"""The record of a model's operations, in the JSON form of the engine's `Model`."""

from dataclasses import dataclass, field
from typing import Any

from stratum.errors import UnsupportedOperationError

Op = str | dict[str, Any]


@dataclass
class Trace:
    """Operations and parameters so far. New ones go to the current layer."""

    nodes: list[dict[str, Any]] = field(default_factory=list)
    parameters: list[dict[str, Any]] = field(default_factory=list)
    layer: int = -1
    # Each parameter that the current layer may use: its name, and its number once it is used.
    _names: dict[object, str] = field(default_factory=dict)
    _numbers: dict[object, int] = field(default_factory=dict)
    _dropouts: int = 0
    # Values that depend on the graph alone, which later layers reuse.
    constants: dict[str, int] = field(default_factory=dict)

    def begin_layer(self, names: dict[object, str]) -> None:
        """Starts the next layer, whose parameters are the keys of `names`."""
        for parameter in names.keys() & self._numbers.keys():
            raise UnsupportedOperationError(
                f"{names[parameter]} is shared with an earlier layer, which may be on another "
                "machine: make each layer's parameters in its own `__init__`"
            )
        self.layer += 1
        self._names, self._dropouts = names, 0

    def add(self, op: Op, inputs: list[int], width: int) -> int:
        """Records an operation, and returns the number of its result."""
        self.nodes.append({"op": op, "inputs": inputs, "width": width, "layer": self.layer})
        return len(self.nodes) - 1

    def use(self, parameter: object, shape: tuple[int, ...], init: dict[str, float]) -> int:
        """The number of one of the current layer's parameters."""
        if parameter not in self._names:
            raise UnsupportedOperationError(
                f"a parameter of shape {list(shape)} has no name in the `state_dict`: make it in "
                "the layer's `__init__`, and keep it in an attribute or a list"
            )
        if parameter not in self._numbers:
            self._numbers[parameter] = len(self.parameters)
            name = self._names[parameter]
            self.parameters.append(dict(name=name, shape=shape, init=init, layer=self.layer))
        return self._numbers[parameter]

    def next_dropout_key(self) -> int:
        """A layer's first dropout has the layer's number, as in the built-in models."""
        self._dropouts += 1
        return (self._dropouts - 1) << 32 | self.layer
