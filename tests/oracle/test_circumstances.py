"""A trace is made on one size of graph, in one mode and once, and must say where that matters."""

import contextlib
import dataclasses
import json
import math
import warnings

import numpy as np
import pytest
import torch
from torch.nn import functional as F

import graphs
import stratum
from oracle.plain import around, call
from stratum.tracing import model
from stratum.tracing.inputs import GraphShape

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

plain = around(lambda m, h, g: h)


def training_on(count):
    graph = graphs.messy()
    mask = graph["train_mask"] & (graph["train_mask"].cumsum() <= count)
    return graph | {"train_mask": mask}


def test_a_loss_is_given_as_many_rows_as_there_are_training_vertices(bench):
    def loss(z, y):
        return F.cross_entropy(z, y) * 100 / min(len(y), 100)

    bench.assert_refused("number of vertices", plain, training_on(60), loss=loss)
    bench.assert_trains_as_in_torch(plain, loss=loss)
    job = bench.job(plain, loss=loss)
    with pytest.raises(stratum.UnsupportedOperationError, match="number of vertices"):
        dataclasses.replace(job, training=stratum.Training(batches_per_epoch=4)).plan()


@pytest.mark.parametrize("count", [1, graphs.CLASSES - 1, graphs.CLASSES])
def test_few_rows_are_not_taken_for_classes(bench, count):
    def loss(z, y):
        each = F.cross_entropy(z, y, torch.ones(graphs.CLASSES), reduction="none")
        return each * (1 + torch.arange(graphs.CLASSES).float())[y]

    with warnings.catch_warnings():
        warnings.filterwarnings("error", ".*in evaluation")
        bench.assert_trains_as_in_torch(plain, training_on(count), loss=loss)


@pytest.mark.parametrize("sign", ["the model's mode", "no_grad", "the outputs"])
def test_a_loss_that_evaluates_otherwise_is_validated_so(bench, sign):
    def loss(z, y):
        signs = {"no_grad": torch.is_grad_enabled(), "the outputs": z.requires_grad}
        if signs.get(sign, job.model.training):
            return F.cross_entropy(z, y, label_smoothing=0.3)
        return F.cross_entropy(z, y, torch.tensor([1.0, 2, 0, 4, 9]))

    graph, job = graphs.messy(), bench.job(plain, loss=loss)
    run = job.train(progress=False) if sign == "no_grad" else job.reference(job.run)
    assert job.model.training
    y, train, val = torch.tensor(graph["y"]), graph["train_mask"], graph["val_mask"]
    first = loss(call(job.model, graph)[train], y[train]).item()
    assert run.history[0].loss == pytest.approx(first, rel=1e-5)
    job.model.eval()
    with torch.no_grad():
        last = loss(call(run.to_pyg(), graph)[val], y[val]).item()
    assert run.history[-1].val_loss == pytest.approx(last, rel=1e-5)


def test_one_that_cannot_be_is_told_of(bench):
    def loss(z, y):
        return F.cross_entropy(z, y) ** (1 if z.requires_grad else 0.5)

    with pytest.warns(stratum.StratumWarning, match="in evaluation is no mean"):
        bench.job(plain, loss=loss).save(next(bench.places))


def test_a_branch_that_cannot_be_traced_is_not_passed_over(bench):
    def median_unless(is_usual):
        def loss(z, y):
            each = F.cross_entropy(z, y, reduction="none")
            return each.mean() if is_usual(z) else each.median()

        return loss

    of_many = median_unless(lambda z: len(z) > 100)
    in_training = median_unless(lambda z: z.requires_grad)
    bench.assert_refused("number of vertices", plain, training_on(60), loss=of_many)
    with pytest.warns(stratum.StratumWarning, match="in evaluation is no mean"):
        bench.job(plain, loss=in_training).save(next(bench.places))


def test_one_that_only_prints_is_told_of_and_trains(bench):
    def printing(factor):
        def loss(z, y):
            if len(y) > 100:
                return F.cross_entropy(z, y)
            print(y.tolist())
            return F.cross_entropy(z * factor - z.detach() * (factor - 1), y)

        return loss

    with pytest.warns(stratum.StratumWarning, match="cannot be traced with 60 rows"):
        bench.assert_trains_as_in_torch(plain, training_on(60), loss=printing(1))
    bench.assert_refused("number of vertices", plain, training_on(60), loss=printing(2))


BY_SIZE = {
    "a branch": lambda m, h, g: h * (2 if len(h) > 300 else 1),
    "a logarithm": lambda m, h, g: h / int(math.log2(len(h))),
    "the mean degree": lambda m, h, g: h / round(g.edge_index.size(1) / len(h)),
}


@pytest.mark.parametrize("name", BY_SIZE)
def test_a_module_that_asks_for_the_size_is_marked(bench, name):
    path = bench.job(around(BY_SIZE[name])).save(next(bench.places) / "job.toml")
    assert json.loads(path.with_suffix(".model.json").read_text())["asks_for_size"]


def test_so_is_one_whose_graph_is_so_large_that_float32_hides_it():
    sizes = 10**9, 10**10, graphs.FEATURES, graphs.CLASSES
    graph = GraphShape(*sizes, False, False, "classes", False, 10**9, 0, False)

    def asks(module):
        _, usual, _ = model._steady(module, graph, {"first.weight"}, ())
        return model._asks_for_size(module, graph, {"first.weight"}, usual)

    assert asks(around(lambda m, h, g: h - h.sum(0) / len(h))()) and not asks(plain())


def test_it_predicts_only_on_graphs_where_it_computes_the_same(bench):
    def first(count):
        edges = graph["edge_index"]
        return {"x": graph["x"][:count] + 1, "edge_index": edges[:, edges.max(0) < count]}

    graph, run = graphs.messy(), bench.job(around(BY_SIZE["a branch"])).train(progress=False)
    without_module = dataclasses.replace(run, model=None)
    for asked, other in ((run, first(350)), (without_module, first(400))):
        found = asked.predict(new_graph=bench.dataset(other)).values
        np.testing.assert_allclose(found, call(run.to_pyg(), other).detach(), atol=1e-5)
    for asked, other in ((run, first(250)), (without_module, first(350))):
        with pytest.raises(stratum.BadInputError, match="number of vertices or edges"):
            asked.predict(new_graph=bench.dataset(other))


@pytest.mark.parametrize("name", ["a logarithm", "the mean degree"])
def test_fewer_vertices_alone_or_fewer_edges_alone_are_refused(bench, name):
    graph, run = graphs.messy(), bench.job(around(BY_SIZE[name])).train(progress=False)
    x, edges = graph["x"], graph["edge_index"]
    x, edges = (x[:250], edges % 250) if name == "a logarithm" else (x, edges[:, ::2])
    for asked in (run, dataclasses.replace(run, model=None)):
        with pytest.raises(stratum.BadInputError, match="number of vertices or edges"):
            asked.predict(new_graph=bench.dataset({"x": x, "edge_index": edges}))


def test_a_loss_saves_nothing_in_an_evaluation_that_is_made_up(bench, tmp_path):
    def loss(z, y):
        if not torch.is_grad_enabled():
            (tmp_path / "best").write_text("made up")
        return F.cross_entropy(z, y)

    bench.assert_refused("`write_text` reaches outside", plain, loss=loss)
    assert not (tmp_path / "best").exists()


def plateau(job):
    scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(job.optimizer, "max", patience=0)
    return lambda epoch: scheduler.step(-epoch.epoch)


def looking(job):
    def on_epoch(epoch):
        job.model.eval().log.append(epoch.loss)
        job.model.load_state_dict(
            {k: torch.tensor(it) for k, it in run.weights(epoch.epoch).items()}
        )

    run = job.reference(job.run)
    return on_epoch


def loading_others(job):
    state = job.model.state_dict()
    return lambda _: job.model.load_state_dict(
        {k: it + ("scale" not in k) for k, it in state.items()}
    )


def stopping(job):
    def on_epoch(_):
        job.model.warmth = job.optimizer.param_groups[0]["lr"] = 0.5
        raise stratum.StopTraining

    return on_epoch


IN_VAIN = {
    "a rate": plateau,
    "a group": lambda job: lambda _: job.optimizer.add_param_group({"params": [torch.ones(1)]}),
    "a group's members": lambda job: lambda _: job.optimizer.param_groups[0]["params"].pop(),
    "the schedule": lambda job: lambda _: setattr(job.scheduler, "gamma", 0.5),
    "a number": lambda job: lambda epoch: setattr(job.model, "warmth", 1 / epoch.epoch),
    "a buffer": lambda job: lambda epoch: job.model.scale.mul_(0.9),
    "freezing": lambda job: lambda epoch: job.model.first.requires_grad_(epoch.epoch < 2),
}
HARMLESS = {
    "looking": looking,
    "loading others": loading_others,
    "stopping": stopping,
    "the scheduler": lambda job: lambda _: job.scheduler.step(),
    "freezing all": lambda job: lambda _: job.model.requires_grad_(False),
    "the last epoch": lambda job: lambda epoch: job.model.first.requires_grad_(epoch.epoch < 3),
}


@pytest.mark.parametrize("name", IN_VAIN | HARMLESS)
def test_what_on_epoch_changes_in_vain_is_an_error(bench, monkeypatch, name):
    def follow(watcher, *_):
        with contextlib.suppress(stratum.StopTraining):
            for number in (1, 2, 3):
                watcher.on_epoch(stratum.Epoch.from_event(saved | {"epoch": number}))

    parts = {"scale": lambda: torch.nn.Buffer(torch.ones(1)), "warmth": lambda: 1.0, "log": list}
    job = bench.job(around(lambda m, h, g: h * m.warmth * m.scale, **parts))
    job = dataclasses.replace(job, scheduler=torch.optim.lr_scheduler.StepLR(job.optimizer, 1))
    saved = next(it for it in bench.run(plain).events() if it["event"] == "epoch_saved")
    monkeypatch.setattr(stratum._progress.Watcher, "follow", follow)
    if name in IN_VAIN:
        with pytest.raises(stratum.UnsupportedOperationError, match="`on_epoch` has changed"):
            job.train(on_epoch=IN_VAIN[name](job))
        return
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always")
        job.train(on_epoch=HARMLESS[name](job))
    told = sum("`on_epoch` has changed" in str(it.message) for it in said)
    assert told == (name in ("freezing all", "loading others"))


def test_the_run_that_it_stops_can_be_resumed(bench):
    job = bench.job(plain, epochs=10**6)
    with pytest.raises(stratum.UnsupportedOperationError, match="`lr`"):
        job.train(progress=False, on_epoch=lambda _: job.optimizer.param_groups[0].update(lr=0))
    job.optimizer.param_groups[0].update(lr=0.1)
    longer = stratum.Training(epochs=job.open().status()["epoch"] + 2)
    job = dataclasses.replace(job, training=longer)
    last = job.train(progress=False).history[-1]
    assert last.weights_sha256 == job.reference(next(bench.places)).history[-1].weights_sha256


def test_clamping_weights_in_on_epoch_is_an_error_too(bench):
    job = bench.job(plain)
    with pytest.raises(stratum.UnsupportedOperationError):
        job.train(progress=False, on_epoch=lambda _: job.model.first.weight.data.clamp_(min=0))
