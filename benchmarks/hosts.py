"""Keeps in step the copies of one benchmark that run on several hosts, and passes their figures."""

import json
import selectors
import socket
import sys
import time
from collections.abc import Iterable
from typing import Any

#: How long a host may be late at the start, or cut off later.
PATIENCE_SECONDS = 120


def call(host: str, port: int, position: int) -> socket.socket:
    """Connects once `host` listens, and says who calls."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            link = socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                sys.exit(f"nothing listens on {host}:{port}")
            time.sleep(0.1)
        else:
            link.sendall(position.to_bytes(4))
            return link


def answer(server: socket.socket, count: int) -> dict[int, socket.socket]:
    """The links of so many callers, in the order of their positions."""
    server.settimeout(PATIENCE_SECONDS)
    links = [server.accept()[0] for _ in range(count)]
    return dict(sorted((int.from_bytes(it.recv(4, socket.MSG_WAITALL)), it) for it in links))


class Hosts:
    """Every host has a link to the first. When one ends, so do all that wait or look."""

    def __init__(self, position: int, names: list[str], port: int) -> None:
        self.position, self.names, self.is_first = position, names, position == 0
        if self.is_first:
            with socket.create_server(("", port), backlog=len(names)) as server:
                self.links = answer(server, len(names) - 1)
        else:
            self.links = {0: call(names[0], port, position)}
        for link in self.links.values():
            link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * PATIENCE_SECONDS)

    def send(self, value: object) -> None:
        text = json.dumps(value).encode()
        for link in self.links.values():
            link.sendall(len(text).to_bytes(4) + text)

    def receive(self, position: int) -> Any:
        link = self.links[position]
        if not (length := link.recv(4, socket.MSG_WAITALL)):
            sys.exit(f"the benchmark has ended on {self.names[position]}")
        return json.loads(link.recv(int.from_bytes(length), socket.MSG_WAITALL))

    def collect(self, value: object) -> list:
        """On the first host, every host's value. The others get none, and do not wait."""
        if not self.is_first:
            self.send(value)
            return []
        # In the order of arrival, since some may be waiting for a host that has ended.
        values = {0: value}
        while awaited := self.links.keys() - values.keys():
            values |= {it: self.receive(it) for it in self.speaking(awaited, None)}
        return [values[position] for position in sorted(values)]

    def tell(self, value: Any = None) -> Any:
        """The first host's value."""
        if self.is_first:
            self.send(value)
            return value
        return self.receive(0)

    def gather(self, value: object = None) -> list:
        """Every host's value, once all have given theirs."""
        return self.tell(self.collect(value))

    def has_news(self, seconds: float) -> bool:
        """Waits so long for another host to speak or to end."""
        return bool(self.speaking(self.links, seconds))

    def speaking(self, positions: Iterable[int], seconds: float | None) -> list[int]:
        with selectors.PollSelector() as selector:
            for position in positions:
                selector.register(self.links[position], selectors.EVENT_READ, position)
            return [key.data for key, _ in selector.select(seconds)]
