"""What must hold for a copy of a run's folder under either scheduler."""

import shutil

from harness import Job
from test_from import successor


def check_a_copy_keeps_its_epochs(lab, job, *, doubts_its_latest: bool) -> None:
    """Its original has trained on and moved, so only the hosts' `scratch` tells of that."""
    first, copy, moved = lab.train(job).folder, successor(lab, job, 7), successor(lab, job, 13)
    shutil.copytree(first, copy.run)
    image = shutil.copytree(first, lab.fresh("image"))
    lab.train(job.update(training={"epochs": 12})).folder.rename(moved.run)
    epoch = ["--epoch=6"] if doubts_its_latest else []
    for command in (["predict", copy.run, "a.npy", *epoch], ["train", copy]):
        assert f"those of {first}, which has gone on" in lab.stratum(*command, code=2).stderr
        assert copy.run.latest_epoch() == 6
        lab.export(copy.run, "--epoch", 6)
        export = lab.stratum("export", copy.run, lab.fresh("weights"), code=int(doubts_its_latest))
        verify = lab.stratum("verify", copy.run, code=int(doubts_its_latest))
        said = f"has since gone on from {first}" if doubts_its_latest else "wrote epoch 6"
        assert said in export.stderr
        assert "epoch 6: good" in verify.stdout

    # The two ways on that the refusal names.
    shutil.rmtree(copy.run.folder / "credentials")
    assert "wrote epoch 6" in lab.stratum("export", copy.run, lab.fresh("weights")).stderr
    lab.stratum("verify", copy.run)
    assert lab.train(copy).latest_epoch() == 7
    image.rename(first)
    lab.train(job.update(training={"epochs": 8}))
    assert "wrote epoch 12" in lab.stratum("export", first, lab.fresh("weights")).stderr

    # A folder that has only moved is not refused.
    shutil.rmtree(first)
    assert lab.train(moved).history() == lab.reference(moved).history()


def check_a_copy_that_is_as_far_keeps_its_epochs(lab, job, epochs: int, **fewer) -> None:
    """The original has trained to epoch 12 for `fewer` epochs, and the copy to its own `epochs`."""
    first = lab.train(job.update(training={"keep_epochs": "all"})).folder
    shutil.copytree(first, (copy := successor(lab, job, epochs)).run)
    lab.train(job.update(training={"epochs": 12, **fewer}))
    first.rename(lab.fresh("moved"))
    at_home = {"launcher": "local", "scratch": None}
    lab.train(Job(lab.fresh("job", ".toml"), dict(copy.tables)).update(cluster=at_home))
    said = lab.start("train", copy).finish(code=None)
    assert (copy.run.folder / "kept/epochs/000003").exists()
    assert f"those of {first}, which has gone on" in said
    shutil.rmtree(copy.run.folder / "credentials")
    lab.train(copy.update(training={"epochs": 15}))
    lab.export(copy.run, "--epoch", 8)
