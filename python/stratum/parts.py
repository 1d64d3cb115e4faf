"""Predictions and learned embeddings that the machines have written side by side."""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from stratum._command import PathLike
from stratum._paths import is_url
from stratum.errors import BadInputError


@dataclass(frozen=True)
class Parts:
    """What `Run.predict_parts` or `Run.export_parts` wrote. Copy a bucket's here to read them."""

    location: PathLike

    @property
    def tables(self) -> dict[str, list[str]]:
        """The paths of each table's parts, without `.npy` and `.ids.txt`."""
        if is_url(str(self.location)):
            raise BadInputError(f"copy {self.location} to a folder, and open that with `Parts`")
        if not (index := Path(self.location, "parts.json")).is_file():
            raise BadInputError(f"{self.location} has no finished parts: write them again")
        return dict(json.loads(index.read_text())["tables"])

    def read(self, table: str = "predictions") -> Iterator[tuple[list[str], NDArray[np.float32]]]:
        """The ids and the rows of one part after another. The rows are mapped from their file."""
        if table not in (tables := self.tables):
            raise BadInputError(f"{self.location} has no {table!r}: name one of {list(tables)}")
        for stem in tables[table]:
            ids = Path(self.location, f"{stem}.ids.txt").read_bytes().decode().split("\n")[:-1]
            yield ids, np.load(Path(self.location, f"{stem}.npy"), mmap_mode="r")
