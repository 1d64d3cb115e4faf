"""What `forward` asks for, and the dataset has, is given or refused. It never stays `None`."""

import warnings
from functools import partial

import pytest
import torch_geometric.nn as pyg
from torch import nn

import graphs
from graphs import CLASSES, FEATURES
from oracle.plain import around
from stratum.tracing.arguments import Contents

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


def taking(arguments: str, body: str = "self.conv(x, edge_index)"):
    """Makes a module with one graph layer, and a `forward` of these arguments."""

    def begin(self):
        nn.Module.__init__(self)
        self.conv = pyg.GCNConv(FEATURES, CLASSES)

    forward = eval(f"lambda self, {arguments}: {body}")
    forward.__code__ = forward.__code__.replace(co_name="forward")
    return type("Net", (nn.Module,), {"__init__": begin, "forward": forward})


def around_a(make):
    return lambda: pyg.GAE(make())


LABELS = ["y", "train_mask", "val_mask", "test_mask", "labels"]
PAIRS = ["edge_label_index", "edge_label_type", "edge_label", "train_edge_index", "neg_edge_index"]
KINDS = ["node_type", "x_dict", "edge_index_dict"]


@pytest.mark.parametrize("form", ["{}", "{}=None", "*, {}=None"])
@pytest.mark.parametrize("name", ["labels", *PAIRS[2:], "ntype"])
def test_what_no_module_gets_is_refused(bench, name, form):
    graph = graphs.messy() if name in LABELS else graphs.linked()
    make = taking("x, edge_index, " + form.format(name))
    assert "default" not in bench.assert_refused(f"takes `{name}`", make, graph, decoder="dot")


@pytest.mark.parametrize("form", ["{}", "{}=None"])
@pytest.mark.parametrize("start", ["x, edge_index", "x, edge_index, *"])
def test_labels_kinds_and_pairs_are_given(bench, start, form):
    for names, graph in (LABELS[:4], None), ([*PAIRS[:2], "node_type"], graphs.linked()):
        body = f"[{', '.join(f'{it}.dtype' for it in names)}, self.conv(x, edge_index)][-1]"
        bench.run(taking(", ".join([start, *map(form.format, names)]), body), graph)


@pytest.mark.parametrize("name", KINDS[1:])
def test_dictionaries_of_a_graph_whose_kinds_are_mixed_are_refused(bench, name):
    bench.assert_refused("kind by kind", taking(f"x, edge_index, {name}=None"), graphs.linked())


def test_what_the_dataset_lacks_keeps_its_default(bench):
    absent = ", ".join(f"{it}=None" for it in [*PAIRS, *KINDS, "edge_attr", "mask", "batch"])
    bench.assert_trains_as_in_torch(taking(f"x, edge_index, {absent}, labels=False"))
    bench.run(taking("x, edge_index, y=None, node_type=None"), graphs.linked(kinds=1))


@pytest.mark.parametrize(
    ("arguments", "usual"),
    [
        ("x, adj=None", "edge_index"),
        ("x, edges=None", "edge_index"),
        ("edge_index, features=None", "x"),
        ("x, edge_index, edge_weights=None", "edge_weight"),
        ("x, edge_index, etype=None", "edge_type"),
    ],
)
def test_another_usual_name_is_refused(bench, arguments, usual):
    bench.assert_refused(f"Call it `{usual}`", taking(arguments), graphs.weighted())


@pytest.mark.parametrize(
    ("arguments", "body"),
    [
        ("data, edge_weight=None", "self.conv(data.x, data.edge_index, edge_weight)"),
        ("*args, edge_weight=None", "self.conv(*args, edge_weight)"),
    ],
)
def test_an_argument_after_data_or_args_is_filled(bench, arguments, body):
    graph = graphs.weighted()
    run = bench.run(taking(arguments, body), graph)
    plain = taking("x, edge_index, edge_weight", "self.conv(x, edge_index, edge_weight)")
    assert run.history[-1].weights_sha256 == bench.run(plain, graph).history[-1].weights_sha256


def either(question: str) -> str:
    return f"self.conv(x, edge_index) * (2 if {question} else 1)"


def of_data(question: str):
    return taking("data", f"self.conv(data.x, data.edge_index) * (2 if {question} else 1)")


UNNAMED = {
    "edge_weight": taking("x, edge_index, **more", either("more.get('edge_weight') is None")),
    "y": taking("x, edge_index, **more", either("'y' in more")),
    "train_mask": around_a(taking("x, edge_index, train_mask=None")),
    "edge_type": around_a(taking("x, edge_index, edge_type=None")),
    "edge_label": of_data("'edge_label' in data"),
    "x_dict": of_data("hasattr(data, 'x_dict')"),
}


@pytest.mark.parametrize("name", UNNAMED)
def test_what_is_asked_for_without_an_argument_is_refused(bench, name):
    graph = graphs.linked() if name in PAIRS + KINDS else graphs.weighted()
    bench.assert_refused(f"asks for `{name}`", UNNAMED[name], graph)


@pytest.mark.parametrize("graph", [graphs.weighted(), graphs.linked()], ids=["labels", "pairs"])
@pytest.mark.parametrize("model", [pyg.GCN, pyg.GraphSAGE, pyg.GIN, pyg.GAT, pyg.MLP])
def test_pygs_own_models_train_as_they_are(bench, model, graph):
    sizes = {"hidden_channels": 8, "num_layers": 2, "out_channels": CLASSES}
    job = bench.job(partial(model, in_channels=FEATURES, **sizes), graph)
    with warnings.catch_warnings():
        warnings.filterwarnings("error", ".*(never trained|decoder)")
        assert len(job.reference(job.run).history) == 3


def test_a_parameter_that_no_gradient_reaches_is_named(bench):
    parts = {"spare": partial(nn.Linear, 2, 2), "cut": partial(nn.Linear, 8, 8, bias=False)}
    make = around(lambda m, h, g: h + m.cut(h).detach(), **parts)
    with pytest.warns(match="never trained: `spare.weight`, `spare.bias`, `cut.weight`[.]"):
        bench.assert_trains_as_in_torch(make)


@pytest.mark.parametrize("name", ["y_train", "train_labels", "idx_train", "node_labels"])
def test_labels_have_other_usual_names(bench, name):
    bench.assert_refused(f"takes `{name}`", taking(f"x, edge_index, {name}=None"))


WOULD_WEIGH = {
    "GAE": around_a(partial(pyg.GCN, FEATURES, 8, 2, CLASSES)),
    "DataParallel": lambda: nn.DataParallel(pyg.GCNConv(FEATURES, CLASSES)),
    "args": taking("*args", "self.conv(*args)"),
    "kwargs": taking("x, edge_index, **more", "self.conv(x, edge_index, **more)"),
    "any name": taking("x, edge_index, w=None", "self.conv(x, edge_index, w)"),
}


@pytest.mark.parametrize("name", WOULD_WEIGH)
def test_weights_that_would_be_passed_on_are_not_dropped(bench, name):
    bench.assert_refused("dataset's `edge_weight`", WOULD_WEIGH[name], graphs.weighted())
    bench.run(WOULD_WEIGH[name])


def test_a_module_that_would_not_use_them_trains(bench):
    bench.run(around_a(partial(pyg.GraphSAGE, FEATURES, 8, 2, CLASSES)), graphs.weighted())
    moved = "self.conv(x if noise is None else x + noise, edge_index) * (2 if loud else 1)"
    bench.run(taking("x, edge_index, noise=None, loud=None", moved), graphs.weighted())


@pytest.mark.parametrize("wrap", [lambda it: it, around_a])
@pytest.mark.parametrize(
    ("name", "use"),
    [
        ("mask", "x * mask[:, None]"),
        ("known", "x - x[known].mean(0)"),
        ("target", f"x + nn.functional.one_hot(target, {FEATURES})"),
    ],
)
def test_an_argument_of_any_name_that_would_use_labels_is_refused(bench, name, use, wrap):
    body = f"self.conv(x if {name} is None else {use}, edge_index)"
    bench.assert_refused(f"takes `{name}`", wrap(taking(f"x, edge_index, {name}=None", body)))


def test_a_dataset_from_before_seals_may_have_had_kinds(bench):
    meta = (dataset := bench.dataset()).meta
    assert not Contents(dataset, meta).why_withheld("node_type", {"node_type"})
    (dataset.path / "names.json").unlink()
    assert Contents(dataset, meta).why_withheld("node_type", {"node_type"})
