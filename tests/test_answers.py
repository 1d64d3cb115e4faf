"""What `status`, `export`, `verify` and Python say of a run is true, or they refuse."""

import json
import re
import shutil
import signal
import socket
from pathlib import Path

import pytest

import graphs
import stratum
from audit.machines import send
from faults import Underway, await_status, status, status_in_doubt
from harness import grid, rewrite, wait_until
from sites import MANUAL, Site

PATIENT = MANUAL | {"replace_after_seconds": 600}

# Opening a stored epoch or a commit log fails, or is slow, or waits while a file exists.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest);
    const char *gate = getenv("GATE");
    const char *ledger = getenv("LEDGER");
    while (ledger && strstr(path, "/ledger") && (flags & 3) && !access(ledger, F_OK)) usleep(10000);
    if (strstr(path, "/machines/") && strstr(path, "/epochs/")) {
        if (getenv("FAIL")) return errno = EIO, -1;
        if (getenv("SLOW")) usleep(700000);
        if (gate && strstr(path, ".safetensors") && access(gate, F_OK) == 0) {
            close(real(getenv("WAITS"), 0101, 0600));
            while (access(gate, F_OK) == 0) usleep(10000);
        }
    }
    return real(path, flags, mode);
}
"""


@pytest.fixture
def job(lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(2, 1))


@pytest.fixture
def shim(lab) -> dict:
    (lab.folder / "shim.c").write_text(SHIM)
    lab.run("cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c")
    return {"LD_PRELOAD": str(lab.folder / "shim.so")}


def flip_a_bit(path: Path, at: int = -5) -> None:
    content = bytearray(path.read_bytes())
    content[at] ^= 1
    path.write_bytes(content)


def exported(lab, *arguments, env: dict | None = None) -> int:
    told = lab.stratum("export", arguments[0], lab.fresh("weights"), *arguments[1:], env=env).stderr
    return int(re.search(r"wrote epoch (\d+)", told)[1])


def refusal(lab, command: str, *place, env: dict | None = None) -> str:
    out = [lab.fresh("weights")] * (command == "export")
    told = lab.stratum(command, place[0], *out, *place[1:], code=1, env=env).stderr
    assert "(corrupt)" not in told
    return told


def test_a_damaged_or_lost_log_hides_no_epoch(lab, job):
    run = lab.train(job)
    log = run.folder / "events.jsonl"
    flip_a_bit(log, log.read_bytes().rindex(b"epoch_saved"))
    assert exported(lab, run) == status(lab, run)["epoch"] == 6
    log.unlink()
    assert status(lab, run).items() >= {"state": "finished", "epoch": 6}.items()
    for shard in run.folder.glob("machines/*/epochs/000006/stage-0.safetensors"):
        flip_a_bit(shard)
    assert "epoch 6 is corrupt" in lab.stratum("verify", run, code=1).stderr


def test_a_slow_disk_is_waited_for_and_a_failing_one_is_not_corrupt(lab, job, shim):
    run = lab.train(job.update(training={"keep_epochs": "all"}))
    assert exported(lab, run, env=shim | {"SLOW": "1"}) == 6
    for command in ("export", "verify"):
        refusal(lab, command, run, env=shim | {"FAIL": "1"})


def test_an_epoch_that_is_removed_while_it_is_read_is_no_longer_kept(lab, job, shim):
    run = lab.train(job)
    (gate := lab.fresh("gate")).touch()
    waits = lab.fresh("waits")
    held = shim | {"GATE": str(gate), "WAITS": str(waits)}
    export = lab.start("export", run, "weights", "--epoch", 5, env=held)
    export.wait_for("its first read", waits.exists)
    lab.train(job.update(training={"epochs": 12}))
    gate.unlink()
    assert "no longer kept" in export.finish(code=2)


def test_a_run_that_went_on_alone_is_known_by_its_machines_or_not_at_all(lab):
    site = Site(lab)
    site.underway.train.kill()
    site.underway.train.wait()
    logged = site.run.latest_epoch()
    await_status(lab, logged + 40, site.run)
    log = site.run.folder / "events.jsonl"
    log.write_text(log.read_text().partition("epoch_saved")[0])
    best = stratum.Run(site.run.folder, "", None).best.epoch
    job = site.underway.job.update(training={"epochs": max(best, 40)})
    assert best == lab.reference(job).events("finished")[0]["best_epoch"]

    # One machine is cut off from the rest, which may be going on without it.
    holders = [name for name in "abc" if any(lab.folder.glob(f"{name}/*/epochs/000000"))]
    alone = [site.credentials, "--join", site.agent_address(holders[0])]
    for name in set("abc") - {holders[0]}:
        site.agents[name].send_signal(signal.SIGINT)
        site.agents[name].finish()
    wait_until("etcd to be missed", lambda: lab.start("status", site.run).wait())
    stalled = status_in_doubt(lab, site.run)
    assert stalled["state"] == "stalled" and stalled["epoch"] >= logged + 40
    for command in ("status", "export", "verify"):
        assert "cannot be reached" in refusal(lab, command, *alone)
    assert "not saved" not in refusal(lab, "export", *alone, "--epoch", 1_000_000)
    assert exported(lab, *alone, "--epoch", 0) == 0
    with pytest.raises(stratum.StratumError, match="not known"):
        stratum.Run(site.run.folder, "", None).weights("best")

    site.agents[holders[0]].send_signal(signal.SIGINT)
    site.agents[holders[0]].finish()
    assert "a, b and c cannot be reached" in refusal(lab, "status", site.run)


def test_after_a_blackout_the_disks_are_believed_together_and_never_alone(lab):
    site = Site(lab)
    site.underway.train.kill()
    site.underway.train.wait()
    await_status(lab, site.run.latest_epoch() + 20, site.run)
    answered = status(lab, site.run)["epoch"]
    for agent in site.agents.values():
        agent.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    for etcd in lab.folder.glob("[abc]/*/etcd/data"):
        shutil.rmtree(etcd)
    shutil.rmtree(next(lab.folder.glob("a/*/epochs")))
    next(lab.folder.glob("a/*/ledger")).unlink()
    for name in "abc":
        if name == "c":
            assert "c cannot be reached" in refusal(lab, "export", site.run)
            refusal(lab, "status", site.run)
        agent = site.join(name, site.address)
        agent.wait_for("its port", lambda log=agent.log: "listens at" in log.read_text())
    assert status(lab, site.run)["epoch"] >= answered
    assert exported(lab, site.run) >= answered
    lab.stratum("verify", site.run, code=1)


def test_a_finished_run_is_read_from_its_folder_but_not_vouched_for_without_its_machines(lab, job):
    train = lab.start("train", job.update(cluster=MANUAL))
    join = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    agents = [lab.start("agent", *join, "--name", name, "--dir", lab.fresh(name)) for name in "ab"]
    train.finish()
    lab.stratum("verify", job.run)
    for agent in agents:
        agent.send_signal(signal.SIGINT)
        agent.finish()
    assert status(lab, job.run).items() >= {"state": "finished", "epoch": 6, "doubt": None}.items()
    assert exported(lab, job.run) == 6
    told = refusal(lab, "verify", job.run)
    assert "a and b cannot be read" in told
    assert "the run's folder has two good copies" in told

    lab.start("train", job.update(training={"epochs": 9})).join_address()
    assert status(lab, job.run)["state"] != "finished"


@pytest.mark.parametrize("launcher", ["local", "manual"])
def test_a_stall_is_told_while_train_is_suspended(lab, job, launcher):
    underway = Site(lab).underway if launcher == "manual" else Underway(lab, job)
    underway.save_more()
    underway.train.send_signal(signal.SIGSTOP)
    [node] = underway.pids(node=0)
    [frozen] = [process for process in lab.processes() if process.pid == node]
    frozen.suspend()

    def is_told() -> bool:
        # Writes that a full disk refuses keep the file's time fresh.
        (underway.run.folder / "events.jsonl").touch()
        return 0 in status(lab, underway.run)["unreachable"]

    wait_until("the stall", is_told, 30)
    assert not underway.run.events("stalled")


def test_python_does_not_take_a_damaged_job_for_the_runs(lab, job):
    run = lab.reference(job)
    path = run.folder / "job.json"
    path.write_bytes(path.read_bytes().replace(b'"num_layers":4', b'"num_layers":5'))
    assert json.loads(path.read_text())["model"]["num_layers"] == 5
    assert stratum.Run(run.folder, "", None)._recorded("job")["model"]["num_layers"] == 4


def test_epochs_that_an_earlier_stop_collected_do_not_pass_for_the_run(lab):
    site = Site(lab)
    site.underway.interrupt()
    log = site.run.folder / "events.jsonl"
    at_the_stop, underway = log.read_bytes(), Underway(lab, site.underway.job)
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    log.write_bytes(at_the_stop)
    for roster in site.run.folder.glob("*roster.json*"):
        roster.unlink()
    for command in ("status", "export", "verify"):
        assert "cannot be reached" in refusal(lab, command, site.run)


def test_status_fails_beside_a_train_that_is_cut_off_from_machines_that_go_on(lab):
    site = Site(lab)
    elsewhere = [site.credentials, "--join", site.agent_address("a")]
    site.underway.train.send_signal(signal.SIGSTOP)
    await_status(lab, site.run.latest_epoch() + 20, *elsewhere)
    # From the run's folder, no machine can be reached any more.
    roster = site.run.folder / "roster.json"
    rewrite(roster, re.sub(r'(127\.0\.0\.1):\d+"', r'\1:1"', roster.read_text()))
    assert "a, b and c cannot be reached" in status_in_doubt(lab, site.run)["doubt"]
    assert "as far as this host can see" in lab.stratum("status", site.run, code=1).stdout
    lab.stratum("report", site.run, "--metrics", code=1)
    with pytest.raises(stratum.StratumError, match="cannot be reached"):
        stratum.Run(site.run.folder, "", None).status()


@pytest.mark.parametrize("has_successor", [False, True])
def test_the_latest_epoch_stays_the_same_while_a_machine_is_away_and_when_it_is_back(
    lab, shim, has_successor
):
    job = lab.job(lab.dataset(graphs.messy()), **grid(3, 1, machines=3, **PATIENT))
    underway, gate = Underway(lab, job), lab.fresh("gate")
    join = [
        "--join",
        underway.train.join_address(),
        "--credentials",
        job.run.folder / "credentials",
    ]
    for name in "abc":
        lab.start("agent", *join, "--name", name, "--dir", name, env=shim | {"LEDGER": str(gate)})
    underway.save_more()
    # Records are committed, but none is synced, and so none is declared.
    gate.touch()
    underway.wait_for("the stall", lambda: job.run.events("stalled"))
    services = job.run.events("service_started")
    leader = [it["machine"] for it in services if it["role"] == "coordinator"][-1]
    [agent] = [it["pid"] for it in services if (it["role"], it["machine"]) == ("agent", leader)]
    answers = [status(lab, job.run)["epoch"]]
    place = [job.run.folder / "credentials", "--join"]
    place += [job.run.address_of("agent", min(set("abc") - {leader}))]
    # With no etcd, the others show that the silent coordinator has published nothing more.
    pids = [agent, *underway.pids("coordinator" if has_successor else "etcd")]
    # The log also has members that have left etcd since.
    held = [process for process in lab.processes() if process.pid in pids]
    first = underway.pids("coordinator")
    send(held, signal.SIGSTOP)
    if has_successor:
        underway.wait_for("a successor", lambda: underway.pids("coordinator") != first)
    answers += [status(lab, *place)["epoch"]]
    if not has_successor:
        answers += [exported(lab, *place)]
    send(held, signal.SIGCONT)
    answers += [status(lab, *place)["epoch"], status(lab, job.run)["epoch"], exported(lab, *place)]
    gate.unlink()
    assert len(set(answers)) == 1


def test_a_batch_job_that_has_lost_only_the_host_of_train_is_not_called_stopped(lab):
    site = Site(lab, replace_after_seconds=600)
    site.underway.train.kill()
    site.underway.train.wait()
    path = site.run.folder / "assignment.json"
    rewrite(path, path.read_text().replace('"launcher":"manual"', '"launcher":"slurm"'))
    site.destroy("a")
    wait_until("the stall", lambda: status(lab, site.run)["state"] == "stalled", 30)
    assert status(lab, site.run)["unreachable"]
    site.destroy("b")
    site.destroy("c")
    assert status(lab, site.run)["state"] == "stopped"


def move_to_closed_ports(site: Site, request) -> list[socket.socket]:
    """Other tests may take the dead agents' own ports. These refuse calls until they listen."""
    contacts, ports = json.loads((roster := site.run.folder / "roster.json").read_text()), []
    for name in site.agents:
        ports.append(port := socket.socket())
        request.addfinalizer(port.close)
        port.bind(("127.0.0.1", 0))
        contacts[name]["address"] = f"127.0.0.1:{port.getsockname()[1]}"
    rewrite(roster, json.dumps(contacts))
    return ports


def test_status_is_in_doubt_while_a_new_train_waits_for_machines_that_are_all_down(lab, request):
    site = Site(lab)
    roster = site.run.folder / "roster.json"
    wait_until("the roster", lambda: all(f'"{name}"' in roster.read_text() for name in "abc"))
    site.underway.train.kill()
    site.underway.train.wait()
    await_status(lab, site.run.latest_epoch() + 20, site.run)
    for agent in site.agents.values():
        agent.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    port, *_ = move_to_closed_ports(site, request)
    earlier = len(site.run.events("stalled"))
    Underway(lab, site.underway.job).wait_for(
        "the stall", lambda: site.run.events("stalled")[earlier:]
    )
    # Newcomers may have replaced them all, and be training out of this host's sight.
    told = status_in_doubt(lab, site.run)
    assert told["state"] == "stalled"
    assert f"it is {site.run.latest_epoch()} or later" in told["doubt"]
    assert "at least epoch" in lab.stratum("status", site.run, code=1).stdout
    with pytest.raises(stratum.StratumError, match="cannot be reached"):
        stratum.Run(site.run.folder, "", None).status()
    assert "cannot be reached" in refusal(lab, "export", site.run)

    # What listens and does not answer could be an agent that trains on with newcomers.
    port.listen()
    assert status_in_doubt(lab, site.run)["state"] == "stalled"


def test_status_tells_the_stall_of_a_new_train_that_has_only_an_empty_machine(lab):
    site = Site(lab)
    # With a spare, those that stay away are enough to be training.
    site.agents["d"] = site.join("d", site.address)
    wait_until("the spare", lambda: '"d"' in (site.run.folder / "roster.json").read_text())
    for process in (site.underway.train, *site.agents.values()):
        process.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    shutil.rmtree(lab.folder / "a")
    earlier = len(site.run.events("stalled"))
    underway = Underway(lab, site.underway.job)
    site.join("a", underway.train.join_address())
    underway.wait_for(
        "the stall",
        lambda: list("bcd") in [it["machines"] for it in site.run.events("stalled")[earlier:]],
    )
    told = status_in_doubt(lab, site.run)
    assert (told["state"], told["epoch"], told["best"]) == ("stalled", None, None)
