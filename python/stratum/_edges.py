"""The edges of a `Data`, or of one type in a `HeteroData`, however PyG holds them."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from stratum._command import warn
from stratum.errors import BadInputError


def with_edge_index(store: Mapping[str, Any], where: str) -> dict[str, Any]:
    """The store's attributes, with `edge_index` in the place of an `adj_t` or an `adj`.

    The matrix's values become `edge_weight` unless all are 1, or `edge_attr` if they are rows.
    """
    found = dict(store.items())
    if "edge_index" in found:
        if _is_sparse(found["edge_index"]):
            raise BadInputError(
                f"the edge_index of {where} is a sparse matrix: call it `adj_t` if its rows are "
                "the targets, or `adj` if they are the sources"
            )
        return found
    if (name := next((it for it in ("adj_t", "adj") if it in found), None)) is None:
        return found
    matrix = found.pop(name)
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
        listed = matrix.tocoo()
        return torch.tensor(listed.row), torch.tensor(listed.col), torch.tensor(listed.data)
    matrix = torch.as_tensor(matrix)
    if matrix.layout == torch.sparse_csc:
        columns, rows, values = _entries(matrix.transpose(0, 1), what)
        return rows, columns, values
    entries = matrix.to_sparse_coo().coalesce()
    if entries.sparse_dim() != 2:
        raise BadInputError(f"{what} has shape {list(matrix.shape)}: give one matrix")
    return entries.indices()[0], entries.indices()[1], entries.values()
