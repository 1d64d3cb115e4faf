"""Records a whole model: an encoder, a stack of the user's layers, and a head."""

import inspect
from collections.abc import Callable
from typing import Any

from stratum.errors import BadInputError
from stratum.nn._rows import Rows, refuse
from stratum.nn._trace import Trace
from stratum.nn.functional import dropout, relu
from stratum.nn.modules import Linear, Module


def record(
    make_layer: Callable[..., Module],
    *,
    num_layers: int,
    features: int,
    hidden_channels: int,
    outputs: int,
    chance: float,
    bare: bool,
) -> dict[str, Any]:
    """The JSON form of the engine's `Model`."""
    trace = Trace()
    encoder = _begin(trace, "encoder", Linear(features, hidden_channels))
    x = Rows(trace, trace.add("features", [], features))
    x = x_0 = relu(encoder(dropout(x, chance)))
    for index in range(num_layers):
        name = f"convs.{index}"
        conv = make_layer(hidden_channels, **_wanted(make_layer, layer=index + 1))
        _begin(trace, name, conv)
        try:
            given = x if bare else dropout(x, chance)
            x = conv(given, **_wanted(conv.forward, x_0=x_0))
        except BadInputError as error:
            error.args = (f"{name} ({type(conv).__name__}): {error}",)
            raise
        if not isinstance(x, Rows) or x.width != hidden_channels or x is given:
            raise BadInputError(f"{name} must return new rows of {hidden_channels} columns")
        x = x if bare else relu(x)
    head = _begin(trace, "head", Linear(hidden_channels, outputs))
    head(dropout(x, chance))
    names = ["encoder", *(f"convs.{index}" for index in range(num_layers)), "head"]
    operations = {"parameters": trace.parameters, "nodes": trace.nodes}
    return operations | {"embedding": x.number, "layer_names": names}


def _begin(trace: Trace, name: str, layer: Module) -> Module:
    if not isinstance(layer, Module):
        refuse(type(layer).__name__, "a layer must derive from `stratum.nn.Module`")
    trace.begin_layer({parameter: key for key, parameter in layer.named_parameters(name)})
    return layer


def _wanted(function: Callable[..., Any], **offered: Any) -> dict[str, Any]:
    """Those of the `offered` arguments that `function` has a parameter for."""
    names = inspect.signature(function).parameters
    return {name: value for name, value in offered.items() if name in names}
