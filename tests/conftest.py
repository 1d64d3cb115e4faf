"""Fixtures for every test. Their tools are in `harness.py`, and the graphs in `graphs.py`."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

pytest.register_assert_rewrite("harness")

from harness import Lab  # noqa: E402

CLONE_NEWNET = 0x4000_0000

BYTES_PER_WORKER = 3 << 30

# Slurm resolves no name on a host that has only 127.0.0.1. All of 10.0.0.x becomes local.
LOOPBACK_UP = "ip link set lo up && ip address add 10.0.0.1/24 dev lo"


def pytest_configure() -> None:
    heed_signals()
    pass_over_vanished_folders()
    if "PYTEST_XDIST_WORKER" in os.environ:
        take_own_ports()
        # Linux shares busy cores out by session. In pytest's, all workers together would get as
        # much as one command that a test runs in the background.
        os.setsid()


def take_own_ports() -> None:
    """Keeps other workers' tests from the ports of an agent that is down. It takes root."""
    if shutil.which("ip") and ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(LOOPBACK_UP, shell=True, check=True)


def heed_signals() -> None:
    """A shell's background job ignores Ctrl-C, and `nohup` a hang-up. What tests start must not."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: None)


def pass_over_vanished_folders() -> None:
    """A run removes folders while tests search it. Until Python 3.12, that can make `glob` fail."""

    def entries(folder: Path):
        try:
            return os.scandir(folder)
        except FileNotFoundError:
            return contextlib.nullcontext(())

    if sys.version_info < (3, 12):
        Path._scandir = entries


def pytest_xdist_auto_num_workers() -> int:
    """A test is a whole cluster, but mostly waits. Some cores stay free for its bursts."""
    by_cores = len(os.sched_getaffinity(0)) * 7 // 8
    return max(2, min(by_cores, psutil.virtual_memory().total // BYTES_PER_WORKER))


@pytest.fixture(scope="session")
def binary() -> Path:
    """The `stratum` under test: STRATUM_BIN, or the one installed beside this Python."""
    found = os.environ.get("STRATUM_BIN") or shutil.which(
        "stratum", path=Path(sys.executable).parent
    )
    assert found, "run `make` first, or set STRATUM_BIN"
    return Path(found).absolute()


@pytest.fixture
def lab(binary, tmp_path):
    """A folder to work in. Whatever was started there is killed when the test ends."""
    lab = Lab(binary, tmp_path)
    yield lab
    lab.close()


@pytest.fixture
def isolated(lab):
    """A lab whose commands all run in a new network namespace."""
    if not shutil.which("ip") or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("a network namespace needs root and iproute2")
    script = f"{LOOPBACK_UP} && echo up && sleep 3600"
    holder = lab.spawn("unshare", "--net", "sh", "-c", script)
    holder.wait_for("its loopback was up", holder.log.read_text)
    lab.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    return lab


@pytest.fixture(scope="session")
def datasets() -> Path:
    """The folder with cora.npz."""
    if "STRATUM_DATASETS" not in os.environ:
        pytest.skip("STRATUM_DATASETS does not name the folder of real graphs")
    return Path(os.environ["STRATUM_DATASETS"]).absolute()
