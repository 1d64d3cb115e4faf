"""ROC-AUC and average precision are scikit-learn's, on any scores and any plan."""

import numpy as np
import pytest
import scipy.special
import torch
from sklearn import metrics

import stratum
from harness import RATES

VERTICES, COLUMNS = 6000, 3
MEASURES = {
    "roc_auc": metrics.roc_auc_score,
    "average_precision": metrics.average_precision_score,
}

# Each makes logits of scores that are about normal.
SPREADS = {
    "plain": lambda z: z,
    "tiny": lambda z: 1e-7 * z,
    "barely apart": lambda z: [0.3, -4, 2] + 1e-4 * z,
    "huge offsets": lambda z: [1e6, -3e4, 1e6] + z,
    "certain": lambda z: 300 * z,
    "ties": np.round,
    "mostly one tie": lambda z: np.where(z > 2, z, 0.0),
    "all equal": np.zeros_like,
    "heavy tails": lambda z: np.sign(z) * np.exp(3 * z * z - 20).clip(max=1e30),
    "sorted by tile": lambda z: z + np.arange(len(z))[:, None] // 500 * 10,
}

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


class Unchanged(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.one = torch.nn.Parameter(torch.ones(COLUMNS))

    def forward(self, x, edge_index):
        return x * self.one


def against_the_rest(logits, column):
    """The log-odds of a class's softmax, which float64 can tell apart where the softmax is 1."""
    others = np.delete(logits, column, 1)
    return -scipy.special.logsumexp(others - logits[:, [column]], 1)


def job_for(tmp_path, spread, task, **options):
    """A job whose logits are its features, and what scikit-learn makes of them."""
    random = np.random.default_rng(0)
    z = random.normal(size=(VERTICES, COLUMNS))
    noisy = z + random.normal(size=z.shape)
    if task == "classes":
        y = noisy.argmax(1)
        truth = np.eye(COLUMNS)[y]
    else:
        y = truth = np.where(random.random(z.shape) < 0.1, np.nan, noisy > [0, 1.5, 3])
    logits, draws = SPREADS[spread](z).astype(np.float32), random.random(VERTICES)
    # Some vertices are in both.
    masks = {"val": (draws > 0.1) & (draws < 0.6), "test": draws > 0.5}
    dataset = stratum.Dataset.from_arrays(
        tmp_path / "data",
        x=logits,
        y=y,
        edge_index=random.integers(VERTICES, size=(2, VERTICES)),
        train_mask=draws <= 0.1,
        val_mask=masks["val"],
        test_mask=masks["test"],
        keep_order=True,
    )
    scores = logits.astype(float).T
    if task == "classes":
        scores = [against_the_rest(scores.T, column) for column in range(COLUMNS)]

    def measured(measure, mask):
        rows = [mask & ~np.isnan(labels) for labels in truth.T]
        each = zip(truth.T, scores, rows, strict=True)
        return np.mean([measure(labels[at], found[at]) for labels, found, at in each])

    expected = [
        {name: measured(it, mask) for name, it in MEASURES.items()} for mask in masks.values()
    ]
    training = stratum.Training(epochs=2, eval_every=1, metric="roc_auc", metrics=list(MEASURES))
    run = tmp_path / "run"
    return stratum.Job(dataset, run, Unchanged(), stratum.SGD(lr=0), training, **options), expected


@pytest.mark.parametrize("task", ["classes", "multi-label"])
@pytest.mark.parametrize("spread", SPREADS)
def test_areas_are_scikit_learns(tmp_path, spread, task):
    job, expected = job_for(tmp_path, spread, task)
    last = job.reference(job.run).history[-1]
    # A softmax is rounded, here and there in other ways. A label's logit is taken as it is.
    tolerance = 1e-5 if task == "classes" else 1e-12
    assert [last.val_scores, last.test_scores] == [
        pytest.approx(it, abs=tolerance) for it in expected
    ]
    assert last.val_score == last.val_scores["roc_auc"]


@pytest.mark.parametrize(
    ("spread", "task", "partitions"),
    [
        ("barely apart", "classes", 3),
        ("mostly one tie", "multi-label", 5),
        ("all equal", "multi-label", 2),
        ("sorted by tile", "multi-label", 4),
    ],
)
def test_a_cluster_finds_the_same_within_its_plan(tmp_path, spread, task, partitions):
    cluster = {"nodes": partitions, "machines": 2} | RATES
    pin = {"partitions": partitions, "stages": 1}
    job, _ = job_for(tmp_path, spread, task, cluster=cluster, pin=pin)
    plan, alone = job.plan(), job.reference(tmp_path / "alone").history[-1]
    for epoch in job.train(progress=False).history:
        assert (epoch.val_scores, epoch.test_scores) == (alone.val_scores, alone.test_scores)
        assert epoch.peak_node_bytes <= plan.peak_node_bytes
        assert epoch.bytes_between_nodes <= plan.bytes_between_nodes


def test_a_metric_that_does_not_suit_is_refused_by_name(twins):
    with pytest.raises(stratum.BadInputError, match="`mrr` does not suit"):
        twins("messy", stratum.GCN(1, 8), stratum.SGD(), metrics=["f1", "mrr"])
