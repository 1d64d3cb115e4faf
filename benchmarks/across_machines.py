"""Compares builds or settings on separate machines, in turns, and with one big machine.

    python3 benchmarks/across_machines.py POSITION BIG_HOST HOST HOST... \
        --dataset DATASET --folder FOLDER --credentials CREDENTIALS \
        --rival old=OLD/stratum --rival new=NEW/stratum \
        --rival int8=NEW/stratum,training.precision=int8

Run it on all the hosts together, each with its own position in the list. The first host submits
the stand-in job and prints the results, a line of JSON each, and only it needs the dataset. The
others train. CREDENTIALS holds, under each rival's name, the `credentials` of any run of its build.

Each rival first trains `--warm-up` epochs, since trained weights send other bytes than new ones.
Bare TCP is measured before and after each turn. Runs stay in FOLDER, for another call to resume.
"""

import argparse
import json
import shutil
import socket
import statistics
import subprocess
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from bare_link import bare_rate, call
from main_job import add_job_options, job_for
from real_machines import link_bytes
from runs import recorded, saved_epochs, seconds_by_work, setting, write_job


@dataclass
class Rival:
    name: str
    binary: str
    settings: list[tuple]

    @classmethod
    def parse(cls, text: str) -> "Rival":
        name, rest = text.split("=", 1)
        binary, *settings = rest.split(",")
        return cls(name, binary, [setting(each) for each in settings])


def train(rival: Rival, options: argparse.Namespace, run: Path, cluster: dict, epochs: int) -> dict:
    """Trains some more epochs. Their times are from one save to the next, so the first has none."""
    before = len(saved_epochs(run))
    job = job_for(options.dataset.resolve(), options, cluster)
    job["training"]["epochs"] = before + epochs
    for table, key, value in rival.settings:
        job[table][key] = value
    with run.with_suffix(".log").open("a") as log:
        command = [rival.binary, "train", write_job(run.parent, run.name, job)]
        subprocess.run(command, check=True, stdout=log, stderr=log)
    saved, plan = saved_epochs(run)[before:], recorded(run, "plan")
    seconds = [round(later["time"] - earlier["time"], 2) for earlier, later in pairwise(saved)]
    links = link_bytes(recorded(run, "nodes"))
    return {
        "rival": run.name,
        "grid": f"{plan['partitions']}x{plan['stages']}",
        "last_epoch": saved[-1]["epoch"],
        "seconds": seconds,
        "bytes_between_machines": sum(links),
        "link_bytes_a_second": round(statistics.mean(links) / statistics.mean(seconds[-2:])),
        "seconds_by_work": {kind: round(spent, 2) for kind, spent in seconds_by_work(run).items()},
        "weights_sha256": saved[-1]["weights_sha256"][:12],
    }


def submit(rival: Rival, options: argparse.Namespace, port: int, epochs: int) -> dict:
    run, machines = options.folder / rival.name, len(options.hosts) - 1
    if not run.exists():
        shutil.copytree(options.credentials / rival.name, run / "credentials")
    cluster = {"launcher": "manual", "listen": f"{options.hosts[0]}:{port}", "machines": machines}
    return train(rival, options, run, cluster | {"nodes": 4 * machines}, epochs)


def serve(rival: Rival, options: argparse.Namespace, port: int) -> None:
    command = [rival.binary, "agent", "--join", f"{options.hosts[0]}:{port}", "--exit-when-done"]
    command += ["--credentials", options.credentials / rival.name]
    subprocess.run([*command, "--dir", options.folder / rival.name], check=True)


def measure_links(options: argparse.Namespace) -> int:
    """What bare TCP carries just now. The second host tells the first, which takes no part."""
    port, (submitter, *others) = options.port - 1, options.hosts
    if options.position == 0:
        with socket.create_server(("", port - 1)) as server, server.accept()[0] as link:
            return int(link.makefile().read())
    rate = round(bare_rate(options.position - 1, port, others, 1500))
    if options.position == 1:
        with call(submitter, port - 1) as link:
            link.sendall(str(rate).encode())
    return rate


def alone(rival: Rival, options: argparse.Namespace) -> dict:
    """The big machine gets all of its memory, as the two nodes that saving takes."""
    available_kb = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    memory = ("cluster", "memory", f"{available_kb // 2200}MB")
    rival = Rival(rival.name, rival.binary, [*rival.settings, memory])
    run = options.folder / f"{rival.name}-alone"
    return train(rival, options, run, {"nodes": 2, "machines": 2}, options.epochs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("hosts", nargs="+")
    for path in ("dataset", "folder", "credentials"):
        parser.add_argument(f"--{path}", type=Path, required=True)
    parser.add_argument("--rival", type=Rival.parse, action="append", required=True)
    parser.add_argument("--warm-up", type=int, default=30, metavar="EPOCHS")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--yardstick", nargs="*", metavar="RIVAL", help="default: all rivals")
    parser.add_argument(
        "--port", type=int, default=9000, help="this, two below, one more for each rival"
    )
    add_job_options(parser)
    parser.set_defaults(epochs=3)
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)

    for epochs in filter(None, [options.warm_up] + [options.epochs] * options.turns):
        for port, rival in enumerate(options.rival, options.port):
            before = measure_links(options)
            if options.position > 0:
                serve(rival, options, port)
                measure_links(options)
                continue
            result = submit(rival, options, port, epochs)
            result["bare_bytes_a_second"] = [before, measure_links(options)]
            print(json.dumps(result), flush=True)
    for rival in options.rival if options.position == 0 else []:
        if options.yardstick is None or rival.name in options.yardstick:
            print(json.dumps(alone(rival, options)), flush=True)


if __name__ == "__main__":
    main()
