"""The audit's command line. `make audit SEED=7` runs it."""

import argparse
import dataclasses
import os
import shlex
import shutil
import sys
from pathlib import Path

from . import checker, flips, pauses
from .clients import BedWithClients
from .faults import KINDS
from .launchers import BEDS
from .machines import sh
from .scenarios import SCENARIOS
from .schedule import HARSH, PAUSING, USUAL, Audit, AuditWithClients
from .testbed import Testbed

#: Ways to break the system from outside, each of which the checker must notice.
SABOTAGES = ("skip-fsync", "one-copy")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="train under faults, then check the record (needs root)")
    run.add_argument("--minutes", type=float, default=10)
    run.add_argument("--rounds", type=int, help="stop after this many rounds of faults")
    run.add_argument("--faults", nargs="+", choices=KINDS, metavar="KIND")
    run.add_argument("--clients", action="store_true", help="ask throughout, and judge the answers")
    run.add_argument("--launcher", choices=BEDS, help="in place of agents by hand; has --clients")
    run.add_argument("--harsh", action="store_true", help="more kinds, and most faults in pairs")
    run.add_argument("--pauses", action="store_true", help="only faults that must redo no work")
    run.add_argument("--hold", type=float, nargs=2, metavar="SECONDS", help="least and most")
    run.add_argument("--patience", type=float, default=120, help="seconds to wait for a recovery")
    run.add_argument("--sabotage", choices=SABOTAGES)
    run.set_defaults(action=run_faults)
    flip = commands.add_parser("flip", help="flip bits in nodes' memory and spill files")
    flip.add_argument("--targets", nargs="+", choices=flips.TARGETS, help="default: all that apply")
    flip.add_argument("--trials", type=int, default=20, help="for each target")
    flip.add_argument("--at-once", type=int, default=2)
    flip.set_defaults(action=run_flips)
    for command in (run, flip):
        command.add_argument("--scenario", choices=SCENARIOS, default="grid")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--binary", type=_absolute, default=os.environ.get("STRATUM_BIN"))
        command.add_argument("folder", type=_absolute, help="a new folder for the record")
    check = commands.add_parser("check", help="check records, also ones from real machines")
    check.add_argument("folders", type=Path, nargs="+")
    check.set_defaults(action=lambda options: checker.report(options.folders))
    return parser.parse_args()


def _absolute(text: str) -> Path:
    return Path(text).absolute()


def enter_sandbox() -> None:
    """Starts over in new namespaces, whose end takes every process, mount and link with it."""
    if "STRATUM_AUDIT_SANDBOX" not in os.environ:
        os.environ["STRATUM_AUDIT_SANDBOX"] = "1"
        unshare = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
        reaper = ["bash", "-c", '"$@"; exit $?', "audit"]
        os.execvp("unshare", [*unshare, *reaper, sys.executable, "-m", "audit", *sys.argv[1:]])


def without_fsync(binary: Path, folder: Path) -> dict:
    """An environment in which libc's calls to sync a file do nothing, and etcd makes none.

    etcd's would commit the file system's journal, and so all that a busy host has written back.
    """
    source = "int fsync() { return 0; } int fdatasync() { return 0; }"
    sh("cc", "-shared", "-fPIC", "-xc", "-o", folder / "no_fsync.so", "-", stdin=source)
    etcd = os.environ.get("STRATUM_ETCD") or binary.resolve().with_name("stratum-etcd")
    wrapper = folder / "unsynced-etcd"
    wrapper.write_text(f'#!/bin/sh\nexec {shlex.quote(str(etcd))} "$@" --unsafe-no-fsync\n')
    wrapper.chmod(0o755)
    return {"LD_PRELOAD": str(folder / "no_fsync.so"), "STRATUM_ETCD": str(wrapper)}


def run_faults(options: argparse.Namespace) -> int:
    enter_sandbox()
    folder = options.folder
    folder.mkdir(parents=True)
    environment = without_fsync(options.binary, folder) if options.sabotage == "skip-fsync" else {}
    place = (options.binary, folder, SCENARIOS[options.scenario], environment)
    has_clients = options.clients or options.launcher
    with_clients = BEDS.get(options.launcher, BedWithClients)
    bed = with_clients(*place, options.seed) if has_clients else Testbed(*place)
    cluster = {"copies": 1} if options.sabotage == "one-copy" else {}
    deck = [k for k in KINDS if not KINDS[k].aimed and (options.harsh or not KINDS[k].harsh)]
    kinds = options.faults or (list(pauses.PAUSES) if options.pauses else deck)
    temper = PAUSING if options.pauses else HARSH if options.harsh else USUAL
    if options.hold:
        temper = dataclasses.replace(temper, hold_seconds=[tuple(options.hold)])
    schedule = AuditWithClients if has_clients else Audit
    audit = schedule(bed, options.seed, kinds, temper, options.patience)
    audit.run(60 * options.minutes, options.rounds, **cluster)
    code = checker.report([folder])
    if code == 0:
        for image in (*folder.glob("disks/*.img"), *folder.glob("disks/*.old")):
            image.unlink()
        shutil.rmtree(folder / "dataset")
    return code


def run_flips(options: argparse.Namespace) -> int:
    options.folder.mkdir(parents=True)
    scenario = SCENARIOS[options.scenario]
    spills = scenario.plan.get("stash") == "spill"
    targets = options.targets or [target for target in flips.TARGETS if spills or target != "spill"]
    where = (options.binary, options.folder)
    experiment = flips.Experiment(*where, scenario, options.seed, options.trials)
    return flips.report(experiment, targets, options.at_once)


if __name__ == "__main__":
    arguments = parse()
    if binary := getattr(arguments, "binary", None):
        os.environ["STRATUM_BIN"] = str(binary)
    sys.exit(arguments.action(arguments))
