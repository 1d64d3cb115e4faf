"""Varies what a dataset withholds or cannot tell, to see that no result depends on it."""

import contextlib
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
import torch

from stratum.tracing.kinds import Kinds
from stratum.tracing.module import taken_by
from stratum.tracing.piece import Arrays
from stratum.tracing.state import kept
from stratum.tracing.twin import Twin

LABELS = "It reads `y`, which is 0 outside `train_mask`. Read only the training labels"
_WEIGHTS = (
    "It computes otherwise if {} has no `edge_weight`, and the dataset does not say whether import "
    "filled in its ones. Import it anew, or compute the weights before import"
)
_PAIRS = (
    "Its scores depend on which relation of `data` has the pairs, and the dataset does not say. "
    "Take `edge_label_index` as an argument"
)
_TOLERANCE = 1e-4


def _others(twin: Twin, reads_labels: bool) -> Iterator[tuple[str, dict[str, Any], Kinds | None]]:
    """What else the user's own loop may give, each with what to say if that matters."""
    inputs, kinds = twin.inputs, twin.kinds
    if reads_labels:
        y = inputs["y"]
        is_known = inputs["train_mask"].view(-1, *[1] * (y.dim() - 1))
        unknown = (1 - y, torch.nan) if y.is_floating_point() else (y.eq(0).long(), -1)
        for other in (0, *unknown):
            yield LABELS, inputs | {"y": y.where(is_known, other)}, kinds
    if kinds and kinds.may_invent_weights:
        weights, types = inputs["edge_weight"], inputs["edge_type"]
        real = [it for at, it in enumerate(kinds.relations) if weights[types == at].ne(1).any()]
        for doubted in [it for it in kinds.relations if it not in real][:1]:
            yield _WEIGHTS.format(doubted), inputs, replace(kinds, weighted=real)
    if kinds and len(kinds.with_pairs) > 1 and "data" in taken_by(twin.module):
        yield from ((_PAIRS, inputs, replace(kinds, with_pairs=[it])) for it in kinds.with_pairs)


def one_that_matters(twin: Twin, weights: Arrays, learned: set[str], reads_labels: bool) -> str:
    """Why the module is refused, if it is. It is also tried with weights of which none is zero."""
    if not (others := list(_others(twin, reads_labels))):
        return ""
    dice, usual = np.random.default_rng(0), (twin.inputs, twin.kinds)
    moved = {it: weights[it] + dice.normal(0, 0.05, weights[it].shape) for it in sorted(learned)}

    def outputs(tried: Arrays, *given: Any) -> Any:
        twin.inputs, twin.kinds = given
        try:
            with kept(twin.module):
                return twin.outputs(tried)
        finally:
            twin.inputs, twin.kinds = usual

    for tried in (weights, weights | moved):
        wanted = outputs(tried, *usual)
        for why, *given in others:
            # What the module fails with is not what its user gives it.
            with contextlib.suppress(Exception):
                both = np.stack([outputs(tried, *given), wanted])[:, np.isfinite(wanted)]
                if np.ptp(both, axis=0).max() > _TOLERANCE * np.abs(both[1]).max():
                    return why
    return ""
