"""Imports from and to a bucket, while requests fail and other commands use the same prefix."""

import contextlib
import hashlib
import http.client
import os
import re
import shutil
import signal
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import PATIENCE_SECONDS
from test_import_tasks import digests, made, reach
from test_import_whole import peak_of
from test_supply import bucket  # noqa: F401
from test_tables_as_saved import EDGES, VERTICES, tables, text_of

pytestmark = pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
SMALL = ["generate", "--vertices=300"]


class Relay(BaseHTTPRequestHandler):
    """Passes a request on, unless the server's `rule` gives a status, one with S3's code of the
    error, or "drop" for no answer."""

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if isinstance(verdict := self.server.rule(self), int):
            return self.send_error(verdict)
        if isinstance(verdict, tuple):
            return self.refuse(*verdict)
        with contextlib.closing(http.client.HTTPConnection(self.server.upstream)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            answer = (response := connection.getresponse()).read()
        if response.status >= 500:
            self.server.failed_upstream.append((self.command, self.path))
        if verdict != "drop":
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() not in ("transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer)

    def refuse(self, status: int, code: str):
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(f"<Error><Code>{code}</Code></Error>".encode())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass


@pytest.fixture
def proxy(lab, bucket):  # noqa: F811
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as running:
        running.socket.listen(128)
        running.upstream = lab.environment["AWS_ENDPOINT_URL"].removeprefix("http://")
        running.rule, running.folder = lambda _: None, bucket
        running.failed_upstream = []
        lab.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{running.server_port}"
        threading.Thread(target=running.serve_forever).start()
        yield running
        running.shutdown()


@contextlib.contextmanager
def held_at(lab, proxy, pattern, *command):
    """Starts a command, whose first request that matches waits until the block ends."""
    first, goes_on = threading.Lock(), threading.Event()

    def rule(request):
        if re.search(pattern, request.requestline) and first.acquire(blocking=False):
            goes_on.wait(PATIENCE_SECONDS)

    proxy.rule = rule
    (running := lab.start(*command)).wait_for(pattern, first.locked)
    try:
        yield running
    finally:
        goes_on.set()


def test_the_users_objects_are_not_overwritten(lab, proxy):
    (prefix := proxy.folder / "d").mkdir()
    (prefix / "labels.bin").write_text("mine")
    assert "labels.bin" in lab.stratum(*SMALL, "s3://graphs/d", code=2).stderr
    (prefix / "labels.bin").rename(prefix / "notes.txt")
    lab.stratum(*SMALL, "s3://graphs/d")
    assert (prefix / "notes.txt").read_text() == "mine"


def test_a_dataset_that_may_not_be_read_is_not_taken_for_absent(lab, proxy):
    (prefix := proxy.folder / "d").mkdir()
    (prefix / "meta.json").write_text("mine")
    proxy.rule = lambda it: 403 if re.match("(HEAD|GET) .*meta.json", it.requestline) else None
    assert "meta.json" in lab.stratum(*SMALL, "s3://graphs/d", code=2).stderr
    assert [it.read_text() for it in prefix.iterdir()] == ["mine"]


def test_no_row_is_taken_from_another_version_than_was_listed(lab, proxy):
    def put(edges):
        (proxy.folder / "e.csv").write_text(text := text_of(edges))
        (about / "etag").write_text(f'"{hashlib.md5(text.encode()).hexdigest()}"')
        os.utime(proxy.folder / "e.csv", (1, 1))

    (about := next(lab.folder.glob("metadata*")) / "graphs/e.csv/meta").mkdir(parents=True)
    turned = EDGES | {"target": EDGES["target"][::-1]}
    proxy.rule = lambda request: put(turned if "Range" in request.headers else EDGES)
    said = lab.stratum("import", "d", "--edges=s3://graphs/e.csv", code=2).stderr
    assert "the source changed" in said


@pytest.mark.parametrize("name", ["e.csv", "e.parquet"])
def test_a_downloaded_piece_that_rots_in_scratch_is_not_imported(lab, proxy, name):
    edges = {"source": ["a" * 1000] * 3000, "target": ["b"] * 3000}
    (proxy.folder / "e.csv").write_text(text_of(edges))
    plainly = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pq.write_table(pa.table(edges), proxy.folder / "e.parquet", **plainly)
    asked, goes_on = threading.Event(), threading.Event()

    def rule(request):
        if re.match(r"bytes=2097\d{3}-", request.headers.get("Range", "")):
            asked.set()
            goes_on.wait(PATIENCE_SECONDS)

    proxy.rule = rule
    running = lab.start("import", "d", f"--edges=s3://graphs/{name}")
    running.wait_for("its second request", asked.is_set)

    def rot():
        for file in Path(f"/proc/{running.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (
                    str(file.readlink()).endswith("(deleted)")
                    and b"aaa" in file.read_bytes()[500:503]
                ):
                    with file.open("r+b") as copy:
                        return os.pwrite(copy.fileno(), b"c", 500)

    running.wait_for("its first piece", rot)
    goes_on.set()
    assert "scratch file" in running.finish(code=None) and not (lab.folder / "d").exists()


def test_of_two_imports_to_one_prefix_one_is_refused(lab, proxy):
    (elsewhere := lab.fresh("host")).mkdir()
    with held_at(lab, proxy, "PUT .*features.bin", *SMALL, "s3://graphs/d") as first:
        second = lab.stratum(*SMALL, "s3://graphs/d", "--seed=1", "--scratch", elsewhere, code=2)
    first.finish()
    assert "another import" in second.stderr and digests(proxy.folder / "d") == made(lab, *SMALL)


def test_an_import_that_reserves_a_prefix_too_late_leaves_nothing_there(lab, proxy):
    (elsewhere := lab.fresh("host")).mkdir()
    with held_at(lab, proxy, "PUT .*import-reservation", *SMALL, "s3://graphs/d") as late:
        lab.stratum(*SMALL, "s3://graphs/d", "--seed=1", "--scratch", elsewhere)
    assert "holds a dataset already" in late.finish(code=2)
    assert not (proxy.folder / "d/.import-reservation").exists()


def test_like_prefixes_share_no_folder_and_others_cannot_read_it(lab, proxy):
    with held_at(lab, proxy, r"PUT .*\.bin", *SMALL, "s3://graphs/ppi/v2") as first:
        assert [it.stat().st_mode & 0o077 for it in lab.folder.glob("*graphs*")] == [0]
        lab.stratum(*SMALL, "s3://graphs/ppi-v2", "--seed=1")
    first.finish()
    assert digests(proxy.folder / "ppi/v2") == made(lab, *SMALL)


def test_one_of_two_leaders_makes_the_dataset(lab, proxy):
    command = [*SMALL, "s3://graphs/d", "--share"]
    (elsewhere := lab.fresh("host")).mkdir()
    with contextlib.ExitStack() as later:
        with held_at(lab, proxy, r"POST .*\?uploads", *command) as first:
            second = held_at(lab, proxy, "POST .*uploadId", *command, "--scratch", elsewhere)
            second = later.enter_context(second)
        first.finish()
    second.finish(code=None)
    assert digests(proxy.folder / "d") == made(lab, *SMALL)


@pytest.mark.parametrize(
    "moment", ["PUT .*features.bin.partNumber", "POST .*features.bin.uploadId"]
)
def test_a_shared_import_resumes_from_its_last_moments_though_uploads_expire(lab, proxy, moment):
    command = [*SMALL, "s3://graphs/d", "--share", "--threads=1"]
    proxy.rule = lambda request: 403 if re.search(moment, request.requestline) else None
    lab.stratum(*command, code=1)
    shutil.rmtree(proxy.folder / ".sgwtmp/multipart")
    proxy.rule = lambda _: None
    assert "checking edges" not in lab.stratum(*command).stderr
    assert digests(proxy.folder / "d") == made(lab, *SMALL)


def test_a_shared_import_uploads_anew_if_its_server_disowns_a_parts_tag(lab, proxy):
    """Under SSE-KMS, a part that two workers have sent has only the later one's tag."""
    refusals = [(400, "InvalidPart")]

    def rule(request):
        if refusals and re.search("POST .*features.bin.uploadId", request.requestline):
            return refusals.pop()

    proxy.rule = rule
    lab.stratum(*SMALL, "s3://graphs/d", "--share", "--threads=1")
    assert not refusals and digests(proxy.folder / "d") == made(lab, *SMALL)


def test_each_kind_of_request_may_lose_its_answer(lab, proxy):
    kinds = [
        "PUT .*/plan/",
        "list-type",
        r"\?uploads",
        "partNumber",
        "POST .*uploadId",
        "PUT .*reserv",
    ]

    def rule(request):
        for kind in kinds:
            if re.search(kind, request.requestline):
                kinds.remove(kind)
                return "drop"

    proxy.rule = rule
    lab.stratum(*SMALL, "s3://graphs/d", "--share", "--threads=1")
    assert not kinds and digests(proxy.folder / "d") == made(lab, *SMALL)


def test_the_work_outlives_an_outage_of_the_source(lab, proxy):
    (proxy.folder / "e.csv").write_text(text_of(EDGES))
    command = ["import", "data", "--edges=s3://graphs/e.csv", "--share"]
    proxy.rule = lambda _: 400 if (lab.folder / ".data.importing/new/meta.json").exists() else None
    lab.stratum(*command, code=1)
    proxy.rule = lambda _: None
    assert "checking edges" not in lab.stratum(*command).stderr


def test_a_log_above_a_prefix_is_found(lab, proxy):
    for name in ("t/_delta_log/0.json", "t/year=1/part.csv"):
        (proxy.folder / name).parent.mkdir(parents=True)
        (proxy.folder / name).write_text(text_of(EDGES))
    for given in ("t", "t/year=1", "t/year=*/*.csv"):
        said = lab.stratum("import", "d", f"--edges=s3://graphs/{given}", code=2).stderr
        assert "Delta Lake" in said


def test_an_upload_keeps_the_cap(lab, proxy):
    recipe = ["--vertices=15000", "--edges=1000", "--features=1000", "--memory=40MB"]
    assert peak_of(lab, "generate", "s3://graphs/d", *recipe)[0] <= 40e6


def test_workers_measure_a_tables_pages_between_them(lab, proxy):
    ids, sent = np.arange(32_000), []
    x = list(np.random.default_rng(0).random((len(ids), 256), "f4"))
    pq.write_table(pa.table({"id": ids, "x": x}), path := proxy.folder / "v.parquet", 8000)
    command = [
        "import",
        "s3://graphs/v.parquet",
        "s3://graphs/d",
        *tables(lab)[1:],
        "--memory=60MB",
    ]

    def count(request):
        if "v.parquet" in request.path and "Range" in request.headers:
            first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
            sent.append(last - first)

    with held_at(lab, proxy, "features.bin.partNumber", *command, "--share") as leader:
        proxy.rule = count
        reach(lab.start(*command, "--worker"), "joining files")
    leader.finish()
    assert 0 < sum(sent) < path.stat().st_size / 2


def test_datasets_that_differ_only_in_names_share_no_cache(lab, proxy):
    for name in ("symbol", "accession"):
        named = [
            {key: [f"{name}{it}" for it in table[key]] for key in keys}
            for table, keys in [(VERTICES, ["id"]), (EDGES, EDGES)]
        ]
        lab.stratum("import", *tables(lab, VERTICES | named[0], named[1]), f"s3://graphs/{name}")
    lab.train(lab.job("s3://graphs/symbol", training={"epochs": 1}))
    with held_at(lab, proxy, "GET .*ids.txt", "plan", lab.job("s3://graphs/accession")) as first:
        lab.stratum("plan", lab.job("s3://graphs/symbol"))
    first.finish()


@pytest.mark.parametrize("name", ["ranking.bin", "summary.bin"])
def test_a_file_that_rots_before_its_upload_completes_no_dataset(lab, proxy, name):
    with held_at(lab, proxy, "PUT .*edges_in.bin", *SMALL, "s3://graphs/d") as running:
        (staged,) = lab.folder.glob(f".*.importing/new/{name}")
        staged.write_bytes(staged.read_bytes()[::-1])
    assert "is damaged" in running.finish(code=None)
    lab.stratum(*SMALL, "s3://graphs/d")
    assert digests(proxy.folder / "d") == made(lab, *SMALL)


@pytest.mark.parametrize(("last", "code"), [("index.bin", 0), ("meta.json", 2)])
@pytest.mark.parametrize("option", ["--share", "--scratch=."])
def test_the_same_command_removes_what_a_killed_import_has_left(lab, proxy, last, code, option):
    def rule(request):
        if (proxy.folder / "d" / last).exists():
            running.kill()
            return 503

    proxy.rule = rule
    running = lab.start(*(command := [*SMALL, "s3://graphs/d", option]))
    running.finish(code=-signal.SIGKILL)
    proxy.rule = lambda _: None
    lab.stratum(*command, code=code)
    assert not list(lab.folder.glob(".*.importing")) and not list(proxy.folder.glob("d/.import*"))
    assert digests(proxy.folder / "d") == made(lab, *SMALL)


def test_a_download_ends_on_a_signal(lab, proxy):
    (proxy.folder / "e.csv").write_text("source,target\n" + "a,b\n" * 3_000_000)
    command, later = ["import", "d", "--edges=s3://graphs/e.csv", "--memory=30MB"], []

    def rule(request):
        if re.match("bytes=[1-9]", request.headers.get("Range", "")):
            later.append(running.terminate())

    proxy.rule = rule
    running = lab.start(*command)
    assert "interrupted" in running.finish(code=1) and len(later) < 5


def test_many_tables_in_a_bucket_keep_the_cap(lab, proxy):
    (proxy.folder / "e.csv").write_text(text_of(EDGES))
    # The relay keeps no connection open.
    lab.environment["AWS_ENDPOINT_URL"] = f"http://{proxy.upstream}"
    edges = [f"--edges=r{it}=s3://graphs/e.csv" for it in range(200)]
    assert peak_of(lab, "import", "d", *edges, "--memory=30MB")[0] <= 30e6


def test_a_plan_that_a_busy_bucket_does_not_take_is_sent_again(lab, proxy):
    answers = [500, 503, 429]

    def rule(request):
        if answers and re.match("PUT .*/plan/", request.requestline):
            return answers.pop()

    proxy.rule = rule
    lab.stratum(*SMALL, "s3://graphs/d", "--share", "--threads=1")
    assert not answers and digests(proxy.folder / "d") == made(lab, *SMALL)


def test_a_mistaken_second_leader_ends_no_other_import(lab, proxy):
    command = ["import", *tables(lab), "s3://graphs/d", "--share"]
    (elsewhere := lab.fresh("host")).mkdir()
    with held_at(lab, proxy, r"POST .*\?uploads", *command) as first:
        lab.stratum(*command, "--id-column=di", "--scratch", elsewhere, code=2)
    first.finish()
    assert not list(proxy.folder.glob("d/.import*"))


def test_objects_and_their_parts_have_a_type_that_seaweedfs_does_not_compress(lab, proxy):
    types: dict[bool, set[str | None]] = {False: set(), True: set()}

    def rule(request):
        if request.command == "PUT":
            types["partNumber" in request.path].add(request.headers["Content-Type"])

    proxy.rule = rule
    lab.stratum(*SMALL, "s3://graphs/typed", "--share")
    assert types == {False: {"application/x-stratum"}, True: {"application/x-stratum"}}


def test_a_worker_outlasts_a_minute_in_which_its_bucket_fails(lab, proxy):
    command = ["generate", "--vertices=50000", "s3://graphs/d", "--threads=1"]
    outage: list[float] = []

    def rule(request):
        if re.match("PUT .*partNumber", request.requestline) and not outage:
            outage.append(time.monotonic())
        is_out = outage and time.monotonic() < outage[0] + 60
        return 503 if is_out and request.command == "PUT" else None

    proxy.rule = rule
    reach(worker := lab.start(*command, "--worker"), "waiting")
    assert "warning" not in lab.stratum(*command, "--share").stderr
    assert "joining files" in worker.finish()
