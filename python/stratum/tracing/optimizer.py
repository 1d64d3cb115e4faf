"""A `torch.optim` optimizer and scheduler, as the `[optimizer]` table."""

import contextlib
import functools
import math
import warnings
from typing import Any

import torch
from torch import optim
from torch.nn import Module
from torch.optim import lr_scheduler
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from stratum.errors import BadInputError, UnsupportedOperationError
from stratum.tracing import outside
from stratum.tracing.module import without_randomness
from stratum.tracing.refusal import Unsupported, caller, explained, is_users_module
from stratum.tracing.state import borrowed, kept

_SETTINGS = {
    optim.SGD: ("lr", "weight_decay", "momentum", "dampening", "nesterov"),
    optim.Adam: ("lr", "weight_decay", "betas", "eps"),
    optim.AdamW: ("lr", "weight_decay", "betas", "eps"),
    optim.RAdam: ("lr", "weight_decay", "betas", "eps"),
    optim.RMSprop: ("lr", "weight_decay", "momentum", "alpha", "centered", "eps"),
    optim.Adagrad: ("lr", "weight_decay", "lr_decay", "initial_accumulator_value", "eps"),
}
_SCHEDULES = {
    lr_scheduler.StepLR: ("step", "step_size", "gamma"),
    lr_scheduler.ExponentialLR: ("exponential", "gamma"),
    lr_scheduler.CosineAnnealingLR: ("cosine", "T_max", "eta_min"),
}
# These multiply each group's first rate by something that does not depend on it.
_PROPORTIONAL = (
    *(lr_scheduler.MultiStepLR, lr_scheduler.LambdaLR, lr_scheduler.MultiplicativeLR),
    *(lr_scheduler.LinearLR, lr_scheduler.ConstantLR, lr_scheduler.PolynomialLR),
)
# Any other is listed for the first of these numbers of epochs that is enough, so that a run can
# go on for more epochs than it began with.
_HORIZONS = (2_000, 20_000)


def optimized(optimizer: optim.Optimizer) -> set[int]:
    """The `id` of each tensor that it steps."""
    return {id(tensor) for group in optimizer.param_groups for tensor in group["params"]}


def table(
    optimizer: optim.Optimizer, scheduler: Any, epochs: int, module: Module, has_decoder: bool
) -> dict[str, Any]:
    """Each of its groups has all of its settings.

    A decoder is no part of the module, and gets the defaults, as from `add_param_group`.
    """
    name = type(optimizer).__name__
    if type(optimizer) not in _SETTINGS:
        known = ", ".join(kind.__name__ for kind in _SETTINGS)
        raise UnsupportedOperationError(
            f"`optimizer` is {name}: use torch's {known}, or `stratum.Muon` or `stratum.SOAP`"
        )
    if any(it and it.get("step", 1) for it in optimizer.state.values()):
        raise BadInputError(
            f"`optimizer` has taken steps, whose state is not carried over: make a new {name}"
        )
    _check_is_plain(optimizer, scheduler)
    names = {id(tensor): name for name, tensor in module.named_parameters()}
    if not optimized(optimizer) <= names.keys():
        raise BadInputError(
            "`optimizer` has parameters that `model` has not: make it from `model.parameters()`"
        )
    groups, shared = [], {"lr": optimizer.param_groups[0]["lr"]}
    if has_decoder:
        keys = {*_SETTINGS[type(optimizer)], "amsgrad"}
        shared = {key: value for key, value in optimizer.defaults.items() if key in keys}
    for group in optimizer.param_groups:
        if group.get("maximize"):
            raise UnsupportedOperationError("`optimizer` has `maximize=True`: negate the loss")
        if "initial_lr" in group and scheduler is None:
            raise BadInputError("`optimizer` has a scheduler: pass that to `Job` as `scheduler`")
        members = [names[id(tensor)] for tensor in group["params"] if tensor.numel()]
        if len(set(members)) < len(members):
            raise BadInputError(
                f"`optimizer` lists `{max(members, key=members.count)}` twice, so torch would step "
                "it twice: list it once, as `model.parameters()` does"
            )
        amsgrad = bool(group.get("amsgrad"))
        differs = amsgrad != bool(shared.get("amsgrad"))
        groups.append(
            {"params": members, "amsgrad": amsgrad if differs else None}
            | {key: group[key] for key in _SETTINGS[type(optimizer)]}
        )
    kinds = {_kind(optimizer, it) for it in optimizer.param_groups}
    if len(kinds) > 1:
        decaying = (it for it in optimizer.param_groups if it["weight_decay"])
        kinds = {_kind(optimizer, it) for it in decaying} or {name.lower()}
    if len(kinds) > 1:
        raise UnsupportedOperationError("`optimizer` decouples only some groups' decay: use AdamW")
    schedule, *others = _schedules(scheduler, optimizer, epochs) if scheduler else [None]
    for settings, own in zip(groups[1:], others, strict=False):
        settings["schedule"] = own if own != schedule else None
    return {"kind": kinds.pop(), **shared, "groups": groups, "schedule": schedule}


def with_decoder(table: dict[str, Any], optimizer: Any, scheduler: Any) -> dict[str, Any]:
    """The `table` for a job with DistMult, whose rows follow its own `schedule`.

    Listed rates are absolute, so those must be what a group with the default rate gets.
    """
    if table.get("schedule", {}).get("kind") != "listed":
        return table
    each = [it.get("schedule", table["schedule"]) for it in table["groups"]]
    firsts = [float(it.get("initial_lr", it["lr"])) for it in optimizer.param_groups]
    sets_rates = isinstance(scheduler, lr_scheduler.OneCycleLR | lr_scheduler.CyclicLR)
    default, groups = float(optimizer.defaults["lr"]), list(zip(each, firsts, strict=True))
    alike = [it for it, first in groups if sets_rates or first == default]
    if not alike and (len({*firsts}) > 1 or isinstance(scheduler, _PROPORTIONAL)):
        scaled = ((it, default / first) for it, first in groups if first)
        alike = [it | {"rates": [rate * by for rate in it["rates"]]} for it, by in scaled]

    def is_the_first(other: dict[str, Any]) -> bool:
        return all(map(math.isclose, other["rates"], alike[0]["rates"]))

    if not (alike and all(map(is_the_first, alike))):
        raise UnsupportedOperationError(
            "`scheduler` does not say how DistMult's rows are stepped, which take the default rate "
            "of `optimizer`: leave some groups at that rate, and give those one schedule"
        )
    own = [{} if it == alike[0] else {"schedule": it} for it in each]
    rest = [{k: v for k, v in it.items() if k != "schedule"} for it in table["groups"]]
    return table | {"schedule": alike[0], "groups": [*map(dict.__or__, rest, own)]}


def _kind(optimizer: optim.Optimizer, group: dict[str, Any]) -> str:
    """Each group of Adam or AdamW says for itself which of the two it is."""
    if type(optimizer) not in (optim.Adam, optim.AdamW):
        if group.get("decoupled_weight_decay") and group["weight_decay"]:
            raise UnsupportedOperationError("`optimizer` has `decoupled_weight_decay`: use AdamW")
        return type(optimizer).__name__.lower()
    is_decoupled = group.get("decoupled_weight_decay", type(optimizer) is optim.AdamW)
    return "adamw" if is_decoupled else "adam"


def _check_is_plain(optimizer: optim.Optimizer, scheduler: Any) -> None:
    """Refuses code of the user's that would run in a step."""
    hooks = [optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks]
    for_all = (*_global_optimizer_pre_hooks.values(), *_global_optimizer_post_hooks.values())
    if any(hooks) or any(is_users_module(str(getattr(it, "__module__", None))) for it in for_all):
        raise UnsupportedOperationError(f"`optimizer` has a hook on its step: remove it{caller()}")
    for subject, owner in (("optimizer", optimizer), ("scheduler", scheduler)):
        for name, method in getattr(owner, "__dict__", {}).items():
            usual = getattr(type(owner), name, None)
            # A scheduler wraps `step` only to count its calls.
            inner = getattr(method, "__wrapped__", None)
            is_counted = hasattr(method, "_wrapped_by_lr_sched") and inner is usual
            if (
                callable(usual)
                and not is_counted
                and getattr(method, "__func__", None) is not usual
            ):
                raise UnsupportedOperationError(
                    f"`{subject}` has a `{name}` of your own, and the cluster takes only torch's "
                    f"steps: constrain a weight in `forward`, or use `clip_grad_norm`{caller()}"
                )


def _schedules(scheduler: Any, optimizer: optim.Optimizer, epochs: int) -> list[Any]:
    """One for all groups, or one for each."""
    if isinstance(scheduler, lr_scheduler.ReduceLROnPlateau) or not isinstance(
        scheduler, lr_scheduler.LRScheduler
    ):
        raise UnsupportedOperationError(
            f"`scheduler` is {type(scheduler).__name__}: use one of torch's that depends only on "
            "the epoch. To lower the rate on a plateau, stop with `Training(patience=...)`, and go "
            'on at a lower rate with `train(from_run=..., epoch="best")`'
        )
    is_named = type(scheduler) in _SCHEDULES
    is_used = getattr(scheduler, "last_epoch", 0)
    if scheduler.optimizer is not optimizer or is_used or _has_a_rival(scheduler):
        raise BadInputError(
            "`scheduler` must be a new one, and `optimizer`'s only one: join several in a "
            "`ChainedScheduler` or a `SequentialLR`"
        )
    if is_named:
        kind, *settings = _SCHEDULES[type(scheduler)]
        return [{"kind": kind} | {name.lower(): getattr(scheduler, name) for name in settings}]
    if epochs > _HORIZONS[-1]:
        known = ", ".join(kind.__name__ for kind in _SCHEDULES)
        raise UnsupportedOperationError(f"for over {_HORIZONS[-1]:,} epochs, use {known}")
    with explained("`scheduler`", scheduler.get_lr, {}), without_randomness():
        by_epoch = _stepped(scheduler, optimizer, epochs)
    return [_listed(*zip(*group, strict=True)) for group in zip(*by_epoch, strict=True)]


def _has_a_rival(scheduler: Any) -> bool:
    """Whether something else has set the first rates, before it was made or since."""
    groups = scheduler.optimizer.param_groups
    rates = [float(it["lr"]) for it in groups]
    wanted = [getattr(scheduler, "_last_lr", rates)]
    if type(scheduler) in (*_SCHEDULES, lr_scheduler.MultiplicativeLR):
        wanted.append([it.get("initial_lr", it["lr"]) for it in groups])
    elif type(scheduler) in _PROPORTIONAL and hasattr(scheduler, "_get_closed_form_lr"):
        # A warm-up of no epochs has no closed form.
        with contextlib.suppress(ZeroDivisionError):
            wanted.append(scheduler._get_closed_form_lr())
    is_near = functools.partial(math.isclose, rel_tol=1e-6)
    return not all(all(map(is_near, rates, it)) for it in wanted)


def _stepped(scheduler: Any, optimizer: optim.Optimizer, epochs: int) -> list[Any]:
    """Each epoch's rate and momentum of each group. The scheduler is left as it was."""
    found, groups = [], optimizer.param_groups

    def others() -> list[Any]:
        changing = ("params", "lr", "momentum", "betas")
        return [
            [it.get("betas", ())[1:], *(it[k] for k in it if k not in changing)] for it in groups
        ]

    with kept(scheduler), borrowed(scheduler, torch.clone), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        at_first = others()
        for epoch in range(1, next(it for it in _HORIZONS if it >= epochs) + 1):
            momenta = (it.get("betas", [it.get("momentum", 0)])[0] for it in groups)
            found.append([(float(a["lr"]), float(b)) for a, b in zip(groups, momenta, strict=True)])
            try:
                with outside.watched():
                    scheduler.step()
            except (ValueError, ArithmeticError, LookupError):
                # It may well end with the job, as `OneCycleLR` does.
                if epoch < epochs:
                    raise
                break
            if others() != at_first:
                raise Unsupported("it changes more than the rate and the momentum. Keep the rest")
            are_rates = (isinstance(it["lr"], float) and it["lr"] >= 0 for it in groups)
            if epoch >= epochs and not all(are_rates):
                break
    return found


def _listed(rates: tuple[float, ...], momenta: tuple[float, ...]) -> dict[str, Any]:
    def until_level(each: tuple[float, ...]) -> tuple[float, ...]:
        return each[: 2 + max((at for at, it in enumerate(each) if it != each[-1]), default=-1)]

    momenta = until_level(momenta) if len({*momenta}) > 1 else ()
    return {"kind": "listed", "rates": until_level(rates), "momenta": momenta}
