"""Modules, which hold parameters under the names that `torch.nn` would give them."""

from collections.abc import Iterator
from typing import Any

from stratum.nn import functional
from stratum.nn._rows import Parameter, Rows, refuse


class Module:
    """A layer or a part of one. Make parameters and submodules in `__init__`, and use them in
    `forward`. A list of them is named like a `ModuleList`."""

    def forward(self, *inputs: Any, **options: Any) -> Rows:
        """Computes the module's result."""
        raise NotImplementedError(f"{type(self).__name__} has no `forward`")

    def __call__(self, *inputs: Any, **options: Any) -> Rows:
        return self.forward(*inputs, **options)

    def named_parameters(self, prefix: str) -> Iterator[tuple[str, Parameter]]:
        """Each parameter, with its key in the `state_dict`."""
        for name, member in vars(self).items():
            yield from _named_parameters(f"{prefix}.{name}", member)


def _named_parameters(name: str, member: object) -> Iterator[tuple[str, Parameter]]:
    if isinstance(member, Parameter):
        yield name, member
    elif isinstance(member, Module):
        yield from member.named_parameters(name)
    elif isinstance(member, list | tuple):
        for index, item in enumerate(member):
            yield from _named_parameters(f"{name}.{index}", item)
    elif hasattr(member, "state_dict"):
        kind = type(member).__name__
        refuse(f"torch's {kind}, at {name}", _WHY_NO_BATCH_NORM if "BatchNorm" in kind else "")


class Linear(Module):
    """`torch.nn.Linear`."""

    def __init__(self, in_features: int, out_features: int, bias: bool = True) -> None:
        bound = in_features**-0.5
        self.weight = Parameter(out_features, in_features, bound=bound)
        self.bias = Parameter(out_features, bound=bound) if bias else None

    def forward(self, x: Rows) -> Rows:
        x = x.project(self.weight, transposed=True)
        return x + self.bias if self.bias else x


class LayerNorm(Module):
    """`torch.nn.LayerNorm`."""

    def __init__(self, channels: int, eps: float = 1e-5) -> None:
        self.weight = Parameter(channels, value=1.0)
        self.bias = Parameter(channels)
        self.eps = eps

    def forward(self, x: Rows) -> Rows:
        return functional.layer_norm(x, self.eps) * self.weight + self.bias


_WHY_NO_BATCH_NORM = (
    "its statistics span all vertices, and taking them on each machine alone would make the result "
    "depend on the plan; use `stratum.nn.LayerNorm`"
)


class BatchNorm(Module):
    """Refused when the job is planned. Use `LayerNorm`."""

    def __init__(self, channels: int) -> None:
        self.channels = channels

    def forward(self, x: Rows) -> Rows:
        refuse("BatchNorm", _WHY_NO_BATCH_NORM)


class ReLU(Module):
    """`torch.nn.ReLU`."""

    def forward(self, x: Rows) -> Rows:
        return functional.relu(x)


class Dropout(Module):
    """`torch.nn.Dropout`."""

    def __init__(self, p: float = 0.5) -> None:
        self.p = p

    def forward(self, x: Rows) -> Rows:
        return functional.dropout(x, self.p)


class Sequential(Module):
    """`torch.nn.Sequential`."""

    def __init__(self, *modules: Module) -> None:
        self.modules = modules

    def forward(self, x: Rows) -> Rows:
        for module in self.modules:
            x = module(x)
        return x

    def named_parameters(self, prefix: str) -> Iterator[tuple[str, Parameter]]:
        return _named_parameters(prefix, self.modules)
