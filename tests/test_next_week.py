"""`--from` on a dataset that was imported `--like` the run's, and `--epoch`."""

import re
import shutil
import time

import numpy as np
import pytest
from safetensors.numpy import load_file

import graphs
from faults import status
from harness import Run, grid
from stratum import Dataset
from table_files import saved
from test_from import contents, reference_from, successor
from test_like import NEW, OLD
from test_passes import job_by_hand, join
from test_supply import bucket  # noqa: F401
from weeks import CLASSES, RELATIONS, SPLITS, edges, imported, with_kinds, with_labels, with_pairs

LEARNED = {"embeddings": "learned", "num_layers": 2}


def state_by_name(run: Run, epoch: int, dataset) -> dict:
    """Each tensor of an epoch's shards, and each row of its tables under its vertex's id."""
    state, ids = {}, Dataset(dataset).ids()
    for shard in run.folder.glob(f"**/epochs/{epoch:06}/*.safetensors"):
        for name, tensor in (tensors := load_file(shard)).items():
            if name.startswith("rows."):
                state |= {
                    (name, ids[at]): row for at, row in zip(tensors["__ids__"], tensor, strict=True)
                }
            elif not name.startswith("__"):
                state[name, None] = tensor
    return state


def next_week(lab, old, source, **changes):
    dataset = imported(lab, source, "--like", old.tables["dataset"])
    return successor(lab, old, 8, dataset=str(dataset), **changes)


@pytest.mark.parametrize("task", ["classes", "pairs"])
def test_what_stays_keeps_its_bits_and_only_what_is_new_is_drawn(lab, task):
    if task == "classes":
        sources = with_labels(lab, OLD), with_labels(lab, NEW, 1, classes=CLASSES[::-1])
        tables = {"model": LEARNED, "training": {"staleness": 1, "batches_per_epoch": 2}}
    else:
        sources = with_pairs(lab, OLD), with_pairs(lab, NEW, 1, RELATIONS)
        # So wide that the table is cut into shards.
        model = LEARNED | {"decoder": "distmult_reciprocal", "hidden_channels": 288}
        tables = {"model": model, "training": {"precision": "int8"}}
    old = lab.job(imported(lab, sources[0]), **tables, **grid(2, 2))
    before = contents(lab.train(old))
    new = next_week(lab, old, sources[1], **grid(3, 1))
    was = state_by_name(old.run, 6, old.tables["dataset"])
    shutil.rmtree(old.tables["dataset"])
    assert "--same-split" in lab.stratum("train", new, "--from", old.run, code=2).stderr
    assert "after epoch 6" in lab.stratum("train", new, "--from", old.run, "--same-split").stderr
    now = state_by_name(new.run, 6, new.tables["dataset"])
    assert {id for _, id in now} == {None, *(f"P{it}" for it in NEW)}
    assert {name for name, _ in now} == {name for name, _ in was}

    drawn = successor(lab, new, 0)
    first, ids = lab.export(lab.reference(drawn)), list(Dataset(new.tables["dataset"]).ids())
    resized = set()
    for (name, id), tensor in now.items():
        expected = first[parameter := name.removeprefix("rows.").split(".", 2)[2]]
        expected = (expected[ids.index(id)] if id else expected) * ("moment" not in name)
        if (kept := was.get((name, id))) is not None and kept.shape == tensor.shape:
            expected = kept
        elif kept is not None:
            resized.add(parameter)
            expected[[0, 1, 2] if task == "classes" else [0, 1, 2, 4, 5, 6]] = kept
        elif name.startswith("rows.moment.2"):
            squares = np.array([it for key, it in was.items() if key[0] == name and key in now])
            expected = np.full_like(tensor, tensor[0])
            assert tensor[0] == pytest.approx(np.exp(np.log(squares[squares > 0]).mean()), 0.05, 0)
        assert np.array_equal(tensor, expected), (name, id)
    assert len(resized) == (2 if task == "classes" else 1)

    assert [(it[0], it[3] is None) for it in new.run.history()] == [
        (6, True),
        (7, True),
        (8, False),
    ]
    assert status(lab, new.run)["best"]["epoch"] == 8
    reference = Run(lab.fresh("reference"))
    lab.stratum("reference", new, "--run", reference, "--from", old.run, "--same-split")
    assert new.run.history() == reference.history()
    lab.stratum("verify", new.run)
    assert contents(old.run) == before


def test_with_one_label_of_a_test_vertex_mended_the_weights_go_on_as_they_would_have(lab):
    tables = {
        "model": LEARNED,
        "optimizer": {"predict_weights": True},
        "training": {"staleness": 2},
    }
    old = lab.job(imported(lab, with_labels(lab, OLD)), **tables, **grid(2, 2))
    lab.train(old)
    new = next_week(
        lab, old, with_labels(lab, OLD, 1, label=lambda it: CLASSES[(it + (it == 4)) % 3])
    )
    assert "another dataset" in lab.stratum("train", new, "--from", old.run).stderr
    unbroken = lab.reference(successor(lab, old, 8)).history()
    assert [it[:3] for it in new.run.history()] == [it[:3] for it in unbroken[5:]]


def test_soap_begins_anew_only_for_a_matrix_that_has_grown(lab):
    old = lab.job(imported(lab, with_labels(lab, OLD)), model=LEARNED, optimizer={"kind": "soap"})
    lab.train(old)
    new = next_week(lab, old, with_labels(lab, NEW, 1, classes=CLASSES), **grid(2, 2))
    lab.stratum("train", new, "--from", old.run)
    was, now = (state_by_name(it.run, 6, it.tables["dataset"]) for it in (old, new))
    moments = [key for key in now if key[0].startswith("moment.") and "head.bias" not in key[0]]
    assert sum("moment.3" in name for name, _ in moments) > 2
    for key in moments:
        assert not now[key].any() if "head" in key[0] else np.array_equal(now[key], was[key]), key
    assert new.run.history() == reference_from(lab, new, old).history()


@pytest.mark.parametrize("longest_side", [3, 4], ids=["none is left", "as large as its matrix"])
def test_so_it_does_whatever_becomes_of_the_preconditioner(lab, longest_side):
    soap = {"kind": "soap", "max_precond_dim": longest_side}
    old = lab.job(
        imported(lab, with_labels(lab, OLD)), model={"hidden_channels": 8}, optimizer=soap
    )
    lab.train(old)
    new = next_week(lab, old, with_labels(lab, NEW, 1, classes=CLASSES))
    lab.stratum("train", new, "--from", old.run)
    now = state_by_name(new.run, 6, new.tables["dataset"])
    assert not any(
        it.any() for (name, _), it in now.items() if re.match("moment.*head.weight", name)
    )


def test_another_split_of_the_pairs_is_refused(lab):
    lab.train(old := lab.job(imported(lab, with_pairs(lab, OLD)), model=LEARNED))
    like = ["--like", old.tables["dataset"]]
    for arguments in [
        with_pairs(lab, OLD, split="--fold=2/5"),
        [*with_pairs(lab, NEW, 1, split="--fold=2/5"), *like],
        [*with_pairs(lab, NEW, 1), "--split-seed=1", *like],
    ]:
        new = successor(lab, old, 8, dataset=str(imported(lab, arguments)))
        for command in (["train", new], ["reference", new, "--run", lab.fresh("reference")]):
            refusal = lab.stratum(*command, "--from", old.run, code=2).stderr
            assert "has another split" in refusal and "the same --fold" in refusal
        assert not new.run.folder.exists()
    same = next_week(lab, old, with_pairs(lab, NEW, 1))
    assert "warning: the split" not in lab.stratum("train", same, "--from", old.run).stderr


def test_it_is_refused_though_the_pairs_are_now_written_the_other_way_round(lab):
    lab.train(old := lab.job(imported(lab, with_pairs(lab, OLD), "--undirected"), model=LEARNED))
    rows = edges(OLD)
    table = saved(lab, rows | {"source": rows["target"], "target": rows["source"]})
    turned = ["--edges", table, "--pairs", table, "--type-column=type", "--undirected"]
    other, same = (next_week(lab, old, [*turned, f"--fold={it}/5"]) for it in (2, 1))
    assert "has another split" in lab.stratum("train", other, "--from", old.run, code=2).stderr
    lab.stratum("train", same, "--from", old.run)


@pytest.mark.parametrize("is_turned", [False, True])
def test_a_pair_that_the_old_run_had_as_an_edge_is_not_held_out(lab, bucket, is_turned):  # noqa: F811
    def week(*edge_types: str) -> list:
        """The edges of the first type join the ends of all pairs."""
        messages, pairs = edges(OLD, 0, edge_types), edges(OLD, 0, ["binds"])
        pairs["split"] = [SPLITS[int(it[1:]) % 5] for it in pairs["source"]]
        if is_turned:
            messages |= {"source": messages["target"], "target": messages["source"]}
        tables = ["--edges", saved(lab, messages), "--pairs", saved(lab, pairs)]
        return [*tables, "--type-column=type"]

    shutil.copytree(leaky := imported(lab, week("binds")), bucket / "old")
    lab.train(old := lab.job(leaky, model=LEARNED))
    mended = next_week(lab, old, week("near", "binds"))
    for options in ([], ["--old-dataset=s3://graphs/old"]):
        refusal = lab.stratum("train", mended, "--from", old.run, *options, code=2).stderr
        assert "had 100% of its validation pairs as edges" in refusal
    lab.stratum("train", next_week(lab, old, week("binds", "near")), "--from", old.run)
    lab.train(old := lab.job(mended.tables["dataset"], model=LEARNED))
    lab.stratum("train", next_week(lab, old, week("far", "binds")), "--from", old.run)


def test_a_split_of_ones_own_may_change_only_if_nothing_learned_is_held_out(lab):
    lab.train(old := lab.job(imported(lab, with_labels(lab, OLD))))
    shifted = next_week(lab, old, with_labels(lab, NEW, 1, split=lambda it: SPLITS[(it + 1) % 5]))
    refusal = lab.stratum("train", shifted, "--from", old.run, code=2).stderr
    assert re.search(r"trained on \d\d+% of its validation vertices", refusal)
    wider = ("train", "train", "train", "train", "val")
    new = next_week(lab, old, with_labels(lab, NEW, 1, split=lambda it: wider[it % 5]))
    assert "warning: the split" not in lab.stratum("train", new, "--from", old.run).stderr


def test_another_fold_is_refused_when_it_has_replaced_the_old_dataset(lab):
    lab.train(old := lab.job(dataset := imported(lab, with_pairs(lab, OLD)), model=LEARNED))
    shutil.copytree(dataset, moved := lab.fresh("moved"))
    lab.stratum("import", *with_pairs(lab, OLD, split="--fold=2/5"), dataset)
    train = ["train", new := successor(lab, old, 8), "--from", old.run]
    for options in ([], ["--old-dataset", dataset]):
        refusal = lab.stratum(*train, *options, code=2).stderr
        assert "holds another dataset" in refusal and "--old-dataset" in refusal
    assert "has another split" in lab.stratum(*train, "--old-dataset", moved, code=2).stderr
    assert not new.run.folder.exists()
    lab.stratum("import", *with_pairs(lab, NEW, 1), dataset, "--like", moved)
    lab.stratum(*train, "--old-dataset", moved)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the named run is compared")
def test_what_an_earlier_run_of_a_chain_has_learned_is_not_held_out(lab):
    lab.train(first := lab.job(imported(lab, with_labels(lab, OLD))))
    fewer = with_labels(lab, [it for it in OLD if it % 5])
    lab.stratum("train", second := next_week(lab, first, fewer), "--from", first.run)
    back = with_labels(lab, OLD, split=lambda it: SPLITS[it % 5 or 3])
    lab.stratum("train", next_week(lab, second, back), "--from", second.run, code=2)


def test_weeks_may_be_skipped_and_chained_through_kills_and_backups(lab):
    old = lab.job(imported(lab, with_kinds(lab, range(40), OLD)), model=LEARNED, **grid(2, 1))
    lab.train(old.update(training={"backup": "first"}))
    skipped = next_week(
        lab, old, with_kinds(lab, range(2, 45), NEW, 1), training={"backup": "second"}
    )
    new = next_week(lab, skipped, with_kinds(lab, range(5, 50), NEW[20:], 2, ("protein", "drug")))
    for sign in (".weights-*/.weights-*", ".weights-*/incoming/*", "kept", "assignment.json"):
        train = lab.start("train", new, "--from", "first")
        while train.poll() is None and not any(new.run.folder.glob(sign)):
            time.sleep(0.001)
        train.kill()
        train.wait()
    lab.stratum("train", new, "--from", "first")
    assert new.run.history() == reference_from(lab, new, old).history()
    was, now = (state_by_name(it.run, 6, it.tables["dataset"]) for it in (old, new))
    both = was.keys() & now.keys()
    assert len(both) > 900 and all(np.array_equal(was[it], now[it]) for it in both)

    shutil.rmtree(new.run.folder)
    lab.stratum("train", new.update(training={"epochs": 9}), "--redo-lost-epochs")
    for place in (new.run, "second"):
        lab.stratum("verify", place)
    last = next_week(
        lab, new, with_kinds(lab, range(5, 55), NEW), training={"epochs": 10, "backup": None}
    )
    assert "after epoch 9" in lab.stratum("train", last, "--from", new.run).stderr
    lower = successor(lab, last, 11, optimizer={"lr": 0.001})
    assert "warning: the new run" not in lab.stratum("train", lower, "--from", last.run).stderr
    for run, epoch in [(last.run, 0), (lower.run, 8)]:
        refusal = lab.stratum("export", run, "out", "--epoch", epoch, code=2).stderr
        assert "older dataset" in refusal and "begin at 9" in refusal


def test_on_machines_that_are_started_by_hand(lab):
    old = job_by_hand(lab).update(dataset=str(imported(lab, with_labels(lab, OLD))), model=LEARNED)
    join(lab, old, train := lab.start("train", old), "ab")
    train.finish()
    new = next_week(lab, old, with_labels(lab, NEW, 1), training={"epochs": 30})
    join(lab, new, train := lab.start("train", new, "--from", old.run), "cd")
    train.finish()
    assert new.run.history() == reference_from(lab, new, old).history()


def test_with_both_datasets_in_a_bucket(lab, bucket):  # noqa: F811
    shutil.copytree(first := imported(lab, with_labels(lab, OLD)), bucket / "first")
    lab.train(old := lab.job("s3://graphs/first", model=LEARNED))
    new = next_week(lab, old, with_labels(lab, NEW, 1))
    here = imported(lab, with_labels(lab, NEW, 1), "--like", first)
    assert Dataset(here).seal == Dataset(new.tables["dataset"]).seal
    shutil.copytree(here, bucket / "second")
    lab.stratum("train", new.update(dataset="s3://graphs/second"), "--from", old.run)
    assert new.run.history() == reference_from(lab, new, old).history()


@pytest.mark.parametrize("task", ["classes", "pairs"])
def test_another_split_is_refused_through_a_bucket(lab, bucket, task):  # noqa: F811
    if task == "classes":
        sources = with_labels(lab, OLD), with_labels(lab, NEW, split=lambda it: SPLITS[it % 4 + 1])
    else:
        sources = with_pairs(lab, OLD), with_pairs(lab, NEW, split="--fold=2/5")
    shutil.copytree(first := imported(lab, sources[0]), bucket / "first")
    shutil.copytree(imported(lab, sources[1], "--like", first), bucket / "second")
    lab.train(old := lab.job("s3://graphs/first", model=LEARNED))
    shutil.rmtree(first)
    new = successor(lab, old, 8, dataset="s3://graphs/second")
    assert "has another split" in lab.stratum("train", new, "--from", old.run, code=2).stderr


def test_what_the_weights_would_misread_is_refused_by_name(lab):
    old = lab.job(dataset := imported(lab, with_labels(lab, OLD)), model={"embeddings": "random"})
    lab.train(old)
    grown, like = with_labels(lab, range(320), 1), ["--like", dataset]
    renamed = with_labels(lab, OLD, mass=None, charge=lambda it: it % 2)
    for words, arguments, changes in [
        (f"`stratum import SOURCE... NEW --like {dataset}`", grown, {}),
        ("random embedding", [*with_labels(lab, NEW), *like], {}),
        ("without --normalize-features", [*grown, *like, "--normalize-features"], {}),
        ("its columns of features (encoder", [*renamed, *like], {}),
        ("its classes (head", [*with_labels(lab, OLD, classes=("a", "b", "c")), *like], {}),
        ("has 2;", [*with_labels(lab, OLD, charge=lambda it: it % 2), *like], {}),
        ("has pairs to predict", [*with_pairs(lab, OLD), *like], {}),
        ("`model.hidden_channels`", [*grown, *like], {"model": {"hidden_channels": 9}}),
        ("`optimizer.kind`", [*grown, *like], {"optimizer": {"kind": "sgd"}}),
    ]:
        new = successor(lab, old, dataset=str(imported(lab, arguments)), **changes)
        assert words in lab.stratum("train", new, "--from", old.run, code=2).stderr
        assert not new.run.folder.exists()
    lab.stratum("train", next_week(lab, old, grown), "--from", old.run)


def test_the_best_epoch_or_any_kept_one_can_be_gone_on_from(lab):
    training = {"epochs": 60, "eval_every": 1, "patience": 5, "keep_epochs": 2}
    old = lab.job(lab.dataset(graphs.messy()), training=training, optimizer={"lr": 0.3})
    latest, best = lab.train(old).latest_epoch(), status(lab, old.run)["best"]["epoch"]
    assert latest == best + 5
    spent = successor(lab, old, 60)
    assert "--epoch best" in lab.stratum("train", spent, "--from", old.run).stderr
    assert spent.run.latest_epoch() == latest

    same, lower = successor(lab, old, 60), successor(lab, old, 60, optimizer={"lr": 0.003})
    lab.stratum("train", same, "--from", old.run, "--epoch", best)
    assert same.run.history() == old.run.history()
    lab.stratum("train", lower, "--from", old.run, "--epoch=best")
    assert lower.run.history()[:best] == old.run.history()[:best]
    assert lower.run.history()[best] != old.run.history()[best]
    assert lower.run.history() == reference_from(lab, lower, old).history()

    refused = successor(lab, old, 60)
    for job, epoch, words in [
        (refused, best + 1, "no longer kept"),
        (refused, 99, "is not saved"),
        (refused, "worst", "best or latest"),
        (same, latest, f"from epoch {best} and not {latest}"),
    ]:
        assert (
            words in lab.stratum("train", job, "--from", old.run, "--epoch", epoch, code=2).stderr
        )
    assert not refused.run.folder.exists()
