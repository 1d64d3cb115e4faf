"""Predictions and learned embeddings that the machines have written side by side."""

import hashlib
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stratum._command import PathLike
from stratum._paths import is_url
from stratum.errors import BadInputError, CorruptError
from stratum.links import Link, read_links


@dataclass(frozen=True)
class Parts:
    """What one of `Run`'s `_parts` methods wrote. Copy a bucket's here to read them."""

    location: PathLike

    @property
    def tables(self) -> dict[str, list[str]]:
        """The paths of each table's parts, without `.npy`, `.ids.txt` or `.tsv`."""
        return dict(self._index()["tables"])

    def _index(self) -> Any:
        if is_url(str(self.location)):
            raise BadInputError(f"copy {self.location} to a folder, and open that with `Parts`")
        if not (index := Path(self.location, "parts.json")).is_file():
            raise BadInputError(f"{self.location} has no finished parts: write them again")
        return json.loads(index.read_text())

    def read(self, table: str = "predictions") -> Iterator[tuple[list[str], NDArray[np.float32]]]:
        """The ids and the rows of one part after another. The rows are mapped from their file."""
        if Path(self.location, "parts/00000.tsv").exists():
            raise BadInputError(f"{self.location} has lists of partners: read them with `links()`")
        for stem in self._checked(table):
            ids = Path(self.location, f"{stem}.ids.txt").read_bytes().decode().split("\n")[:-1]
            yield ids, np.load(Path(self.location, f"{stem}.npy"), mmap_mode="r")

    def links(self) -> Iterator[Link]:
        """The lists of partners, of which one part at a time is in memory."""
        for stem in self._checked("partners"):
            yield from read_links(Path(self.location, f"{stem}.tsv"))

    def _checked(self, table: str) -> Iterator[str]:
        """Each of a table's parts, once its files have been found unchanged."""
        index = self._index()
        if table not in (tables := index["tables"]):
            raise BadInputError(f"{self.location} has no {table!r}: name one of {list(tables)}")
        for stem in tables[table]:
            names = {f"{stem}.{it}" for it in ("ids.txt", "npy", "tsv")}
            for name in names & index.get("sha256", {}).keys():
                with Path(self.location, name).open("rb") as file:
                    if hashlib.file_digest(file, "sha256").hexdigest() != index["sha256"][name]:
                        raise CorruptError(f"{file.name} has changed: write the parts again")
            yield stem
