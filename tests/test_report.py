"""Seeing a run: the page in a real browser, TensorBoard's own reader, Prometheus's own parser."""

import json
import shutil
import subprocess
import urllib.error
import urllib.request
from urllib.parse import urlsplit

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import graphs
import stratum
from harness import PATIENCE_SECONDS, Lab, grid
from sites import Site

expect.set_options(timeout=1000 * PATIENCE_SECONDS)

SHADES = """canvas => {
    const {data} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Set(new Uint32Array(data.buffer)).size;
}"""


@pytest.fixture
def page():
    """A browser's tab. Any error in it fails the test."""
    if not (browser := shutil.which("chromium") or shutil.which("google-chrome")):
        pytest.skip("no chromium is installed")
    with sync_playwright() as playwright:
        page, errors = playwright.chromium.launch(executable_path=browser).new_page(), []
        page.on("pageerror", lambda error: errors.append(error.stack))
        yield page
        assert errors == []


@pytest.fixture(scope="module")
def finished(binary, tmp_path_factory):
    """A traced run of 10 epochs on 2 x 3 nodes, which was resumed after 6."""
    lab = Lab(binary, tmp_path_factory.mktemp("finished"))
    training = {"staleness": 2, "trace": True}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 3))
    lab.train(job)
    yield lab.train(job.update(training={"epochs": 10}))
    lab.close()


def figure(page, label: str):
    return page.get_by_role("region", name=label, exact=True).locator("strong")


def samples(text: str) -> dict[str, list]:
    found = {}
    for family in text_string_to_metric_families(text):
        for sample in family.samples:
            found.setdefault(sample.name, []).append(sample)
    return found


def fetch(url: str, **headers) -> tuple[int, str]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(urllib.request.Request(url, headers=headers)) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def serve(lab, run) -> str:
    server = lab.start("report", run, "--serve")
    server.wait_for("its URL", lambda: server.log.read_text().endswith("\n"))
    return server.log.read_text().strip()


def test_the_page_shows_the_run_and_fetches_nothing(lab, finished, page):
    lab.stratum("report", finished)
    alone = lab.fresh("page", ".html")
    shutil.copy(finished.folder / "report.html", alone)
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto(alone.as_uri())

    last = finished.events("epoch_saved")[-1]
    expect(page.locator("#state")).to_have_text("finished")
    expect(figure(page, "Saved epochs")).to_have_text("10")
    expect(figure(page, "Oldest weights used")).to_have_text("2 steps")
    expect(page.locator("#curves .u-value").nth(1)).to_have_text(f"{last['loss']:.4g}")
    expect(page.locator("#saved tbody tr").first).to_contain_text(last["weights_sha256"][:16])
    expect(page.locator("#grid .cell")).to_have_count(6)
    expect(page.locator("#traffic .pair")).to_have_count(4)
    expect(figure(page, "Validation accuracy")).to_be_visible()
    expect(page.locator("#shares")).to_contain_text("waiting for links")
    expect(page.locator("#pipeline-note")).to_contain_text("zoom")
    expect(page.locator("canvas")).to_have_count(8)
    assert all(canvas.evaluate(SHADES) > 10 for canvas in page.locator("canvas").all())

    page.locator("#grid .cell").last.hover()
    expect(page.locator("#tip")).to_contain_text("partition 1, stage 2")
    page.set_viewport_size({"width": 400, "height": 800})
    page.wait_for_function("() => document.documentElement.scrollWidth <= innerWidth")
    assert requests == [alone.as_uri()]


def test_a_notebook_shows_one_nodes_run_by_name_and_without_empty_panels(lab, page, monkeypatch):
    from torch_geometric.nn import GraphSAGE

    monkeypatch.setenv("STRATUM_BIN", str(lab.binary))
    lab.stratum(
        "generate", dataset := lab.fresh("data"), "--vertices=500", "--features=8", "--classes=4"
    )
    training = stratum.Training(epochs=2, eval_every=1, metric="roc_auc")
    job = stratum.Job(
        dataset, lab.fresh("run"), GraphSAGE(8, 8, 2, 4), training=training, cluster={"nodes": 1}
    )
    page.set_content(job.train()._repr_html_())

    shown = page.frame_locator("iframe")
    expect(shown.locator("#job")).to_contain_text("GraphSAGE")
    expect(shown.locator("#learning h2")).to_contain_text(["Loss", "ROC-AUC"])
    expect(shown.locator("#cluster")).to_be_hidden()
    expect(shown.locator("#figures")).not_to_contain_text("Traffic")


def test_the_live_page_follows_a_stall_to_its_end(lab, page):
    site = Site(lab, replace_after_seconds=3600)
    url = serve(lab, site.run)
    page.goto(url)
    expect(page.locator("#state")).to_have_text("training")
    expect(page.locator("#grid .cell")).to_have_count(6)

    site.destroy("b")
    expect(page.locator("#state")).to_have_text("stalled")
    expect(page.get_by_role("alert")).to_contain_text("Stalled")
    expect(page.locator("#grid .unreachable").first).to_be_visible()
    states = samples(fetch(url.replace("/?", "/metrics?"))[1])["stratum_state"]
    assert [sample.labels["state"] for sample in states if sample.value] == ["stalled"]

    site.join("b", site.address)
    expect(page.locator("#state")).to_have_text("training")
    expect(page.locator("#stalls tbody tr").last).not_to_contain_text("not over")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_a_bare_log_makes_a_page_and_its_words_stay_words(lab, page):
    reason = "</script><script>throw Error('it ran')</script><b>/*data*/</b>"
    stall = {"cause": "process", "unreachable": [], "machines": [], "reason": reason}
    run = lab.fresh("run")
    run.mkdir()
    assert "holds no run" in lab.stratum("report", run, code=2).stderr
    (run / "events.jsonl").write_text(json.dumps({"time": 1, "event": "stalled"} | stall) + "\n")
    page.goto("file://" + lab.stratum("report", run).stdout.strip())
    expect(page.locator("#stalls")).to_contain_text(reason)
    expect(figure(page, "Saved epochs")).to_have_text("0")


def test_the_server_lets_no_stranger_in(lab, finished):
    url = urlsplit(serve(lab, finished))
    kept = finished.folder / "report.token"
    token, root = kept.read_text(), f"http://{url.netloc}"
    assert (url.hostname, url.query) == ("127.0.0.1", f"token={token}")
    assert kept.stat().st_mode & 0o777 == 0o600
    for path in ("/", "/data", "/metrics", "/../credentials/token"):
        for query in ("", "?token=", f"?token={token[:-1]}", f"?token={token}0"):
            assert fetch(root + path + query, Authorization="Bearer wrong")[0] == 401
    assert fetch(f"{root}/metrics", Authorization=f"Bearer {token}")[0] == 200
    assert fetch(f"{root}/credentials/token?token={token}")[0] == 404
    assert serve(lab, finished).endswith(token)


def test_prometheus_reads_the_metrics(lab, finished):
    text = lab.stratum("report", finished, "--metrics").stdout
    found, last = samples(text), finished.events("epoch_saved")[-1]
    assert found["stratum_saved_epochs_total"][0].value == 10
    assert found["stratum_epoch_loss"][0].value == last["loss"]
    assert found["stratum_epoch_loss"][0].labels == {"run": finished.folder.name}
    peaks = [sample.value for sample in found["stratum_node_peak_bytes"]]
    assert (len(peaks), max(peaks)) == (6, last["peak_node_bytes"])
    if shutil.which("promtool"):
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_tensorboard_reads_each_epoch_once(finished):
    board = EventAccumulator(str(finished.folder / "tensorboard")).Reload()
    for tag, field in [("loss/train", "loss"), ("score/val", "val_score")]:
        epochs = [event for event in finished.events("epoch_saved") if field in event]
        expected = [(e["epoch"], e["time"], float(np.float32(e[field]))) for e in epochs]
        assert [(s.step, s.wall_time, s.value) for s in board.Scalars(tag)] == expected


def test_the_page_draws_the_steps_and_compares_runs(finished, lab, page):
    other = lab.train(lab.job(lab.dataset(graphs.messy()), training={"save_every": 2}))
    run = stratum.Run(finished.folder, "", None)
    page.goto(run.report([stratum.Run(other.folder, "", None)]).as_uri())
    for title in ("Learning rate", "Norm of the gradient", "Training loss of each run"):
        chart = page.locator("section", has=page.locator("h2", has_text=title))
        assert chart.locator("canvas").evaluate(SHADES) > 10
    expect(chart.locator(".u-series")).to_have_count(3)
