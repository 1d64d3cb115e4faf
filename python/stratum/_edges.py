"""The edges of a `Data`, or of one type in a `HeteroData`, however PyG holds them."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from stratum._command import warn
from stratum.errors import BadInputError

HOLDERS = ("edge_index", "adj_t", "adj")


def with_edge_index(
    store: Mapping[str, Any], where: str, counts: tuple[int, int] = (0, 0)
) -> dict[str, Any]:
    """The store's attributes, with `edge_index` in the place of an `adj_t` or an `adj`.

    The matrix's values become `edge_weight` unless all are 1, or `edge_attr` if they are rows.
    `counts` of sources and of targets, if they differ, show a matrix that is turned round.
    """
    found = dict(store.items())
    name = next((it for it in HOLDERS if it in found), None)
    if name not in ("adj_t", "adj"):
        for other in [name] if name else found.keys() - {"x", "y", "edge_attr"}:
            if _is_sparse(found[other]):
                raise BadInputError(
                    f"the {other} of {where} is a sparse matrix: call it `adj_t` if its rows are "
                    "the targets, or `adj` if they are the sources"
                )
        return found
    matrix = found.pop(name)
    shape = list(matrix.sizes() if hasattr(matrix, "coo") else np.shape(matrix))[:2]
    turned, right_name = (counts, "adj") if name == "adj_t" else (counts[::-1], "adj_t")
    if counts[0] != counts[1] and shape == list(turned):
        raise BadInputError(
            f"the {name} of {where} has shape {shape}, but there are {counts[0]} sources and "
            f"{counts[1]} targets: call it `{right_name}`, or transpose it"
        )
    if hasattr(matrix, "coo"):
        rows, columns, values = matrix.coo()
    else:
        rows, columns, values = _entries(matrix, f"the {name} of {where}")
    ends = (columns, rows) if name == "adj_t" else (rows, columns)
    found["edge_index"] = np.stack([it.cpu().numpy() for it in ends])
    are_rows = values is not None and values.shape[1:].numel() > 1
    if are_rows or (values is not None and (values != 1).any()):
        if (role := "edge_attr" if are_rows else "edge_weight") in found:
            warn(f"import ignores the {role} of {where}, and takes the values of its {name}")
        found[role] = values if are_rows else values.flatten()
    return found


def _is_sparse(array: Any) -> bool:
    is_torchs = "sparse" in str(getattr(array, "layout", ""))
    return is_torchs or hasattr(array, "coo") or hasattr(array, "tocoo")


def _entries(matrix: Any, what: str) -> tuple[Any, Any, Any]:
    """Rows, columns and values, in the order in which PyG lists the edges' other attributes."""
    import torch

    if hasattr(matrix, "tocoo"):
        listed = matrix.tocoo(copy=True)
        if matrix.format == "bsr":
            listed.eliminate_zeros()
        return torch.tensor(listed.row), torch.tensor(listed.col), torch.tensor(listed.data)
    matrix = torch.as_tensor(matrix)
    if matrix.layout == torch.sparse_csc:
        columns, rows, values = _entries(matrix.transpose(0, 1), what)
        return rows, columns, values
    entries = matrix.detach().to_sparse_coo()
    if entries.sparse_dim() != 2:
        raise BadInputError(f"{what} has shape {list(matrix.shape)}: give one matrix")
    # Coalescing would sort the entries away from their attributes, and merge repeats.
    (rows, columns), values = entries._indices(), entries._values()
    if matrix.layout in (torch.sparse_bsr, torch.sparse_bsc):
        # Zeros only fill the blocks.
        are_edges = values.reshape(len(values), values.shape[1:].numel()).any(1).bool()
        return rows[are_edges], columns[are_edges], values[are_edges]
    return rows, columns, values
