"""Write your own graph layer, from row-wise operations and `aggregate`.

A layer's `forward` is run once, on stand-ins for the matrices, to record its operations. The
engine then differentiates, plans and budgets that record exactly as it does a built-in model's.
"""

from stratum.nn._rows import Parameter, Rows
from stratum.nn.functional import (
    cat,
    dropout,
    elu,
    layer_norm,
    leaky_relu,
    relu,
    silu,
)
from stratum.nn.modules import (
    BatchNorm,
    Dropout,
    LayerNorm,
    Linear,
    Module,
    ReLU,
    Sequential,
)
from stratum.nn.neighbours import aggregate, attend, degree

__all__ = [
    "BatchNorm",
    "Dropout",
    "LayerNorm",
    "Linear",
    "Module",
    "Parameter",
    "ReLU",
    "Rows",
    "Sequential",
    "aggregate",
    "attend",
    "cat",
    "degree",
    "dropout",
    "elu",
    "layer_norm",
    "leaky_relu",
    "relu",
    "silu",
]
