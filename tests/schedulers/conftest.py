"""Each test gets a closed network of its own: schedulers want fixed ports, and probe for routes."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def isolated(lab):
    """A lab whose commands all run in a new network namespace."""
    if not shutil.which("ip") or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("a network namespace needs root and iproute2")
    # Slurm resolves no name on a host that has only 127.0.0.1. All of 10.0.0.x becomes local.
    script = "ip link set lo up && ip address add 10.0.0.1/24 dev lo && echo up && sleep 3600"
    holder = lab.spawn("unshare", "--net", "sh", "-c", script)
    holder.wait_for("its loopback was up", holder.log.read_text)
    lab.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    return lab


@pytest.fixture
def short_folder(isolated):
    """For a scheduler's Unix sockets, whose paths may have only 107 bytes."""
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)
        isolated.close()
