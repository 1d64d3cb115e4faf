"""Knocks on every port of a machine without the run's credentials."""

import contextlib
import random
import socket
import ssl
from collections.abc import Iterator

from .machines import Machine

REQUEST = b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n"
PATIENCE_SECONDS = 0.3


def ways_in(machine: Machine, chance: random.Random) -> Iterator[str]:
    """Each port that served a stranger, and each secret that others may read."""
    for address in _listening(machine):
        _ask(address, chance.randbytes(100_000), encrypted=False)
        for encrypted in (False, True):
            if _ask(address, REQUEST, encrypted).startswith(b"HTTP/1.1 2"):
                yield f"{address} answered a request that had no credentials"
    for path in machine.disk.files("*key*.pem") + machine.disk.files("token"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_mode & 0o077:
                yield f"others may read {path}"


def _listening(machine: Machine) -> list[tuple[str, int]]:
    """From the kernel's table for the machine's network."""
    ports = set()
    for process in machine.processes()[:1]:
        for table in ("tcp", "tcp6"):
            with contextlib.suppress(OSError), open(f"/proc/{process.pid}/net/{table}") as rows:
                sockets = [row.split() for row in rows][1:]
                ports |= {int(row[1].split(":")[1], 16) for row in sockets if row[3] == "0A"}
    return [(machine.address, port) for port in sorted(ports)]


def _ask(address: tuple[str, int], request: bytes, encrypted: bool) -> bytes:
    trusting = ssl.create_default_context()
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    with (
        contextlib.suppress(OSError),
        socket.create_connection(address, PATIENCE_SECONDS) as plain,
        trusting.wrap_socket(plain) if encrypted else plain as link,
    ):
        link.sendall(request)
        return link.recv(100)
    return b""
