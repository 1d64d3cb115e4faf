"""Keeps URLs apart from local paths. A user's argument passes here before `pathlib` gets it."""

import os
import re
from pathlib import Path

from stratum._command import PathLike
from stratum.errors import BadInputError

# As the command's own `is_url`. A `Path` has turned `s3://bucket` into `s3:/bucket`.
_SCHEME = re.compile(r"^([A-Za-z0-9]{2,}):/(?!/)")


def is_url(given: PathLike) -> bool:
    """Whether it is a URL, or was one before it became a `Path`."""
    return "://" in _restored(given)


def located(given: PathLike) -> str:
    """A URL, or a path that stays good if the working directory changes."""
    return _restored(given) if is_url(given) else os.fspath(local(given, "path").absolute())


def local(given: PathLike, name: str) -> Path:
    """The path in the argument `name`, which may not be a URL."""
    if is_url(given):
        raise BadInputError(
            f"`{name}` is the URL {_restored(given)}: give a local path, and copy the files to or "
            "from there. Only tables, a job's `dataset` and a `new_graph` may be in a bucket"
        )
    path = Path(given)
    # As in a job file.
    return path.expanduser() if path.parts[:1] == ("~",) else path


def _restored(given: PathLike) -> str:
    return _SCHEME.sub(r"\1://", os.fspath(given))
