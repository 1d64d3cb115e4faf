"""Runs the `stratum` binary, and turns its failures into exceptions.

Training never happens inside the Python process, so Python's memory counts against no cap, and
a notebook that dies loses no saved epoch.
"""

import ctypes
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import warnings
from collections.abc import Mapping
from functools import partial
from types import TracebackType
from typing import Self

from stratum._wording import in_pythons_terms
from stratum.errors import (
    BadInputError,
    CorruptError,
    DivergedError,
    PlanRefusedError,
    StratumError,
    StratumWarning,
)

PathLike = str | os.PathLike[str]

_BY_EXIT_CODE = {2: BadInputError, 3: PlanRefusedError}
_BY_LABEL = {"diverged": DivergedError, "corrupt": CorruptError}
_ERROR_LINE = re.compile(r"^error(?: \((\w+)\))?: ", re.MULTILINE)
_WARNING_LINE = re.compile(r"^warning: (.*)", re.MULTILINE)
_STOP_SECONDS = 30
_PR_SET_PDEATHSIG = 1


def binary() -> str:
    """The binary named by `STRATUM_BIN`, or else the one installed with this package."""
    found = (
        os.environ.get("STRATUM_BIN")
        or shutil.which("stratum", path=sysconfig.get_path("scripts"))
        or shutil.which("stratum")
    )
    if not found:
        raise StratumError("the `stratum` binary is missing: reinstall, or set STRATUM_BIN")
    return found


def failure(exit_code: int, stderr: str) -> StratumError:
    """The exception for a command that ended so, without the progress printed before it."""
    lines = list(_ERROR_LINE.finditer(stderr))
    if not lines:
        return StratumError(f"stratum ended with code {exit_code}\n{stderr[-2000:]}".strip())
    kind = _BY_EXIT_CODE.get(exit_code) or _BY_LABEL.get(lines[-1][1], StratumError)
    return kind(in_pythons_terms(stderr[lines[-1].end() :].strip()))


def warn(message: str) -> None:
    """Issues a `StratumWarning` in the name of the user's own line."""
    frame, level = sys._getframe(), 1
    while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] == __package__:
        frame, level = frame.f_back, level + 1
    warnings.warn(message, StratumWarning, stacklevel=level)


class Command:
    """A running command, which is stopped as by Ctrl-C when its `with` block is left.

    A terminal or a notebook interrupts Python's whole process group, and a second interrupt cuts a
    clean stop short. So the command has its own group, and gets SIGTERM if Python dies.
    """

    def __init__(self, *arguments: PathLike) -> None:
        tie_to_python = partial(ctypes.CDLL(None).prctl, _PR_SET_PDEATHSIG, signal.SIGTERM)
        # Files, not pipes: a run prints for days, and must never wait for a reader.
        self._stdout = tempfile.TemporaryFile("w+")  # noqa: SIM115
        self._stderr = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115
        self._heard_bytes = 0
        self._process = subprocess.Popen(
            [binary(), *arguments],
            env={"STRATUM_PYTHON": sys.executable, **os.environ},
            stdin=subprocess.DEVNULL,
            stdout=self._stdout,
            stderr=self._stderr,
            start_new_session=True,
            preexec_fn=tie_to_python,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._process.send_signal(signal.SIGINT)
        if not self.ends_within(_STOP_SECONDS):
            self._process.kill()
            self._process.wait()
        self._stdout.close()
        self._stderr.close()

    def ends_within(self, seconds: float) -> bool:
        """Waits at most this long, and says whether the command has ended."""
        try:
            self._process.wait(seconds)
        except subprocess.TimeoutExpired:
            return False
        return True

    def pass_on_warnings(self) -> None:
        """Issues those that the command has printed since the last call."""
        file = self._stderr.fileno()
        said = os.pread(file, os.fstat(file).st_size - self._heard_bytes, self._heard_bytes)
        whole_lines = said[: said.rfind(b"\n") + 1]
        self._heard_bytes += len(whole_lines)
        for message in _WARNING_LINE.findall(whole_lines.decode(errors="replace")):
            warn(in_pythons_terms(message))

    def output(self) -> str:
        """Waits for the end, and returns what the command printed or raises its failure."""
        exit_code = self._process.wait()
        self.pass_on_warnings()
        if exit_code:
            self._stderr.seek(0)
            raise failure(exit_code, self._stderr.read())
        self._stdout.seek(0)
        return self._stdout.read()


def flags(options: Mapping[str, object]) -> list[str]:
    """Keyword arguments as the command line's flags. A list repeats its flag."""
    made = []
    for key, values in options.items():
        flag = "--" + key.replace("_", "-")
        for value in values if isinstance(values, list | tuple) else [values]:
            if value is not None and value is not False:
                made.append(flag if value is True else f"{flag}={value}")
    return made


def execute(*arguments: PathLike) -> str:
    """Runs `stratum ARGUMENTS` to its end, and returns what it printed."""
    with Command(*arguments) as command:
        return command.output()
