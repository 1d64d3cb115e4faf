"""Holds records against the promises, and says what it finds."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median

from . import calls, departures, growth, ledgers, moves, pauses, results, stalls
from .record import Record

PROMISES: dict[str, Callable[[Record], Iterator[str]]] = {
    "each epoch once, in order": results.once_and_in_order,
    "the reference's bits": results.same_bits,
    "the best epoch stays": results.best_kept,
    "bounded staleness": results.staleness_bounded,
    "two durable copies": results.two_copies,
    "bad copies are restored": results.copies_restored,
    "nothing saved is lost": results.nothing_lost,
    "a leaver hands its epochs over": departures.hand_over,
    "a leaver exits with 0 in 30 s": departures.leave_in_time,
    "a leaver's loss is told": departures.told_as_lost,
    "one side of a split saves": ledgers.one_side_saves,
    "nothing resumes below the disks": ledgers.none_saved_twice,
    "memory caps": results.within_caps,
    "TensorBoard has each epoch once": results.charted_once,
    "commands answer rightly": results.commands_answer,
    "catches up before it answers": results.caught_up_before_answering,
    "a killed node costs no others": results.others_keep_running,
    "carries on by itself": results.carries_on,
    "nothing saved in a stall": stalls.nothing_saved,
    "nothing saved without a node": stalls.nothing_saved_without,
    "nothing committed in a stall": ledgers.none_in_a_stall,
    "nothing committed without a node": ledgers.none_without_a_node,
    "stalls reported in 10 s": stalls.reported,
    "a second victim is named": stalls.later_victims_named,
    "a stall's cause is true": stalls.causes_true,
    "a stall's advice is true": stalls.advice_true,
    "no healthy node blamed": stalls.blames_rightly,
    "no silent stall": stalls.never_silent,
    "no false stall": stalls.never_false,
    "a pause costs only its length": pauses.cost_only_their_length,
    "a pause redoes no work": pauses.redo_nothing,
    "a move is told truly": moves.told_truly,
    "a move restarts no node": moves.restart_nothing,
    "no growth": growth.none,
}


def breaches(record: Record) -> dict[str, list[str]]:
    """What went against each promise that was broken."""
    found = {promise: list(check(record)) for promise, check in PROMISES.items()}
    found |= calls.breaches(record.folder)
    for note in record.notes["breach"]:
        found.setdefault(note["promise"], []).append(f"at {note['time']:.1f}, {note['what']}")
    return {promise: lines for promise, lines in found.items() if lines}


def report(folders: list[Path]) -> int:
    """Prints the verdict on each record and the figures of all, and returns the exit code."""
    records = {folder: Record(folder) for folder in folders}
    _print_faults(list(records.values()))
    failed = False
    for folder, record in records.items():
        found = breaches(record)
        failed |= bool(found)
        minutes = (record.log[-1]["time"] - record.log[0]["time"]) / 60 if record.log else 0
        counts = f"{len(record.faults)} faults, {len(record.events('epoch_saved'))} epochs"
        counts += f", {len(record.events('replanned'))} changes of plan"
        counts += f", {len(record.events('rebalanced'))} moves of tiles"
        print(f"\n{folder}: {minutes:.1f} minutes, {counts}: {'BROKEN' if found else 'all held'}")
        for line in growth.summary(record):
            print(f"  {line}")
        for promise, lines in found.items():
            print(f"  BROKEN {promise}, {len(lines)} times")
            print("".join(f"    {line}\n" for line in lines[:10]), end="")
    return int(failed)


def _print_faults(records: list[Record]) -> None:
    counts = Counter(fault.kind for record in records for fault in record.faults)
    reports, recoveries = defaultdict(list), defaultdict(list)
    for record in records:
        for fault, seconds in stalls.report_seconds(record):
            reports[fault.kind].append(seconds)
        for fault, seconds in stalls.recovery_seconds(record):
            recoveries[fault.kind].append(seconds)
    print("| fault | count | reported after, s: median / worst | saving again after healing, s |")
    print("|---|---|---|---|")
    for kind, count in sorted(counts.items()):
        print(f"| {kind} | {count} | {_spread(reports[kind])} | {_spread(recoveries[kind])} |")
    print(f"| all | {counts.total()} | | |")


def _spread(seconds: list[float]) -> str:
    return f"{median(seconds):.1f} / {max(seconds):.1f}" if seconds else "-"
