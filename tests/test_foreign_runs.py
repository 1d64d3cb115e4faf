"""A run's folder is input: it may be a copy, a stranger's, or another build's."""

import contextlib
import json
import re
import shutil
import signal
import zlib
from pathlib import Path

import psutil
import pytest

import graphs
from faults import Underway, await_status
from harness import Run, grid, rewrite, wait_until
from sites import Site
from test_backup import status_once_known
from test_from import successor
from test_passes import end, job_by_hand, join


@pytest.fixture
def job(lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(2, 1))


def edit_assignment(run: Run, change) -> None:
    assignment = json.loads((run.folder / "assignment.json").read_text())
    change(assignment)
    rewrite(run.folder / "assignment.json", json.dumps(assignment))


def copy_of_the_build(lab) -> Path:
    (folder := lab.fresh("build")).mkdir()
    for name in ("stratum", "stratum-etcd"):
        shutil.copy(Path(lab.binary).resolve().with_name(name), folder)
    return folder


def forge_assignment(lab, machine: str, change) -> None:
    [path] = lab.folder.glob(f"{machine}/**/assignment")
    assignment = json.loads(path.read_text().partition(" ")[2])
    change(assignment)
    text = json.dumps(assignment)
    path.write_text(f"{zlib.crc32(text.encode()):08x} {text}\n")


def forge_trial(lab, machine: str, **change) -> None:
    forge_assignment(lab, machine, lambda it: it["subject"]["arithmetic"].update(change))


def test_no_link_and_no_name_leads_out_of_the_folder(lab, job):
    original, home = lab.train(job), lab.fresh("home")
    files = [home / name for name in ("thesis", "outbox/letter", "incoming/letter", "etcd/notes")]
    for path in files:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("mine")

    def copy_with(link: str | None, target=home) -> Run:
        run = Run(shutil.copytree(original, lab.fresh("copy")))
        if link:
            shutil.rmtree(run.folder / link, ignore_errors=True)
            (run.folder / link).unlink(missing_ok=True)
            (run.folder / link).symlink_to(target)
        return run

    lab.stratum("report", copy_with("report.html", files[0]))
    lab.stratum("report", copy_with("report.token", files[0]), "--serve", code=1)
    for link, target in [
        ("lock", files[0]),
        ("machines/m9", home),
        ("machines/m0/pulse", files[0]),
        ("machines", home),
    ]:
        assert "link" in lab.stratum("predict", copy_with(link, target), "rows.npy", code=2).stderr
    edit_assignment(
        run := copy_with(None), lambda it: it["spec"]["others"].append(f"../../{home.name}")
    )
    lab.stratum("predict", run, "rows.npy", code=2)
    assert sorted(path for path in home.rglob("*") if path.is_file()) == sorted(files)
    assert all(path.read_text() == "mine" for path in files)


def test_a_run_does_not_resume_in_silence_under_other_arithmetic(lab, job):
    run = lab.train(job)
    same = lab.stratum("train", job.update(training={"epochs": 7, "eval_every": 1}))
    assert "this build" not in same.stderr

    edit_assignment(run, lambda it: it["subject"]["arithmetic"].update(weights_sha256="other"))
    job.update(training={"epochs": 8})
    for command in (["train", job], ["verify", run, "--recompute", 7]):
        assert "computes this job otherwise" in lab.stratum(*command, code=2).stderr
    lab.export(run)

    # Earlier builds recorded nothing.
    edit_assignment(run, lambda it: it["subject"].pop("arithmetic"))
    assert "it cannot be checked" in lab.stratum("train", job).stderr
    assert run.latest_epoch() == 8


def test_an_agent_does_not_take_a_run_up_under_other_arithmetic(lab):
    site = Site(lab)
    site.underway.train.kill()
    for name, change in ("a", {}), ("b", {"weights_sha256": "other"}):
        site.agents[name].send_signal(signal.SIGINT)
        site.agents[name].finish()
        forge_trial(lab, name, executable=1, **change)
    same, other = (site.join(name, site.address) for name in "ab")
    same.wait_for("its port", lambda: "listens at" in same.log.read_text())
    other.wait_for("a line", lambda: "\n" in other.log.read_text())
    assert "computes this job otherwise" in other.log.read_text()

    def has_stopped() -> bool:
        for process in psutil.Process(other.pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                assert process.cmdline()[1:] != ["node"]
        told = lab.start("status", site.run).finish(None)
        return told.startswith("stopped") and "computes this job otherwise" in told

    other.wait_for("the run to stop", has_stopped)
    # Its epochs are only on the machines, and so must still be served.
    epoch = status_once_known(lab, site.run)["epoch"]
    cluster = {"launcher": None, "listen": None}
    new = successor(lab, site.underway.job, epoch + 1, cluster=cluster)
    assert f"after epoch {epoch} " in lab.stratum("train", new, "--from", site.run).stderr
    lab.stratum("predict", site.run, "rows.npy")
    assert status_once_known(lab, site.run)["epoch"] == epoch


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the trial is a small one")
def test_nor_under_arithmetic_that_differs_only_beyond_the_trial(lab):
    """Another seed stands for such a build: the trials agree, and the saved epochs are not ours."""
    dataset = lab.dataset(graphs.messy())
    job, other = (
        lab.job(dataset, training={"seed": it, "epochs": 2}, **grid(2, 1)) for it in (1, 2)
    )
    ours = json.loads((lab.train(job).folder / "assignment.json").read_text())["subject"]

    def as_ours(assignment: dict) -> None:
        assignment["subject"]["arithmetic"] = ours["arithmetic"] | {"executable": 1}
        assignment["subject"]["job"]["training"]["seed"] = 1

    edit_assignment(lab.train(other), as_ours)
    for machine in other.run.folder.glob("machines/m*"):
        forge_assignment(lab, str(machine.relative_to(lab.folder)), as_ours)
    lab.start("train", other.update(training={"epochs": 3, "seed": 1})).finish(code=None)
    if other.run.latest_epoch() == 3:
        pytest.fail("it resumed")


def stop_and_outgrow(lab, site: Site, cap_bytes: int) -> None:
    """Leaves the plan of another build, made for nodes of this cap."""

    def outgrown(assignment: dict) -> None:
        assignment["subject"]["arithmetic"]["executable"] = 1
        assignment["resources"]["cap_bytes"] = cap_bytes

    site.underway.train.kill()
    for name, agent in site.agents.items():
        agent.send_signal(signal.SIGINT)
        agent.finish()
        forge_assignment(lab, name, outgrown)
    edit_assignment(site.run, outgrown)


def test_a_plan_that_an_upgrade_has_outgrown_is_made_anew(lab):
    stop_and_outgrow(lab, site := Site(lab), 1 << 20)
    underway = Underway(lab, site.underway.job)
    for name in site.agents:
        site.join(name, underway.train.join_address())
    underway.wait_for("a new plan", lambda: "plans anew" in underway.train.log.read_text())
    underway.save_more()
    underway.conclude()


def status_of_outgrown_agents(lab, site: Site) -> str:
    """What `status` tells with no `train`, once it advises one."""

    def reason() -> str:
        told = lab.start("status", site.run, "--json").finish(code=None)
        return told if "plans anew" in told else ""

    peak_bytes = json.loads((site.run.folder / "plan.json").read_text())["peak_node_bytes"]
    stop_and_outgrow(lab, site, peak_bytes // 2)
    for name in site.agents:
        site.join(name, site.address)
    return wait_until("the advice", reason, 60)


def test_agents_that_have_outgrown_their_plan_say_so_with_no_train(lab):
    assert "another build made the run's plan" in status_of_outgrown_agents(lab, site := Site(lab))
    underway = Underway(lab, site.underway.job)
    underway.wait_for("a new plan", lambda: "plans anew" in underway.train.log.read_text())
    underway.save_more()
    underway.conclude()


def test_agents_that_have_outgrown_their_plan_train_on_with_no_train(lab):
    """The old plan keeps every layer's rows, and the new one cannot."""
    model = {"kind": "gcnii", "num_layers": 48, "hidden_channels": 32}
    stated = {"cores": 2, "core_gflops": 100, "disk_rate": "100MB/s"}
    site = Site(lab, model, graph=graphs.directed(36_000, 36_000), **stated)
    peak_bytes = json.loads((site.run.folder / "plan.json").read_text())["peak_node_bytes"]
    # More than a budget's slack, so that the old plan's nodes do fail.
    stop_and_outgrow(lab, site, peak_bytes - 22_000_000)
    agents = [site.join(name, site.address) for name in site.agents]
    await_status(lab, status_once_known(lab, site.run)["epoch"] + 3, site.run)
    assert any("needs more memory" in it.log.read_text() for it in agents)
    site.underway.conclude()


def test_the_trial_of_arithmetic_goes_through_what_the_job_uses(lab):
    dataset, found = lab.dataset(graphs.messy()), []
    for tables in (
        {},
        {"training": {"precision": "int8"}},
        {"optimizer": {"kind": "sgd"}},
        {"model": {"kind": "sage"}},
    ):
        run = lab.train(lab.job(dataset, **tables).update(training={"epochs": 1}))
        found.append(json.loads((run.folder / "assignment.json").read_text())["subject"])
    assert {it["arithmetic"]["trial"] for it in found} == {"built-in"}
    assert len({it["arithmetic"]["weights_sha256"] for it in found}) == len(found)


def test_an_agent_of_another_build_is_checked_though_its_disk_is_empty(lab):
    site = Site(lab)
    other = copy_of_the_build(lab)
    with (other / "stratum").open("ab") as program:
        program.write(b"\0")

    def join(name: str, address: str):
        place = ["--credentials", site.credentials, "--dir", lab.folder / name]
        return lab.spawn(other / "stratum", "agent", "--join", address, "--name", name, *place)

    # It computes alike, so it takes a lost machine's place.
    site.destroy("c")
    site.agents["c"] = join("c", site.address)
    site.underway.wait_for("its check", lambda: "checked" in site.agents["c"].log.read_text())
    site.underway.save_more(10)

    site.underway.train.kill()
    for agent in site.agents.values():
        agent.send_signal(signal.SIGINT)
        agent.finish()
    forge_trial(lab, "a", weights_sha256="other")
    holder = site.join("a", site.address)
    address = holder.wait_for(
        "its port", lambda: re.search(r"listens at (\S+),", holder.log.read_text())
    )[1]
    assert "computes this job otherwise" in join("d", address).finish(code=2)
    shutil.rmtree(other)


def test_an_upgrade_in_place_does_not_reach_a_run_that_is_under_way(lab, job):
    build = copy_of_the_build(lab)
    lab.binary = build / "stratum"
    underway = Underway(lab, job)
    underway.save_more()
    lab.binary.unlink()
    lab.binary.write_text(f"#!/bin/sh\ntouch {build}/started\n")
    lab.binary.chmod(0o755)
    goal = job.run.latest_epoch() + 20
    underway.send(underway.pids("agent") + underway.pids("node"), signal.SIGKILL)
    underway.wait_for(
        "more epochs", lambda: (build / "started").exists() or job.run.latest_epoch() >= goal
    )
    assert not (build / "started").exists()
    underway.interrupt()
    shutil.rmtree(build)


def test_holders_of_the_latest_epoch_are_missed_though_they_were_once_named_as_gone(lab):
    """The assignment is as it stays if they come back while `train` is detached."""
    underway = Underway(lab, job := job_by_hand(lab))
    agents = join(lab, job, underway.train, "ab")
    underway.save_more()
    [spare] = join(lab, job, underway.train, "c")
    underway.wait_for("its records", lambda: any(lab.folder.glob("c/*/ledger")))
    underway.save_more()
    underway.train.kill()
    await_status(lab, job.run.latest_epoch() + 50, job.run)
    end(spare, *agents)

    def name_as_gone(assignment: dict) -> None:
        assignment["spec"]["gone"] = ["a", "b"]

    edit_assignment(job.run, name_as_gone)
    forge_assignment(lab, "c", name_as_gone)
    spare = lab.spawn(*spare.args, "--port", job.run.address_of("agent", "c").rpartition(":")[2])
    spare.wait_for("its port", lambda: "listens at" in spare.log.read_text())
    assert "a and b cannot be reached" in lab.stratum("status", job.run, code=1).stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a warning says so")
def test_a_stall_says_that_a_silent_machine_may_run_another_version(lab):
    underway = Underway(lab, job := job_by_hand(lab))
    _, older = join(lab, job, underway.train, "ab")
    underway.save_more(1)
    end(older)
    program = copy_of_the_build(lab) / "stratum"
    content, count = re.subn(rb"stratum/\d", b"stratum/0", program.read_bytes())
    assert count, "it has no name of its protocol to change"
    program.write_bytes(content)
    lab.spawn(program, *older.args[1:])
    underway.wait_for("the warning", lambda: "another version" in underway.train.log.read_text())
    stalls = underway.wait_for("the stall", lambda: job.run.events("stalled"))
    if "version" not in stalls[-1]["reason"]:
        pytest.fail(stalls[-1]["reason"])
