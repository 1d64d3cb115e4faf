"""The promises about what is saved and what commands answer. Each check yields its breaches."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate

from .record import Fault, Record

EXACT_FIELDS = ("weights_sha256", "loss", "val_loss", "val_score", "test_score")
EXACT_FIELDS += ("val_scores", "test_scores")
KILLED_NODE_SECONDS = 15


def once_and_in_order(record: Record) -> Iterator[str]:
    epochs = [event["epoch"] for event in record.events("epoch_saved")]
    if not epochs:
        yield "no epoch was saved"
    for before, after in zip([0, *epochs], epochs, strict=False):
        if after != before + record.save_every:
            yield f"epoch {after} follows epoch {before}"


def same_bits(record: Record) -> Iterator[str]:
    """Holds for all that was ever told, even if the log has lost it since."""
    for event in record.events("epoch_saved") + record.seen("epoch_saved"):
        expected = record.reference.get(event["epoch"], {})
        if not expected:
            yield f"the reference did not get as far as epoch {event['epoch']}"
        # A run also evaluates its last epoch, which to the reference may be one like any other.
        names = [name for name in EXACT_FIELDS if name in expected]
        if wrong := [name for name in names if event.get(name) != expected[name]]:
            yield f"epoch {event['epoch']} differs from the reference in {', '.join(wrong)}"
    for export in record.notes["export"]:
        found = record.epoch_of(export["weights_sha256"])
        if found is None or found < export["epoch"]:
            yield f"an export after epoch {export['epoch']} held the weights of epoch {found}"


def best_kept(record: Record) -> Iterator[str]:
    """The best epoch has the least validation loss, and its weights have outlived every fault."""
    losses = {e["epoch"]: e["val_loss"] for e in record.events("epoch_saved") if "val_loss" in e}
    for event in record.events("finished") if losses else []:
        if losses.get(event["best_epoch"]) != min(losses.values()):
            yield f"epoch {event['best_epoch']} is called the best, and is not"
    for note in record.notes["kept"]:
        if note["epoch"] and record.epoch_of(note["weights_sha256"]) != note["epoch"]:
            yield f"the export of epoch {note['epoch']} held other weights"


def staleness_bounded(record: Record) -> Iterator[str]:
    for event in record.events("epoch_saved"):
        if event.get("staleness_seen", 0) > record.setup.get("staleness", float("inf")):
            yield f"epoch {event['epoch']} used weights {event['staleness_seen']} versions old"


def two_copies(record: Record) -> Iterator[str]:
    for event in record.events("epoch_saved"):
        if len(set(event["machines"])) < 2:
            yield f"epoch {event['epoch']} is held by {event['machines']} alone"
    for note in record.notes["copies"]:
        spread = [it for it in note.get("spread", []) if it["copies"] > 1 and it["has_moments"]]
        if any((record.epoch_of(it["hash"]) or -1) >= note["epoch"] for it in spread):
            continue
        held = Counter(record.epoch_of(h) for own in note["hashes"].values() for h in set(own))
        if not any(epoch and epoch >= note["epoch"] and count > 1 for epoch, count in held.items()):
            left = note.get("spread") or dict(held)
            yield f"epoch {note['epoch']} was announced, but power loss left {left}"
        elif "states" in note:
            whole = Counter(pair for own in note["states"].values() for pair in own.items())
            twice = (record.epoch_of(weights) for (weights, _), n in whole.items() if n > 1)
            if not any(epoch and epoch >= note["epoch"] for epoch in twice):
                yield f"epoch {note['epoch']} was announced, but not its optimizer's state twice"


def copies_restored(record: Record) -> Iterator[str]:
    for note in record.notes["repaired"]:
        if not note["ok"]:
            yield f"at {note['time']:.1f}, a bad copy had lain there for {note['seconds']:.0f} s"


def nothing_lost(record: Record) -> Iterator[str]:
    saved, when = 0, 0.0
    for event in record.seen("epoch_saved", "resumed", "replanned"):
        if event["event"] == "epoch_saved":
            saved, when = max(saved, event["epoch"]), event["time"]
        elif event["epoch"] < saved and not record.had_leave(event["epoch"], when, event["time"]):
            yield f"{event['event']} from epoch {event['epoch']} after epoch {saved} was saved"
    final = max((event["epoch"] for event in record.events("epoch_saved")), default=0)
    if final < saved:
        yield f"the log ends at epoch {final}, but epoch {saved} was announced"


def within_caps(record: Record) -> Iterator[str]:
    cap = record.setup.get("cap_bytes")
    if cap is None:
        return
    for event in record.events("epoch_saved"):
        if event["peak_node_bytes"] > cap:
            yield f"epoch {event['epoch']} reports a peak of {event['peak_node_bytes']} bytes"
    rows = [row for note in record.notes["processes"] for row in note["all"]]
    # Spill files shrink, so every sample counts. A limit is set just after a process starts.
    for row in (row for row in rows if row["role"] == "node"):
        if row["peak_bytes"] > cap:
            yield f"node process {row['pid']} reached {row['peak_bytes']} bytes"
        if row.get("spill_bytes", 0) > record.setup["spill_bytes"]:
            yield f"node process {row['pid']} spilled {row['spill_bytes']} bytes"
    for row in {row["pid"]: row for row in rows}.values():
        if row["role"] == "node" and not 0 < row["limit_bytes"] <= cap:
            yield f"node process {row['pid']} ran under a limit of {row['limit_bytes']}"
        if row["role"] in ("agent", "coordinator", "planner") and row["limit_bytes"] < 0:
            yield f"{row['role']} process {row['pid']} ran under no limit"


def commands_answer(record: Record) -> Iterator[str]:
    for note in record.notes["command"]:
        if note["code"] not in note["expected"]:
            at = f"{note['name']} at {note['time']:.1f}"
            yield f"{at} ended with {note['code']}: {note['output'][-300:]!r}"
    saves = record.seen("epoch_saved")
    times = [event["time"] for event in saves]
    highest = list(accumulate((event["epoch"] for event in saves), max))
    for note in record.notes["status"]:
        trains = [n for n in record.notes["train"] if n["time"] <= note["time"] + 1][-1:]
        followed = trains and trains[0]["running"] and trains[0]["time"] < note["asked"] - 10
        if followed and note["reply"].get("error") and not _has_grounds_for_doubt(record, note):
            yield f"status at {note['asked']:.1f} failed: {note['reply']['error']!r}"
        told, epoch = bisect_right(times, note["asked"]), note["reply"].get("epoch")
        if told and epoch is not None and epoch < highest[told - 1]:
            yield f"status at {note['asked']:.1f}: epoch {epoch}, after {highest[told - 1]}"


def _has_grounds_for_doubt(record: Record, note: dict) -> bool:
    """Whether a `status` that failed told the state, and could not know the latest epoch.

    One fault of one machine hides no epoch. It takes one of the submitter, or a second machine
    that is struck or gone. A scheduler may end or move the agents of healthy machines too.
    """
    begun = [f for f in record.faults if f.began <= note["time"]]
    troubles = [f for f in begun if note["asked"] <= f.over]
    troubles = [f for f in troubles if f.stall != "never" or "desk" in f.machines]
    struck = {m for f in begun if f in troubles or _is_for_good(f) for m in f.machines}
    is_wide = "desk" in struck or any("split" in fault.kind for fault in troubles)
    is_wide |= len(struck) > 1 or record.setup.get("launcher", "manual") != "manual"
    told = note["code"] == 1 and note["reply"]["state"] and note["reply"]["doubt"]
    return bool(told and troubles and is_wide)


def _is_for_good(fault: Fault) -> bool:
    return "lose_m" in fault.kind or "for_good" in fault.kind


def caught_up_before_answering(record: Record) -> Iterator[str]:
    if any("asked" in fault.kind for fault in record.faults) and not record.notes["answer"]:
        yield "the audit found no machine to ask"
    for note in record.notes["answer"]:
        if (epoch := note["reply"].get("epoch")) is not None and epoch < note["saved"]:
            yield f"at {note['time']:.1f}, {note['machine']} said {epoch}, after {note['saved']}"


def charted_once(record: Record) -> Iterator[str]:
    epochs = [event["epoch"] for event in record.events("epoch_saved")]
    for note in record.notes["charted"]:
        if note["steps"] != epochs:
            yield f"it has {len(note['steps'])} steps for {len(epochs)} epochs, or other ones"


def others_keep_running(record: Record) -> Iterator[str]:
    """When only one node is killed, no other is started again, and saving soon goes on."""
    for fault in record.faults:
        alone = sum(other.over == fault.over for other in record.faults) == 1
        if fault.kind == "kill_node" and alone:
            until = record.until_moved(fault)
            for event in record.seen("node_started"):
                if fault.began < event["time"] < until and event["node"] not in fault.nodes:
                    yield f"{fault}: node {event['node']} was started again"
            resumes = (e["time"] for e in record.seen("resumed") if e["time"] > fault.began)
            if next(resumes, float("inf")) > fault.began + KILLED_NODE_SECONDS:
                yield f"{fault}: not resumed within {KILLED_NODE_SECONDS} s"


def carries_on(record: Record) -> Iterator[str]:
    for note in record.notes["recovered"]:
        if not note["ok"]:
            yield f"never recovered from {record.faults[-1] if record.faults else 'starting'}"
    for event in record.events("failed"):
        if not any(note["last_word"] == event for note in record.notes["leave"]):
            yield f"the run failed: {event.get('reason')}"
    for note in record.notes["leave"]:
        word = note["last_word"]
        if (
            word["event"] == "resumed"
            or note.get("flag", "--redo-lost-epochs") not in word["reason"]
        ):
            yield f"at {note['time']:.1f}, it neither went on nor asked for leave: {word}"
    for note in record.notes["new_etcd"]:
        if "--new-etcd" not in note["last_word"].get("reason", ""):
            yield f"at {note['time']:.1f}, it had not asked for a new etcd: {note['last_word']}"
    if not record.events("finished"):
        yield "the run did not finish"
