"""The promise that a fault which ends within `replace_after_seconds` costs only its own length."""

from collections.abc import Iterator
from statistics import median

from .record import Fault, Record

#: The least default, which no audited job changes.
REPLACE_AFTER_SECONDS = 20
EXTRA_SECONDS = 3
#: Faults that hold the nodes up for as long as they last.
HOLDING = ("cut_machine", "cut_one_way", "freeze_node", "freeze_machine")
#: Faults that lose no state.
PAUSES = (
    *HOLDING,
    *("cut_link", "firewall_nodes", "freeze_agent", "freeze_coordinator", "freeze_etcd_quorum"),
    *("hung_disk", "slow_disk", "slow_disks", "crawling_node"),
)


def cost_only_their_length(record: Record) -> Iterator[str]:
    """An epoch's `seconds` count afresh when its nodes start again, so they show a restart."""
    saves = [event for event in record.seen("epoch_saved") if "seconds" in event]
    for fault in _pauses(record) if saves else []:
        if any(fault.began < e["time"] < fault.over for e in record.seen("node_started")):
            yield f"{fault}: a node was started again"
        usual = median(event["seconds"] for event in saves)
        # A fault is noted as healed just before that is done, which for one that pulses takes long.
        ends = (note["time"] for note in record.notes["lifted"] if note["id"] == fault.id)
        ended = next(ends, fault.healed)
        after = next((event["time"] for event in saves if event["time"] > ended), None)
        if after and after - ended > usual + EXTRA_SECONDS:
            yield f"{fault}: the next epoch came {after - ended:.1f} s after it was healed"
        longest = max(
            (e["seconds"] for e in saves if fault.began < e["time"] <= fault.over), default=0
        )
        if fault.kind in HOLDING and longest < fault.healed - fault.began - EXTRA_SECONDS:
            yield f"{fault}: no epoch lasted through it, so one was begun again"


def _pauses(record: Record) -> Iterator[Fault]:
    """Those that had their round to themselves."""
    for fault in record.faults:
        alone = sum(other.over == fault.over for other in record.faults) == 1
        if alone and fault.kind in PAUSES and fault.healed - fault.began < REPLACE_AFTER_SECONDS:
            yield fault
