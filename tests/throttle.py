"""Slows processes down without stalling them. Tests, the audit and benchmarks use it."""

import contextlib
import signal
import threading
import time
from collections.abc import Callable, Iterator

import psutil

PERIOD_SECONDS = 0.05


@contextlib.contextmanager
def meanwhile(repeat: Callable[[threading.Event], None]) -> Iterator[None]:
    """Runs `repeat` in a thread. The end of the block sets its event, and waits for it."""
    done = threading.Event()
    thread = threading.Thread(target=repeat, args=[done])
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def throttled(pids: list[int], share: float = 0.1) -> contextlib.AbstractContextManager:
    """Lets `pids` run for only `share` of every period."""
    # Unlike a bare number, one of these never signals a stranger who has taken a dead one's pid.
    processes = [psutil.Process(pid) for pid in pids]

    def cycle(done: threading.Event) -> None:
        while not done.is_set():
            for order, part in [(signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)]:
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(order)
                time.sleep(part * PERIOD_SECONDS)

    return meanwhile(cycle)
