"""Muon, against `torch.optim.Muon` with an AdamW beside it."""

import numpy as np
import pytest
import torch

import stratum
from oracle.checks import assert_same_training
from stratum import Muon

# As in test_habits.py, this keeps the rounding of a gradient near zero from becoming a whole step.
STEADY = {"eps": 1e-5}

OPTIMIZERS = {
    "defaults": Muon(lr=0.003, adamw=STEADY),
    "options": Muon(
        lr=0.01,
        weight_decay=0.3,
        momentum=0.8,
        nesterov=False,
        ns_coefficients=(2.0, -1.5, 0.5),
        ns_steps=7,
        adjust_lr_fn="match_rms_adamw",
        adamw={"lr": 0.002, "betas": (0.8, 0.9), "weight_decay": 0.05, **STEADY},
    ),
    "tall and wide": Muon(lr=0.003, adamw={"params": ["convs.1"], **STEADY}),
    "clipped": Muon(lr=0.003, eps=1.0, clip_grad_norm=0.01, adamw=STEADY),
}


@pytest.mark.parametrize("model", [stratum.SAGE(3, 21), stratum.GCNII(3, 70)], ids=lambda m: m.kind)
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_muon_is_torchs_without_its_rounding_to_bfloat16(twins, monkeypatch, name, model):
    monkeypatch.setattr(torch.Tensor, "bfloat16", torch.Tensor.clone)
    assert_same_training(*twins("messy", model, OPTIMIZERS[name]))


def test_muon_steps_nearly_as_torchs_own(twins):
    run, loop = twins("messy", stratum.SAGE(3, 21), OPTIMIZERS["defaults"], epochs=1)
    first = loop.weights()
    loop.train_epoch()
    for name, theirs in loop.weights().items():
        ours = run.weights()[name]
        assert np.linalg.norm(ours - theirs) < 0.15 * np.linalg.norm(theirs - first[name]), name


@pytest.mark.parametrize(
    ("kind", "optimizer", "epochs"), [("muon", Muon, 2), ("soap", stratum.SOAP, 12)]
)
def test_a_job_file_gets_pythons_defaults(imported, lab, kind, optimizer, epochs):
    dataset = imported("messy")[1]
    job = lab.job(dataset.path, optimizer={"kind": kind}, training={"epochs": epochs})
    model, training = stratum.GCNII(4, 24, dropout=0.3), stratum.Training(epochs=epochs)
    spelt_out = stratum.Job(dataset, lab.fresh("run"), model, optimizer(lr=0.01), training)
    expected = spelt_out.reference(spelt_out.run).history[-1].weights_sha256
    assert lab.reference(job).history()[-1][1] == expected


def test_muons_defaults_are_torchs():
    defaults = torch.optim.Muon([torch.zeros(1, 1)]).defaults
    assert {key: getattr(Muon(), key) for key in defaults} == defaults | {"weight_decay": None}
