"""The job file that Python gives to a command, and the one that it leaves beside the run."""

import contextlib
import hashlib
import tempfile
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path

Save = Callable[[Path], Path]


@contextlib.contextmanager
def drafted(save: Save, run: Path) -> Iterator[tuple[Path, Callable[[], None]]]:
    """A temporary job file, and a function to call now and then while a command runs it.

    The job is left beside `run` only once the command has accepted it, which shows in a new
    `job.json`. So a job that is refused never takes the place of the run's own.
    """
    before, is_left = _version(run / "job.json"), False

    def leave_if_accepted() -> None:
        nonlocal is_left
        if not is_left and _version(run / "job.json") not in (before, None):
            is_left = True
            _leave_beside(save, run)

    with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
        try:
            yield save(Path(folder, "job.toml")), leave_if_accepted
        finally:
            leave_if_accepted()


def _version(path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        found = path.stat()
        return found.st_ino, found.st_mtime_ns
    return None


def _leave_beside(save: Save, run: Path) -> None:
    """Files that the job names, such as a custom model's, stay inside the run."""
    inside, beside = run / "job" / "job.toml", Path(f"{run}.toml")
    try:
        inside.parent.mkdir(0o700, exist_ok=True)
        for earlier in ("job.model.json", "job.initial.safetensors"):
            inside.with_name(earlier).unlink(missing_ok=True)
        text = save(inside).read_text()
        if beside.is_symlink() or (beside.exists() and not _is_untouched(beside)):
            raise FileExistsError("somebody else wrote or changed it")
        beside.write_text(_signed(text))
    except OSError as error:
        warnings.warn(f"{beside} is left as it is ({error}); see {inside}", stacklevel=2)


def _signed(text: str) -> str:
    digest = hashlib.sha256(text.encode()).hexdigest()[:16]
    return f"# Written by stratum.Job, which replaces it unless you edit it ({digest}).\n{text}"


def _is_untouched(path: Path) -> bool:
    text = path.read_text(errors="replace")
    return text == _signed(text.partition("\n")[2])
