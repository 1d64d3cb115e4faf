"""Faults that divide the machines into two groups, or take most of them for good."""

import contextlib
import time
from collections.abc import Iterator

from .. import advice, copies
from ..advice import OUTWAITED_SECONDS
from ..machines import Machine
from ..stalls import REPORT_SECONDS
from ..strike import NoTarget, Strike, destroyed
from ..testbed import wait_for
from .kinds import fault

#: Time for a spare to take over, and to save some epochs.
REPLACED_SECONDS = 35


@contextlib.contextmanager
def _split(strike: Strike, away: list[Machine], desk: str) -> Iterator[None]:
    """Cuts `away` from the other machines. The desk `stays`, `goes` with them, or `hears both`."""
    bed = strike.bed
    rest = [machine for machine in bed.machines if machine not in away]
    far, near = away + [bed.desk] * (desk == "goes"), rest + [bed.desk] * (desk == "stays")
    addresses = ", ".join(machine.address for machine in near)
    rules = [f"ip {end}addr {{ {addresses} }} drop" for end in "sd"]
    with contextlib.ExitStack() as cuts:
        for machine in far:
            cuts.enter_context(machine.firewall(f"{strike.table}of{len(away)}", *rules))
        yield


def _note_sides(strike: Strike, away: list[Machine], desk: str) -> None:
    rest = [machine for machine in strike.bed.machines if machine not in away]
    sides = [[machine.name for machine in side] for side in (away, rest)]
    strike.bed.notebook.write("split", sides=sides, desk=desk)


def _out_of_sight(strike: Strike, away: list[Machine]) -> list[Machine]:
    """The side that the log's writer cannot hear if the desk stays. Slurm runs it on a machine."""
    if any(machine.processes("train") for machine in away):
        return [machine for machine in strike.bed.machines if machine not in away]
    return away


def _halved(strike: Strike, desk: str, seconds: float) -> Iterator[None]:
    machines = strike.bed.machines
    away = strike.random.sample(machines, (len(machines) + strike.random.randrange(2)) // 2)
    unseen = _out_of_sight(strike, away)
    must = desk == "stays" and any(map(strike.bed.nodes, unseen))
    # To a desk that hears both, neither side is more the victim than the other.
    strike.announce("must" if must else "may", *(unseen if desk == "stays" else machines))
    with _split(strike, away, desk):
        _note_sides(strike, away, desk)
        time.sleep(seconds)
        yield


@fault(alone=True, aimed=True)
def split_in_two(strike):
    """Half the machines hear only each other, and the desk stays with the rest."""
    yield from _halved(strike, "stays", 0)


@fault(alone=True, aimed=True)
def split_for_long(strike):
    yield from _halved(strike, "stays", OUTWAITED_SECONDS)


@fault(alone=True, aimed=True)
def split_before_the_desk(strike):
    """The desk hears both halves, and either may ask it for a new plan."""
    yield from _halved(strike, "hears both", OUTWAITED_SECONDS)


@fault(alone=True, aimed=True)
def split_at_an_uplink(strike):
    """A rack hears only itself, so its relays hold sums that cannot leave."""
    away = strike.rack()
    strike.announce("must", *away)
    with _split(strike, away, "stays"):
        _note_sides(strike, away, "stays")
        yield


@fault(alone=True, aimed=True)
def split_by_turns(strike):
    """Workers cross over one by one as they are replaced, until most of an old lineup has met."""
    bed, away = strike.bed, [strike.worker()]
    workers = [machine for machine in bed.machines if bed.nodes(machine) and machine not in away]
    spares = [machine for machine in bed.machines if not bed.nodes(machine)]
    followers = strike.random.sample(workers, (len(workers) + 1) // 2) + spares[-1:]
    desk = strike.choose(["stays", "goes", "hears both"])
    strike.announce("must", *away)
    with _split(strike, away, "stays"):
        time.sleep(REPLACED_SECONDS)
        cuts = contextlib.ExitStack()
        cuts.enter_context(_split(strike, away + followers, desk))
    with cuts:
        _note_sides(strike, away + followers, desk)
        time.sleep(OUTWAITED_SECONDS)
        yield


@fault(alone=True, aimed=True, kills_elders=True)
def new_etcd_in_a_split(strike):
    """The user takes silent machines for lost. If they could fill the plan, the command refuses."""
    bed, slots = strike.bed, strike.bed.scenario.machines
    if len(bed.machines) < 2 * slots:
        raise NoTarget
    away = strike.random.sample(bed.machines, slots + strike.choose([-1, 0, 1]))
    strike.announce("must" if any(map(bed.nodes, away)) else "may", *away)
    with _split(strike, away, "stays"):
        _note_sides(strike, away, "stays")
        time.sleep(REPLACED_SECONDS)
        bed.crash(bed.desk)
        if len(away) < slots:
            bed.start(bed.desk, advice.NEW_ETCD)
        else:
            bed.expect("a new etcd in a split", False, "train", bed.job, advice.NEW_ETCD)
            bed.start(bed.desk)
        time.sleep(REPLACED_SECONDS)
        yield


def _most(strike: Strike) -> list[Machine]:
    """All but one or two of the workers, and the spares."""
    bed = strike.bed
    workers: list[Machine] = []

    def finds_workers() -> bool:
        workers.extend(machine for machine in bed.machines if bed.nodes(machine))
        return bool(workers)

    # Between two plans no node runs.
    if not wait_for(finds_workers, REPORT_SECONDS):
        raise NoTarget
    survivors = strike.random.sample(workers, max(1, (len(workers) - 1) // 2))
    return [machine for machine in bed.machines if machine not in survivors]


@contextlib.contextmanager
def _destroyed(strike: Strike, *lost: Machine) -> Iterator[None]:
    held = copies.epochs_held(strike.bed.machines)
    with destroyed(strike, *lost):
        strike.bed.destroyed_epochs |= held - copies.epochs_held(strike.bed.machines)
        yield


def _give_leave_if_needed(strike: Strike) -> None:
    """The run may go on by itself. If it does not, the user does as the documents say."""
    bed, before = strike.bed, strike.bed.saved_epoch()
    held = copies.epochs_held(bed.machines)
    floor = max({0} | held & {*range(before + 1)})
    # A new etcd comes first, and is enough unless the latest epoch went with the lost machines.
    for flag in (advice.NEW_ETCD, advice.REDO):
        if not advice.is_stuck(bed, before):
            return
        word = advice.last_word(bed)
        if flag == advice.REDO or flag in word.get("reason", ""):
            # A new etcd gives up only what the user was never told of.
            lowest = floor if flag == advice.REDO else before
            bed.notebook.write("leave", last_word=word, floor=lowest, flag=flag)
            advice.train_again(bed, flag)


@fault(alone=True, aimed=True)
def lose_most_machines(strike):
    lost = _most(strike)
    strike.announce("must", *lost)
    with _destroyed(strike, *lost):
        time.sleep(REPORT_SECONDS)
    _give_leave_if_needed(strike)
    yield


@fault(alone=True, aimed=True)
def lose_most_machines_unseen(strike):
    """Most machines go on out of the desk's sight, and are lost with what they have saved."""
    lost = _most(strike)
    strike.announce("must", *lost)
    with contextlib.ExitStack() as cuts:
        cuts.enter_context(_split(strike, lost, "stays"))
        time.sleep(REPLACED_SECONDS)
        for machine in lost:
            strike.bed.notebook.write("harm", what="power", machine=machine.name)
        with _destroyed(strike, *lost):
            cuts.close()
    _give_leave_if_needed(strike)
    yield
