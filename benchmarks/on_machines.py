"""Trains builds or settings in turns on separate machines, and records where the time goes.

    python3 benchmarks/on_machines.py POSITION SUBMITTER HOST HOST... \
        --dataset DATASET --credentials CREDENTIALS --scratch FOLDER --records FOLDER \
        --rival old=OLD/stratum --rival new=NEW/stratum,training.precision=int8,VARIABLE=1
    python3 benchmarks/where_time_goes.py RECORDS

Run it on all the hosts together, each with its own position in the list. The first submits the
main job, offers it all the others, and gets all the records. Only it needs the dataset.
CREDENTIALS is a copy of the `credentials` of any run of the oldest build. The hosts need psutil
and tomli-w. When a job or a host fails, the benchmark ends on every host.

The bare all-to-all is measured before each run among all machines, and after it among those that
had a share. `--survey` also finds out what sets its rate, and needs no rival.
"""

import argparse
import gzip
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise, product
from pathlib import Path

import psutil

from bare_link import BareLinks, mean_rate
from core_use import CoreUse
from hosts import Hosts
from main_job import add_job_options, job_for
from runs import events, recorded, saved_epochs, setting, write_job

READING_SECONDS = 0.5
NODES_EACH = 4
#: An exchange of the stand-in sends about so many bytes for each vertex and column.
EXCHANGED_BYTES = 5.6


@dataclass
class Rival:
    name: str
    binary: str
    settings: list[tuple[str, str, object]]
    variables: dict[str, str]

    @classmethod
    def parse(cls, text: str) -> "Rival":
        """Of `NAME=BINARY,KEY=VALUE...`, keys with a dot are the job's. Others are variables."""
        name, rest = text.split("=", 1)
        binary, *changes = rest.split(",")
        keys = [it for it in changes if "." in it.partition("=")[0]]
        variables = dict(it.split("=", 1) for it in changes if it not in keys)
        return cls(name, binary, list(map(setting, keys)), variables)

    @contextmanager
    def running(self, log: Path, *arguments: object) -> Iterator[subprocess.Popen]:
        """The end of the block ends the command, and all that it has started."""
        with log.open("w") as output:
            process = subprocess.Popen(
                [self.binary, *map(str, arguments)],
                env=os.environ | self.variables,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
        try:
            yield process
        finally:
            family = psutil.Process().children(recursive=True)
            for member in family:
                with suppress(psutil.NoSuchProcess):
                    member.kill()
            process.wait()


def machine_name(position: int) -> str:
    return f"m{position}"


def rack_of(position: int, machines: int, racks: int) -> str:
    return f"r{(position - 1) * racks // machines}"


def write_record(path: Path, record: dict) -> None:
    path.with_name(f"{path.name}.json.gz").write_bytes(gzip.compress(json.dumps(record).encode()))


def last_lines(log: Path) -> str:
    return "\n".join(line[:400] for line in log.read_text().splitlines()[-25:])


def submit(rival: Rival, options: argparse.Namespace, hosts: Hosts, run: Path) -> dict:
    machines, log = len(hosts.names) - 1, options.records / f"{run.name}.log"
    cluster = {"launcher": "manual", "listen": f"{hosts.names[0]}:{options.port}"}
    cluster |= {"machines": machines, "nodes": NODES_EACH * machines}
    job = job_for(options.dataset.resolve(), options, cluster)
    job["training"].setdefault("trace", True)
    for table, key, value in rival.settings:
        job[table][key] = value
    began = time.time()
    with rival.running(log, "train", write_job(run.parent, run.name, job)) as process:
        while process.poll() is None:
            if hosts.has_news(READING_SECONDS):
                hosts.collect(None)
            progress = max((it["time"] for it in saved_epochs(run)), default=began)
            if time.time() > progress + options.patience:
                sys.exit(f"{run.name} saved nothing for {options.patience} s:\n{last_lines(log)}")
    if process.returncode:
        sys.exit(f"{run.name} has failed:\n{last_lines(log)}")
    return {
        "rival": rival.name,
        "began": began,
        "job": job,
        "events": events(run),
        "prediction": recorded(run, "plan"),
        "plan": recorded(run, "assignment")["plan"],
        "nodes": recorded(run, "nodes"),
        "trace": recorded(run, "trace") if job["training"]["trace"] else None,
    }


def serve(rival: Rival, options: argparse.Namespace, hosts: Hosts, run: Path) -> list[list[float]]:
    """Runs an agent until the first host has news. Returns the readings of the cores."""
    agent = ["agent", "--join", f"{hosts.names[0]}:{options.port}", "--dir", run / "agent"]
    agent += ["--credentials", run / "credentials", "--name", machine_name(hosts.position)]
    if options.racks > 1:
        agent += ["--rack", rack_of(hosts.position, len(hosts.names) - 1, options.racks)]
    use, log = CoreUse(), options.records / f"{run.name}.{machine_name(hosts.position)}.log"
    readings = [use.read()]
    with rival.running(log, *agent) as process:
        while not hosts.has_news(READING_SECONDS):
            readings.append(use.read())
            if process.poll() is not None:
                sys.exit(f"the agent of {run.name} has ended:\n{last_lines(log)}")
        return [*readings, use.read()]


def take_turn(
    rival: Rival, name: str, options: argparse.Namespace, bare: BareLinks, round_bytes: int
) -> None:
    hosts, everyone = bare.hosts, list(range(1, len(bare.hosts.names)))
    tests = [bare.in_step([everyone], round_bytes // len(everyone))]
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        run = Path(folder, name)
        shutil.copytree(options.credentials, run / "credentials")
        subprocess.run(["chmod", "-R", "go-rwx", run], check=True)
        record = submit(rival, options, hosts, run) if hosts.is_first else {"nodes": []}
        readings = [] if hosts.is_first else serve(rival, options, hosts, run)
    machines = {node["machine"] for node in record["nodes"]}
    sharing = hosts.tell([it for it in everyone if machine_name(it) in machines])
    cores = {machine_name(at): it for at, it in enumerate(hosts.collect(readings)) if it}
    tests.append(bare.in_step([sharing], round_bytes // len(sharing)))
    if hosts.is_first:
        write_record(options.records / name, record | {"cores": cores, "bare": tests})
        saves = [it for it in record["events"] if it["event"] == "epoch_saved"]
        times = [record["began"], *(it["time"] for it in saves)]
        print(
            f"{name}: {len(sharing)} machines, bare {mean_rate(tests[0]) / 1e6:.0f} MB/s,",
            "seconds to each save",
            *(f"{later - earlier:.1f}" for earlier, later in pairwise(times)),
            saves[-1]["weights_sha256"][:8],
            flush=True,
        )


def add_turn_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rival", type=Rival.parse, action="append", default=[])
    parser.add_argument("--turns", type=int, default=1)
    parser.add_argument("--survey", action="store_true", help="six more tests of bare TCP")
    parser.add_argument("--bare-seconds", type=float, default=3, help="of each such test")
    parser.add_argument("--patience", type=float, default=600, help="seconds without a save")
    parser.add_argument("--racks", type=int, default=1, help="which the machines fill in order")
    add_job_options(parser)
    parser.set_defaults(epochs=3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("hosts", nargs="+")
    for path in ("dataset", "credentials", "scratch", "records"):
        parser.add_argument(f"--{path}", type=Path, required=True)
    parser.add_argument("--port", type=int, default=9000, help="this and the next two")
    add_turn_options(parser)
    options = parser.parse_args()
    if len(options.hosts) < 3 or options.position not in range(len(options.hosts)):
        parser.error("it takes at least three hosts, and a position among them that counts from 0")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))

    # Whatever can fail comes after this, so that the other hosts learn of it.
    hosts, round_bytes = Hosts(options.position, options.hosts, options.port + 1), None
    for folder in (options.scratch, options.records):
        folder.mkdir(parents=True, exist_ok=True)
    if missing := [it.binary for it in options.rival if not shutil.which(it.binary)]:
        sys.exit(f"there is no program {missing[0]}")
    if hosts.is_first:
        if any(options.records.glob("*.json.gz")):
            sys.exit(f"{options.records} has records already; name another folder")
        vertices = recorded(options.dataset, "meta")["vertices"]
        round_bytes = round(EXCHANGED_BYTES * vertices * options.width)
    round_bytes = hosts.tell(round_bytes)
    bare = BareLinks(hosts, options.port + 2, options.bare_seconds)
    if options.survey:
        everyone = list(range(1, len(options.hosts)))
        tests = bare.survey(everyone, round_bytes // len(everyone))
        if hosts.is_first:
            write_record(options.records / "survey", tests)
    for turn, rival in product(range(1, options.turns + 1), options.rival):
        take_turn(rival, f"{turn}-{rival.name}", options, bare, round_bytes)


if __name__ == "__main__":
    main()
