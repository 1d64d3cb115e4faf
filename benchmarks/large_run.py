"""Imports 400M vertices and 12B edges from Parquet parts, and trains 48 layers on them.

    python3 benchmarks/large_run.py POSITION s3://graphs --submitter HOST --machines 47 --spares 1 \
        --folder FOLDER --records RECORDS --credentials CREDENTIALS
    python3 benchmarks/large_run_table.py RECORDS...

Run it on the submitter, at position 0, and on all machines and spares together. Each needs 32 GB
of memory, 20 GB in FOLDER, and access to the bucket, which seaweed.py can serve from other hosts.
All of them write the parts with large_tables.py, and share the import. CREDENTIALS is the
`credentials` of any run of this build.

Destroy a machine once the first epoch is saved. The last epoch is trained again on another plan,
and the benchmark fails if its bits differ. Each host keeps its logs and the readings of its load
in RECORDS. Copy those of the machine that you destroy first.
"""

import argparse
import json
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil

from core_use import CoreUse
from hosts import Hosts
from main_job import add_job_options, job_for
from runs import BINARY, events, write_job

READING_SECONDS = 2
#: What a reading has after the time and the core-seconds of `CoreUse`.
GAUGES = ("bytes sent", "bytes written", "bytes read", "bytes on disk", "bytes of memory")


def record_load(options: argparse.Namespace) -> None:
    use = CoreUse()
    with (options.records / "load.jsonl").open("a") as readings:
        while True:
            links = psutil.net_io_counters(pernic=True)
            sent = max(it.bytes_sent for name, it in links.items() if name != "lo")
            disk, memory = psutil.disk_io_counters(), psutil.virtual_memory()
            moved = (disk.write_bytes, disk.read_bytes) if disk else (0, 0)
            held = shutil.disk_usage(options.folder).used, memory.total - memory.available
            print(json.dumps([*use.read(), sent, *moved, *held]), file=readings, flush=True)
            time.sleep(READING_SECONDS)


def logged(log: Path, *command: object, tries: int = 1) -> None:
    """Runs a command, and logs its lines with their times. Failing every try ends the benchmark."""
    with log.open("a") as lines:
        for _ in range(tries):
            print(f"{time.time():.2f} began", file=lines, flush=True)
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            with subprocess.Popen([*map(str, command)], **pipes) as process:
                for line in process.stdout:
                    print(f"{time.time():.2f} {line}", end="", file=lines, flush=True)
            print(f"{time.time():.2f} exit code {process.returncode}", file=lines, flush=True)
            if process.returncode == 0:
                return
    sys.exit(f"a command has failed; see {log}")


def write_tables(options: argparse.Namespace) -> None:
    count = 1 + options.machines + options.spares
    hosts = Hosts(options.position, [options.submitter] * count, options.port + 1)
    command = [sys.executable, Path(__file__).with_name("large_tables.py"), options.tables]
    command += ["--host", options.position, "--hosts", count, "--parts", options.parts * count]
    command += ["--vertices", options.vertices, "--edges", options.edges]
    logged(options.records / "tables.log", *command, "--mixing", options.mixing, tries=2)
    hosts.gather()


def import_tables(options: argparse.Namespace) -> None:
    command = [BINARY, "import", f"{options.tables}/vertices", options.dataset, "--undirected"]
    command += ["--edges", f"{options.tables}/edges", "--scratch", options.folder]
    leading = ["--share", "--advertise", options.submitter]
    leading += ["--machines", options.machines + options.spares]
    command += ["--ports", options.ports, *(["--worker"] if options.position else leading)]
    logged(options.records / "import.log", *command, tries=4)


def serve(options: argparse.Namespace) -> None:
    command = [BINARY, "agent", "--join", f"{options.submitter}:{options.port}", "--exit-when-done"]
    command += ["--credentials", options.credentials, "--ports", options.ports]
    own = ["--dir", options.folder / "agent", "--name", f"m{options.position}"]
    logged(options.records / "agent.log", *command, *own)


def submit(options: argparse.Namespace) -> None:
    run, machines = options.folder / "run", options.machines
    cluster = {"launcher": "manual", "listen": f"{options.submitter}:{options.port}"}
    cluster |= {"machines": machines, "nodes": machines, "spares": options.spares}
    job = job_for(options.dataset, options, cluster | {"replace_after_seconds": 20})
    job["training"]["recompute_every"] = options.epochs
    job["plan"].setdefault("partitions", machines)
    if not run.exists():
        shutil.copytree(options.credentials, run / "credentials")
    try:
        logged(options.records / "train.log", BINARY, "train", write_job(run.parent, run.name, job))
    finally:
        for record in [*run.glob("*.json*"), run.with_suffix(".toml")]:
            shutil.copy(record, options.records)
    if [check["same"] for check in events(run, "recomputed")] != [True]:
        sys.exit("the last epoch was NOT trained again to the same bits")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("bucket")
    parser.add_argument("--submitter", required=True, metavar="HOST")
    for path in ("folder", "records", "credentials"):
        parser.add_argument(f"--{path}", type=Path, required=True)
    phases = ["tables", "import", "train"]
    parser.add_argument("--only", nargs="+", choices=phases, default=phases)
    parser.add_argument("--machines", type=int, default=47)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--port", type=int, default=9000, help="this and the next")
    parser.add_argument("--ports", default="9100-9199")
    parser.add_argument("--vertices", type=float, default=400e6)
    parser.add_argument("--edges", type=float, default=12.01e9, help="a loop has no reverse")
    parser.add_argument("--mixing", type=float, default=0.03)
    parser.add_argument("--parts", type=int, default=8, help="of each table, from each host")
    add_job_options(parser)
    settings = [("training", "trace", True)]
    settings += [("plan", "stages", 1), ("plan", "replan", False)]
    settings += [("cluster", "memory", "26GB"), ("cluster", "disk", "0GB")]
    parser.set_defaults(layers=48, width=8, epochs=2, set=settings)
    options = parser.parse_args()
    options.tables, options.dataset = f"{options.bucket}/tables", f"{options.bucket}/large"

    for folder in (options.folder, options.records):
        folder.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=record_load, args=[options], daemon=True).start()
    if "tables" in options.only:
        write_tables(options)
    if "import" in options.only:
        import_tables(options)
    if "train" in options.only:
        (serve if options.position else submit)(options)


if __name__ == "__main__":
    main()
