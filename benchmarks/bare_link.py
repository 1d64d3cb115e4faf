"""What the network alone can carry: hosts send to each other at once, with plain TCP.

A test *in step* is an exchange without its work. Each host sends equal parts to its peers, and
begins the next round when it has all of theirs. In a *free* test no link waits for another.
"""

import math
import select
import socket
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from core_use import CoreUse
from hosts import PATIENCE_SECONDS, Hosts, answer, call

CHUNK_BYTES = 1 << 18
OUTGOING, INCOMING = memoryview(bytes(CHUNK_BYTES)), bytearray(CHUNK_BYTES)
WARM_UP_SECONDS = 0.7

Links = dict[int, socket.socket]


def pump(links: Links, event: int, quota: float, seconds: float) -> Counter[int]:
    """Sends or receives until each link has moved `quota` bytes, or the time is over."""
    deadline, moved = time.monotonic() + seconds, Counter[int]()
    unfinished = {link.fileno(): peer for peer, link in links.items()}
    with select.epoll() as poller:
        for link in links.values():
            poller.register(link, event)
        while unfinished and (left := deadline - time.monotonic()) > 0:
            for descriptor, _ in poller.poll(left):
                link = links[peer := unfinished[descriptor]]
                most = min(CHUNK_BYTES, quota - moved[peer])
                with suppress(BlockingIOError):
                    is_out = event == select.EPOLLOUT
                    count = link.send(OUTGOING[:most]) if is_out else link.recv_into(INCOMING, most)
                    if not count:
                        raise ConnectionError(f"the host at position {peer} has ended")
                    moved[peer] += count
                if moved[peer] == quota:
                    poller.unregister(link)
                    del unfinished[descriptor]
    if unfinished and quota < math.inf:
        raise TimeoutError(f"the links to positions {sorted(unfinished.values())} stand still")
    return moved


def both_ways(links: Links, quota: float, seconds: float) -> Counter[int]:
    """The bytes received from each peer."""
    arguments = (links, select.EPOLLOUT, quota, seconds)
    (sender := threading.Thread(target=pump, args=arguments, daemon=True)).start()
    received = pump(links, select.EPOLLIN, quota, seconds)
    sender.join()
    return received


class BareLinks:
    """Every host calls the same tests, and gets the same results. A test's groups run at once."""

    def __init__(self, hosts: Hosts, port: int, seconds: float) -> None:
        self.hosts, self.port, self.seconds = hosts, port, seconds
        self.server = socket.create_server(("", port), backlog=len(hosts.names))

    @contextmanager
    def linked(self, groups: list[list[int]]) -> Iterator[Links]:
        own, names = self.hosts.position, self.hosts.names
        group = next((it for it in groups if own in it), [])
        self.hosts.gather()
        links = {peer: call(names[peer], self.port, own) for peer in group if peer < own}
        links |= answer(self.server, sum(peer > own for peer in group))
        with ExitStack() as stack:
            for link in map(stack.enter_context, links.values()):
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, CHUNK_BYTES // 2)
                link.setblocking(False)
            self.hosts.gather()
            yield links

    def timed(self, receive: Callable[[], Counter[int]]) -> list[dict]:
        """For each host that took part, the bytes by sender, and its cores' use meanwhile."""
        use = CoreUse()
        before, began = use.read()[1:], time.monotonic()
        received, seconds = receive(), time.monotonic() - began
        cores = [round(it - was, 3) for was, it in zip(before, use.read()[1:], strict=True)]
        result = {"position": self.hosts.position, "seconds": seconds, "cores": cores}
        results = self.hosts.gather(result | {"received": list(received.items())})
        return [it for it in results if it["received"]]

    def free(self, group: list[int]) -> list[dict]:
        with self.linked([group]) as links:
            both_ways(links, math.inf, WARM_UP_SECONDS)
            return self.timed(lambda: both_ways(links, math.inf, self.seconds))

    def in_step(self, groups: list[list[int]], host_bytes: int) -> list[dict]:
        """`host_bytes` are what each host sends in a round."""
        with self.linked(groups) as links:
            quota = math.ceil(host_bytes / max(1, len(links)))

            def rounds(count: int) -> Counter[int]:
                return sum(
                    (both_ways(links, quota, PATIENCE_SECONDS) for _ in range(count)), Counter()
                )

            first = max((it["seconds"] for it in self.timed(lambda: rounds(1))), default=1)
            return self.timed(lambda: rounds(max(2, round(self.seconds / max(first, 0.01)))))

    def survey(self, group: list[int], host_bytes: int) -> dict[str, list[dict]]:
        """Tests that tell whether the slowest machines or the network set the rate."""
        free, kept = self.free(group), len(group) - len(group) // 4
        rates = own_rates(free)
        ranked = sorted(group, key=lambda it: rates.get(it, 0))
        fast, half = sorted(ranked[-kept:]), kept // 2
        tests = {
            "in step": [group],
            "without the fastest quarter": [ranked[:kept]],
            "without the slowest quarter": [fast],
            "those in pairs": [[fast[at], fast[half + at]] for at in range(half)],
            "an eighth of those": [fast[:: min(8, kept - 1)]],
        }
        return {"free": free} | {name: self.in_step(it, host_bytes) for name, it in tests.items()}


def link_rates(test: list[dict]) -> dict[tuple[int, int], float]:
    """Bytes a second, by sender and receiver."""
    return {
        (sender, it["position"]): count / it["seconds"]
        for it in test
        for sender, count in it["received"]
    }


def own_rates(test: list[dict]) -> dict[int, float]:
    """For each host, the lesser of the rates at which it sent and received."""
    sent, received = defaultdict[int, float](float), defaultdict[int, float](float)
    for (sender, receiver), rate in link_rates(test).items():
        sent[sender] += rate
        received[receiver] += rate
    return {position: min(sent[position], rate) for position, rate in received.items()}


def mean_rate(test: list[dict]) -> float:
    """The mean host's bytes, over the time until the last was done."""
    received = sum(count for it in test for _, count in it["received"])
    return received / len(test) / max(it["seconds"] for it in test)
