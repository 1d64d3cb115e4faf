"""The user's copy of a bucket keeps no forgery, and none is read from it unwarned."""

import contextlib
import shutil
import socket
import socketserver
import threading
from urllib.parse import urlsplit

import numpy as np

import graphs
from test_planted_data import forge
from test_supply import bucket  # noqa: F401

SHORT = {"epochs": 2}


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


def test_a_part_that_comes_during_anothers_check_does_not_stay_in_the_cache(lab, bucket):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    with held_at(lab, b"GET /graphs/d/labels.bin") as (env, has_come, may_go):
        slow = start_reference(lab, env=env)
        slow.wait_for("its request", has_come.is_set)
        other = start_reference(lab)
        slow.wait_for(
            "the other", lambda: other.poll() is not None or "waiting" in other.log.read_text()
        )
        forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
        may_go.set()
        slow.finish(None)
        other.finish(None)
    shutil.copy(dataset / "labels.bin", bucket / "d")
    later, true = (lab.reference(lab.job(it, training=SHORT)) for it in ("s3://graphs/d", dataset))
    assert later.history() == true.history()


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
