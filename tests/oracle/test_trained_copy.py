"""`to_pyg` returns the run's model by every way in, and what `save` writes harms nothing."""

import copy
import pickle
import tomllib
from functools import partial

import numpy as np
import pytest
import tomli_w
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint
from torch_geometric.data import Data
from torch_geometric.transforms import ToSparseTensor

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.plain import WIDTH, Around, around, call
from stratum._command import execute

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

GRAPH = graphs.messy()
X, EDGES = torch.tensor(GRAPH["x"]), torch.tensor(GRAPH["edge_index"])
PREPARED = {"undirected": True, "normalize_features": True}
SCRIPTS_MODEL = None


def assert_close(found, wanted):
    np.testing.assert_allclose(found.detach(), wanted, atol=1e-5)


def with_closure(how):
    global SCRIPTS_MODEL
    module = Around(lambda m, h, g: m.after(h), norm=nn.LayerNorm(WIDTH), after=torch.tanh)
    if how == "lambda":
        module.after = lambda h: F.dropout(module.norm(h), 0.5, module.training)
    elif how == "default":
        module.after = partial(lambda h, layers=(module.norm,): layers[0](h))
    elif how == "hook":
        module.first.register_forward_hook(lambda _, given, out: module.norm(out))
    elif how == "global":
        SCRIPTS_MODEL, module.after = module, lambda h: SCRIPTS_MODEL.norm(h)
    else:
        module._cached_ready = module.is_normed = True
        module.function = lambda m, h, g: m.norm(h) if m.is_normed else h
    return module


@pytest.mark.parametrize("how", ["lambda", "default", "hook", "global", "flag"])
def test_a_copy_uses_its_own_layers(bench, how):
    job = bench.job(partial(with_closure, how))
    before, run = call(job.model.eval(), GRAPH).detach(), job.train(progress=False)
    job.model.train()
    assert_close(call(run.to_pyg(), GRAPH), run.predict().values)
    assert_close(call(job.model.eval(), GRAPH), before)


class Global(Around):
    def forward(self, x, edge_index):
        return SCRIPTS_MODEL.last(self.first(x))


def test_a_copy_that_would_use_the_original_is_refused(bench):
    global SCRIPTS_MODEL
    job = bench.job(partial(Global, None))
    SCRIPTS_MODEL = job.model
    with pytest.raises(stratum.UnsupportedOperationError, match="global variable"):
        job.reference(job.run).to_pyg()


class Linker(pyg.GAE):
    def __init__(self):
        super().__init__(pyg.GCN(FEATURES, WIDTH, 2))

    def forward(self, features, edges):
        return self.encode(features, edges)

    def by_layers(self, features, edges):
        first, second = self.encoder.convs
        hidden = checkpoint(first, features, edges, use_reentrant=False)
        return second(hidden.relu(), edges)


def test_every_way_into_a_copy_prepares_the_graph_once(bench):
    links = graphs.linked(types=0, kinds=1)
    del links["edge_type"]
    run = bench.job(Linker, links, importing=PREPARED).train(progress=False)
    trained, wanted = run.to_pyg(), run.predict().values
    first, second = trained.encoder.convs
    ways = [trained, trained.forward, trained.encode, trained.encoder, trained.by_layers]
    ways += [copy.deepcopy(trained), pickle.loads(pickle.dumps(trained))]
    for way in [*ways, lambda x, edges: second(first(x, edges).relu(), edges)]:
        assert_close(way(X, EDGES), wanted)
    assert len(trained.decode(torch.tensor(wanted), EDGES)) == EDGES.shape[1]
    trained.by_layers(X, EDGES).sum().backward()


def test_a_module_trains_and_is_checked_where_some_pairs_are_no_edges(bench, recwarn):
    importing = PREPARED | {"disjoint_train_ratio": 0.3}
    run = bench.job(Linker, graphs.linked(0, 1), importing=importing).train(progress=False)
    assert_close(run.to_pyg()(X, EDGES), run.predict().values)
    assert not [it for it in recwarn if "checked" in str(it.message)]


class Tuned(nn.Module):
    def __init__(self, backbone):
        super().__init__()
        self.backbone, self.head = backbone, nn.Linear(CLASSES, CLASSES)

    def forward(self, x, edge_index):
        return self.head(self.backbone(x, edge_index))


@pytest.mark.parametrize("second", [PREPARED, {}])
def test_a_copy_inside_another_module_prepares_nothing_of_its_own(bench, second):
    backbone = bench.run(partial(pyg.GCN, FEATURES, WIDTH, 2, CLASSES), importing=PREPARED).to_pyg()
    run = bench.job(partial(Tuned, backbone), importing=second).train(progress=False)
    assert_close(run.to_pyg()(X, EDGES), run.predict().values)


def test_a_copy_makes_a_matrix_undirected(bench):
    class Net(pyg.SAGEConv):
        def forward(self, x, adj_t):
            return super().forward(x, adj_t)

    graph = GRAPH | {"edge_index": np.unique(GRAPH["edge_index"], axis=1)}
    run = bench.job(partial(Net, FEATURES, CLASSES), graph, importing=PREPARED).train(
        progress=False
    )
    data = ToSparseTensor()(Data(x=X, edge_index=torch.tensor(graph["edge_index"])))
    assert_close(run.to_pyg()(X, data.adj_t), run.predict().values)


def normed():
    return Around(lambda m, h, g: m.norm(h).relu(), norm=nn.BatchNorm1d(WIDTH))


def test_saving_a_job_replaces_no_other_file(bench, tmp_path):
    names = ("mine.safetensors", "mine.initial.safetensors", "mine.model.json")
    for name in names:
        (tmp_path / name).write_text("mine")
    job = bench.job(normed)
    file, listing = job.save(tmp_path / "mine.toml"), set(tmp_path.iterdir())
    assert [(tmp_path / name).read_text(errors="replace") for name in names] == ["mine"] * 3
    assert set(job.save(file).parent.iterdir()) == listing
    execute("reference", file, "--run", job.run)


@pytest.mark.parametrize("change", [{"initial_weights": None}, {"initial_weights_for": ["first"]}])
def test_a_modules_weights_are_drawn_if_the_job_does_not_give_them(bench, tmp_path, change):
    job = bench.job(normed)
    tables = tomllib.loads((file := job.save(tmp_path / "job.toml")).read_text())
    tables["model"] = {key: it for key, it in (tables["model"] | change).items() if it}
    file.write_text(tomli_w.dumps(tables))
    execute("reference", file, "--run", job.run)
    drawn, own = job.open().weights(0), job.model.last.weight.detach().numpy()
    assert (
        0.7 < drawn["last.weight"].std() / own.std() < 1.4 and (drawn["last.weight"] != own).all()
    )
    assert (drawn["norm.weight"] == 1).all() and (drawn["norm.running_var"] == 1).all()


def test_a_module_that_goes_by_its_graphs_size_is_copied(bench):
    make, graph = around(lambda m, h, g: h if len(h) > 2000 else h.relu()), graphs.few_labels()
    copied = bench.run(make, graph).to_pyg()
    assert call(copied, graph).shape == (3000, graphs.CLASSES)
