"""Hidden folders in which arrays and data frames wait for import."""

import contextlib
import fcntl
import os
import shutil
import tempfile
import zlib
from collections.abc import Iterator
from pathlib import Path

_LOCK = ".lock"


@contextlib.contextmanager
def staging_folder(dataset: Path) -> Iterator[Path]:
    """A new folder, which goes afterwards. So do those that killed imports of `dataset` left.

    It lies beside the dataset, since the system's temporary disk is often small.
    """
    parent, prefix = dataset.parent, f".stratum-source-{zlib.crc32(os.fsencode(dataset.name)):x}-"
    parent.mkdir(parents=True, exist_ok=True)
    for lock_path in parent.glob(f"{prefix}*/{_LOCK}"):
        with contextlib.suppress(OSError):
            if lock_path.parent.lstat().st_uid == os.geteuid():
                with lock_path.open("r+") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shutil.rmtree(lock_path.parent)
    with (
        tempfile.TemporaryDirectory(prefix=prefix, dir=parent) as folder,
        Path(folder, ".unlocked").open("w") as lock,
    ):
        # The file gets its name only once it is locked, and so never where there are no locks.
        with contextlib.suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_EX)
            Path(lock.name).rename(Path(folder, _LOCK))
        yield Path(folder)
