"""A computed table that a type indexes, as the same computation on the row that the type chooses.

The engine looks types up only in parameters. `lin(relations)[edge_type]` is
`lin(relations[edge_type])`, if every row of the table is the same function of its rows of those.
"""

import numpy as np

from stratum.tracing.operations import Columns, Operations, Value

_BY_ENTRY = ("combine", "map", "detach", "less", "equal", "power", "multiply")


def looked_up(ops: Operations, table: Columns, kind: str) -> Columns | None:
    """One row of `table`, made from operations of that `kind`. None if its rows are not alike."""
    rows = (_Row(ops, kind, len(table), at).of(it.ravel()) for at, it in enumerate(table))
    row, *others = {ops.side_by_side(it) for it in rows}
    return None if others else row.columns.reshape(1, *table.shape[1:])


class _Row:
    """Computes one row again, with a look-up in the place of that row of each parameter."""

    def __init__(self, ops: Operations, kind: str, rows: int, number: int) -> None:
        self.ops, self.kind, self.rows, self.number = ops, kind, rows, number

    def of(self, flat: Columns) -> Columns:
        made = flat.copy()
        for value in self.ops.owners(flat):
            is_its = np.isin(flat, value.columns)
            made[is_its] = self._entries(value, flat[is_its] - value.first_column)
        return made

    def _entries(self, value: Value, at: Columns) -> Columns:
        ops, kind, argument, inputs = self.ops, value.kind, value.argument, value.inputs
        if kind == "parameter" and ops.shapes[argument][:1] == (self.rows,):
            width = value.width // self.rows
            if (at // width == self.number).all():
                return ops.record(self.kind, argument, [], width).columns[at % width]
        if kind in ("slice", "concat"):
            return self.of(np.concatenate([it.columns for it in inputs])[at + (argument or 0)])
        if kind not in (*_BY_ENTRY, "spread", "gate", "bias", "gain"):
            whole = [ops.side_by_side(self.of(it.columns)) for it in inputs]
            return (ops.record(kind, argument, whole, value.width) if whole else value).columns[at]
        inputs = inputs[:1] if kind == "gate" else inputs
        x, *others = (self.of(it.columns[at // (value.width // it.width)]) for it in inputs)
        if kind in ("bias", "gain"):
            row = self.of(ops.parameter(argument).ravel()[at])
            return ops.add(x, row) if kind == "bias" else ops.multiply(x, row)
        if kind in _BY_ENTRY:
            return ops.each(lambda *it: ops.record(kind, argument, it), x, *others)
        return ops.leaky_relu(x, argument) if kind == "gate" else x
