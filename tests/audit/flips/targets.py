"""Finds a word to flip. A node is read from outside, so its memory is told apart by content.

| target | the words that |
|---|---|
| weights, moments | equal one of the reference's values, wherever and however they are laid out |
| stash | change as training goes, in pages of floats: activations and their gradients |
| sums | change as training goes, in other pages: partial sums and the rows quantised for them |
| graph | never change, in large arrays: edges, degrees and their scales |
| spill | are in the node's spill file |
"""

import os
import random
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from ..observer import spill_files

TARGETS = ("weights", "moments", "stash", "sums", "graph", "spill")
PREFIXES = {"weights": "weights.", "moments": "moment."}
PAGE_BYTES, PAGE_WORDS = 4096, 1024
#: On each side of a flipped word, for the record.
NEIGHBOUR_WORDS = 8


class Missed(Exception):
    """Nothing was flipped, as the node held no such word just then."""


@dataclass
class Word:
    """Four bytes of a file, which may be a process's memory."""

    path: Path
    offset: int
    #: The name, start and end of the mapping or file that holds it.
    region: tuple[str, int, int]

    def flip(self, bit: int) -> dict:
        """Returns all that can be said from outside of what was hit."""
        name, start, end = self.region
        first = max(start, self.offset - 4 * NEIGHBOUR_WORDS)
        size = min(end, self.offset + 4 * NEIGHBOUR_WORDS + 4) - first
        with self.path.open("r+b", buffering=0) as file:
            around = np.frombuffer(os.pread(file.fileno(), size, first), np.uint32).tolist()
            word = around[(self.offset - first) // 4]
            os.pwrite(file.fileno(), (word ^ 1 << bit).to_bytes(4, "little"), self.offset)
        place = f"byte {self.offset - start} of {end - start} in {name} at {start:#x}"
        neighbours = " ".join(f"{other:08x}" for other in around)
        return {"bit": bit, "place": place, "word": f"{word:08x}", "around": neighbours}


class Memory:
    """The writable pages of a frozen process that hold anything, in the order of `starts`."""

    def __init__(self, pid: int):
        self.path, self.regions = Path(f"/proc/{pid}/mem"), []
        starts, pages = [], []
        with self.path.open("rb", buffering=0) as memory:
            for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
                span, access, *rest = line.split()
                if access.startswith("rw") and rest[3:] in ([], ["[heap]"]):
                    start, end = (int(bound, 16) for bound in span.split("-"))
                    self.regions.append(("the heap" if rest[3:] else "a mapping", start, end))
                    words = np.frombuffer(os.pread(memory.fileno(), end - start, start), np.uint32)
                    (used,) = np.nonzero(words.reshape(-1, PAGE_WORDS).any(axis=1))
                    starts.append(start + PAGE_BYTES * used)
                    pages.append(words.reshape(-1, PAGE_WORDS)[used])
        if not pages:
            raise Missed
        self.starts, self.pages = np.concatenate(starts), np.concatenate(pages)

    def pick(self, target: str, before: "Memory", shards: list[Path], chance) -> Word:
        """One word of that kind. `shards` are the reference's, of the epochs that it may be at."""
        return self.choose(self._marks(target, before, shards), chance)

    def choose(self, marks: np.ndarray, chance: random.Random) -> Word:
        """One of the words that are marked."""
        (marked,) = np.nonzero(marks.ravel())
        if not marked.size:
            raise Missed
        page, word = divmod(int(chance.choice(marked)), PAGE_WORDS)
        return self.word_at(int(self.starts[page]) + 4 * word)

    def word_at(self, address: int) -> Word:
        region = next(region for region in self.regions if region[1] <= address < region[2])
        return Word(self.path, address, region)

    def changed_since(self, before: "Memory") -> np.ndarray:
        _, now, then = np.intersect1d(self.starts, before.starts, return_indices=True)
        changed = self.pages != 0
        changed[now] = self.pages[now] != before.pages[then]
        return changed

    def _marks(self, target: str, before: "Memory", shards: list[Path]) -> np.ndarray:
        if target in PREFIXES:
            return self._among(_values(shards, PREFIXES[target]))
        other = ~self._among(_values(shards, *PREFIXES.values())).any(axis=1, keepdims=True)
        changed, filled = self.changed_since(before), self.pages != 0
        busy = changed.mean(axis=1, keepdims=True)
        if target == "graph":
            return filled & other & (busy == 0) & (filled.mean(axis=1, keepdims=True) > 0.9)
        exponents = self.pages >> 23 & 0xFF
        plausible = ((exponents > 70) & (exponents < 140)).sum(axis=1, keepdims=True)
        floats = plausible > 0.95 * filled.sum(axis=1, keepdims=True)
        return changed & other & (busy > 0.2) & (floats if target == "stash" else ~floats)

    def _among(self, values: np.ndarray) -> np.ndarray:
        """Marks the words that are among the sorted `values`, but for chance matches."""
        # A sieve of the low bits spares most words the search, which would keep the node frozen.
        sieve = np.zeros(1 << 24, bool)
        sieve[values & 0xFFFFFF] = True
        found = sieve[self.pages & 0xFFFFFF]
        words = self.pages[found]
        found[found] = values[np.searchsorted(values, words) % values.size] == words
        return found & (found.sum(axis=1, keepdims=True) > 32)


def _values(shards: list[Path], *prefixes: str) -> np.ndarray:
    tensors = (item for shard in shards for item in load_file(shard).items())
    values = np.concatenate([data.ravel() for name, data in tensors if name.startswith(prefixes)])
    return np.sort(values[values != 0].view(np.uint32))


def spilled_word(pid: int, chance: random.Random) -> Word:
    for path in spill_files(pid):
        size = path.stat().st_size
        return Word(path, 4 * chance.randrange(size // 4), ("the spill file", 0, size))
    raise Missed
