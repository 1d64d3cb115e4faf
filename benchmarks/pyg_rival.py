"""Times full-batch epochs in PyTorch Geometric: one process, every core, no cap, nothing saved.

    .venv/bin/python benchmarks/pyg_rival.py GRAPH [--kind sage] [--layers 8] [--width 256]

PyG gets every advantage known to us: huge pages, a CSR adjacency that is normalised once, and its
transpose built once too. GRAPH is a folder of .npy files or an .npz. The last line is JSON.
"""

import os

os.environ.setdefault("THP_MEM_ALLOC_ENABLE", "1")

import argparse
import json
import statistics
import time
import warnings
from pathlib import Path

import numpy as np
import torch
from torch.nn import functional
from torch_geometric.nn import GCN2Conv, SAGEConv
from torch_geometric.nn.conv.gcn_conv import gcn_norm


class Propagate(torch.autograd.Function):
    @staticmethod
    def forward(context, x, matrix, transpose):
        context.transpose = transpose
        return matrix @ x

    @staticmethod
    def backward(context, gradient):
        return context.transpose @ gradient.contiguous(), None, None


def adjacencies(kind: str, edges: torch.Tensor, vertices: int) -> list[torch.Tensor]:
    if kind == "gcnii":
        edges, weights = gcn_norm(edges, num_nodes=vertices)
    else:
        weights = 1 / torch.bincount(edges[1], minlength=vertices)[edges[1]]
    return [
        torch.sparse_coo_tensor(ends, weights, (vertices, vertices)).coalesce().to_sparse_csr()
        for ends in (edges.flip(0), edges)
    ]


def use_adjacencies(convs, matrices: list[torch.Tensor]) -> None:
    """Has PyG's layers aggregate with these, whatever `edge_index` they are given."""
    for conv in convs:
        conv.normalize = False
        conv.propagate = lambda _, x, **__: Propagate.apply(
            x[0] if isinstance(x, tuple) else x, *matrices
        )


def read_graph(graph: Path, names: tuple[str, ...]) -> list[torch.Tensor]:
    arrays = {n: np.load(graph / f"{n}.npy") for n in names} if graph.is_dir() else np.load(graph)
    return [torch.from_numpy(arrays[name]) for name in names]


def main(graph: Path, kind: str, layers: int, width: int, dropout: float, epochs: int) -> None:
    edges, x, y, mask = read_graph(graph, ("edge_index", "x", "y", "train_mask"))
    matrices, y = adjacencies(kind, edges.long(), len(x)), y.long()

    encoder, head = torch.nn.Linear(x.shape[1], width), torch.nn.Linear(width, int(y.max()) + 1)
    convs = [
        GCN2Conv(width, 0.1, 0.5, depth + 1) if kind == "gcnii" else SAGEConv(width, width)
        for depth in range(layers)
    ]
    use_adjacencies(convs, matrices)
    optimizer = torch.optim.Adam(torch.nn.ModuleList([encoder, *convs, head]).parameters(), 0.01)

    def drop(rows):
        return functional.dropout(rows, dropout) if dropout else rows

    seconds = []
    for _ in range(epochs + 1):
        began = time.perf_counter()
        h = h0 = encoder(drop(x)).relu()
        for conv in convs:
            h = (conv(drop(h), h0, None) if kind == "gcnii" else conv(drop(h), None)).relu()
        optimizer.zero_grad()
        functional.cross_entropy(head(drop(h[mask])), y[mask]).backward()
        optimizer.step()
        seconds.append(time.perf_counter() - began)
    print(json.dumps({"epoch_seconds": statistics.median(seconds[1:])}))


if __name__ == "__main__":
    warnings.filterwarnings("ignore")
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("--kind", choices=["gcnii", "sage"], default="gcnii")
    parser.add_argument("--layers", type=int, default=8)
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--dropout", type=float, default=0.0)
    parser.add_argument("--epochs", type=int, default=3)
    main(**vars(parser.parse_args()))
