"""The command line of the audit on separate machines."""

import argparse
import os
from pathlib import Path

from . import __doc__ as manual
from . import merge, recorder


def _absolute(text: str) -> Path:
    return Path(text).absolute()


def parse() -> argparse.Namespace:
    as_written = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("python -m audit.remote", None, manual, None, [], as_written)
    commands = parser.add_subparsers(required=True)

    def command(action, *paths: str) -> argparse.ArgumentParser:
        added = commands.add_parser(action.__name__, help=action.__doc__)
        added.set_defaults(action=action)
        for path in paths:
            added.add_argument(path, type=_absolute)
        return added

    desk = command(recorder.desk, "folder", "directory")
    desk.add_argument("--listen", required=True, metavar="HOST:PORT")
    machine = command(recorder.machine, "folder", "directory")
    for each in (machine, command(recorder.flip, "folder", "directory")):
        each.add_argument("--name", required=True)
    machine.add_argument("--join", required=True, metavar="HOST:PORT")
    machine.add_argument("--credentials", required=True, type=_absolute)
    reference = command(recorder.reference, "folder")
    for each in (desk, reference):
        each.add_argument("--job", required=True, choices=recorder.JOBS)
    for each in (desk, machine, reference):
        each.add_argument("--binary", type=_absolute, default=os.environ.get("STRATUM_BIN"))
    command(recorder.inspect, "folder", "directory")
    command(merge.merge, "gathered", "record")
    return parser.parse_args()


if __name__ == "__main__":
    options = vars(parse())
    options.pop("action")(**options)
