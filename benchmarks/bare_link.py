"""What the network alone can carry: every host sends to every other at once, with plain TCP.

    python3 benchmarks/bare_link.py POSITION PORT HOST HOST... [--megabytes 1000]

Run it on all the hosts together, each with its own position in the list. It prints what each
received, over the time until the last was done. An exchange too waits for its slowest host, so
that is what it could reach at best.
"""

import argparse
import socket
import time
from concurrent.futures import ThreadPoolExecutor

CHUNK = bytes(1 << 18)
PATIENCE_SECONDS = 60


def call(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def send(link: socket.socket, chunks: int) -> None:
    for _ in range(chunks):
        link.sendall(CHUNK)
    link.shutdown(socket.SHUT_WR)


def receive(link: socket.socket) -> int:
    buffer = bytearray(len(CHUNK))
    return sum(iter(lambda: link.recv_into(buffer), 0))


def bare_rate(position: int, port: int, hosts: list[str], megabytes: int) -> float:
    """The bytes a second that a host receives, while each sends `megabytes` in all."""
    others = [host for at, host in enumerate(hosts) if at != position]
    chunks = megabytes * 10**6 // len(others) // len(CHUNK)
    with socket.create_server(("", port), backlog=len(others)) as server:
        server.settimeout(PATIENCE_SECONDS)
        outgoing = [call(host, port) for host in others]
        incoming = [server.accept()[0] for _ in others]
    began = time.monotonic()
    with ThreadPoolExecutor(2 * len(others)) as threads:
        for link in outgoing:
            threads.submit(send, link, chunks)
        received = sum(threads.map(receive, incoming))
    for link in incoming:
        link.close()
    for link in outgoing:
        with link:
            link.recv(1)
    return received / (time.monotonic() - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("port", type=int)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--megabytes", type=int, default=1000, help="that each host sends in all")
    print(f"{bare_rate(**vars(parser.parse_args())) / 1e6:.0f} MB/s")


if __name__ == "__main__":
    main()
