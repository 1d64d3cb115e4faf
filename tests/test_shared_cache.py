"""The user's copy of a bucket keeps no forgery, and none is read from it unwarned."""

import contextlib
import os
import shutil
import signal
import socket
import socketserver
import threading
import time
import uuid
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest

import graphs
from harness import Run, grid
from test_planted_data import FORGED, forge
from test_supply import bucket  # noqa: F401

SHORT = {"epochs": 2}

KEEPS_NO_MODES = """
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
int mkdir(const char *path, mode_t mode) {
    return mkdirat(AT_FDCWD, path, strstr(path, "/modeless") ? 0755 : mode);
}
int chmod(const char *path, mode_t mode) {
    return fchmodat(AT_FDCWD, path, strstr(path, "/modeless") ? 0755 : mode, 0);
}
"""

# NFS keeps the lock of a folder to the host that takes it.
ON_ANOTHER_HOST = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int flock(int file, int how) {
    struct stat found;
    return !fstat(file, &found) && S_ISDIR(found.st_mode) ? 0 : syscall(SYS_flock, file, how);
}
"""

# As NFS with `nolock`.
WITH_NO_SHARED_LOCK = "int flock(int file, int how) { return 0; }"

WITH_ITS_OWN_KERNEL = """
#include <fcntl.h>
#include <string.h>
int open64(const char *path, int flags, mode_t mode) {
    return openat(AT_FDCWD, strstr(path, "/boot_id") ? "%s" : path, flags, mode);
}
"""


def preloading(lab, code: str) -> dict:
    (source := lab.fresh("shim", ".c")).write_text(code)
    lab.run("cc", "-shared", "-fPIC", "-o", shim := source.with_suffix(".so"), source)
    return {"LD_PRELOAD": str(shim)}


def another_host(lab, code: str = "") -> dict:
    (boot_id := lab.fresh("boot")).write_text(f"{uuid.uuid4()}\n")
    return preloading(lab, ON_ANOTHER_HOST + WITH_ITS_OWN_KERNEL % boot_id + code)


def copies_in(cache) -> set[Path]:
    return {it.parent for it in Path(cache).glob("stratum/*/meta.json")}


@contextlib.contextmanager
def held_at(lab, word: bytes, nth: int = 1):
    """A way to the bucket that holds up the `nth` request with this word until the end."""
    server, seen = urlsplit(lab.environment["AWS_ENDPOINT_URL"]), []
    has_come, may_go = threading.Event(), threading.Event()

    def pour(source, sink):
        with contextlib.suppress(OSError):
            while words := source.recv(1 << 16):
                seen.extend([word] * words.startswith(word))
                if words.startswith(word) and len(seen) == nth:
                    has_come.set()
                    may_go.wait()
                sink.sendall(words)
            sink.shutdown(socket.SHUT_WR)

    def relay(caller, *_):
        with socket.create_connection((server.hostname, server.port)) as link:
            threading.Thread(target=pour, args=(link, caller), daemon=True).start()
            pour(caller, link)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay) as way:
        way.daemon_threads = True
        threading.Thread(target=way.serve_forever, daemon=True).start()
        try:
            yield (
                {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{way.server_address[1]}"},
                has_come,
                may_go,
            )
        finally:
            may_go.set()
            way.shutdown()


def start_reference(lab, **options):
    job = lab.job("s3://graphs/d", training=SHORT)
    return lab.start("reference", job, "--run", lab.fresh("reference"), **options)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=["Ctrl-C", "SIGTERM"])
def test_a_command_that_fills_its_draft_can_be_interrupted(lab, bucket, number):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    with held_at(lab, b"GET /graphs/d/edges") as (env, has_come, may_go):
        command = lab.start("train", lab.job("s3://graphs/d", training=SHORT), env=env)
        command.wait_for("its request", has_come.is_set)
        command.send_signal(number)
        may_go.set()
        assert "interrupted" in command.finish(1)


def test_no_command_waits_for_another_that_is_frozen(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    with held_at(lab, b"GET /graphs/d/edges") as (env, has_come, may_go):
        slow = start_reference(lab, env=env)
        slow.wait_for("its request", has_come.is_set)
        slow.send_signal(signal.SIGSTOP)
        history = lab.train(lab.job("s3://graphs/d", training=SHORT)).history()
        may_go.set()
        slow.send_signal(signal.SIGCONT)
        assert "warning" not in slow.finish()
    assert Run(Path(slow.args[-1])).history() == history
    assert len(copies_in(lab.environment["XDG_CACHE_HOME"])) == 1


def test_what_one_plan_has_fetched_serves_the_next(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    lab.stratum("plan", job := lab.job("s3://graphs/d", training=SHORT))
    with held_at(lab, b"GET /graphs/d/edges") as (env, has_come, may_go):
        may_go.set()
        lab.stratum("plan", job, env=env)
        assert not has_come.is_set()


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_part_that_comes_during_anothers_check_does_not_stay_in_the_cache(lab, bucket, hosts):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    with held_at(lab, b"GET /graphs/d/labels.bin") as (env, has_come, may_go):
        slow = start_reference(lab, env=env)
        slow.wait_for("its request", has_come.is_set)
        if hosts > 1:
            slow.send_signal(signal.SIGSTOP)
        # With a lock in common, the second would wait, and no part could come during its check.
        other = start_reference(lab, env=preloading(lab, WITH_NO_SHARED_LOCK) if hosts > 1 else {})
        slow.wait_for(
            "the other", lambda: other.poll() is not None or "waiting" in other.log.read_text()
        )
        forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
        may_go.set()
        slow.send_signal(signal.SIGCONT)
        slow.finish(None)
        other.finish(None)
    shutil.copy(dataset / "labels.bin", bucket / "d")
    later, true = (lab.reference(lab.job(it, training=SHORT)) for it in ("s3://graphs/d", dataset))
    assert later.history() == true.history()


@pytest.mark.parametrize("locks", [ON_ANOTHER_HOST, WITH_NO_SHARED_LOCK], ids=["of files", "none"])
def test_a_clone_of_the_checking_host_trains_on_no_forgery_unwarned(lab, bucket, locks):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    with held_at(lab, b"GET /graphs/d/labels.bin") as (env, has_come, may_go):
        slow = start_reference(lab, env=env)
        slow.wait_for("its request", has_come.is_set)
        slow.send_signal(signal.SIGSTOP)
        other = start_reference(lab, env=preloading(lab, locks))
        slow.wait_for(
            "the other", lambda: other.poll() is not None or "waiting" in other.log.read_text()
        )
        forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
        may_go.set()
        slow.send_signal(signal.SIGCONT)
        said = {it: it.finish() for it in (slow, other)}
    true = lab.reference(lab.job(dataset, training=SHORT))
    for command, words in said.items():
        assert FORGED in words or Run(Path(command.args[-1])).history() == true.history()


def test_a_host_never_writes_unchecked_parts_to_the_copy_that_another_reads(lab, bucket):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    cache = Path(lab.environment["XDG_CACHE_HOME"])
    with held_at(lab, b"GET /graphs/d/labels.bin") as (env, has_come, may_go):
        slow = start_reference(lab, env=env)
        slow.wait_for("its request", has_come.is_set)
        slow.send_signal(signal.SIGSTOP)
        start_reference(lab, env=another_host(lab)).finish()
        (checked,) = (it.parent for it in cache.glob("stratum/*/digests.bin"))
        forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
        may_go.set()
        slow.send_signal(signal.SIGCONT)
        slow.finish(None)
    assert (checked / "labels.bin").read_bytes() == (dataset / "labels.bin").read_bytes()
    # A third has no need of the bucket's forgery, nor of a copy of its own.
    assert FORGED not in start_reference(lab, env=another_host(lab)).finish()
    assert len(list(cache.glob("stratum/*/meta.json"))) == 1


def test_a_forged_copy_does_not_pass_because_another_has(lab, bucket):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
    with held_at(lab, b"GET /graphs/d/meta.json", 3) as (env, has_come, may_go):
        command = start_reference(lab, env=env)
        command.wait_for("its check", has_come.is_set)
        shutil.copy(dataset / "labels.bin", bucket / "d")
        # A description in other bytes gets a copy of its own.
        (bucket / "d/meta.json").write_text((dataset / "meta.json").read_text() + "\n")
        may_go.set()
        assert "has changed while" in command.finish()


@pytest.mark.parametrize("name", ["train", "predict", "verify"])
def test_a_copy_that_is_not_the_checked_one_is_refused(lab, bucket, name):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    job, out = lab.job("s3://graphs/d", training=SHORT, **grid(2, 1)), lab.fresh("out", ".npy")
    history = [] if name == "train" else lab.train(job).history()
    arguments = {"train": [job], "predict": [job.run, out], "verify": [job.run, "--recompute=2"]}
    with held_at(lab, b"GET /graphs/d/meta.json", 3) as (env, has_come, may_go):
        command = lab.start(name, *arguments[name], env=env)
        command.wait_for("its check", has_come.is_set)
        (bucket / "d/meta.json").write_text((dataset / "meta.json").read_text() + "\n")
        may_go.set()
        assert "has changed while it was being checked; try again" in command.finish(2)
    assert job.run.history() == history and not out.exists()
    lab.stratum(name, *arguments[name])


def test_a_request_that_gets_no_answer_is_made_again(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    with held_at(lab, b"HEAD /graphs/d/edges_out.bin") as (env, has_come, _):
        lab.stratum("plan", lab.job("s3://graphs/d", training=SHORT), env=env)
        assert has_come.is_set()


def test_a_cache_may_lie_where_no_modes_are_kept(lab, bucket):  # noqa: F811
    """As on a Windows share. Others may have written there, so no command trusts the last one's."""
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    env = preloading(lab, KEEPS_NO_MODES) | {"XDG_CACHE_HOME": str(cache := lab.fresh("modeless"))}
    job = lab.job("s3://graphs/d", training=SHORT, **grid(2, 1))
    true = lab.reference(lab.job(dataset, training=SHORT))
    assert lab.train(job, env).history() == true.history()
    (copy,) = (it.parent for it in cache.glob("stratum/*/meta.json"))
    (planted := copy / "planted").touch()
    lab.stratum("plan", job, env=env)
    assert not planted.exists()


def test_two_commands_may_use_a_cache_without_modes_at_once(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    env = preloading(lab, KEEPS_NO_MODES) | {"XDG_CACHE_HOME": str(cache := lab.fresh("modeless"))}
    job = lab.job("s3://graphs/d", training=SHORT)
    with held_at(lab, b"GET /graphs/d/labels.bin") as (way, has_come, may_go):
        slow = start_reference(lab, env=env | way)
        slow.wait_for("its request", has_come.is_set)
        slow.send_signal(signal.SIGSTOP)
        lab.stratum("plan", job, env=env)
        may_go.set()
        slow.send_signal(signal.SIGCONT)
        assert "has changed" not in slow.finish()
    lab.stratum("plan", job, env=env)
    assert len(copies_in(cache)) == 1


@pytest.mark.parametrize("folder", ["cache", "modeless"])
def test_copies_that_are_of_no_more_use_do_not_pile_up(lab, bucket, folder):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    lab.environment["XDG_CACHE_HOME"] = str(cache := lab.fresh(folder))
    job = lab.job("s3://graphs/d", training=SHORT)
    with held_at(lab, b"GET /graphs/d/edges") as (way, has_come, _):
        killed = lab.start("plan", job, env=another_host(lab, KEEPS_NO_MODES) | way)
        killed.wait_for("its request", has_come.is_set)
        killed.kill()
    (unchecked,) = copies_in(cache)
    start_reference(lab, env=another_host(lab, KEEPS_NO_MODES)).finish()
    # The first host may still be at work.
    (checked,) = copies_in(cache) - {unchecked}
    assert unchecked.exists()
    (checked / "mark").touch()
    for copy in (unchecked, checked):
        os.utime(copy, (time.time() - 8 * 24 * 3600,) * 2)
    lab.stratum("plan", job, env=another_host(lab, KEEPS_NO_MODES))
    (left,) = copies_in(cache)
    assert (left / "mark").exists() == (folder == "cache")


def test_a_command_keeps_to_its_copy_when_other_hosts_pass_theirs(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    start_reference(lab, env=another_host(lab)).finish()
    (first,) = copies_in(lab.environment["XDG_CACHE_HOME"])
    os.utime(first / "digests.bin", (time.time() - 60,) * 2)
    with held_at(lab, b"GET /graphs/d/meta.json", 2) as (env, has_come, may_go):
        command = start_reference(lab, env=env)
        command.wait_for("its check", has_come.is_set)
        command.send_signal(signal.SIGSTOP)
        # So many that one is listed before the first.
        for host in range(30):
            shutil.copytree(first, first.with_suffix(f".{host}"), copy_function=shutil.copy)
        may_go.set()
        command.send_signal(signal.SIGCONT)
        assert "has changed" not in command.finish()
