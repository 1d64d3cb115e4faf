"""Weights that `on_epoch` writes reach no machine, and are told from the run's own being loaded."""

import copy
import dataclasses
import pickle
import warnings

import pytest
import safetensors.torch
import torch
from torch import nn

import graphs
import stratum
from oracle.plain import WIDTH, Bench, call
from stratum._command import execute

GRAPH = graphs.messy()


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.norm = nn.Linear(graphs.FEATURES, WIDTH), nn.BatchNorm1d(WIDTH)
        self.table, self.gate = (
            nn.Embedding(len(GRAPH["x"]), WIDTH),
            nn.Parameter(torch.tensor(0.5)),
        )
        self.last, self.probe = nn.Linear(WIDTH, graphs.CLASSES), nn.Linear(WIDTH, 1)
        self.scale = nn.Buffer(torch.rand(WIDTH))

    def forward(self, x, edge_index):
        rows = self.norm(self.first(x)) + self.table.weight
        return self.last(rows * self.scale * self.gate.clamp(min=0.1))


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    job = Bench(tmp_path_factory.mktemp("written")).job(Net)
    job.reference(job.run)
    return job, job._learning()


@pytest.fixture
def train(trained, monkeypatch):
    """Tells `on_epoch(module, run)` of a finished run's epochs, and gives Stratum's warnings."""

    def follow(watcher, *_):
        for epoch in job.open().history:
            watcher.on_epoch(epoch)

    def train(on_epoch):
        with warnings.catch_warnings(record=True) as said:
            warnings.simplefilter("always")
            job.train(on_epoch=lambda _: on_epoch(job.model, job.open()))
        return [str(it.message) for it in said if it.category is stratum.StratumWarning]

    module = copy.deepcopy(trained[0].model)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    job = dataclasses.replace(trained[0], model=module, optimizer=optimizer)
    monkeypatch.setattr(stratum.Job, "_learning", lambda *_: trained[1])
    monkeypatch.setattr(stratum._progress.Watcher, "follow", follow)
    return train


def load(m, run, epoch="latest"):
    m.load_state_dict({k: torch.tensor(it) for k, it in run.weights(epoch).items()}, strict=False)
    return m


def copy_in(m, state):
    for name, tensor in m.named_parameters():
        tensor.data.copy_(torch.as_tensor(state[name]))


def from_the_command(m, run):
    execute("export", run.path, file := run.path.with_suffix(".safetensors"))
    for name, tensor in safetensors.torch.load_file(file).items():
        m.state_dict()[name].copy_(tensor)


def for_a_moment(m, _):
    before = copy.deepcopy(m.state_dict())
    m.first.weight.data.clamp_(min=0)
    call(m.eval(), GRAPH)
    m.load_state_dict(before)


IN_VAIN = {
    "clamping": lambda m, _: m.first.weight.data.clamp_(min=0),
    "what it has loaded": lambda m, run: load(m, run).first.weight.data.mul_(0.9),
    "decaying all": lambda m, _: [it.data.mul_(0.9) for it in m.parameters()],
    "clamping all": lambda m, run: [it.data.clamp_(0, 0.1) for it in load(m, run).parameters()],
    "a row of a table": lambda m, _: m.table.weight.data[7].zero_(),
    "through numpy": lambda m, _: m.first.bias.detach().numpy().fill(1),
    "forgetting statistics": lambda m, _: m.norm.reset_running_stats(),
    "those that it loaded": lambda m, run: load(m, run).norm.reset_running_stats(),
    "drawing anew": lambda m, _: m.last.reset_parameters(),
    "a new layer": lambda m, _: setattr(m, "last", nn.Linear(WIDTH, graphs.CLASSES)),
    "in another precision": lambda m, _: m.half().gate.data.add_(1),
    "a buffer that is loaded": lambda m, _: m.load_state_dict({"scale": m.scale / 2}, strict=False),
    "within its bounds": lambda m, _: m.gate.data.clamp_(0, 1),
    "and by assignment": lambda m, _: setattr(m.gate, "data", torch.clip(m.gate.data, 0, 1)),
    "and by a copy": lambda m, _: m.gate.data.copy_(m.gate.data.clamp(0, 1)),
    "a sign by assignment": lambda m, _: setattr(m.gate, "data", m.gate.data.abs()),
    "a sign by a copy": lambda m, _: m.gate.data.copy_(m.gate.detach().relu()),
    "a sign that is loaded": lambda m, _: m.load_state_dict({"gate": m.gate.abs()}, strict=False),
    "a sign by `out`": lambda m, _: torch.abs(m.gate.data, out=m.gate.data),
    "a sign of all": lambda m, _: torch._foreach_abs_([m.gate.data, m.norm.weight.data]),
    "a buffer's sign": lambda m, _: m.scale.abs_(),
    "a mask that selects none": lambda m, _: m.norm.weight.data.masked_fill_(m.scale < 0, 0),
    "an entry as it was": lambda m, _: m.norm.bias.data.__setitem__(0, 0),
    "decaying zeros": lambda m, _: setattr(m.norm.bias, "data", m.norm.bias.data * 0.9),
    "decaying all that it loaded": lambda m, run: [
        p.data.mul_(0.9) for p in load(m, run).parameters()
    ],
    "and evaluating": lambda m, _: (m.gate.data.clamp_(0, 1), call(m, GRAPH)),
}
HARMLESS = {
    "loading": lambda m, run: call(load(m, run).eval(), GRAPH),
    "an earlier epoch": lambda m, run: load(m, run, 2),
    "a trained copy's": lambda m, run: m.load_state_dict(run.to_pyg().state_dict()),
    "one layer's": lambda m, run: m.last.load_state_dict(run.to_pyg().last.state_dict()),
    "copying them in": lambda m, run: copy_in(m, run.weights()),
    "from the command": from_the_command,
    "doubles": lambda m, run: load(m.double(), run),
    "halves": lambda m, run: load(m, run).half().float(),
    "bfloat16": lambda m, _: m.bfloat16(),
    "statistics": lambda m, _: call(m.train(), GRAPH).sum().backward(),
    "a copy": lambda m, _: copy.deepcopy(m).first.weight.data.clamp_(min=0),
    "a pickle": lambda m, _: pickle.loads(pickle.dumps(m)).gate.data.clamp_(0, 1),
    "a layer that is not trained": lambda m, _: m.probe.weight.data.clamp_(min=0),
    "for a moment": for_a_moment,
    "clamping outputs": lambda m, run: call(run.to_pyg(), GRAPH).clamp(0, 1),
    "and `cond`": lambda *_: torch.cond(
        torch.tensor(True), lambda x: x + 1, lambda x: x - 1, (torch.ones(3).clamp(0, 1),)
    ),
    "assigning": lambda m, run: m.load_state_dict(run.to_pyg().state_dict(), assign=True),
}


@pytest.mark.parametrize("name", IN_VAIN)
def test_a_weight_that_is_written_is_an_error(train, name):
    with pytest.raises(stratum.UnsupportedOperationError, match="`on_epoch` has changed `"):
        train(IN_VAIN[name])


@pytest.mark.parametrize("name", HARMLESS)
def test_other_uses_of_the_module_pass_in_silence(train, name):
    before = nn.Module._load_from_state_dict
    assert not train(HARMLESS[name])
    assert nn.Module._load_from_state_dict is before


def test_an_average_may_be_loaded_and_is_told_of_once(train):
    def averaging(m, run):
        a, b = run.weights(2), run.weights(3)
        m.load_state_dict({k: torch.tensor((a[k] + b[k]) / 2) for k in a}, strict=False)

    (said,) = train(averaging)
    assert "weights to others than the run's" in said


@pytest.mark.parametrize("way", ["by assignment", "with its buffers"])
def test_so_may_it_be_brought_in_otherwise(train, way):
    def averaging(m, run):
        a, b = run.weights(0), run.weights(3)
        for name, tensor in m.named_parameters():
            tensor.data = torch.tensor((a[name] + b[name]) / 2)
        if way == "with its buffers":
            m.scale *= 1 + 2**-23

    (said,) = train(averaging)
    assert "weights to others than the run's" in said


def test_parameters_that_were_kept_before_the_run_was_resumed_may_be_copied_back(train, trained):
    best = trained[0].open().weights(2)
    train(lambda m, _: copy_in(m, best))


def test_a_bound_by_other_means_that_the_first_weights_keep_is_an_error(train):
    with pytest.raises(stratum.UnsupportedOperationError):
        train(lambda m, _: m.gate.data.abs_())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it leaves no trace")
def test_so_is_one_through_numpy(train):
    def bounding(m, _):
        numbers = m.first.weight.detach().numpy()
        numbers[:] = numbers.clip(-1, 1)

    with pytest.raises(stratum.UnsupportedOperationError):
        train(bounding)
