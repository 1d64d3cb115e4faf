"""Serves the bucket s3://graphs from the disks of many hosts, with SeaweedFS 4.18.

    python3 benchmarks/seaweed.py POSITION HOST HOST... --folder FOLDER

Run it on all the hosts together, each with its own position in the list, `weed` on the PATH, and
the same AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The first host keeps the names, and the next
`--holders` keep the data. Each has a gateway of its own, so no data passes through a third host.
It prints that gateway's AWS_ENDPOINT_URL once the bucket is there, and serves until it is stopped.

All data is on two holders. With over a hundred hosts, one filer is too slow for training to read
through. So once the dataset under `--freeze` is whole, each host takes a copy of its names and
prints the URL again. From then on it serves only that dataset.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

BUCKET = "graphs"
SERVERS = ("master", "filer", "volume", "s3", "copy")
VOLUMES_A_HOLDER = 8
TWO_COPIES = "001"
PATIENCE_SECONDS = 120


class Seaweed(ExitStack):
    def __init__(self, options: argparse.Namespace):
        super().__init__()
        self.options = options
        self.host = options.hosts[options.position]
        self.running: dict[str, subprocess.Popen] = {}

    def port(self, server: str) -> int:
        return self.options.port + SERVERS.index(server)

    def address(self, server: str) -> str:
        return f"{self.host if server == 'copy' else self.options.hosts[0]}:{self.port(server)}"

    def start(self, server: str, *arguments: str) -> None:
        """Takes the place of any that is running."""
        if old := self.running.get(server):
            old.kill()
            old.wait()
        folder, port = self.options.folder / server, self.port(server)
        folder.mkdir(parents=True, exist_ok=True)
        command = ["weed", "-logtostderr", "filer" if server == "copy" else server, f"-port={port}"]
        with folder.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([*command, *arguments], cwd=folder, stdout=log, stderr=log)
        self.callback(self.enter_context(process).kill)
        self.running[server] = process

    def get(self, server: str, path: str) -> dict:
        """The answer, which is empty if there is none."""
        url = f"http://{self.address(server)}/{path}"
        request = Request(url, headers={"Accept": "application/json"})
        with suppress(OSError), build_opener(ProxyHandler({})).open(request, timeout=60) as answer:
            return json.load(answer)
        return {}

    def shell(self, filer: str, *orders: str) -> None:
        servers = [f"-master={self.address('master')}", f"-filer={self.address(filer)}"]
        servers += [f"-filerGroup={self.address(filer)}"] if filer == "copy" else []
        script, command = "\n".join(orders).encode(), ["weed", "shell", *servers]
        subprocess.run(command, input=script, cwd=self.options.folder, stdout=sys.stderr)

    def ask(self, server: str, path: str, is_ready: Callable[[dict], bool] = bool) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            if (answer := self.get(server, path)) and is_ready(answer):
                return
            time.sleep(0.5)
        sys.exit(f"the {server}'s /{path} is not ready; see the logs in {self.options.folder}")

    def make_bucket(self, holders: int) -> None:
        """Its volumes are made first, or SeaweedFS would write to only seven at a time.

        They take three quarters of the room, so that no disk gets far more than the mean. The rest
        stays, as the filer's own log needs volumes too, or the master spins.
        """
        volumes = holders * VOLUMES_A_HOLDER
        self.ask("master", "dir/status", lambda it: it["Topology"]["Max"] == volumes)
        self.ask("master", f"vol/grow?collection={BUCKET}&count={volumes * 3 // 8}")
        self.shell("filer", f"s3.bucket.create -name {BUCKET}")

    def holders(self) -> set[str]:
        centres = self.get("master", "dir/status").get("Topology", {}).get("DataCenters") or []
        racks = [rack for centre in centres for rack in centre["Racks"]]
        return {holder["Url"] for rack in racks for holder in rack["DataNodes"] or []}

    def names(self, filer: str) -> set[str]:
        entries = self.get(filer, f"buckets/{BUCKET}/{self.options.freeze}/").get("Entries") or []
        return {Path(entry["FullPath"]).name for entry in entries}

    def copy_names(self, own: str, master: str) -> None:
        self.start("copy", own, master, f"-filerGroup={self.address('copy')}")
        self.ask("copy", "")
        # The shell may end before it has loaded the last name.
        while not set() < self.names("filer") <= self.names("copy"):
            self.shell("filer", "fs.meta.save -o names.meta /buckets")
            self.shell("copy", "fs.meta.load names.meta", "fs.du /buckets")

    def start_gateway(self, filer: str) -> None:
        where = f"-filer={self.address(filer)}", f"-ip.bind={self.host}"
        self.start("s3", *where, "-port.iceberg=0", "-localSocket=s3.sock")
        print(f"http://{self.host}:{self.port('s3')}", flush=True)

    def start_holder(self, own: str, master: str) -> None:
        """It leaves room on the disk for the scratch files of this host's worker."""
        self.start(
            "volume", own, master, "-dir=.", f"-max={VOLUMES_A_HOLDER}", "-minFreeSpace=3GiB"
        )

    def serve(self) -> None:
        options, master = self.options, f"-master={self.address('master')}"
        own, holders = f"-ip={self.host}", options.holders
        if options.position == 0:
            self.start("master", own, "-mdir=.", "-peers=none", f"-defaultReplication={TWO_COPIES}")
            self.start("filer", own, master)
        elif options.position <= holders:
            self.start_holder(own, master)
        self.ask("filer", "")
        if options.position == 0:
            self.make_bucket(holders)
        self.ask("filer", f"buckets/{BUCKET}/")
        filer, known = "filer", self.holders()
        self.start_gateway(filer)
        while True:
            time.sleep(3)
            if "volume" in self.running and self.running["volume"].poll() is not None:
                print("the volume server has ended, and starts again", file=sys.stderr, flush=True)
                self.start_holder(own, master)
            if filer == "filer" and options.freeze and "meta.json" in self.names(filer):
                self.copy_names(own, master)
                self.start_gateway(filer := "copy")
            present = self.holders() or known
            # A gateway remembers where data was, and would wait for a lost holder for ever.
            if known - present:
                self.start_gateway(filer)
            known = present


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--holders", type=int, help="default: all but the first")
    parser.add_argument("--freeze", metavar="PREFIX")
    parser.add_argument("--port", type=int, default=5300, help="five from here, and 10,000 above")
    arguments = parser.parse_args()
    arguments.holders = arguments.holders or len(arguments.hosts) - 1
    if not {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} <= set(os.environ):
        parser.error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with Seaweed(arguments) as seaweed:
        seaweed.serve()
