"""What the engine and its reference share is held to torch, and to plain computations."""

import copy
import json

import numpy as np
import pytest
import torch
from torch.nn import functional as F
from torch_geometric.nn import GCNConv, SAGEConv

import stratum
from harness import rewrite

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

COUNT = 120


@pytest.fixture
def x(lab, monkeypatch) -> torch.Tensor:
    """Some features. The test then works in the lab's folder."""
    monkeypatch.chdir(lab.folder)
    monkeypatch.setenv("STRATUM_BIN", str(lab.binary))
    torch.manual_seed(0)
    return torch.randn(COUNT, 8)


def job(dataset, module, epochs: int, *, run: str = "run", **more) -> stratum.Job:
    return stratum.Job(dataset, run, module, training=stratum.Training(epochs=epochs), **more)


def labelled(x: torch.Tensor) -> tuple[dict, stratum.Dataset]:
    graph = {"x": x, "y": x[:, :3].argmax(1), "edge_index": torch.randint(COUNT, (2, 600))}
    return graph, stratum.Dataset.from_arrays("data", train_mask=x[:, 7] > -9, **graph)


def assert_an_earlier_builds_run_is_refused(lab) -> None:
    path = lab.folder / "run/assignment.json"
    assignment = json.loads(path.read_text())
    del assignment["subject"]["arithmetic"]["revisions"]
    rewrite(path, json.dumps(assignment))
    refusal = lab.stratum("verify", "run", "--recompute", 1, code=2).stderr
    assert "computes this job otherwise" in refusal


class Scoring(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.conv, self.decoder = SAGEConv(8, 8), torch.nn.Linear(16, 1)

    def forward(self, x, edge_index, edge_label_index):
        z = self.conv(x, edge_index)
        head, tail = z[edge_label_index[0]], z[edge_label_index[1]]
        return self.decoder(torch.cat([head * tail, head], 1)).squeeze(1)


def all_scores(run: stratum.Run, x: torch.Tensor, edges: torch.Tensor) -> np.ndarray:
    pairs = torch.cartesian_prod(torch.arange(COUNT), torch.arange(COUNT)).T
    (module := Scoring()).load_state_dict({k: torch.tensor(v) for k, v in run.weights().items()})
    return module(x, edges, pairs).detach().numpy().reshape(COUNT, COUNT)


def test_an_own_decoder_leaves_out_known_pairs_in_either_order(x):
    ends = torch.triu_indices(COUNT, COUNT, 1)
    ends = ends[:, torch.randperm(ends.shape[1])[:5000]]
    train, test = ends[:, 300:], ends[:, :300]
    arrays = {"edge_index": train, "train_edge_index": train, "test_edge_index": test}
    dataset = stratum.Dataset.from_arrays("data", x=x, undirected=True, **arrays)
    run = job(dataset, Scoring(), 1).train(progress=False)
    scores = all_scores(run, x, torch.cat([train, train.flip(0)], 1))
    known = np.zeros((COUNT, COUNT), bool)
    known[ends[0], ends[1]] = known[ends[1], ends[0]] = True
    ranks = [
        1 + (rivals > scores[head, tail]).sum()
        for head, tail in test.T.tolist()
        for rivals in (scores[head, ~known[head]], scores[~known[tail], tail])
    ]
    assert run.history[-1].test_score == pytest.approx(np.mean(1 / np.array(ranks)), abs=1e-3)
    partners = run.partners(range(COUNT), top=3)
    assert len(partners) == 3 * COUNT
    assert not any(known[int(it.source), int(it.target)] for it in partners)


def test_a_tail_gets_its_best_heads_from_a_layer_that_is_called_decoder(x):
    edges, kinds = torch.randint(COUNT, (2, 600)), (torch.arange(COUNT) >= 80).long()
    pairs = torch.stack([torch.randint(80, (200,)), torch.randint(80, COUNT, (200,))])
    arrays = {"edge_index": edges, "node_type": kinds, "train_edge_index": pairs}
    dataset = stratum.Dataset.from_arrays("data", x=x, **arrays)
    run, tail = job(dataset, Scoring(), 1).train(progress=False), int(pairs[1, 0])
    scores = all_scores(run, x, edges)[:80, tail]
    np.testing.assert_allclose(run.score_pairs([(it, tail) for it in range(80)]), scores, atol=1e-5)
    scores[pairs[0, pairs[1] == tail].numpy()] = -np.inf
    assert [int(it.target) for it in run.partners([tail], top=3)] == list(np.argsort(-scores)[:3])


def test_a_loss_of_pairs_steps_alike_however_many_terms_it_has(lab, x):
    def of_one(scores, labels):
        return F.binary_cross_entropy_with_logits(scores, labels)

    def of_two(scores, labels):
        logits = torch.stack([-scores / 2, scores / 2], 1)
        return F.cross_entropy(logits, torch.stack([1 - labels, labels], 1))

    edges, pairs = torch.randint(COUNT, (2, 2, 400))
    dataset = stratum.Dataset.from_arrays("data", x=x, edge_index=edges, train_edge_index=pairs)
    module, sgd = SAGEConv(8, 8), stratum.SGD(lr=0.1)
    one, two = (
        job(dataset, module, 1, run=run, optimizer=sgd, loss=loss).train(progress=False).weights()
        for run, loss in [("plain", of_one), ("run", of_two)]
    )
    np.testing.assert_allclose(two["lin_r.weight"], one["lin_r.weight"], atol=1e-6)
    assert_an_earlier_builds_run_is_refused(lab)


class Unchanged(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.head = torch.nn.Linear(8, 8, bias=False)
        torch.nn.init.eye_(self.head.weight)

    def forward(self, x, edge_index):
        return self.head(x)


def test_macro_f1_skips_a_label_that_a_split_never_knows(x):
    y, part = (x > 0).float(), torch.arange(COUNT) % 3
    y[part == 2, 3] = torch.nan
    masks = {f"{it}_mask": part == n for n, it in enumerate(("train", "val", "test"))}
    edges = torch.randint(COUNT, (2, 300))
    dataset = stratum.Dataset.from_arrays("data", x=x.sign(), y=y, edge_index=edges, **masks)
    training = stratum.Training(epochs=1, metric="macro_f1")
    run = stratum.Job(dataset, "run", Unchanged(), training=training).train(progress=False)
    assert run.history[-1].test_score == 1


@pytest.mark.parametrize(
    ("kind", "options"), [(torch.optim.SGD, {"dampening": 0.2}), (torch.optim.RMSprop, {})]
)
def test_a_momentum_of_zero_keeps_the_velocity(lab, x, kind, options):
    def scheduled(module):
        optimizer = kind(module.parameters(), lr=0.001, momentum=0.9, **options)
        cyclic = torch.optim.lr_scheduler.CyclicLR(optimizer, 0.001, 0.01, 5, base_momentum=0)
        return {"optimizer": optimizer, "scheduler": cyclic}

    (graph, dataset), module = labelled(x), SAGEConv(8, 3)
    optimizer, scheduler = scheduled(twin := copy.deepcopy(module)).values()
    for _ in range(12):
        optimizer.zero_grad()
        F.cross_entropy(twin(x, graph["edge_index"]), graph["y"]).backward()
        optimizer.step()
        scheduler.step()
    weights = job(dataset, module, 12, **scheduled(module)).train(progress=False).weights()
    np.testing.assert_allclose(weights["lin_r.weight"], twin.lin_r.weight.detach(), atol=2e-5)
    assert_an_earlier_builds_run_is_refused(lab)


class Normalized(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder, self.conv = torch.nn.Linear(8, 256), GCNConv(256, 4)
        self.norm = torch.nn.BatchNorm1d(256)

    def forward(self, x, edge_index):
        return self.conv(self.norm(self.encoder(x)).relu(), edge_index)


def test_the_first_epoch_with_batch_norm_keeps_to_the_plans_bytes(lab, x):
    x, edges = torch.randn(2000, 8), torch.randint(2000, (2, 8000))
    graph = {"x": x, "y": x[:, :4].argmax(1), "train_mask": x[:, 7] > 0, "edge_index": edges}
    dataset, training = (
        stratum.Dataset.from_arrays("data", **graph),
        stratum.Training(epochs=1, eval_every=0),
    )
    places = {"cluster": {"nodes": 4}, "pin": {"partitions": 4, "stages": 1}}
    run = stratum.Job(dataset, "run", Normalized(), training=training, **places).train(
        progress=False
    )
    plan = json.loads((lab.folder / "run/plan.json").read_text())
    assert run.history[0].bytes_between_nodes <= plan["bytes_between_nodes"]
