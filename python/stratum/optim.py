"""The `[optimizer]` table, with `torch.optim`'s names, defaults and formulas."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal


@dataclass(frozen=True)
class StepLR:
    """Multiplies the rate by `gamma` every `step_size` epochs."""

    kind: str = field(default="step", init=False, repr=False)
    step_size: int
    gamma: float = 0.1


@dataclass(frozen=True)
class ExponentialLR:
    """Multiplies the rate by `gamma` every epoch."""

    kind: str = field(default="exponential", init=False, repr=False)
    gamma: float


@dataclass(frozen=True)
class CosineAnnealingLR:
    """Lowers the rate along a cosine to `eta_min`, over `t_max` epochs."""

    kind: str = field(default="cosine", init=False, repr=False)
    t_max: int
    eta_min: float = 0.0


@dataclass(frozen=True, kw_only=True)
class Optimizer:
    """What all optimizers share.

    `weight_decay` is one number, or one for each group such as `{"encoder": 5e-4, "convs": 0.01}`.
    `clip_grad_norm` works like torch's `clip_grad_norm_`. The rate rises in a straight line over
    the first `warmup_epochs`, and the `schedule` begins after them. With staleness,
    `predict_weights` trains each batch on a forecast of the weights that it is missing.
    """

    kind: str = field(init=False, repr=False)
    lr: float = 1e-3
    weight_decay: float | Mapping[str, float] | None = None
    clip_grad_norm: float | None = None
    schedule: StepLR | ExponentialLR | CosineAnnealingLR | None = None
    warmup_epochs: int = 0
    predict_weights: bool = False


@dataclass(frozen=True, kw_only=True)
class SGD(Optimizer):
    """`torch.optim.SGD`."""

    kind: str = field(default="sgd", init=False, repr=False)
    momentum: float = 0.0
    dampening: float = 0.0
    nesterov: bool = False


@dataclass(frozen=True, kw_only=True)
class Adam(Optimizer):
    """`torch.optim.Adam`."""

    kind: str = field(default="adam", init=False, repr=False)
    betas: tuple[float, float] = (0.9, 0.999)
    eps: float = 1e-8
    amsgrad: bool = False


@dataclass(frozen=True, kw_only=True)
class AdamW(Adam):
    """`torch.optim.AdamW`."""

    kind: str = field(default="adamw", init=False, repr=False)


@dataclass(frozen=True, kw_only=True)
class Muon(Optimizer):
    """`torch.optim.Muon` for the hidden matrices, and AdamW for all else.

    A matrix is hidden unless it is the first or the last that a row meets. AdamW shares `lr` and
    `weight_decay`, unless `adamw` gives its own, as in `{"lr": 3e-4, "betas": (0.9, 0.95)}`. If
    that names AdamW's `"params"` too, Muon takes every other matrix.
    """

    kind: str = field(default="muon", init=False, repr=False)
    momentum: float = 0.95
    nesterov: bool = True
    ns_coefficients: tuple[float, float, float] = (3.4445, -4.7750, 2.0315)
    eps: float = 1e-7
    ns_steps: int = 5
    adjust_lr_fn: Literal["original", "match_rms_adamw"] | None = None
    adamw: Mapping[str, Any] | None = None


@dataclass(frozen=True, kw_only=True)
class SOAP(Optimizer):
    """Adam in the eigenvectors of each matrix's gradient (Vyas et al., 2024); AdamW for all else.

    The gradient's covariances decay by `shampoo_beta`. After the first ten steps, the eigenvectors
    are refreshed once in `precondition_frequency`. A side that is longer than `max_precond_dim` has
    none. Weight decay is decoupled, as in AdamW, and there is none unless it is given.
    """

    kind: str = field(default="soap", init=False, repr=False)
    betas: tuple[float, float] = (0.9, 0.99)
    eps: float = 1e-8
    shampoo_beta: float = 0.95
    precondition_frequency: int = 1
    max_precond_dim: int = 1024
