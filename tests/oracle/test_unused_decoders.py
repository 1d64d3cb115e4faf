"""A part that may be a decoder, and that `forward` does not use, never scores pairs untrained."""

import copy
import pickle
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
