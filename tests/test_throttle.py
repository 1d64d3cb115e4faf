"""The throttle sends SIGSTOP many times a second, so it must never reach a stranger."""

import subprocess
import sys
from pathlib import Path

import pytest

OWN_PIDS = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"]
SCRIPT = """
import os, pathlib, subprocess, time
from throttle import throttled

victim = subprocess.Popen(["sleep", "60"])
throttle = throttled([victim.pid])
time.sleep(0.1)
victim.kill()
victim.wait()

pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(victim.pid - 1))
stranger = subprocess.Popen(["sleep", "1"])
assert stranger.pid == victim.pid
with throttle:
    assert not os.WIFSTOPPED(os.waitpid(stranger.pid, os.WUNTRACED)[1])
"""


def test_a_stranger_with_a_dead_process_number_is_left_alone():
    if subprocess.run([*OWN_PIDS, "true"], check=False).returncode:
        pytest.skip("needs a namespace of process numbers")
    subprocess.run([*OWN_PIDS, sys.executable, "-c", SCRIPT], cwd=Path(__file__).parent, check=True)
