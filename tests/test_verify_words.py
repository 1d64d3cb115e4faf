"""`verify` fails on what is missing or unfinished, and calls corrupt only what is wrong."""

import shutil

import pytest

import graphs
from harness import grid


@pytest.fixture
def run(lab):
    return lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))


def test_a_missing_copy_is_not_corrupt(lab, run):
    first, *others = run.folder.glob("machines/*/epochs/000006")
    for copy in others:
        shutil.rmtree(copy)
    told = lab.stratum("verify", run, code=1).stderr
    assert "epoch 6 has 1 of the 2 good copies" in told
    assert "(corrupt)" not in told

    (first / "stage-0.safetensors").write_bytes(b"rot")
    assert "(corrupt)" in lab.stratum("verify", run, code=1).stderr


def test_nor_is_an_epoch_whose_copies_are_all_gone(lab, run):
    first, *others = run.folder.glob("machines/*/epochs/000005")
    for copy in others:
        shutil.rmtree(copy)
    (first / "stage-0.safetensors").write_bytes(b"rot")
    export = ("export", run, lab.fresh("weights"), "--epoch", 5)
    assert "(corrupt): no machine has a good copy" in lab.stratum(*export, code=1).stderr

    shutil.rmtree(first)
    assert "error: no machine has a good copy" in lab.stratum(*export, code=1).stderr


def test_a_commit_log_that_a_full_disk_cut_short_is_not_corrupt(lab, run):
    ledger = next(run.folder.glob("machines/*/epochs/000006")).parents[1] / "ledger"
    whole = ledger.read_bytes()
    ledger.write_bytes(whole + whole[:40])
    told = lab.stratum("verify", run, code=1).stderr
    assert "(corrupt)" not in told
    assert "was cut short" in told

    # A bad line, and the loss of a record that had been synced.
    for damaged in (b"x" + whole[1:] + whole[:40], whole[:-40]):
        ledger.write_bytes(damaged)
        assert "(corrupt): the commit log on" in lab.stratum("verify", run, code=1).stderr
