"""The workers of an import hold its work between them, and whatever befalls one costs only time."""

import os
import random
import re
import signal
import time
from collections import Counter
from pathlib import Path

import psutil
import pytest

from harness import Background, freeze, wait_until
from test_import_buckets import proxy  # noqa: F401
from test_import_destinations import as_root, with_volume
from test_import_tasks import RECIPE, digests, made, reach
from test_supply import bucket  # noqa: F401

COMMAND = ["generate", "data", *RECIPE]
ANEW = "begins anew"


def outputs(scratch: Path) -> list[Path]:
    """Folders may vanish meanwhile."""
    found = (Path(folder, name) for folder, _, names in os.walk(scratch) for name in names)
    return [it for it in found if it.parent.name == "out"]


def start_worker(lab, *command, scratch: Path | None = None) -> Background:
    (scratch := scratch or lab.fresh("scratch")).mkdir(exist_ok=True)
    worker = lab.start(*(command or COMMAND), "--worker", f"--scratch={scratch}")
    worker.scratch = scratch
    return worker


def start_team(lab, count: int, *command) -> tuple[Background, list[Background]]:
    workers = [start_worker(lab, *command) for _ in range(count)]
    for worker in workers:
        reach(worker, "waiting")
    leader = lab.start(*(command or COMMAND), "--share")
    leader.wait_for("its workers", lambda: leader.log.read_text().count("has joined") >= count)
    return leader, workers


def stop_in_a_task(worker: Background) -> None:
    """A task's output is a draft until the task ends."""

    def is_stopped_in_a_task() -> bool:
        worker.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, worker.pid, os.WSTOPPED)
        names = [it.name for it in outputs(worker.scratch)]
        if not (found := any(map(str.isdigit, names)) and not all(map(str.isdigit, names))):
            worker.send_signal(signal.SIGCONT)
        return found

    def is_caught() -> bool:
        """Drafts are brief, and the whole import may be over after twenty slower looks."""
        return any(time.sleep(0.002) or is_stopped_in_a_task() for _ in range(20))

    worker.wait_for("a task", is_caught)


def assert_whole(lab, dataset: Path | None = None, *options) -> None:
    assert digests(dataset or lab.folder / "data") == made(lab, "generate", *RECIPE[:2], *options)
    assert not list(lab.folder.glob(".*.importing"))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_workers_task_is_taken_over(lab, fault):
    leader, (worker, other) = start_team(lab, 2)
    stop_in_a_task(worker)
    worker.send_signal(fault)
    said = leader.finish()
    assert ANEW not in said and said.count("dropping repeats") == 1
    assert "no more work" in other.finish() and not list(other.scratch.iterdir())
    assert_whole(lab)
    if fault == signal.SIGSTOP:
        # It wakes while another graph is being made under the same name.
        reach(leader := lab.start(*COMMAND, "--share", "--seed=1"), "drawing")
        worker.send_signal(signal.SIGCONT)
        assert "no more work" in worker.finish() and not list(worker.scratch.iterdir())
        leader.finish()
        assert_whole(lab, None, "--seed=1")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_an_import_resumes_without_a_worker_that_is_lost_in_a_task(lab, fault):
    leader, (worker, other) = start_team(lab, 2)
    reach(leader, "checking edges", worker, other)
    stop_in_a_task(worker)
    leader.send_signal(signal.SIGINT)
    assert "resumes" in leader.finish(code=1)
    worker.send_signal(fault)
    said = lab.stratum(*COMMAND, "--share").stderr
    assert "dropping repeats" not in said and ANEW not in said
    assert "no more work" in other.finish()
    assert_whole(lab)
    if fault == signal.SIGSTOP:
        worker.send_signal(signal.SIGCONT)
        assert "no more work" in worker.finish() and not list(worker.scratch.iterdir())


def test_workers_may_be_lost_one_after_another(lab):
    command = ["generate", "data", "--vertices=300000", *RECIPE[1:]]
    leader, workers = start_team(lab, 3, *command)
    reach(leader, "checking edges", *workers)
    for worker in workers[:2]:
        worker.kill()
        worker.wait()

        def has_two_of_each() -> bool:
            names = [
                {str(it).split(".import-tasks")[1] for it in outputs(place) if it.name.isdigit()}
                for place in [lab.folder / ".data.importing"]
                + [it.scratch for it in workers if it.poll() is None]
            ]
            alone = [own.difference(*(it for it in names if it is not own)) for own in names[1:]]
            return not any(alone)

        leader.wait_for("new copies", has_two_of_each)
    workers[2].kill()
    assert ANEW not in leader.finish()
    assert digests(lab.folder / "data") == made(lab, "generate", *command[2:])


def test_an_import_begins_anew_once_both_copies_are_lost(lab):
    leader, workers = start_team(lab, 2)
    reach(leader, "checking edges", *workers)
    own = lab.folder / ".data.importing"
    leader.kill()
    leader.wait()
    for worker in workers:
        reach(worker, "has lost its leader")
    freeze([psutil.Process(workers[0].pid)])  # Its last task may still be renaming a draft.
    for path in [*outputs(own), *outputs(workers[0].scratch)]:
        path.write_bytes(bytes(path.stat().st_size))
    workers[0].send_signal(signal.SIGCONT)
    workers[1].kill()
    assert ANEW in lab.stratum(*COMMAND, "--share").stderr
    assert workers[0].finish().count("waiting for an import") == 2
    assert_whole(lab)


def test_a_damaged_copy_costs_nothing(lab):
    leader, workers = start_team(lab, 2)
    reach(leader, "checking edges", *workers)
    freeze([psutil.Process(it.pid) for it in (leader, workers[0])])
    drawn = [it for it in outputs(workers[0].scratch) if it.parts[-3] == "0"]
    for path in drawn:
        path.write_bytes(bytes(path.stat().st_size))
    workers[0].send_signal(signal.SIGCONT)
    leader.send_signal(signal.SIGCONT)
    assert drawn and ANEW not in leader.finish()
    assert_whole(lab)


def test_all_processes_may_be_stopped_and_started_again(lab):
    leader, workers = start_team(lab, 2)
    reach(leader, "weighing edges", *workers)
    leader.send_signal(signal.SIGINT)
    assert "resumes" in leader.finish(code=1)
    workers[0].kill()
    workers[1].terminate()
    assert str(workers[1].scratch) in workers[1].finish(code=1)
    workers[0].wait()
    workers = [start_worker(lab, scratch=it.scratch) for it in workers]
    said = lab.stratum(*COMMAND, "--share").stderr
    assert "dropping repeats" not in said and ANEW not in said
    assert all("no more work" in it.finish() and not list(it.scratch.iterdir()) for it in workers)
    assert_whole(lab)


def test_workers_and_leaders_may_be_killed_and_paused_at_any_time(lab):
    draw, roles = random.Random(0), ["--share", "--worker", "--worker"]
    running = [lab.start(*COMMAND, role) for role in roles]
    for _ in range(12):
        time.sleep(draw.uniform(0.1, 2))
        if running[0].poll() is not None:
            break
        victim = running[at := draw.randrange(3)]
        if draw.random() < 0.5:
            victim.send_signal(signal.SIGSTOP)
            time.sleep(draw.choice([0.3, 7]))
            victim.send_signal(signal.SIGCONT)
        else:
            victim.kill()
            assert victim.wait() in (0, -signal.SIGKILL), victim.log.read_text()
            running[at] = lab.start(*COMMAND, roles[at])
    running[0].finish()
    assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE[:2])


@as_root
def test_a_workers_full_disk_costs_only_that_worker(lab):
    with_volume(lab, "small", 6_000_000)
    reach(worker := start_worker(lab, scratch=lab.folder / "small"), "waiting")
    lab.prefix = []
    said = lab.stratum(*COMMAND, "--share").stderr
    assert re.search("warning: the import goes on without the worker.*No space", said)
    assert "--scratch" in worker.finish(code=1) and ANEW not in said
    assert_whole(lab)


@as_root
def test_a_leaders_full_disk_harms_no_dataset_and_another_disk_will_do(lab):
    lab.stratum("generate", "data", "--vertices=100")
    earlier = digests(lab.folder / "data")
    with_volume(lab, "small", 1_000_000)
    said = lab.stratum(*COMMAND, "--share", "--scratch=small", code=1).stderr
    assert "No space" in said and "--scratch" in said and digests(lab.folder / "data") == earlier
    lab.stratum(*COMMAND, "--share")
    assert_whole(lab)


@as_root
def test_a_full_disk_under_the_dataset_is_named(lab):
    with_volume(lab, "small", 1_000_000)
    said = lab.stratum("generate", "small/data", *RECIPE, "--share", "--scratch=.", code=1).stderr
    assert re.search(f"No space.*make room on the disk of {lab.folder}/small", said)


@pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
def test_a_bucket_gets_little_but_the_dataset(lab, proxy):  # noqa: F811
    command, sent = ["generate", "s3://graphs/made", *RECIPE[:3]], {False: 0, True: 0}

    written = Counter()

    def count(request):
        written[request.path] += request.command == "PUT"
        sent["import-tasks" in request.path] += int(request.headers.get("Content-Length", 0))

    proxy.rule = count
    leader, workers = start_team(lab, 2, *command)
    reach(leader, "ordering communities", *workers)
    # The server may fail a write while it clears an emptied folder, and that write is sent again.
    written.subtract(path for verb, path in proxy.failed_upstream if verb == "PUT")
    assert max(written.values()) == 1, "a server makes the writers of one name take turns"
    leader.kill()
    leader.wait()
    resumed = lab.stratum(*command, "--share").stderr
    assert any("weighing edges" in it.log.read_text() for it in (leader, *workers))
    assert "weighing edges" not in resumed and "finding communities" not in resumed
    assert all("no more work" in worker.finish() for worker in workers)
    assert_whole(lab, proxy.folder / "made")
    size = sum(it.stat().st_size for it in (proxy.folder / "made").iterdir())
    assert sent[True] < 30_000 and size <= sent[False] < 1.5 * size
    assert "holds a dataset already" in lab.stratum(*command, "--share", code=2).stderr


def test_each_process_needs_one_of_the_ports(isolated):
    leader, (worker,) = start_team(isolated, 1, *(command := [*COMMAND, "--ports=7000-7001"]))
    assert "from 127.0.0.1:7000" in leader.log.read_text()
    leader.send_signal(signal.SIGSTOP)
    late = start_worker(isolated, *command)
    reach(late, "waiting")
    leader.send_signal(signal.SIGCONT)
    assert "every port from 7000 to 7001 is taken" in late.finish(code=1)
    leader.finish()
    worker.finish()


def test_workers_on_other_hosts_reach_each_other_and_one_may_be_cut_off(isolated):
    """Each host is a network namespace. The first worker shares the leader's."""
    lab, leaders = isolated, isolated.prefix
    lab.run("ip", "link", "add", "switch", "up", "type", "bridge")
    lab.run("ip", "address", "add", "192.0.2.1/24", "dev", "switch")
    workers = [start_worker(lab)]
    for host in range(2, 5):
        holder = lab.spawn("unshare", "--net", "sh", "-c", "echo up && sleep 3600")
        holder.wait_for("its namespace", holder.log.read_text)
        lab.run(*f"ip link add v{host} type veth peer name eth0 netns {holder.pid}".split())
        lab.run("ip", "link", "set", f"v{host}", "master", "switch", "up")
        lab.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        lab.run("sh", "-c", f"ip address add 192.0.2.{host}/24 dev eth0 && ip link set eth0 up")
        workers.append(start_worker(lab))
        lab.prefix = leaders
    wait_until("the switch", lambda: "state UP" in lab.run("ip", "link", "show", "switch").stdout)
    leader = lab.start(*COMMAND, "--share", "--interface=switch")
    leader.wait_for("its workers", lambda: leader.log.read_text().count("has joined") >= 4)
    stop_in_a_task(workers[-1])
    lab.run("ip", "link", "set", "v4", "down")
    workers[-1].send_signal(signal.SIGCONT)
    said = leader.finish()
    assert "joined from 192.0.2.2" in said and "warning" not in said and ANEW not in said
    assert all("no more work" in worker.finish() for worker in workers)
    assert_whole(lab)
