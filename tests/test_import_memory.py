"""Without `--memory`, an import follows the memory that is free, which changes no result."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from test_import_tasks import digests, made, reach
from test_supply import bucket  # noqa: F401

RECIPE = ["--vertices=60000", "--features=16"]


@pytest.fixture
def start(lab):
    """Starts a command that sees so many free megabytes."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("a mount namespace needs root")

    def start(free_mb: int, *command):
        real, seen = Path("/proc/meminfo").read_text(), lab.fresh("meminfo")
        seen.write_text(re.sub(r"(MemFree|MemAvailable):.*", rf"\1: {1000 * free_mb} kB", real))
        mount = 'mount --bind "$0" /proc/meminfo && exec "$@"'
        return lab.spawn("unshare", "--mount", "sh", "-c", mount, seen, lab.binary, *command)

    return start


@pytest.mark.parametrize(
    ("free_mb", "address_space", "threads"),
    [(500, "unlimited", 2), (64_000, "unlimited", 24), (64_000, 4_000_000_000, 16)],
)
def test_threads_follow_the_free_memory(lab, start, free_mb, address_space, threads):
    lab.prefix = [*lab.prefix, "prlimit", f"--as={address_space}:"]
    os.mkfifo(pipe := lab.folder / "edges.csv")
    running = start(free_mb, "import", "data", f"--edges={pipe}", "--threads=24")

    def opened() -> int | None:
        with suppress(OSError):
            return os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)

    with open(running.wait_for("it read the pipe", opened), "w") as edges:
        assert threads < len(os.listdir(f"/proc/{running.pid}/task")) < threads + 6
        edges.write("source,target\na,b\n")
    running.finish()


def test_hosts_with_other_memory_resume_and_share_an_import(lab, start):
    command = ["generate", "data", *RECIPE]
    reach(leader := start(64_000, *command, "--share", "--threads=1"), "drawing")
    leader.kill()
    leader.finish(code=-signal.SIGKILL)
    reach(worker := start(200, *command, "--worker"), "waiting")
    assert "resuming" in start(3000, *command, "--share", "--threads=2").finish()
    assert "communities" in worker.finish()
    assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE, "--memory=60MB")


@pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
def test_little_free_memory_is_not_taken_for_a_cap(lab, start, bucket):  # noqa: F811
    start(40, "generate", "s3://graphs/d", "--vertices=300").finish()
    assert digests(bucket / "d") == made(lab, "generate", "--vertices=300")
