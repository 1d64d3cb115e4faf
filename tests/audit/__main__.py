"""The audit's command line. `make audit SEED=7` runs it."""

import argparse
import os
import shutil
import sys
from pathlib import Path

from . import checker
from .faults import KINDS
from .machines import sh
from .scenarios import SCENARIOS
from .schedule import Audit
from .testbed import Testbed

#: Ways to break the system from outside, each of which the checker must notice.
SABOTAGES = ("skip-fsync", "one-copy", "no-lock")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="train under faults, then check the record (needs root)")
    run.add_argument("--scenario", choices=SCENARIOS, default="grid")
    run.add_argument("--minutes", type=float, default=10)
    run.add_argument("--rounds", type=int, help="stop after this many rounds of faults")
    run.add_argument("--faults", nargs="+", choices=KINDS, default=list(KINDS), metavar="KIND")
    run.add_argument("--sabotage", choices=SABOTAGES)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--binary", type=Path, default=os.environ.get("STRATUM_BIN"))
    run.add_argument("folder", type=Path, help="a new folder for the record")
    check = commands.add_parser("check", help="check records, also ones from real machines")
    check.add_argument("folders", type=Path, nargs="+")
    return parser.parse_args()


def enter_sandbox() -> None:
    """Starts over in new namespaces, whose end takes every process, mount and link with it."""
    if "STRATUM_AUDIT_SANDBOX" not in os.environ:
        os.environ["STRATUM_AUDIT_SANDBOX"] = "1"
        unshare = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
        reaper = ["bash", "-c", '"$@"; exit $?', "audit"]
        os.execvp("unshare", [*unshare, *reaper, sys.executable, "-m", "audit", *sys.argv[1:]])


def sabotaged_environment(sabotage: str | None, folder: Path) -> dict:
    """Has the loader replace some of libc's calls with ones that do nothing."""
    calls = {"skip-fsync": ["fsync", "fdatasync"], "no-lock": ["flock"]}.get(sabotage)
    if not calls:
        return {}
    source = "".join(f"int {call}() {{ return 0; }}\n" for call in calls)
    sh("cc", "-shared", "-fPIC", "-xc", "-o", folder / "sabotage.so", "-", stdin=source)
    return {"LD_PRELOAD": str(folder / "sabotage.so")}


def run(options: argparse.Namespace) -> int:
    enter_sandbox()
    folder = options.folder.absolute()
    folder.mkdir(parents=True)
    environment = sabotaged_environment(options.sabotage, folder)
    bed = Testbed(options.binary.absolute(), folder, SCENARIOS[options.scenario], environment)
    cluster = {"copies": 1} if options.sabotage == "one-copy" else {}
    Audit(bed, options.seed, options.faults).run(60 * options.minutes, options.rounds, **cluster)
    code = checker.report([folder])
    if code == 0:
        for image in (*folder.glob("disks/*.img"), *folder.glob("disks/*.old")):
            image.unlink()
        shutil.rmtree(folder / "dataset")
    return code


if __name__ == "__main__":
    arguments = parse()
    sys.exit(run(arguments) if arguments.command == "run" else checker.report(arguments.folders))
