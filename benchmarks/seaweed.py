"""Serves the bucket s3://graphs from the disks of many hosts, with SeaweedFS 4.18.

    python3 benchmarks/seaweed.py POSITION HOST HOST... --folder FOLDER

Run it on all the hosts together, each with its own position in the list, `weed` on the PATH, and
the same AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The first host keeps the names, and the next
`--holders` keep the data. Each has a gateway of its own, so no data passes through a third host.
It prints that gateway's AWS_ENDPOINT_URL once the bucket is there, and serves until it is stopped.

Nothing is stored twice, so destroy only a host that holds no data. With over a hundred
hosts, one filer is too slow for training to read through. Once the graph is made, give each gateway
a filer of its own, with `fs.meta.save` and `fs.meta.load` in `weed shell`.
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
SERVERS = ("master", "filer", "volume", "s3")
VOLUMES_A_HOLDER = 4
PATIENCE_SECONDS = 120


class Seaweed(ExitStack):
    def __init__(self, options: argparse.Namespace):
        super().__init__()
        self.options = options

    def port(self, server: str) -> int:
        return self.options.port + SERVERS.index(server)

    def address(self, server: str) -> str:
        return f"{self.options.hosts[0]}:{self.port(server)}"

    def start(self, server: str, *arguments: str) -> None:
        folder, port = self.options.folder / server, self.port(server)
        folder.mkdir(parents=True, exist_ok=True)
        command = ["weed", "-logtostderr", server, f"-port={port}"]
        with folder.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([*command, *arguments], cwd=folder, stdout=log, stderr=log)
        self.callback(self.enter_context(process).kill)

    def ask(self, server: str, path: str, is_ready: Callable[[dict], bool] = bool) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        url = f"http://{self.address(server)}/{path}"
        while time.monotonic() < deadline:
            request = Request(url, headers={"Accept": "application/json"})
            with suppress(OSError), build_opener(ProxyHandler({})).open(request) as answer:
                if is_ready(json.load(answer)):
                    return
            time.sleep(0.5)
        sys.exit(f"{url} is not ready; see the logs in {self.options.folder}")

    def make_bucket(self, holders: int) -> None:
        """Its volumes are made first, or SeaweedFS would write to only seven at a time."""
        volumes = holders * VOLUMES_A_HOLDER
        self.ask("master", "dir/status", lambda it: it["Topology"]["Max"] == volumes)
        self.ask("master", f"vol/grow?collection={BUCKET}&count={volumes}")
        shell = ["weed", "shell", f"-master={self.address('master')}"]
        order = f"s3.bucket.create -name {BUCKET}"
        subprocess.run(shell, input=order, text=True, check=True, stdout=sys.stderr)

    def serve(self) -> None:
        options, master = self.options, f"-master={self.address('master')}"
        own, holders = f"-ip={options.hosts[options.position]}", options.holders
        if options.position == 0:
            self.start("master", own, "-mdir=.", "-peers=none")
            self.start("filer", own, master)
        elif options.position <= holders:
            self.start("volume", own, master, "-dir=.", f"-max={VOLUMES_A_HOLDER}")
        self.ask("filer", "")
        if options.position == 0:
            self.make_bucket(holders)
            # The filer's own log needs a volume too, or the master spins.
            self.start("volume", own, master, "-dir=.")
        self.ask("filer", f"buckets/{BUCKET}/")
        filer, bind = f"-filer={self.address('filer')}", own.replace("-ip", "-ip.bind")
        self.start("s3", filer, bind, "-port.iceberg=0", "-localSocket=s3.sock")
        print(f"http://{options.hosts[options.position]}:{self.port('s3')}", flush=True)
        signal.pause()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--holders", type=int, help="default: all but the first")
    parser.add_argument("--port", type=int, default=5300, help="four from here, and 10,000 above")
    arguments = parser.parse_args()
    arguments.holders = arguments.holders or len(arguments.hosts) - 1
    if not {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} <= set(os.environ):
        parser.error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with Seaweed(arguments) as seaweed:
        seaweed.serve()
