"""A pytest plugin that orders tests for many workers, so that all stay busy and end together."""

import json
import random
from collections import Counter
from pathlib import Path

import pytest

RECORD = Path(__file__).with_name("durations.json")

# The oracle's tests are short and only compute. They come last, and keep the workers busy for
# over this long, so a test that takes less may start at any time before them.
LONG_SECONDS = 40


def pytest_addoption(parser: pytest.Parser) -> None:
    what = f"after a run of the whole suite, write the long tests' times to tests/{RECORD.name}"
    parser.addoption("--store-durations", action="store_true", help=what)


def turn(test: str, recorded: dict[str, int]) -> float:
    """When a test starts, from 0 to 1. One that takes n times `LONG_SECONDS` starts before 1 / n.

    The order is shuffled, the same in every run, since a file's tests are alike: those of Ray would
    use up the host's process ids if all workers ran them at once.
    """
    if test.startswith("tests/oracle/") and test not in recorded:
        return 1
    return random.Random(test).random() * LONG_SECONDS / recorded.get(test, LONG_SECONDS)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if hasattr(config, "workerinput"):
        recorded = json.loads(RECORD.read_text())
        items.sort(key=lambda item: turn(item.nodeid, recorded))


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    if not terminalreporter.config.getoption("--store-durations"):
        return
    seconds: Counter[str] = Counter()
    for reports in terminalreporter.stats.values():
        for report in reports:
            if isinstance(report, pytest.TestReport):
                seconds[report.nodeid] += report.duration
    long = {test: round(it) for test, it in sorted(seconds.items()) if it > LONG_SECONDS}
    RECORD.write_text(json.dumps(long, indent=0) + "\n")
