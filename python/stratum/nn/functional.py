"""Row-wise functions, with the names and formulas of `torch.nn.functional`."""

from collections.abc import Sequence

from stratum.errors import BadInputError
from stratum.nn._rows import Rows


def leaky_relu(x: Rows, negative_slope: float = 0.01) -> Rows:
    """`x` where it is positive, and `negative_slope * x` elsewhere."""
    signs = x.apply("positive", width=(x.width + 31) // 32)
    return x.apply({"gate": negative_slope}, signs)


def relu(x: Rows) -> Rows:
    """`max(x, 0)`"""
    return leaky_relu(x, 0.0)


def elu(x: Rows) -> Rows:
    """`x` where it is positive, and `exp(x) - 1` elsewhere."""
    positive = relu(x)
    return positive + ((x - positive).exp() - 1)


def silu(x: Rows) -> Rows:
    """`x * sigmoid(x)`"""
    return x * x.sigmoid()


def dropout(x: Rows, p: float) -> Rows:
    """Zeroes each entry with chance `p` while training. Every call draws its own mask."""
    if not 0 <= p < 1:
        raise BadInputError(f"dropout's chance is {p}: it must be at least 0 and below 1")
    return x.apply({"dropout": {"chance": p, "key": x.trace.next_dropout_key()}}) if p else x


def layer_norm(x: Rows, eps: float = 1e-5) -> Rows:
    """Gives each row mean 0 and variance 1."""
    centred = x - x.mean(-1)
    return centred * ((centred**2).mean(-1) + eps).rsqrt()


def cat(parts: Sequence[Rows]) -> Rows:
    """The parts' columns, side by side."""
    return parts[0].apply("concat", *parts[1:], width=sum(part.width for part in parts))
