"""Which run a module's weights came from, so that a new run can hold them to that run's names.

Each part of what `to_pyg()` returns keeps that, with a sample of its weights. So it lasts through
copying, pickling and use within another module, and a weight that is drawn anew is free of it.
A weight that has left its part is known by its values, as `stratum/_origins.py` has them.
"""

import json
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from stratum._origins import recall, sampled
from stratum.tracing.module import state_of

_ATTRIBUTE = "_stratum_origin"
_WHOLE = "_stratum_whole_of"
# Fresh numbers correlate with the old ones by so many standard deviations once in three million.
_DEVIATIONS = 5


def mark(module: Module, origin: str) -> None:
    """Notes that the module's weights are of the export that has that `origin`."""
    vars(module)[_WHOLE] = origin
    for part in module.modules():
        if samples := {name: _sample(it).tobytes() for name, it in _own_tensors(part)}:
            vars(part)[_ATTRIBUTE] = origin, samples


def listed(module: Module, takes_relations_by_name: Callable[[], bool]) -> list[dict[str, Any]]:
    """Each origin of the module's weights, with the parameters that still have it.

    Only the module that a run gave may go by names. One that is built again for another dataset may
    hold its parts in that dataset's order, and then look up its own list.
    """
    names, found = {id(it): name for name, it in state_of(module).items()}, defaultdict(set)
    for part in module.modules():
        origin, samples = vars(part).get(_ATTRIBUTE, ("", {}))
        for name, tensor in _own_tensors(part):
            now, then = _sample(tensor), np.frombuffer(samples.get(name, b""), "f4")
            if its := origin if _descends(now, then) else recall(now):
                found[its].add(names[id(tensor)])
    is_whole = {*found} == {vars(module).get(_WHOLE)}
    more = {"takes_relations_by_name": True} if is_whole and takes_relations_by_name() else {}
    return [
        {"origin": json.loads(it), "parameters": sorted(found[it])} | more for it in sorted(found)
    ]


def _own_tensors(part: Module) -> Iterator[tuple[str, torch.Tensor]]:
    tensors = [*part.named_parameters(recurse=False), *part.named_buffers(recurse=False)]
    for name, it in tensors:
        is_plain = not (torch.nn.parameter.is_lazy(it) or it.is_meta) and it.layout == torch.strided
        if is_plain and it.is_floating_point() and it.numel():
            yield name, it


def _sample(tensor: torch.Tensor) -> np.ndarray[Any, Any]:
    places = torch.from_numpy(sampled(tensor.numel()))
    return tensor.detach().flatten()[places].float().cpu().numpy()


def _descends(now: np.ndarray[Any, Any], then: np.ndarray[Any, Any]) -> bool:
    """Whether a weight is as it was, or has only been rounded or trained on since."""
    if now.shape != then.shape or not (now.std() > 0 and then.std() > 0):
        return False
    is_related = np.corrcoef(now, then)[0, 1] > max(_DEVIATIONS / np.sqrt(len(now)), 0.2)
    return bool(is_related or np.allclose(now, then, rtol=0.01, atol=0))
