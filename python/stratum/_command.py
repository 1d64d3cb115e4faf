"""Runs the `stratum` binary, and turns its failures into exceptions.

Training never happens inside the Python process, so Python's memory counts against no cap, and
a notebook that dies loses no saved epoch.
"""

import contextlib
import importlib.metadata
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import threading
import time
import warnings
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import TracebackType
from typing import Literal, Self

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
_EXIT_LINE = re.compile(r"^exit code: (\d+)\n", re.MULTILINE)
_NOT_STOPPED = re.compile(r"The machines are not known to have stopped.*")
_STOP_SECONDS = 30
_POLL_SECONDS = 0.01


def binary() -> str:
    """The binary named by `STRATUM_BIN`, or else the one installed with this package."""
    found = (
        os.environ.get("STRATUM_BIN")
        or next(_installed_binaries(), None)
        or shutil.which("stratum", path=sysconfig.get_path("scripts"))
        or shutil.which("stratum")
    )
    if not found:
        raise StratumError("the `stratum` binary is missing: reinstall, or set STRATUM_BIN")
    return found


def _installed_binaries() -> Iterator[str]:
    """Where pip says that it put the binary, which depends on options such as `--user`."""
    site = [str(Path(__file__).parents[1])]
    for package in importlib.metadata.distributions(name="stratum", path=site):
        named = [str(it.locate()) for it in package.files or [] if it.name == "stratum"]
        yield from filter(None, map(shutil.which, map(os.path.realpath, named)))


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


@contextlib.contextmanager
def _interrupt_deferred() -> Iterator[None]:
    """Holds Ctrl-C back until the block ends, so that no process starts without our knowing it."""
    handler = signal.getsignal(signal.SIGINT)
    if threading.current_thread() is not threading.main_thread() or not callable(handler):
        yield
        return
    frames = []
    signal.signal(signal.SIGINT, lambda _, frame: frames.append(frame))
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
        if frames:
            handler(signal.SIGINT, frames[0])


class Command:
    """A running command, which is stopped as by Ctrl-C when its `with` block is left.

    A terminal or a notebook interrupts Python's whole process group, and a second interrupt cuts a
    clean stop short. So the command has its own group, and gets SIGTERM if Python dies.
    """

    def __init__(self, *arguments: PathLike) -> None:
        self._words = [binary(), *arguments]
        # Files, not pipes: a run prints for days, and must never wait for a reader.
        self._stdout = tempfile.TemporaryFile("w+")  # noqa: SIM115
        self._stderr = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115
        self._heard_bytes = {"warnings": 0, "progress": 0}
        self._cleanup = contextlib.ExitStack()
        self._cleanup.enter_context(self._stdout)
        self._cleanup.enter_context(self._stderr)

    def __enter__(self) -> Self:
        parent = {"STRATUM_PARENT": str(os.getpid())}
        try:
            with _interrupt_deferred():
                self._process = subprocess.Popen(
                    self._words,
                    env={"STRATUM_PYTHON": sys.executable, **os.environ, **parent},
                    stdin=subprocess.DEVNULL,
                    stdout=self._stdout,
                    stderr=self._stderr,
                    start_new_session=True,
                )
                self._cleanup.callback(self._stop)
        except BaseException:
            self._cleanup.close()
            raise
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._cleanup.close()

    def _stop(self) -> None:
        if self.ends_within(0):
            return
        self._process.send_signal(signal.SIGINT)
        try:
            if not self.ends_within(_STOP_SECONDS):
                warn("stratum is still stopping, and may be collecting epochs: interrupt to end it")
                self._exit_code(0)
        finally:
            self._process.kill()
            self._process.wait()
        self.pass_on_warnings()
        for message in _NOT_STOPPED.findall(self._said()):
            warn(message)

    def ends_within(self, seconds: float) -> bool:
        """Waits at most this long, and says whether the command has ended."""
        deadline = time.monotonic() + seconds
        while self._exit_code(os.WNOHANG) is None:
            if time.monotonic() >= deadline:
                return False
            time.sleep(_POLL_SECONDS)
        return True

    def _exit_code(self, options: int) -> int | None:
        """`Popen` would give 0 for a child that was reaped, as all are where SIGCHLD is ignored."""
        if self._process.returncode is None:
            try:
                ended, status = os.waitpid(self._process.pid, options)
                self._process.returncode = os.waitstatus_to_exitcode(status) if ended else None
            except ChildProcessError:
                self._process.returncode = int([1, *_EXIT_LINE.findall(self._said())][-1])
        return self._process.returncode

    def _said(self) -> str:
        self._stderr.seek(0)
        return self._stderr.read()

    def new_lines(self, purpose: Literal["warnings", "progress"]) -> str:
        """The whole lines that the command has printed since the last call for that purpose."""
        file, heard = self._stderr.fileno(), self._heard_bytes[purpose]
        said = os.pread(file, os.fstat(file).st_size - heard, heard)
        whole_lines = said[: said.rfind(b"\n") + 1]
        self._heard_bytes[purpose] += len(whole_lines)
        return whole_lines.decode(errors="replace")

    def pass_on_warnings(self) -> None:
        """Issues those that the command has printed since the last call."""
        for message in _WARNING_LINE.findall(self.new_lines("warnings")):
            warn(in_pythons_terms(message))

    def output(self) -> str:
        """Waits for the end, and returns what the command printed or raises its failure."""
        exit_code = self._exit_code(0)
        self.pass_on_warnings()
        if exit_code:
            raise failure(exit_code, _EXIT_LINE.sub("", self._said()))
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
