"""Prints where the time of the main job goes, on separate machines or on this host.

    .venv/bin/python benchmarks/where_time_goes.py RECORDS

prints it from the records of `on_machines.py`. journal/measuring-on-machines.md explains it.

    RUSTFLAGS=-Csymbol-mangling-version=v0 MATURIN_STRIP=false make
    .venv/bin/python benchmarks/where_time_goes.py DATASET [--set cluster.machines=128 --slow m3]

trains on emulated machines, and prints the table that journal/where-the-time-goes.md explains.
That needs a quiet host, root, `perf` and `cc`. Those two variables keep the kernels' names in the
program, so that `perf` can tell computing from sending. The options are those of `main_job.py`.
Ends of phases come from the run's timeline, processor time from `perf`, waits for a core from
/proc, and the host's limits from `host_limits.c`.
"""

import argparse
from pathlib import Path

from host_table import train_and_print
from machines_table import print_records
from main_job import add_job_options


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="of records, or a dataset")
    parser.add_argument("--slow", metavar="MACHINE", help="holds its nodes to one core")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="for the run and its profile")
    add_job_options(parser)
    options = parser.parse_args()
    if (options.folder / "meta.json").exists():
        train_and_print(options)
    else:
        print_records(options.folder)


if __name__ == "__main__":
    main()
