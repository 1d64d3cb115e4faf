"""Hosts that Ray has taken from a run may have its only copies, whoever saw them come and go."""

import json
import re
import shutil
import signal
import time

import pytest

from faults import Underway
from harness import grid, wait_until
from schedulers.ray_site import HEAD, WORKERS

pytest.importorskip("ray")

FIRST, SECOND = WORKERS, ["10.0.0.4", "10.0.0.5"]


def switch_off(site, ip: str):
    """Returns the worker's disk. An agent that outlived that would save on in a new folder."""
    site.cut_power(ip)
    return (site.scratch / ip).rename(site.lab.fresh("disk"))


def switch_on(site, ip: str, disk) -> None:
    shutil.rmtree(site.scratch / ip, ignore_errors=True)
    disk.rename(site.scratch / ip)
    site.add_worker(ip)


def latest_on(site, ip: str) -> int:
    copies = (site.scratch / ip).glob("*/epochs")
    return max((int(it.name) for folder in copies for it in folder.iterdir()), default=0)


def test_an_epoch_that_only_a_silent_former_host_has_is_not_given_up(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more(10)
    disk = switch_off(site, FIRST[0])
    site.add_worker(SECOND[0])
    wait_until("the replacement", lambda: latest_on(site, SECOND[0]))
    underway.save_more(10)
    wait_until("its copy", lambda: len(list(site.scratch.glob("*/*/epochs/000000"))) == 2)
    for copy in list(site.scratch.glob("*/*/epochs/000000")):
        copy.rename(lab.fresh("lost"))
    underway.interrupt()
    assert f"--gone {FIRST[0]}" in underway.train.log.read_text()
    assert site.reserved_machines() == 2
    assert FIRST[0] in lab.stratum("export", job.run, "weights", "--epoch", 0, code=1).stderr

    switch_on(site, FIRST[0], disk)
    lab.export(job.run, "--epoch", 0)
    shutil.rmtree(job.run.folder / "ray" / FIRST[0] / "epochs")
    lab.train(job.update(training={"epochs": job.run.latest_epoch()}))
    assert site.reserved_machines() == 0
    lab.export(job.run, "--epoch", 0)


def test_hosts_that_came_and_went_with_no_command_attached_are_waited_for(lab, site, job):
    log = (lab.train(job).folder / "events.jsonl").read_bytes()
    old_disks = [shutil.copytree(site.scratch / ip, lab.fresh("disk")) for ip in FIRST]
    underway = Underway(lab, job)
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    latest = job.run.latest_epoch()
    (job.run.folder / "events.jsonl").write_bytes(log)
    # It is as if the first hosts had left at epoch 6, and the second had trained the rest.
    disks = [switch_off(site, ip) for ip in FIRST]
    for ip in SECOND:
        site.add_worker(ip)
    wait_until("their agents", lambda: all(any(site.scratch.glob(f"{ip}/*/*")) for ip in SECOND))
    for ip in SECOND:
        site.destroy(ip)
    for ip, disk in zip(FIRST, old_disks, strict=True):
        switch_on(site, ip, disk)

    underway = Underway(lab, job, "--new-etcd")
    waiting, said = f"--gone {','.join(SECOND)}", underway.train.log.read_text
    underway.wait_for("an outcome", lambda: waiting in said() or job.run.latest_epoch() > 6)
    assert waiting in said() and job.run.latest_epoch() == 6
    switch_on(site, SECOND[0], disks[0])
    underway.wait_for("the start", lambda: job.run.latest_epoch() > latest + 10)
    assert int(re.findall(r"up to (\d+), from the run's folder", said())[0]) >= latest
    underway.conclude()


def test_hosts_that_only_a_lost_head_has_seen_are_waited_for(lab, site, job):
    first, second = [*FIRST, "10.0.0.6"], ["10.0.0.7", "10.0.0.8", "10.0.0.9"]
    site.add_worker(first[2])
    underway = Underway(lab, job.update(**grid(3, 1, machines=3)))
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    disks = {}
    for old, new in zip(first, second, strict=True):
        disks[old] = switch_off(site, old)
        site.add_worker(new)
        wait_until("its agent", lambda: latest_on(site, new))  # noqa: B023
        goal = latest_on(site, new) + 100
        wait_until("its epochs", lambda: latest_on(site, new) > goal)  # noqa: B023
    disks |= {ip: switch_off(site, ip) for ip in second}
    site.destroy(HEAD)
    site.start_head()
    for ip in first:
        switch_on(site, ip, disks[ip])

    logged = job.run.latest_epoch()
    underway = Underway(lab, job, "--new-etcd")
    waiting, said = f"--gone {','.join(second[:2])}", underway.train.log.read_text
    underway.wait_for("an outcome", lambda: waiting in said() or job.run.latest_epoch() > logged)
    assert waiting in said() and job.run.latest_epoch() == logged
    for ip in second[:2]:
        switch_on(site, ip, disks[ip])
    underway.wait_for("the start", lambda: job.run.latest_epoch() > goal + 10)
    assert int(re.findall(r"up to (\d+), from the run's folder", said())[0]) >= goal - 10
    underway.conclude()


@pytest.mark.parametrize("are_back", [True, False])
def test_ctrl_c_on_hosts_with_old_disks_gives_no_later_epoch_up(lab, site, job, are_back):
    log = (lab.train(job).folder / "events.jsonl").read_bytes()
    for old, new in zip(FIRST, SECOND, strict=True):
        site.cut_power(old)
        site.add_worker(new)
    underway = Underway(lab, job)
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    latest = job.run.latest_epoch()
    (job.run.folder / "events.jsonl").write_bytes(log)
    for ip in [*SECOND, HEAD]:
        site.cut_power(ip)
    disks = {ip: switch_off(site, ip) for ip in SECOND}
    site.start_head()
    for ip in FIRST:
        site.add_worker(ip)
    train = lab.start("train", job)
    train.wait_for("its machines", lambda: "followed from here" in train.log.read_text())
    # All hosts share one `scratch` here, so any of them reads these disks.
    for ip, disk in disks.items() if are_back else ():
        disk.rename(site.scratch / ip)
    train.send_signal(signal.SIGINT)
    said = train.finish(code=1)
    exported = lab.start("export", job.run, "weights").finish(code=0 if are_back else 1)
    if are_back:
        assert int(re.findall(r"wrote epoch (\d+)", exported)[0]) >= latest
    else:
        assert f"--gone {','.join(SECOND)}" in said and site.reserved_machines() == 2
        assert all(ip in exported for ip in SECOND)


def test_a_detached_run_goes_on_when_ray_moves_it_onto_hosts_with_an_old_etcd(lab, site, job):
    lab.train(job)
    for old, new in zip(FIRST, SECOND, strict=True):
        site.cut_power(old)
        site.add_worker(new)
    underway = Underway(lab, job)
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    wait_until("later epochs", lambda: latest_on(site, SECOND[0]) > job.run.latest_epoch() + 50)
    for ip in SECOND:
        site.cut_power(ip)
    latest = min(latest_on(site, ip) for ip in SECOND) - 10
    for ip in FIRST:
        site.add_worker(ip)

    def has_gone_on() -> bool:
        said = lab.start("export", job.run, lab.fresh("weights")).finish(code=None)
        assert all(int(it) >= latest for it in re.findall(r"wrote epoch (\d+)", said))
        return latest_on(site, FIRST[0]) > latest + 50

    wait_until("the collector's work", has_gone_on, seconds=300)


def test_machines_that_were_given_back_are_not_waited_for(lab, site, job):
    site.add_worker(SECOND[0])
    lab.train(job.update(**grid(3, 1, machines=3)))
    site.cut_power(SECOND[0])
    lab.train(job.update(**grid(2, 1, machines=2)).update(training={"epochs": 8}))
    assert json.loads((job.run.folder / "assignment.json").read_text())["spec"]["others"] == []


def come_and_go(site, *ips: str) -> None:
    for ip in ips:
        site.add_worker(ip)
    wait_until("their agents", lambda: all(any(site.scratch.glob(f"{ip}/*/*")) for ip in ips))
    for ip in ips:
        site.destroy(ip)


def is_held_up(lab, job, *options: str) -> bool:
    """Whether a new `train` waits for former hosts. It is killed either way."""
    underway = Underway(lab, job, "--new-etcd", *options)
    said = underway.train.log.read_text
    logged = job.run.latest_epoch()
    outcome = lambda: "may be out of reach" in said() or job.run.latest_epoch() > logged  # noqa: E731
    underway.wait_for("an outcome", outcome)
    underway.train.kill()
    underway.train.wait()
    return "may be out of reach" in said()


def test_a_lone_witness_spares_no_wait_and_a_host_stays_gone_until_it_serves_again(lab, site, job):
    underway = Underway(lab, job.update(training={"keep_epochs": 1000}))
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    # With the command's own member, etcd would have a quorum again, which knows.
    shutil.rmtree(job.run.folder / "etcd")
    # For all that the first host knows, it was paused while these two trained on.
    site.destroy(FIRST[1])
    come_and_go(site, SECOND[0])
    site.add_worker(SECOND[1])
    assert is_held_up(lab, job)
    assert not is_held_up(lab, job, "--gone", f"{FIRST[1]},{SECOND[0]}")

    disks = {ip: switch_off(site, ip) for ip in (FIRST[0], SECOND[1])}
    for ip, disk in disks.items():
        switch_on(site, ip, disk)
    assert not is_held_up(lab, job)

    disks = {ip: switch_off(site, ip) for ip in disks}
    come_and_go(site, FIRST[1], SECOND[0])
    for ip, disk in disks.items():
        switch_on(site, ip, disk)
    assert is_held_up(lab, job)


def move_away_and_back(lab, site, job) -> tuple[list[int], int, dict]:
    """Returns the first hosts' epochs, one that the detached run has passed, and the lost disks."""
    underway = Underway(lab, job)
    underway.save_more(10)
    for ip in FIRST:
        site.cut_power(ip)
    for ip in SECOND:
        site.add_worker(ip)
    left = [latest_on(site, ip) for ip in FIRST]
    underway.wait_for("later epochs", lambda: job.run.latest_epoch() > max(left) + 30)
    underway.train.kill()
    underway.train.wait()
    wait_until("unlogged epochs", lambda: latest_on(site, SECOND[0]) > job.run.latest_epoch() + 50)
    latest = latest_on(site, SECOND[0]) - 10
    disks = {ip: switch_off(site, ip) for ip in SECOND}
    for ip in FIRST:
        site.add_worker(ip)
    return left, latest, disks


def test_a_detached_run_does_not_go_back_on_hosts_that_it_left_while_training(lab, site, job):
    left, latest, disks = move_away_and_back(lab, site, job)
    # The collector takes at least 30 s to step in.
    time.sleep(20)
    assert [latest_on(site, ip) for ip in FIRST] == left

    underway = Underway(lab, job)
    underway.wait_for("the wait", lambda: f"--gone {SECOND[0]}" in underway.train.log.read_text())
    (laptop := lab.fresh("laptop")).mkdir(mode=0o700)
    shutil.copytree(job.run.folder / "credentials", laptop / "credentials")
    place = ["--join", job.run.address_of("agent", "m0")]
    said = lab.stratum("export", laptop, "weights", *place, code=1).stderr
    assert "hosts that Ray has taken from the run" in said

    # All hosts share one `scratch` here, so any of them reads these disks.
    for ip, disk in disks.items():
        disk.rename(site.scratch / ip)
    underway.wait_for("later epochs", lambda: job.run.latest_epoch() > latest + 20)
    said = underway.train.log.read_text()
    assert int(re.findall(r"up to (\d+), from the run's folder", said)[-1]) >= latest


def test_nor_once_a_command_has_only_called_on_them(lab, site, job):
    left, _, _ = move_away_and_back(lab, site, job)
    predict = lab.start("predict", job.run, "rows.npy", "--epoch", 0)

    def has_gone_back() -> bool:
        return latest_on(site, FIRST[0]) > max(left) + 5

    wait_until("its end", lambda: has_gone_back() or predict.poll() is not None)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if has_gone_back():
            pytest.fail("it trains on from the old epochs")
        time.sleep(0.2)
