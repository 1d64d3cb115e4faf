"""What the faults of a long run cost: the seconds lost, and whether a person had to act.

    python benchmarks/goodput.py build/goodput                      # all but spot_market
    python benchmarks/goodput.py build/goodput healthy rack_lost    # some of them
    python benchmarks/goodput.py build/goodput --table              # only print what was recorded

It needs root and iproute2.
Each trial has namespaces of its own, and each machine is a network namespace with an agent in it.

Most trials have eight machines whose slow links stretch an epoch to about 20 s. They use little
processor time, so they can run side by side. Those named `cores_*` have four machines with a core
each, and `shares_*` have eight. They run one at a time, and want an idle host.

Seconds lost are the time from epoch 2 to the trial's last epoch, less the same number of epochs
in the fault-free trial. The exit code is 1 if an epoch differs from the reference or a trial broke.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from runs import saved_epochs, stratum, write_job
from testbed import PATIENCE, PORT, WARM, Cluster, sandboxed, send, wait_for

NOTICE_SECONDS = 30
TRIALS = {}


class Kind(NamedTuple):
    """A job, and the trial against which its times are held."""

    vertices: int
    layers: int
    width: int
    link_mbit: int | None
    baseline: str
    machines: int = 8
    memory: str = "300MB"

    @property
    def has_own_cores(self) -> bool:
        return self.link_mbit is None


#: A trial's name begins with that of its kind, unless that is the first.
KINDS = {
    "links": Kind(20_000, 22, 64, 20, "healthy"),
    "plain": Kind(80_000, 3, 128, 40, "plain_healthy"),
    "table": Kind(80_000, 3, 128, 40, "plain_healthy"),
    "cores": Kind(140_000, 32, 256, None, "cores_healthy", 4, "2500MB"),
    "shares": Kind(100_000, 16, 256, None, "shares_healthy", 8, "1GB"),
}


def trial(spares: int = 0, racks: int = 0, **cluster: object) -> Callable:
    def register(function: Callable[[Cluster], None]) -> None:
        TRIALS[function.__name__] = (function, spares, racks, cluster)

    return register


@trial()
def healthy(c: Cluster) -> None:
    assert c.saves(6)


@trial()
def node_killed(c: Cluster) -> None:
    c.reach(0.9)
    c.note("m06's node is killed")
    send(c.processes("m06", "node"), signal.SIGKILL)
    c.recover()


def lose_one(c: Cluster) -> None:
    c.reach(0.5)
    c.note("m06 is lost")
    c.destroy("m06")
    c.recover()


@trial(spares=1)
def lost_with_spare(c: Cluster) -> None:
    lose_one(c)


@trial()
def lost_without_spare(c: Cluster) -> None:
    lose_one(c)


def preempt(c: Cluster, name: str) -> None:
    c.note(f"{name}'s agent gets SIGTERM")
    notice = time.monotonic()
    c.mains[name].terminate()
    wait_for(lambda: not c.processes(name, "node"), NOTICE_SECONDS)
    c.note(f"its node used {time.monotonic() - notice:.1f} s of the notice")
    time.sleep(max(0, notice + NOTICE_SECONDS - time.monotonic()))
    c.destroy(name)


@trial(spares=1)
def preempted(c: Cluster) -> None:
    c.reach(0.5)
    preempt(c, "m06")
    c.recover()


def lose_rack(c: Cluster, rack: str) -> list[str]:
    machines = [it for it in c.running("agent") if c.rack_of(it) == rack]
    c.note(f"{machines} are lost; etcd was on {c.running('etcd')}")
    c.destroy(*machines)
    return machines


@trial(spares=5, racks=3)
def rack_lost(c: Cluster) -> None:
    c.reach(0.5)
    c.recover(gone=lose_rack(c, "r0"))


@trial(spares=5, racks=3)
def spot_market(c: Cluster) -> None:
    """A notice or a crash comes about every ten epochs, and the third fault takes a whole rack.

    A new machine joins for each that has gone. It lasts for SPOT_MINUTES, or an hour.
    """
    chance, faults = random.Random(1), 0
    end = time.monotonic() + 60 * float(os.environ.get("SPOT_MINUTES", 60))
    # Half an interval lies before each fault and half after, so a short run has its share too.
    while time.monotonic() + 10 * c.epoch_seconds() < end:
        due = c.saved() + chance.randint(8, 12)
        assert c.saves(chance.randint(3, 6))
        c.reach(chance.random())
        gone, faults = [chance.choice(c.running("node"))], faults + 1
        if faults == 3:
            gone = lose_rack(c, c.rack_of(gone[0]))
        elif faults % 2:
            preempt(c, *gone)
        else:
            c.note(f"{gone[0]} is lost")
            c.destroy(*gone)
        c.recover(gone, epochs=1)
        c.note(f"{[c.add_machine() for _ in gone]} join")
        assert c.saves(due - c.saved())


@trial(spares=2)
def frequent_failures(c: Cluster) -> None:
    """Some machine crashes every 0.8 epochs, and is back after a second."""
    chance, before = random.Random(1), c.saved()
    c.reach(0.8)
    for _ in range(8):
        victim = chance.choice(c.running("node"))
        c.note(f"{victim} crashes; {c.saved() - before} epochs were saved since the first crash")
        c.power_off(victim)
        time.sleep(1)
        c.power_on(victim)
        time.sleep(0.8 * c.epoch_seconds() - 1)
    c.recover()


def lose_holders(c: Cluster) -> None:
    c.reach(0.5)
    last = c.events("epoch_saved")[-1]
    c.note(f"{last['machines'][:2]} are lost; epoch {last['epoch']} was on {last['machines']}")
    c.destroy(*last["machines"][:2])
    c.recover(gone=last["machines"][:2])


@trial(spares=2)
def holders_lost(c: Cluster) -> None:
    lose_holders(c)


@trial(spares=2, copies=3)
def holders_lost_of_three(c: Cluster) -> None:
    lose_holders(c)


@trial(spares=3, copies=4)
def first_rack(c: Cluster) -> None:
    """The three machines with the lowest names go. There are spares and copies enough."""
    c.reach(0.5)
    c.note(f"m00 to m02 are lost; etcd was on {c.running('etcd')}")
    c.destroy("m00", "m01", "m02")
    c.recover(gone=["m00", "m01", "m02"])


def lend(c: Cluster, machines: list[str]) -> None:
    c.reach(0.5)
    before = c.saved()
    c.note(f"{machines} are taken; etcd was on {c.running('etcd')}")
    c.power_off(*machines)
    time.sleep(PATIENCE)
    c.note(f"they are given back; {c.saved() - before} epochs were saved meanwhile")
    c.power_on(*machines)
    c.recover(epochs=3)


@trial()
def lucky_half_lent(c: Cluster) -> None:
    """The half that stays has most of etcd, and a copy of the latest epoch."""
    holder, members = c.events("epoch_saved")[-1]["machines"][0], c.running("etcd")
    lend(c, sorted(c.running("node"), key=lambda it: (it == holder, it in members))[:4])


@trial()
def first_half_lent(c: Cluster) -> None:
    lend(c, c.running("node")[:4])


@trial(machines=4, nodes=4, max_machines=8)
def machines_added(c: Cluster) -> None:
    c.note(f"{[c.add_machine() for _ in range(4)]} join")
    assert c.saves(2) and len(c.running("node")) == 8, "they are unused after two epochs"
    assert c.saves(2)


@trial(spares=1)
def rolling_restart(c: Cluster) -> None:
    """Each agent is stopped and started, 10 s after the one before."""
    c.reach(0.5)
    before = c.saved()
    for name in c.hosts[1:]:
        c.note(f"{name} restarts; {c.saved() - before} epochs were saved since the first did")
        c.mains[name].terminate()
        c.mains[name].wait()
        c.boot(name)
        time.sleep(10)
    c.recover()


def watch_from_afar(c: Cluster, epochs: int) -> None:
    """Notes when so many more epochs are saved, while nobody writes the log."""

    def reaches(epoch: int) -> bool:
        agent = f"{c.address('m01')}:{PORT}"
        status = c.ask("status", c.credentials, "--join", agent, "--json", at="m00")
        time.sleep(0.3)
        return status.returncode == 0 and json.loads(status.stdout)["epoch"] >= epoch

    events = c.result.setdefault("events", c.events())
    for epoch in range(WARM + 1, WARM + 1 + epochs):
        assert wait_for(lambda epoch=epoch: reaches(epoch), PATIENCE)
        events.append({"event": "epoch_saved", "epoch": epoch, "time": time.time()})


@trial()
def detached_and_lost(c: Cluster) -> None:
    c.detach()
    c.reach(0.5)
    c.destroy("m06")
    watch_from_afar(c, 3)


@trial(machines=4, nodes=4, max_machines=8)
def detached_and_added(c: Cluster) -> None:
    added = [c.add_machine() for _ in range(4)]
    # They must have heard of the others before the address that they join falls silent.
    assert wait_for(lambda: {*added} <= {it["machine"] for it in c.events("service_started")}, 10)
    time.sleep(1)
    c.detach()
    assert not c.events("replanned"), "the run grew before `train` had gone"
    watch_from_afar(c, 4)
    assert len(c.running("node")) == 8, "they are unused"


@trial()
def detached_and_slow(c: Cluster) -> None:
    c.detach()
    c.cap_link("m06", c.link_mbit / 3)
    watch_from_afar(c, 6)


@trial()
def submitter_lost(c: Cluster) -> None:
    """Its host goes, with the run's folder. Only the credentials and the job file are left."""
    c.reach(0.5)
    c.result["events"] = c.events()
    c.note("the desk is lost")
    c.destroy("desk")
    watch_from_afar(c, 3)
    c.set_links(True, "desk")
    c.run.mkdir(mode=0o700)
    shutil.copytree(c.credentials, c.run / "credentials")
    c.note("a new desk runs `stratum train` with the credentials")
    c.train()
    wait_for(lambda: c.saved() > WARM + 4 or c.mains["desk"].poll() is not None, 100)
    said = (c.folder / "desk.log").read_text()[-400:]
    c.note(f"its log reaches epoch {c.saved()}, exit code {c.mains['desk'].poll()}: {said}")


def throttle_one(c: Cluster) -> None:
    c.note("m06's link falls to a third")
    c.cap_link("m06", c.link_mbit / 3)
    assert c.saves(6)


@trial()
def slow_link(c: Cluster) -> None:
    throttle_one(c)


@trial(spares=1)
def slow_link_with_spare(c: Cluster) -> None:
    throttle_one(c)


@trial()
def plain_healthy(c: Cluster) -> None:
    """The job of `table_saved`, without its table."""
    assert c.saves(4)


@trial()
def table_saved(c: Cluster) -> None:
    """Each vertex learns an embedding. Three epochs are saved, and then a node is killed."""
    begun = {}

    def is_through() -> bool:
        for path in c.folder.glob("m*/*/incoming/*"):
            begun.setdefault(int(path.name), time.time())
        return c.saved() >= WARM + 3

    def held() -> dict[str, int]:
        found = {}
        for path in sorted(c.folder.glob("m*/*/epochs/*/*.safetensors")):
            machine, _, _, epoch, _ = path.relative_to(c.folder).parts
            key = f"{int(epoch)} on {machine}"
            with contextlib.suppress(FileNotFoundError):
                found[key] = found.get(key, 0) + path.stat().st_size
        return {key: size // 10**6 for key, size in sorted(found.items())}

    assert wait_for(is_through, 3 * PATIENCE)
    saves = saves_of(c.events())
    took = {
        it: round(saves[it]["time"] - at, 1)
        for it, at in begun.items()
        if it > WARM and it in saves
    }
    c.note(f"seconds of saving, by epoch: {took}; MB of each epoch on each machine: {held()}")
    resumptions, killed = len(c.events("resumed")), time.time()
    send(c.processes("m06", "node"), signal.SIGKILL)
    assert wait_for(lambda: len(c.events("resumed")) > resumptions, 2 * PATIENCE)
    c.note(f"a node was killed, and training resumed {time.time() - killed:.0f} s later: {held()}")
    c.recover(epochs=1)


@trial()
def cores_healthy(c: Cluster) -> None:
    assert c.saves(6)


@trial()
def cores_slow(c: Cluster) -> None:
    with c.slowed(lambda: "m02", every=0.5):
        assert c.saves(6)


@trial(spares=1)
def cores_slow_with_spare(c: Cluster) -> None:
    with c.slowed(lambda: "m02", every=0.5):
        assert c.saves(6)


@trial()
def cores_slowness_moves(c: Cluster) -> None:
    chance, machines = random.Random(1), c.running("node")
    with c.slowed(lambda: chance.choice(machines)):
        assert c.saves(6)


@trial()
def shares_healthy(c: Cluster) -> None:
    assert c.saves(8)


@trial()
def shares_slowness_moves(c: Cluster) -> None:
    """One machine runs at half speed, and another every eight epochs.

    Each change holds up one epoch, so shares that follow at once would keep 83% of the rate.
    """
    for name in ("m02", "m07", "m04"):
        with c.slowed(lambda name=name: name, every=1, share=1 / 2, role=None):
            assert c.saves(8)


def kind_of(name: str) -> str:
    return next((kind for kind in KINDS if name.startswith(kind)), "links")


def job_of(folder: Path, kind: str, epochs: int = 1000) -> dict:
    _, layers, width, *_, machines, memory = KINDS[kind]
    return {
        "dataset": str(folder / f"{kind}.dataset"),
        "model": {"kind": "gcnii", "num_layers": layers, "hidden_channels": width}
        | ({"embeddings": "learned"} if kind == "table" else {}),
        "optimizer": {"kind": "adam", "lr": 1e-5},
        "training": {"epochs": epochs, "eval_every": 0},
        "cluster": {"machines": machines, "nodes": machines, "memory": memory, "disk": "0GB"},
        "plan": {"stages": 1, "threads": 1, "use_all_nodes": True}
        | {"hub_degree": 1000, "delta_coding": False},
    }


def prepare(folder: Path, kind: str) -> None:
    if not (folder / f"{kind}.dataset").exists():
        stratum("generate", folder / f"{kind}.dataset", "--vertices", KINDS[kind].vertices)


def reference(folder: Path, kind: str, epochs: int) -> dict[int, dict]:
    """What one machine saves, in so many epochs at least."""
    run = folder / f"{kind}-reference"
    if len(saved_epochs(run)) < epochs:
        shutil.rmtree(run, ignore_errors=True)
        stratum("reference", write_job(folder, kind, job_of(folder, kind, epochs)), "--run", run)
    return saves_of(saved_epochs(run))


def run_inside(folder: Path, name: str) -> None:
    (function, spares, racks, cluster), kind = TRIALS[name], kind_of(name)
    shutil.rmtree(folder / name, ignore_errors=True)
    (folder / name).mkdir()
    job = job_of(folder, kind)
    # With the rates stated, every trial begins on the same plan.
    mbit = KINDS[kind].link_mbit
    job["cluster"] |= cluster | ({"link_rate": f"{mbit}Mbit/s"} if mbit else {})
    job["cluster"]["core_gflops"] = 100
    caps_both_ways = kind in ("plain", "table")
    c = Cluster(folder / name, job, mbit, KINDS[kind].has_own_cores, caps_both_ways, racks)
    try:
        c.launch(spares)
        assert wait_for(lambda: c.saved() >= WARM, 400), "the run never began"
        function(c)
    except AssertionError as error:
        c.result["error"] = str(error) or "no epoch came"
    result = {"events": c.events(), "load": os.getloadavg()[1]} | c.result
    (folder / f"{name}.json").write_text(json.dumps(result))
    c.crash(*c.hosts)
    for host in c.hosts:
        shutil.rmtree(c.folder / host, ignore_errors=True)


def saves_of(events: list[dict]) -> dict[int, dict]:
    return {it["epoch"]: it for it in reversed(events) if it["event"] == "epoch_saved"}


def lengths(saves: dict[int, dict]) -> list[float]:
    return [saves[it]["time"] - saves[it - 1]["time"] for it in sorted(saves) if it > WARM]


def table(folder: Path) -> int:
    paths = {name: folder / f"{name}.json" for name in TRIALS}
    results = {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}
    heads = ["trial", "s lost", "epochs lost", "rate kept", "s between saves", "s of each move"]
    print("|", " | ".join([*heads, "bits", "load", "typed"]), "|")
    print("|---" * 9 + "|")
    failed = False
    for name, result in results.items():
        kind, saves = kind_of(name), saves_of(result["events"])
        if "error" in result:
            print(f"| {name} | {result['error']} |")
            failed = True
            continue
        if base := results.get(KINDS[kind].baseline):
            usual = statistics.mean(lengths(saves_of(base["events"])))
        else:
            usual = saves[WARM]["time"] - saves[WARM - 1]["time"]
        right, key = reference(folder, kind, max(saves)), "weights_sha256"
        same = all(it[key] == right[epoch][key] for epoch, it in saves.items() if key in it)
        failed |= not same
        lost = sum(it - usual for it in lengths(saves))
        cells = [name, f"{lost:.0f}", f"{lost / usual:.1f}"]
        cells += [f"{usual / statistics.mean(lengths(saves)):.1%}"]
        cells += [" ".join(f"{it:.1f}" for it in lengths(saves))]
        pauses = [it["seconds"] for it in result["events"] if it["event"] == "rebalanced"]
        cells += [" ".join(f"{it:.2f}" for it in pauses) or "none", "same" if same else "WRONG"]
        cells += [f"{result['load']:.0f}", "; ".join(result["person"]) or "nothing"]
        print("|", " | ".join(cells), "|")
    return int(failed)


def main() -> int | None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=lambda text: Path(text).absolute())
    parser.add_argument("trials", nargs="*", help=", ".join(TRIALS))
    parser.add_argument("--at-once", type=int, default=4)
    parser.add_argument("--table", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_intermixed_args()
    folder, names = (
        options.folder,
        [] if options.table else options.trials or [it for it in TRIALS if it != "spot_market"],
    )
    if unknown := set(names) - set(TRIALS):
        parser.error(f"no such trial: {', '.join(unknown)}")
    if options.inside:
        return run_inside(folder, names[0])
    folder.mkdir(parents=True, exist_ok=True)
    for kind in KINDS:
        at_once = 1 if KINDS[kind].has_own_cores else options.at_once
        if chosen := [name for name in names if kind_of(name) == kind]:
            prepare(folder, kind)
            commands = [sandboxed(__file__, folder, name, "--inside") for name in chosen]
            with ThreadPoolExecutor(at_once) as pool:
                list(pool.map(subprocess.check_call, commands))
    return table(folder)


if __name__ == "__main__":
    sys.exit(main())
