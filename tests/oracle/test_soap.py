"""SOAP, against a plain version in float64."""

from dataclasses import replace

import pytest

import graphs
import stratum
from harness import grid
from oracle.checks import assert_same_training, layer_errors
from stratum import SOAP

# In its eigenvectors most of a gradient is near zero. This keeps its rounding from becoming a step.
EPS = 1e-4

OPTIMIZERS = {
    "defaults": SOAP(lr=0.003, eps=EPS),
    "options": SOAP(
        lr=0.003,
        eps=EPS,
        weight_decay=0.3,
        betas=(0.8, 0.9),
        shampoo_beta=0.7,
        precondition_frequency=3,
        clip_grad_norm=0.05,
        warmup_epochs=3,
    ),
}
WIDE = pytest.mark.parametrize(
    "model", [stratum.SAGE(3, 21), stratum.GCNII(3, 70)], ids=lambda m: m.kind
)


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_soap_is_the_plain_one_where_gradients_have_full_rank(twins, name):
    square = replace(OPTIMIZERS[name], max_precond_dim=4)
    assert_same_training(*twins("messy", stratum.GCNII(2, 4), square, epochs=15))


@WIDE
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_so_it_is_with_only_the_short_sides_of_wide_matrices(twins, name, model):
    one_sided = replace(OPTIMIZERS[name], max_precond_dim=20)
    assert_same_training(*twins("messy", model, one_sided, epochs=15))


@WIDE
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_and_nearly_so_with_both(twins, name, model):
    """Close eigenvalues magnify rounding. The plain version in float32 is up to 1.7% off too."""
    run, loop = twins("messy", model, OPTIMIZERS[name], epochs=15)
    first = loop.weights()
    for epoch in run.history:
        assert epoch.loss == pytest.approx(loop.train_epoch(), rel=1e-4)
    ours, exact = (
        {key: it[key] - first[key] for key in first} for it in (run.weights(), loop.weights())
    )
    assert max(layer_errors(ours, exact).values()) < 0.02


def test_tables_pairs_and_int8_go_on_from_a_run_with_the_same_bits(lab):
    tables = {"model": {"embeddings": "learned"}, "optimizer": {"kind": "soap"}, **grid(2, 2)}
    training = {"epochs": 2, "precision": "int8"}
    first = lab.job(lab.dataset(graphs.linked(0, 1)), training=training, **tables)
    run = lab.train(first)
    second = lab.job(first.tables["dataset"], training=training | {"epochs": 4}, **tables)
    second.update(optimizer={"max_precond_dim": 8})
    assert "max_precond_dim" in lab.stratum("train", second, "--from", run, code=2).stderr
    lab.stratum("train", second.update(optimizer={"max_precond_dim": 1024}), "--from", run)
    assert second.run.history()[-1] == lab.reference(second).history()[-1]
