"""Counts what a shared import asks of its bucket, and times it, by builds in turn on one host.

    python benchmarks/import_workers.py FOLDER OLD_STRATUM NEW_STRATUM --workers 3 15

It serves the bucket from FOLDER with `versitygw`, behind a relay that delays each request as a
distant store would. Each process has one thread. The default graph has 16M edges.
"""

import argparse
import asyncio
import os
import re
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from import_parts import core_seconds

KEYS = {"AWS_ACCESS_KEY_ID": "benchmark", "AWS_SECRET_ACCESS_KEY": "benchmark"}


def start_relay(server_port: int, delay_seconds: float, counts: Counter[str]) -> int:
    """Returns its port."""

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str) -> None:
        while data := await source.read(1 << 20):
            counts[way] += len(data)
            if re.match(rb"[A-Z]+ /\S* HTTP/1.1\r\n", data):
                counts["requests"] += 1
                await asyncio.sleep(delay_seconds)
            sink.write(data)
            await sink.drain()
        sink.close()

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection("127.0.0.1", server_port)
        pumps = pump(reader, requests, "sent"), pump(answers, writer, "received")
        await asyncio.gather(*pumps, return_exceptions=True)

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0, backlog=1024))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return int(server.sockets[0].getsockname()[1])


def import_with(command: list[str], workers: int, folder: Path, env: dict[str, str]) -> str:
    """Returns what the leader prints."""
    others = [
        subprocess.Popen([*command, "--worker"], cwd=folder, env=env, stderr=subprocess.DEVNULL)
        for _ in range(workers)
    ]
    done = subprocess.run([*command, "--share"], cwd=folder, env=env, capture_output=True)
    for worker in others:
        worker.terminate()
        worker.wait()
    if done.returncode != 0:
        raise SystemExit(done.stderr.decode())
    return done.stdout.decode()


def compare(arguments: argparse.Namespace, folder: Path, port: int) -> set[str]:
    """Returns the fingerprints."""
    counts, found = Counter[str](), set()
    relay_port = start_relay(port, arguments.delay_ms / 1000, counts)
    env = os.environ | KEYS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{relay_port}"}
    recipe = [f"--vertices={arguments.vertices}", "--features=4", "--threads=1", "--scratch=."]
    for workers in arguments.workers:
        for binary in arguments.binaries * arguments.turns:
            counts.clear()
            started, spent = time.monotonic(), core_seconds()
            said = import_with([binary, "generate", "s3://graphs/d", *recipe], workers, folder, env)
            edges = int(re.findall(r"([\d,]+) edges", said)[0].replace(",", ""))
            print(
                f"{binary} with {workers} workers: {time.monotonic() - started:.1f} s, "
                f"{core_seconds() - spent:.0f} core-s, {counts['requests']} requests, bytes an "
                f"edge {counts['sent'] / edges:.1f} sent and {counts['received'] / edges:.1f} read",
                flush=True,
            )
            found.update(re.findall(r"fingerprint (\w+)", said))
            shutil.rmtree(folder / "s3/graphs/d")
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("binaries", nargs="+", type=os.path.abspath)
    parser.add_argument("--workers", type=int, nargs="+", default=[3])
    parser.add_argument("--vertices", type=int, default=600_000)
    parser.add_argument("--delay-ms", type=float, default=20)
    parser.add_argument("--turns", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.folder) as name, socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        folder, port = Path(name).absolute(), holder.getsockname()[1]
        for inner in ("s3/graphs", "metadata"):
            (folder / inner).mkdir(parents=True)
        command = ["versitygw", "--quiet", f"--port=127.0.0.1:{port}", "posix"]
        command += [f"--sidecar={folder}/metadata", f"{folder}/s3"]
        keys = {"ROOT_ACCESS_KEY": "benchmark", "ROOT_SECRET_KEY": "benchmark"}
        with subprocess.Popen(command, env=os.environ | keys, stdout=subprocess.DEVNULL) as server:
            try:
                time.sleep(2)
                found = compare(arguments, folder, port)
            finally:
                server.terminate()
    if len(found) > 1:
        raise SystemExit(f"the fingerprints differ: {sorted(found)}")


if __name__ == "__main__":
    main()
