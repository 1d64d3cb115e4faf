"""A part that may be a decoder, and that `forward` does not use, never scores pairs untrained."""

import copy
import pickle
import runpy
from functools import partial

import pytest
import torch
from torch import nn

import graphs
import stratum
from oracle.plain import WIDTH, call
from oracle.test_meanings import Linker

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

square = partial(nn.Linear, WIDTH, WIDTH)


def scores(model, z, pairs):
    return (model.judge(z[pairs[0]]) * z[pairs[1]]).sum(1)


def test_a_square_one_that_only_the_script_applies_is_refused(bench):
    refusal = bench.assert_refused("never trained", partial(Linker, judge=square), graphs.linked())
    assert "(model.judge(z[pairs[0]])" in refusal
    bench.run(lambda: Linker(judge=lambda: square().requires_grad_(False)), graphs.linked())


class OnTop(nn.Module):
    def __init__(self, trained):
        super().__init__()
        self.trained = trained

    def forward(self, x, edge_index):
        return self.trained.get_submodule("other")(self.trained(x, edge_index))


def test_one_that_is_applied_only_later_is_stopped_then(bench):
    graph = graphs.linked()
    trained = bench.run(partial(Linker, other=square), graph).to_pyg()
    z = call(trained, graph)
    for model in (trained, pickle.loads(pickle.dumps(trained))):
        with pytest.raises(stratum.BadInputError, match="`other` was never trained"):
            model.get_submodule("other")(z)

    part = copy.deepcopy(trained.other).train()
    part(z).sum().backward()
    torch.optim.SGD(part.parameters(), lr=0.1).step()
    part.eval()(z)
    copy.deepcopy(trained.other).requires_grad_(False)(z)
    call(bench.run(partial(OnTop, trained), graph).to_pyg(), graph)


class WithAHead(Linker):
    def forward(self, x, edge_index):
        z = self.conv(x, edge_index)
        _, z = self.classes(z), z if self.training else self.final(z)
        return z


def test_a_copy_still_evaluates_whatever_its_forward_calls(bench):
    graph = graphs.linked()
    trained = bench.run(partial(WithAHead, classes=square, final=square), graph).to_pyg()
    assert call(trained, graph).shape == (len(graph["x"]), WIDTH)


SCRIPTS = {
    "def show(table, rows): table.head(rows)": False,
    "def apply(x, w): torch.nn.functional.head(x, w)": False,
    "def tune(z): net.head(z).sum().backward()": False,
    "def score(z): net.head(z)": True,
    "def score(run, z): best = run.to_pyg(); best.head(z)": True,
    "def score(run, z): run.to_pyg().head(z)": True,
}


@pytest.mark.parametrize("line", SCRIPTS)
def test_a_script_that_means_something_else_or_trains_it_is_not_refused(bench, tmp_path, line):
    job = bench.job(partial(Linker, head=square), graphs.linked())
    (script := tmp_path / "script.py").write_text(f"{line}\njob.save(path)\n")
    given = {"job": job, "net": job.model, "path": tmp_path / "job.toml"}
    refused = pytest.raises(stratum.UnsupportedOperationError, match="never trained")
    with refused if SCRIPTS[line] else pytest.warns(stratum.StratumWarning, match="never trained"):
        runpy.run_path(str(script), given)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a copy is marked")
def test_nor_does_it_score_in_a_module_that_loads_the_weights(bench):
    graph, make = graphs.linked(), partial(Linker, other=square)
    weights, module = bench.run(make, graph).weights(), make().eval()
    module.load_state_dict({name: torch.tensor(it) for name, it in weights.items()}, strict=False)
    with pytest.raises(stratum.BadInputError, match="never trained"):
        module.get_submodule("other")(call(module, graph))
