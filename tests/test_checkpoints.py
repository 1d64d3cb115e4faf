"""Checkpoints that are larger than the processes that handle them, or have very many tensors."""

import contextlib
import shutil
import time
from pathlib import Path

import graphs
from harness import Lab, grid
from sites import MANUAL


def peaks_until_done(lab: Lab, command) -> dict[str, int]:
    """The largest resident size of each kind of Stratum's processes while `command` runs."""
    peaks = {}
    while command.poll() is None:
        for process in lab.processes():
            with contextlib.suppress(Exception):  # It has just ended.
                status = Path(f"/proc/{process.pid}/status").read_text()
                kind, peak = process.cmdline()[1], 1024 * int(status.split("VmHWM:")[1].split()[0])
                peaks[kind] = max(peaks.get(kind, 0), peak)
        time.sleep(0.05)
    command.finish()
    return peaks


def test_no_process_holds_a_checkpoint_or_a_shard_and_new_machines_resume_from_it(lab):
    model = {"num_layers": 8, "hidden_channels": 1024}
    training = {"epochs": 1, "staleness": 7, "keep_epochs": 1}
    tables = grid(1, 2, **MANUAL, memory="1GB", cores=2)
    job = lab.job(lab.dataset(graphs.messy()), model=model, training=training, **tables)

    def train_on(*names: str) -> dict[str, int]:
        train = lab.start("train", job)
        place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
        for name in names:
            own = ["--name", name, "--dir", lab.folder / "disks" / name]
            lab.start("agent", *place, *own, "--inherit", "--exit-when-done")
        peaks = peaks_until_done(lab, train)
        lab.close()
        shutil.rmtree(lab.folder / "disks")
        return peaks

    stages = [train_on("a", "b")]
    job.update(training={"epochs": 2})
    stages.append(train_on("a", "b"))
    stages.append(peaks_until_done(lab, lab.start("verify", job.run)))
    stages.append(peaks_until_done(lab, lab.start("export", job.run, "weights.safetensors")))

    least_shard = min(
        shard.stat().st_size for shard in job.run.folder.glob("kept/epochs/*/stage-*")
    )
    assert least_shard > 120e6
    for peaks in stages:
        peaks.pop("node", None)
        assert max(peaks.values(), default=0) < least_shard, peaks
    assert [epoch[:3] for epoch in job.run.history()] == [
        epoch[:3] for epoch in lab.reference(job).history()
    ]
    for large in lab.folder.glob("**/*.safetensors"):
        large.unlink()


def test_a_shard_may_name_any_number_of_tensors(lab):
    model = {"kind": "sage", "num_layers": 400, "hidden_channels": 2}
    training = {"epochs": 2, "staleness": 90, "eval_every": 0}
    job = lab.job(lab.dataset(graphs.messy()), model=model, training=training, **grid(2, 1))
    assert lab.reference(job).history() == lab.train(job).history()
    shard = next(job.run.folder.glob("machines/*/epochs/000002/stage-0.safetensors"))
    assert int.from_bytes(shard.read_bytes()[:8], "little") > 8 << 20
    assert len(lab.export(job.run)) > 1200
