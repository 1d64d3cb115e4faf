"""Runs what `cargo test --workspace` runs, but several test programs at a time.

    python3 tests/cargo_test.py [FOLDER_IN_CRATES...]

It always builds the whole workspace: `-p` resolves other features, and builds all libraries again.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]
CARGO_TEST = ["cargo", "test", "--workspace", "--quiet"]

# Each program runs its own tests on all cores, but ends with a few long ones.
CORES_PER_PROGRAM = 4

# These crates' programs take minutes, so they start first.
SLOW_CRATES = ("node", "graph")


class Program(NamedTuple):
    name: str
    folder: Path
    command: list[str]


def build() -> list[Program]:
    command = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"]
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    if done.returncode:
        sys.exit(done.returncode)
    return sorted(
        Program(
            os.path.relpath(it["target"]["src_path"], ROOT),
            Path(it["manifest_path"]).parent,
            [it["executable"], "--quiet"],
        )
        for it in map(json.loads, done.stdout.splitlines())
        if it.get("executable") and it["profile"]["test"]
    )


def run(program: Program) -> tuple[bool, str]:
    """Whether the program passed, and what to print."""
    began = time.monotonic()
    done = subprocess.run(
        program.command,
        cwd=program.folder,
        env=os.environ | {"CARGO_MANIFEST_DIR": str(program.folder)},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )
    heading = f"{program.name}: exit {done.returncode} after {time.monotonic() - began:.0f} s"
    return done.returncode == 0, f"{heading}\n{done.stdout.strip()}\n"


def main(crates: list[str]) -> None:
    programs = build()
    if unknown := set(crates) - {it.folder.name for it in programs}:
        sys.exit(f"no tests are in crates/{min(unknown)}")
    if crates:
        programs = [it for it in programs if it.folder.name in crates]
    else:
        programs.append(Program("examples in documentation", ROOT, [*CARGO_TEST, "--doc"]))
    programs.sort(key=lambda it: it.folder.name not in SLOW_CRATES)
    failed = []
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_PROGRAM)) as pool:
        names = {pool.submit(run, it): it.name for it in programs}
        try:
            for future in as_completed(names):
                passed, output = future.result()
                print(output, flush=True)
                if not passed:
                    failed.append(names[future])
        finally:
            pool.shutdown(cancel_futures=True)  # After Ctrl-C, no more programs start.
    if failed:
        sys.exit(f"Rust tests failed in {', '.join(failed)}")


if __name__ == "__main__":
    main(sys.argv[1:])
