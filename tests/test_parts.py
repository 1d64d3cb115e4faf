"""`predict` and `export` in parts, which each machine writes under the user's ids."""

import json
import os
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file

import stratum
from harness import Job, Lab, grid
from sites import MANUAL
from test_supply import bucket as bucket

IDS = [f"protein é{number * 7 % 900}" for number in range(900)]


def named_job(lab: Lab, **tables) -> Job:
    rng, folder = np.random.default_rng(0), lab.folder
    vertices = [f"{it},{rng.normal()},{rng.choice(['a', 'b'])},train" for it in IDS]
    edges = [",".join(rng.choice(IDS, 2)) for _ in range(3000)]
    (folder / "vertices.csv").write_text("\n".join(["id,x,label,split", *vertices]))
    (folder / "edges.csv").write_text("\n".join(["source,target", *edges]))
    lab.stratum("import", "vertices.csv", folder / "dataset", "--edges", "edges.csv")
    model, training = {"embeddings": "learned"}, {"epochs": 2, "eval_every": 0}
    return lab.job(folder / "dataset", model=model, training=training, **tables)


def joined(folder, table: str = "predictions") -> np.ndarray:
    """The rows of all parts, put in the source's order by their ids."""
    parts = list(stratum.Parts(folder).read(table))
    rows = [pair for ids, values in parts for pair in zip(ids, values, strict=True)]
    assert (len(parts), len(rows)) == (3, len(IDS))
    return np.stack(list(map(dict(rows).get, IDS)))


def assert_is_the_export(folder, weights: dict[str, np.ndarray]) -> None:
    found = load_file(folder / "weights.safetensors")
    np.testing.assert_equal(
        {"embedding.weight": joined(folder, "embedding.weight")} | found, weights
    )
    assert "embedding.weight" not in found


def test_parts_have_the_rows_of_the_whole_even_beside_a_bad_copy(lab):
    job = named_job(lab, **grid(3, 2, machines=3))
    weights, run = (
        lab.export(lab.train(job)),
        stratum.Run(job.run.folder, job.tables["dataset"], None),
    )
    parts = run.predict_parts(lab.fresh("parts"), embeddings=True, epoch=1)
    np.testing.assert_equal(joined(parts.location), run.predict(embeddings=True, epoch=1).values)
    assert json.loads((parts.location / "parts.json").read_text())["epoch"] == 1
    with pytest.raises(stratum.BadInputError, match="is not empty"):
        run.export_parts(parts.location)

    def spoil(machine: str) -> None:
        for shard in job.run.folder.glob(f"machines/{machine}/epochs/000002/*.safetensors"):
            for row in load_file(shard).get("rows.weights.0.embedding.weight", [])[:1]:
                shard.write_bytes(shard.read_bytes().replace(row.tobytes(), (-row).tobytes()))

    spoil("m1")
    assert_is_the_export(run.export_parts(lab.fresh("parts")).location, weights)
    others = [job.run.folder / f"machines/{name}/epochs" for name in ("m0", "m2")]
    good = {epochs: shutil.copytree(epochs, lab.fresh("good")) for epochs in others}
    spoil("m[02]")
    assert "stratum verify" in lab.stratum("export", job.run, "--parts", "again", code=1).stderr
    assert not (lab.folder / "again/parts.json").exists()
    for epochs, copy in good.items():
        shutil.copytree(copy, epochs, dirs_exist_ok=True)
    assert_is_the_export(run.export_parts(lab.folder / "again").location, weights)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_machines_write_to_a_bucket_and_one_that_has_another_folder_is_helped(lab, bucket):
    job = named_job(lab, **grid(3, 1, machines=3, **MANUAL))
    train, shared = lab.start("train", job), lab.fresh("shared")
    shared.mkdir()
    join = [
        "agent",
        "--join",
        train.join_address(),
        "--credentials",
        job.run.folder / "credentials",
    ]
    hiding = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs own {shared} && exec "$@"', "sh"]
    for name, prefix in [("a", []), ("b", []), ("c", hiding)]:
        lab.spawn(*prefix, lab.binary, *join, "--name", name, "--dir", lab.folder / name)
    train.finish()
    shutil.rmtree(job.run.folder / "kept")

    weights = lab.export(job.run)
    assert "through this host" not in lab.stratum("export", job.run, "--parts=s3://graphs/w").stderr
    assert_is_the_export(bucket / "w", weights)
    assert (
        "through this host" not in lab.stratum("predict", job.run, "--parts=s3://graphs/p").stderr
    )
    helped = lab.stratum("predict", job.run, "--parts", shared).stderr
    assert "the part of c goes through this host" in helped
    lab.stratum("predict", job.run, "whole.npy")
    for folder in (bucket / "p", shared):
        np.testing.assert_equal(joined(folder), np.load(lab.folder / "whole.npy"))
