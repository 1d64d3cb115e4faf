"""A `torch.optim` optimizer and scheduler, as the `[optimizer]` table."""

from typing import Any

from torch import optim
from torch.nn import Module
from torch.optim import lr_scheduler
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from stratum.errors import BadInputError, UnsupportedOperationError
from stratum.tracing.refusal import caller, is_users_module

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
    schedule = scheduler and _schedule(scheduler, optimizer)
    return {"kind": kinds.pop(), **shared, "groups": groups, "schedule": schedule}


def _kind(optimizer: optim.Optimizer, group: dict[str, Any]) -> str:
    """Each group of Adam or AdamW says for itself which of the two it is."""
    if type(optimizer) is optim.SGD:
        return "sgd"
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
