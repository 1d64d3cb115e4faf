"""A bucket that is busy, that denies access, or whose keys are in a profile."""

import re
import shutil
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import graphs
from test_supply import bucket  # noqa: F401


@pytest.fixture
def server(lab):
    """Serves the lab's folder as s3://lab, unless its `trouble` gives a request's status."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            file = lab.folder / self.path.removeprefix("/lab/")
            data = file.read_bytes() if file.is_file() else None
            status = self.server.trouble(self) or (404 if data is None else None)
            wanted = [int(it) for it in re.findall(r"\d+", self.headers.get("Range", ""))]
            body = b"" if status else data[wanted[0] : wanted[1] + 1] if wanted else data
            self.send_response_only(status or (206 if wanted else 200))
            if wanted and not status:
                self.send_header("Content-Range", f"bytes {wanted[0]}-{wanted[1]}/{len(data)}")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as running:
        threading.Thread(target=running.serve_forever).start()
        lab.environment |= {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{running.server_port}",
            "AWS_ACCESS_KEY_ID": "researcher",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "XDG_CACHE_HOME": str(lab.fresh("cache")),
        }
        yield running
        running.shutdown()


def test_a_busy_bucket_is_asked_more_than_ten_times(lab, server):
    job, answers = lab.job(f"s3://lab/{lab.dataset(graphs.directed()).name}"), iter([503] * 11)
    server.trouble = lambda _: next(answers, None)
    lab.stratum("plan", job)


def test_an_object_that_is_denied_is_not_called_damaged(lab, server):
    job = lab.job(f"s3://lab/{lab.dataset(graphs.directed()).name}")
    server.trouble = lambda request: 403 if request.path.endswith("features.bin") else None
    said = lab.stratum("plan", job, code=2).stderr
    assert "features.bin is denied" in said and "damaged" not in said


def test_a_large_object_comes_over_several_connections(lab, server):
    (lab.folder / "e.csv").write_text("source,target,note\n" + f"a,b,{'x' * 1000}\n" * 8000)
    together = threading.Barrier(4, timeout=20)

    def trouble(request):
        if re.search(r"-\d{7}", request.headers.get("Range", "")):
            together.wait()

    server.trouble = trouble
    assert "8,000 edges" in lab.stratum("import", "dataset", "--edges=s3://lab/e.csv").stdout


def test_keys_may_be_in_a_profile(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    job, endpoint = lab.job("s3://graphs/d"), lab.environment["AWS_ENDPOINT_URL"]
    (folder := lab.fresh("home") / ".aws").mkdir(parents=True)
    place = f"endpoint_url = {endpoint}\ns3 =\n  max_concurrent_requests = 20\n"
    keys = "aws_access_key_id = researcher\naws_secret_access_key ="
    (folder / "config").write_text(f"[default]\n{place}[profile Lab]\n{place}")
    (folder / "credentials").write_text(f"[default]\n{keys} secret\n[Lab]\n{keys} outdated\n")
    lab.environment = {name: it for name, it in lab.environment.items() if "AWS_" not in name}
    # Were the profile missed, the machine's role would be asked for.
    lab.environment |= {"HOME": str(folder.parent), "AWS_METADATA_ENDPOINT": endpoint}
    lab.stratum("plan", job)
    assert "403" in lab.stratum("plan", job, code=2, env={"AWS_PROFILE": "Lab"}).stderr
    own = {"AWS_ACCESS_KEY_ID": "researcher", "AWS_SECRET_ACCESS_KEY": "secret"}
    lab.stratum("plan", job, env={"AWS_PROFILE": "Lab"} | own)
    assert "no keys" in lab.stratum("plan", job, code=2, env={"AWS_PROFILE": "other"}).stderr


def test_a_machine_with_no_keys_says_so(isolated):
    lab, server = isolated, "http://127.0.0.1:8000"
    serving = lab.spawn(sys.executable, "-u", "-m", "http.server", "--bind=127.0.0.1", 8000)
    serving.wait_for("the server", serving.log.read_text)
    lab.environment = {key: it for key, it in lab.environment.items() if "AWS_" not in key}
    env = {"AWS_ENDPOINT_URL": server, "AWS_METADATA_ENDPOINT": server, "HOME": str(lab.folder)}
    said = lab.stratum("verify", "s3://models/one", "--backup", code=1, env=env).stderr
    assert "a machine that has no keys" in said
