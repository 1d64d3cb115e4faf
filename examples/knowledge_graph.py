"""Missing facts in a knowledge graph: DistMult on learned embeddings, as filtered MRR.

    python examples/knowledge_graph.py fb15k237.npz [--layers 0]

A graph layer adds the mean of CompGCN's messages (Vashishth et al., 2020): a neighbour's row times
its relation's. The training pairs are edges too, so a vertex with few neighbours could simply look
its answers up. The mean therefore counts some empty messages beside the real ones.
"""

import argparse

import torch
from torch import nn
from torch_geometric.nn import MessagePassing
from torch_geometric.utils import degree

import stratum

DROPOUT, EPOCHS, EMPTY_MESSAGES = 0.5, 75, 20


class CompGCNConv(MessagePassing):
    def __init__(self, relations: int, channels: int) -> None:
        super().__init__("sum")
        self.relations = nn.Embedding(relations, channels)

    def forward(self, x, edge_index, edge_type):
        scale = 1 / (degree(edge_index[1], len(x)) + EMPTY_MESSAGES)[:, None]
        return self.propagate(edge_index, x=x, edge_type=edge_type) * scale

    def message(self, x_j, edge_type):
        return x_j * self.relations(edge_type)


class Network(nn.Module):
    def __init__(self, entities: int, relations: int, layers: int, channels: int) -> None:
        super().__init__()
        self.entities, self.dropout = nn.Embedding(entities, channels), nn.Dropout(DROPOUT)
        nn.init.uniform_(self.entities.weight, -0.1, 0.1)
        self.convs = nn.ModuleList(CompGCNConv(relations, channels) for _ in range(layers))

    def forward(self, edge_index, edge_type):
        x = self.entities.weight
        for conv in self.convs:
            x = x + conv(self.dropout(x), edge_index, edge_type)
        return self.dropout(x)


def job(dataset: stratum.Dataset, run: str, layers: int, channels: int = 256) -> stratum.Job:
    torch.manual_seed(0)
    return stratum.Job(
        dataset,
        run,
        Network(dataset.num_nodes, dataset.meta["edge_types"], layers, channels),
        stratum.AdamW(lr=0.03, weight_decay=0.3, schedule=stratum.CosineAnnealingLR(EPOCHS)),
        stratum.Training(
            epochs=EPOCHS, batches_per_epoch=8, negatives=1024, eval_every=5, best_by="val_score"
        ),
        cluster={"nodes": 2, "machines": 2, "cores": 2},
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("source")
    parser.add_argument("--layers", type=int, default=1)
    arguments = parser.parse_args()
    dataset = stratum.Dataset.from_files(arguments.source, "data/knowledge")
    run = job(dataset, f"runs/knowledge-{arguments.layers}", arguments.layers).train()
    print(f"filtered test MRR {run.best.test_score:.3f} at epoch {run.best.epoch}")
