"""Stratum's random draws, made again in numpy, so that torch can be given the same ones."""

import numpy as np
import torch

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


class Dropout(torch.nn.Module):
    """One batch's dropout, for a module that calls it once in each layer."""

    def __init__(self, chance: float, seed: int, batch: int):
        super().__init__()
        self.chance, self.keys, self.layer = chance, (seed, DROPOUT, batch), 0

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        bits = _bits(_stream(*self.keys, self.layer, np.arange(len(x))), x.shape[1])
        self.layer += 1
        return x * torch.from_numpy(bits >= np.float32(self.chance) * 2**32) / (1 - self.chance)
