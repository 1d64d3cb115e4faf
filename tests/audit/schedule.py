"""Runs one audit: starts the run, deals it seeded faults, lets it finish, and keeps the record."""

import contextlib
import dataclasses
import itertools
import math
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator

from safetensors.numpy import load_file

from .backups import check_backup, train_from_backup
from .clients import BedWithClients
from .faults import KINDS
from .observer import Observer, Reference
from .pauses import UNSAVED_EPOCHS
from .scenarios import SPILL_BYTES
from .stalls import EPOCHS_THAT_PROVE_RECOVERY
from .strike import NoTarget, Strike
from .subjects import prepare
from .testbed import ENDLESS_EPOCHS, Testbed, wait_for, weights_sha256

#: Blips, outages that outlast the ten seconds, and those long enough to lose a machine its place.
HOLD_SECONDS = [(0.1, 4)] * 4 + [(11, 14)] * 5 + [(25, 35)]
#: The tiles of a small dataset.
MOST_PARTITIONS = 32


@dataclasses.dataclass(frozen=True)
class Temper:
    """How faults are dealt."""

    #: How often a fault is given a second, and how long that is held at most.
    mate_chance: float
    mate_hold_seconds: float
    #: The ranges from which a fault's length is drawn.
    hold_seconds: list[tuple[float, float]]


USUAL, HARSH = Temper(0.3, 8, HOLD_SECONDS), Temper(1, 20, HOLD_SECONDS)
#: One fault at a time, and none so long that it costs a machine its place.
PAUSING = Temper(0, 8, [(3, 19)])


class Audit:
    def __init__(
        self, bed: Testbed, seed: int, kinds: list[str], temper: Temper, patience_seconds: float
    ):
        self.bed, self.seed, self.note = bed, seed, bed.notebook.write
        self.temper, self.patience_seconds = temper, patience_seconds
        spared = bed.scenario.keeps_elders
        self.kinds = [kind for kind in kinds if not (spared and KINDS[kind].kills_elders)]
        if not hasattr(bed, "clients"):
            self.kinds = [kind for kind in self.kinds if not KINDS[kind].needs_clients]
        if bed.launcher == "manual":
            self.kinds = [kind for kind in self.kinds if not KINDS[kind].needs_scheduler]
        self.kinds = [kind for kind in self.kinds if kind not in bed.unsuited]
        self._ids = itertools.count(1)

    def run(self, seconds: float, rounds: int | None, **cluster) -> None:
        """Deals faults for that long, or for that many rounds."""
        bed = self.bed
        bed.scenario = prepare(bed.binary, bed.folder / "dataset", bed.scenario, self.seed)
        bed.write_job(ENDLESS_EPOCHS, **cluster)
        if bed.scenario.tight:
            bed.scenario = dataclasses.replace(bed.scenario, cap_bytes=bed.planned_peak_bytes())
            bed.write_job(ENDLESS_EPOCHS, **cluster)
        limits = {"cap_bytes": bed.scenario.cap_bytes, "spill_bytes": SPILL_BYTES}
        limits["machines"] = bed.scenario.machines + bed.scenario.spares
        traits = ("staleness", "save_every", "has_long_epochs")
        limits |= {name: getattr(bed.scenario, name) for name in traits}
        self.note("setup", seed=self.seed, launcher=bed.launcher, **limits)
        observer, reference = (
            Observer(bed),
            Reference(
                bed.binary, bed.job, bed.folder / "reference", bed.scenario.standin_scale > 0
            ),
        )
        observer.every(0.5, lambda: reference.keep_ahead_of(bed.saved_epoch()))
        observer.watch_run()
        observer.watch_machines(bed.machines)
        try:
            bed.launch()
            if self._recovers() and self._survives(time.time() + seconds, rounds):
                self.finish(cluster)
        finally:
            self._keep_record(reference)

    def _survives(self, deadline: float, rounds: int | None) -> bool:
        for machine in self.bed.machines:
            machine.disk.back_up()
        # That synced the disks, which would hide a missing sync of any epoch that was on them.
        if not self._recovers():
            return False
        for number, kind in enumerate(itertools.islice(self._deck(), rounds)):
            if time.time() > deadline:
                break
            self._round(kind, random.Random(f"{self.seed} {number}"))
            if not self._recovers():
                return False
            self.bed.export()
            if "backup" in self.bed.scenario.training:
                check_backup(self.bed)
        return True

    def _deck(self) -> Iterator[str]:
        """Every kind once, in a shuffled order, and then again."""
        chance = random.Random(self.seed)
        while True:
            yield from chance.sample(self.kinds, len(self.kinds))

    def _round(self, kind: str, chance: random.Random) -> None:
        """One fault, and at times a second: during it, or during the recovery from it."""
        pause, hold = chance.uniform(0, 1), chance.uniform(*chance.choice(self.temper.hold_seconds))
        mates = [k for k in self.kinds if not KINDS[k].alone and not KINDS[k].destroys]
        paired = mates and not KINDS[kind].alone and chance.random() < self.temper.mate_chance
        mate = chance.choice(mates) if paired else None
        mate_hold, at_once = (
            chance.uniform(0.1, self.temper.mate_hold_seconds),
            chance.random() < 0.5,
        )
        taken: list = []
        time.sleep(pause * max(1, self.bed.latest("epoch_saved")["seconds"]))
        with self._strike(kind, chance, taken):
            time.sleep(hold)
            if mate and at_once:
                with self._strike(mate, chance, taken):
                    time.sleep(mate_hold)
        if mate and not at_once:
            time.sleep(pause)
            with self._strike(mate, chance, []):
                time.sleep(mate_hold)

    @contextlib.contextmanager
    def _strike(self, kind: str, chance: random.Random, taken: list) -> Iterator[None]:
        strike = Strike(self.bed, chance, next(self._ids), kind, taken)
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(NoTarget):
                stack.enter_context(KINDS[kind].strike(strike))
            self.note("struck", id=strike.id)
            yield
            self.note("healed", id=strike.id)
        self.note("lifted", id=strike.id)

    def _recovers(self) -> bool:
        """Waits until the run is plainly training again."""
        before = self.bed.saved_epoch()
        # Beyond those that the nodes had in hand, so that work which is redone shows.
        needed = max(EPOCHS_THAT_PROVE_RECOVERY, UNSAVED_EPOCHS + self.bed.scenario.staleness + 2)

        def training() -> bool:
            self._restart_the_fallen()
            kinds = ("epoch_saved", "stalled", "resumed")
            last = [event for event in self.bed.told[-500:] if event["event"] in kinds]
            last = last[-needed:]
            fresh = [e for e in last if e["event"] == "epoch_saved" and e["epoch"] > before]
            # A Slurm job whose machines have to log for it is yet to be queued again.
            return len(fresh) == needed and not any("witness" in event for event in fresh)

        ok = wait_for(training, self.patience_seconds)
        self.note("recovered", ok=ok)
        return ok

    def _restart_the_fallen(self) -> None:
        """Nobody watches a real run, so this is a breach. The audit goes on all the same."""
        for machine in (self.bed.desk, *self.bed.machines):
            if machine.main and machine.main.poll() is not None:
                what = f"{machine.name}'s command ended by itself with {machine.main.returncode}"
                self.note("breach", promise="carries on by itself", what=what)
                time.sleep(2)
                self.bed.start(machine)

    def stop(self) -> None:
        """Stops the endless run with Ctrl-C."""
        self.note("train", running=False)
        self.bed.desk.main.send_signal(signal.SIGINT)
        self._await_train("Ctrl-C", expected=[0, 1, 130])

    def finish(self, cluster: dict) -> None:
        """Stops the run, and takes it to a last epoch on another grid."""
        bed = self.bed
        bed.verify()
        self.stop()
        grid = bed.scenario
        fewest = math.ceil(grid.partitions * grid.stages / MOST_PARTITIONS)
        stages = max(min(grid.partitions, grid.layers), fewest)
        partitions = grid.partitions * grid.stages // stages
        bed.scenario = dataclasses.replace(grid, partitions=partitions, stages=stages)
        saves = 5 if grid.has_long_epochs else 20
        bed.write_job(bed.saved_epoch() + saves * grid.save_every, **cluster)
        bed.start(bed.desk)
        for machine in bed.machines:
            if machine.main.poll() is not None:
                bed.start(machine)
        self._await_train("last train", expected=[0])
        self.note("train", running=False)
        bed.export()
        for epoch in (0, bed.latest("finished").get("best_epoch") or 0):
            bed.export_kept(epoch)
        bed.read_charts()
        bed.verify()
        if "backup" in grid.training:
            train_from_backup(bed)

    def _await_train(self, name: str, expected: list[int]) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.bed.desk.main.wait(self.patience_seconds)
        code, output = self.bed.desk.main.returncode, self.bed.desk.log.read_text()[-2000:]
        self.note("command", name=name, code=code, expected=expected, output=output)
        time.sleep(0.5)

    def _keep_record(self, reference: Reference) -> None:
        bed = self.bed
        for machine in (bed.desk, *bed.machines):
            bed.crash(machine)
        while reference.epoch < bed.saved_epoch() + 10 and reference.process.poll() is None:
            time.sleep(0.1)
        shutil.copy(reference.log, bed.folder / "reference.jsonl")
        shutil.copy(bed.run / "events.jsonl", bed.folder / "events.jsonl")


class AuditWithClients(Audit):
    bed: BedWithClients

    def _survives(self, deadline: float, rounds: int | None) -> bool:
        self.bed.desk.disk.back_up()
        self.bed.clients.start()
        return super()._survives(deadline, rounds)

    def finish(self, cluster: dict) -> None:
        self.bed.clients.may_predict = False
        self.bed.stop_predicting()
        super().finish(cluster)

    def _keep_record(self, reference: Reference) -> None:
        bed, first = self.bed, self.bed.folder / "first.safetensors"
        bed.clients.stop()
        if bed.stratum("export", bed.folder / "reference", first, "--epoch", 0).returncode == 0:
            self.note("initial", weights_sha256=weights_sha256(load_file(first)))
        super()._keep_record(reference)
