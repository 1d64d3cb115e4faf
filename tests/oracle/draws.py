"""Stratum's random draws, made again in numpy, so that torch can be given the same ones."""

import numpy as np
import torch
from torch.nn import functional

import stratum

DROPOUT, BATCHES = 1, 2


def _stream(*keys) -> np.ndarray:
    x = np.zeros(1, np.uint64)
    for key in keys:
        x = x + (np.array(key, np.uint64, ndmin=1) + 1) * 0x9E3779B97F4A7C15
        x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9
        x = (x ^ x >> 27) * 0x94D049BB133111EB
        x ^= x >> 31
    return x


def _bits(streams: np.ndarray, count: int) -> np.ndarray:
    """The first `count` numbers of each stream, a row for each."""
    low, high = (half.astype(np.uint32)[:, None] for half in (streams, streams >> 32))
    x = np.arange(count, dtype=np.uint32) * 0x9E3779B9 + low
    x = (x ^ x >> 16) * 0x21F0AAAD ^ high
    x = (x ^ x >> 15) * 0x735A2D97
    x = (x ^ x >> 15) * 0x846CA68B
    return (x ^ x >> 16).astype(np.int64)


def batch_shares(training: stratum.Training, vertices: int) -> np.ndarray:
    """Which of an epoch's batches takes each vertex."""
    return _bits(_stream(training.seed, BATCHES), vertices)[0] * training.batches_per_epoch >> 32


class Dropout(torch.overrides.TorchFunctionMode):
    """While it is entered, `F.dropout` drops what Stratum does in one batch.

    A tensor with a row for each of `edges` is attention's weights.
    """

    def __init__(self, seed: int, batch: int, edges: torch.Tensor):
        super().__init__()
        self.keys, self.calls, self.edges = (seed, DROPOUT, batch), 0, edges.numpy()

    def __torch_function__(self, function, types, args=(), kwargs=None):
        if function is not functional.dropout or not (kwargs["training"] and kwargs["p"]):
            return function(*args, **kwargs or {})
        (x,), chance, keys = args, kwargs["p"], (*self.keys, self.calls)
        self.calls += 1
        if x.dim() == 3 and x.shape[1] == self.edges.max() + 1:
            self.calls -= 1
            return self.__torch_function__(function, types, (x.transpose(0, 1),), kwargs).transpose(
                0, 1
            )
        if len(x) == self.edges.shape[1]:
            draws = np.float32((_bits(_stream(*keys), self.edges.max() + 1)[0] >> 8) / 2**24)
            streams = _stream(*draws.view(np.uint32)[self.edges])
        else:
            streams = _stream(*keys, np.arange(len(x)))
        kept = _bits(streams, x[0].numel()) >= np.float32(chance) * 2**32
        return x * torch.from_numpy(kept).view(x.shape) / (1 - chance)


def uniform(seed: int, batch: int, key: int, vertices: int, width: int = 1) -> torch.Tensor:
    """What `torch.rand` gives each vertex. `key` counts the call's draws and dropouts."""
    bits = _bits(_stream(seed, DROPOUT, batch, key, np.arange(vertices)), width)
    return torch.tensor(np.float32((bits >> 8) / 2**24))
