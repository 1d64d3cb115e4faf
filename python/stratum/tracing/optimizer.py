"""A `torch.optim` optimizer and scheduler, as the `[optimizer]` table."""

from typing import Any

from torch import optim
from torch.nn import Module
from torch.optim import lr_scheduler

from stratum.errors import BadInputError, UnsupportedOperationError

_SETTINGS = {
    optim.SGD: ("lr", "weight_decay", "momentum", "dampening", "nesterov"),
    optim.Adam: ("lr", "weight_decay", "betas", "eps"),
    optim.AdamW: ("lr", "weight_decay", "betas", "eps"),
}
_SCHEDULES = {
    lr_scheduler.StepLR: ("step", "step_size", "gamma"),
    lr_scheduler.ExponentialLR: ("exponential", "gamma"),
    lr_scheduler.CosineAnnealingLR: ("cosine", "T_max", "eta_min"),
}


def optimized(optimizer: optim.Optimizer) -> set[int]:
    """The `id` of each tensor that it steps."""
    return {id(tensor) for group in optimizer.param_groups for tensor in group["params"]}


def table(
    optimizer: optim.Optimizer, scheduler: Any, module: Module, has_decoder: bool
) -> dict[str, Any]:
    """Each of its groups has all of its settings.

    A decoder is no part of the module, and gets the defaults, as from `add_param_group`.
    """
    name = type(optimizer).__name__
    if type(optimizer) not in _SETTINGS:
        known = ", ".join(kind.__name__ for kind in _SETTINGS)
        raise UnsupportedOperationError(
            f"`optimizer` is {name}: use torch's {known}, or `stratum.Muon`"
        )
    if any(optimizer.state.values()):
        raise BadInputError(
            f"`optimizer` has taken steps, whose state is not carried over: make a new {name}"
        )
    if optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks:
        raise UnsupportedOperationError("`optimizer` has a hook on its step: remove it")
    names = {id(tensor): name for name, tensor in module.named_parameters()}
    if not optimized(optimizer) <= names.keys():
        raise BadInputError(
            "`optimizer` has parameters that `model` has not: make it from `model.parameters()`"
        )
    groups, kinds, shared = [], set(), {"lr": optimizer.param_groups[0]["lr"]}
    if has_decoder:
        keys = {*_SETTINGS[type(optimizer)], "amsgrad"}
        shared = {key: value for key, value in optimizer.defaults.items() if key in keys}
    for group in optimizer.param_groups:
        if group.get("maximize"):
            raise UnsupportedOperationError("`optimizer` has `maximize=True`: negate the loss")
        if "initial_lr" in group and scheduler is None:
            raise BadInputError("`optimizer` has a scheduler: pass that to `Job` as `scheduler`")
        kinds.add("adamw" if group.get("decoupled_weight_decay") else name.lower())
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
    if len(kinds) > 1:
        raise UnsupportedOperationError("`optimizer` decouples only some groups' decay: use AdamW")
    schedule = scheduler and _schedule(scheduler, optimizer)
    return {"kind": kinds.pop(), **shared, "groups": groups, "schedule": schedule}


def _schedule(scheduler: Any, optimizer: optim.Optimizer) -> dict[str, Any]:
    if type(scheduler) not in _SCHEDULES:
        known = ", ".join(kind.__name__ for kind in _SCHEDULES)
        raise UnsupportedOperationError(
            f"`scheduler` is {type(scheduler).__name__}: use {known}, or for a warm-up, "
            "`stratum.Adam(warmup_epochs=...)` as the optimizer"
        )
    rates = [
        (group["lr"], group["initial_lr"])
        for group in optimizer.param_groups
        if "initial_lr" in group
    ]
    if (
        scheduler.optimizer is not optimizer
        or scheduler.last_epoch
        or any(a != b for a, b in rates)
    ):
        raise BadInputError("`scheduler` must be a new one, and `optimizer`'s only one")
    kind, *settings = _SCHEDULES[type(scheduler)]
    return {"kind": kind} | {name.lower(): getattr(scheduler, name) for name in settings}
