"""Which run the weights came from that this process has read, wherever they are copied to.

A `state_dict` has no room to say so, and its parts are loaded one by one. So a weight is known by
its values. One that was in a module before any run gave it is the user's own, as a frozen one is.
"""

import hashlib
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

_SAMPLED = 4096
_USERS_OWN = ""

_origins: dict[bytes, str] = {}


def sampled(count: int) -> NDArray[np.int64]:
    """The places that stand for a weight of so many numbers."""
    return np.random.default_rng(0).choice(count, min(count, _SAMPLED), False)


def remember(weights: Mapping[str, NDArray[Any]], origin: str) -> None:
    """Notes that these are of the export that has that `origin`."""
    for weight in weights.values():
        sample = weight.ravel()[sampled(weight.size)]
        # Zeros and ones are in any model.
        if len(np.unique(sample)) > 1 and _origins.get(key := _key(sample)) != _USERS_OWN:
            _origins[key] = origin


def recall(sample: NDArray[Any]) -> str:
    """The origin of the weight that has this `sample`. With none it is the user's from now on."""
    return _origins.setdefault(_key(sample), _USERS_OWN)


def _key(sample: NDArray[Any]) -> bytes:
    return hashlib.sha256(sample.tobytes()).digest()
