"""Watches this machine's Stratum processes from outside, and prints the busiest of each kind.

    python3 benchmarks/machine_load.py [SECONDS]

Run it on every machine during training. It reads /proc, and the kernel's counters through `ss`.
A control message fits one TCP segment, so for all but nodes `segments_a_second` counts messages.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

ROLES = ("node", "coordinator", "agent", "train")


def role_of(process: Path) -> str | None:
    program, *arguments = (process / "cmdline").read_text().split("\0")
    if program.endswith("stratum-etcd"):
        return "etcd"
    is_ours = "stratum" in program or program == "/proc/self/exe"
    return arguments[0] if is_ours and arguments[0] in ROLES else None


def processes() -> dict[int, dict]:
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            role, stat = role_of(process), (process / "stat").read_text().rsplit(")")[-1].split()
        except OSError:
            continue
        if role:
            found[int(process.name)] = {
                "role": role,
                "cpu_seconds": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
                "threads": int(stat[17]),
                "resident_mb": int(stat[21]) * os.sysconf("SC_PAGE_SIZE") // 10**6,
            }
    return found


def sockets() -> dict[int, Counter]:
    """For each process, the sums over its established connections."""
    listing = subprocess.check_output(["ss", "-HOtinmp", "state", "established"], text=True)
    sums = defaultdict(Counter)
    for line in listing.splitlines():
        fields = Counter({name: int(n) for name, n in re.findall(r"(\w+)[:=](\d+)", line)})
        queued = re.search(r"skmem:\(r(\d+),.*,w(\d+),", line)
        sums[fields["pid"]].update(
            connections=1,
            segments=fields["data_segs_in"] + fields["data_segs_out"],
            bytes=fields["bytes_sent"] + fields["bytes_received"],
            queued_bytes=sum(map(int, queued.groups())) if queued else 0,
        )
    return sums


def main() -> None:
    seconds = float(sys.argv[1]) if len(sys.argv) > 1 else 10.0
    before, sockets_before, began = processes(), sockets(), time.monotonic()
    time.sleep(seconds)
    after, sockets_after, seconds = processes(), sockets(), time.monotonic() - began

    busiest = defaultdict(dict)
    for pid in before.keys() & after.keys():
        now, moved = after[pid], sockets_after[pid] - sockets_before[pid]
        load = {
            "cores": round((now["cpu_seconds"] - before[pid]["cpu_seconds"]) / seconds, 3),
            "resident_mb": now["resident_mb"],
            "threads": now["threads"],
            "connections": sockets_after[pid]["connections"],
            "socket_buffers_kb": sockets_after[pid]["queued_bytes"] // 1000,
            "segments_a_second": round(moved["segments"] / seconds),
            "kb_a_second": round(moved["bytes"] / seconds / 1000),
        }
        most = busiest[now["role"]]
        most |= {name: max(value, most.get(name, 0)) for name, value in load.items()}
    print(json.dumps(busiest))


if __name__ == "__main__":
    main()
