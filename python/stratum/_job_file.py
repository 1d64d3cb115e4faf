"""The job file that Python gives to a command, and the one that it leaves beside the run."""

import contextlib
import filecmp
import hashlib
import json
import math
import os
import tempfile
import tomllib
import warnings
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

import tomli_w

Save = Callable[[Path], Path]


@contextlib.contextmanager
def drafted(
    save: Save, run: Path, relative: Collection[str]
) -> Iterator[tuple[Path, Callable[[], None]]]:
    """A temporary job file, and a function to call now and then while a command runs it.

    The job is left beside `run` only once the command has accepted it, which shows in a new
    `job.json`. So a job that is refused never takes the place of the run's own. The paths under
    the `relative` keys are there given from the file.
    """
    before, is_left = _version(run / "job.json"), False

    def leave_if_accepted() -> None:
        nonlocal is_left
        if not is_left and _version(run / "job.json") not in (before, None):
            is_left = not _is_of_another_draft(run, Path(folder))
            if is_left:
                _leave_beside(save, run, relative)

    with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
        try:
            yield save(Path(folder, "job.toml")), leave_if_accepted
        finally:
            leave_if_accepted()


def relative_to(file: Path, text: str, keys: Collection[str]) -> str:
    """A job's `text` for `file`, in which the paths under `keys` go with it if it is copied."""
    tables, folder = tomllib.loads(text), file.absolute().parent
    for table in (tables, tables["model"], tables["training"]):
        for key in table.keys() & keys:
            near = os.path.relpath(table[key], folder)
            # After a link, `..` leads elsewhere.
            if (folder / near).resolve() == Path(table[key]).resolve():
                table[key] = f"./{near}" if near.startswith("~") else near
    return tomli_w.dumps(tables)


def _is_of_another_draft(run: Path, draft: Path) -> bool:
    """Whether what the run has accepted is another job, which was started meanwhile."""

    def differs(key: str, ours: Any, theirs: Any) -> bool:
        if key in ("graph", "initial_weights"):
            return not (theirs and os.path.exists(theirs) and filecmp.cmp(ours, theirs, False))
        if isinstance(ours, int | float) and isinstance(theirs, int | float):
            return not math.isclose(ours, theirs, rel_tol=1e-6)
        return key == "kind" and ours != theirs

    with contextlib.suppress(OSError, ValueError):
        accepted = json.loads((run / "job.json").read_text())
        given = tomllib.loads((draft / "job.toml").read_text())
        return any(
            differs(key, value, accepted[table].get(key))
            for table in ("model", "optimizer")
            for key, value in given[table].items()
        )
    return False


def _version(path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        found = path.stat()
        return found.st_ino, found.st_mtime_ns
    return None


def _leave_beside(save: Save, run: Path, relative: Collection[str]) -> None:
    """Files that the job names, such as a custom model's, stay inside the run."""
    inside, beside = run / "job" / "job.toml", Path(f"{run}.toml")
    try:
        inside.parent.mkdir(0o700, exist_ok=True)
        for earlier in ("job.model.json", "job.initial.safetensors"):
            inside.with_name(earlier).unlink(missing_ok=True)
        text, keys = save(inside).read_text(), {"run", *relative}
        if "graph" in tomllib.loads(text)["model"]:
            keys |= {"graph", "initial_weights"}
        inside.write_text(relative_to(inside, text, keys))
        if beside.is_symlink() or (beside.exists() and not _is_untouched(beside)):
            raise FileExistsError("somebody else wrote or changed it")
        beside.write_text(_signed(relative_to(beside, text, keys)))
    except OSError as error:
        warnings.warn(f"{beside} is left as it is ({error}); see {inside}", stacklevel=2)


def _signed(text: str) -> str:
    digest = hashlib.sha256(text.encode()).hexdigest()[:16]
    return f"# Written by stratum.Job, which replaces it unless you edit it ({digest}).\n{text}"


def _is_untouched(path: Path) -> bool:
    text = path.read_text(errors="replace")
    return text == _signed(text.partition("\n")[2])
