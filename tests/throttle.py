"""Slows processes down without stalling them. Tests and benchmarks both use it."""

import contextlib
import os
import signal
import threading
import time

PERIOD_SECONDS = 0.05


@contextlib.contextmanager
def throttled(pids: list[int], share: float = 0.1):
    """Lets `pids` run for only `share` of every period."""
    done = threading.Event()

    def cycle():
        while not done.is_set():
            for order, part in [(signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)]:
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, order)
                time.sleep(part * PERIOD_SECONDS)

    thread = threading.Thread(target=cycle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
