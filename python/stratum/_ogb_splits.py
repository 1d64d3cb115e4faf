"""An OGB folder whose split of the vertices is in `split_dict.pt`, as OGB's saver writes it."""

from pathlib import Path

import numpy as np

from stratum import _torch_arrays
from stratum.errors import BadInputError

_FILE = "split_dict.pt"
_PARTS = ("train", "valid", "test")


def in_torch_files(folder: Path, split: str | None) -> list[Path]:
    """The folders of the splits that have that file, which OGB's loader prefers to any lists."""
    splits = (file.parent for file in folder.glob(f"split/*/{_FILE}"))
    return [it for it in splits if split in (None, it.name)]


def with_lists(folder: Path, splits: list[Path], scratch: Path) -> Path:
    """A folder in `scratch` that links to the same graph, and has the `splits` as lists."""
    # Import knows a dataset by its folder's name, and by those of its splits.
    (copy := scratch / folder.resolve().name / "split").mkdir(parents=True)
    copy.with_name("raw").symlink_to(folder.resolve() / "raw")
    has_kinds = (folder / "raw/num-node-dict.csv.gz").exists()
    for split in folder.glob("split/*/"):
        if split not in splits:
            (copy / split.name).symlink_to(split.resolve())
            continue
        for part in _PARTS:
            lists = _torch_arrays.load(split / _FILE, part if has_kinds else None)
            for kind, vertices in lists.items() if has_kinds else [("", lists.get(part))]:
                is_list = vertices is not None and (
                    vertices.dtype.kind in "iu" or not vertices.size
                )
                if vertices is None or not is_list or Path(str(kind)).name != kind or kind == "..":
                    raise BadInputError(f"{split / _FILE} has no list of vertices under {part!r}")
                (place := copy / split.name / kind).mkdir(parents=True, exist_ok=True)
                np.savetxt(place / f"{part}.csv.gz", vertices.ravel(), "%d")
    return copy.parent
