"""What a list of partners costs for each question and candidate, and how machines share that.

    python benchmarks/partners.py FOLDER [--vertices 170000] [--questions 20000] [--machines 1 2 4]

A GCN of width 256 trains one epoch on a random graph, on emulated machines of one core each.
The time of a search with one question, which is nearly all the making of the embeddings, is taken
off. A sample of the lists is compared with a plain search in float64.
"""

import argparse
import resource
import time
from pathlib import Path

import numpy as np

import stratum
from stratum._command import execute
from stratum.links import read_links

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--vertices", type=int, default=170_000)
parser.add_argument("--questions", type=int, default=20_000)
parser.add_argument("--machines", type=int, nargs="+", default=[1, 2, 4])
parser.add_argument("--width", type=int, default=256)
parser.add_argument("--top", type=int, default=10)
parser.add_argument("--seed", type=int, default=0)
arguments = parser.parse_args()
folder, count, top = arguments.folder, arguments.vertices, arguments.top


def timed(run: stratum.Run, asked: np.ndarray) -> np.ndarray:
    """The seconds that the command takes, and the processor's seconds of all that it starts."""

    def clocks() -> np.ndarray:
        used = resource.getrusage(resource.RUSAGE_CHILDREN)
        return np.array([time.monotonic(), used.ru_utime + used.ru_stime])

    np.savetxt(file := folder / "asked.tsv", asked, "%d")
    began = clocks()
    execute("predict", run.path, folder / "partners.tsv", "--partners", file, f"--top={top}")
    return clocks() - began


draw = np.random.default_rng(arguments.seed)
# A few vertices have far more edges than the others.
ends = (count * draw.random((2, 10 * count)) ** 2).astype(np.int64)
x = draw.normal(size=(count, 32)).astype(np.float32)
arrays = {"x": x, "edge_index": ends, "train_edge_index": ends[:, :count]}
dataset = stratum.Dataset.from_arrays(folder / "data", **arrays, undirected=True)
asked, first = draw.permutation(count)[: arguments.questions], None
for machines in arguments.machines:
    run = stratum.Job(
        dataset,
        folder / f"run-{machines}",
        stratum.GCN(num_layers=1, hidden_channels=arguments.width),
        training=stratum.Training(epochs=1, eval_every=0),
        cluster={"nodes": machines, "machines": machines, "cores": 1, "copies": 1},
        pin={"partitions": machines, "stages": 1},
    ).train(progress=False)
    one = timed(run, asked[:1])
    seconds, processor = timed(run, asked) - one
    links = read_links(folder / "partners.tsv")
    assert links == (first := first or links)
    each = 1e9 / (len(asked) * count)
    print(
        f"{machines} machines: {one[0]:.1f} s for one question, and {seconds:.2f} s more for all; "
        f"{seconds * machines * each:.2f} ns of a machine and {processor * each:.2f} of a core each"
    )

z = run.predict().values.astype(np.float64)
for at in range(0, len(asked), len(asked) // 20 + 1):
    scores = z @ z[vertex := asked[at]]
    scores[ends[:, (ends == vertex).any(0)]] = scores[vertex] = -np.inf
    found = [int(it.target) for it in links[at * top :][:top]]
    np.testing.assert_allclose(scores[found], np.sort(scores)[::-1][:top], rtol=1e-5)
