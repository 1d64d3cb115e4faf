"""A small graph as tables, and ways to save them."""

import pyarrow as pa
import pyarrow.parquet

COUNT = 30
ROWS = range(COUNT)


def cycled(*values):
    return [values[at % len(values)] for at in ROWS]


VERTICES = {
    "id": list(ROWS),
    "label": cycled("nucleus", "membrane", "Golgi é"),
    "split": cycled("train", "train", "val", "test"),
    "mass": [at / 8 for at in ROWS],
}
EDGES = {"source": list(ROWS), "target": [(at + 1) % COUNT for at in ROWS]}


def text_of(columns, separator=","):
    rows = [list(columns), *zip(*columns.values(), strict=True)]
    return "".join(separator.join(map(str, row)) + "\n" for row in rows)


def headless(columns, separator=","):
    return text_of(columns, separator).partition("\n")[2]


def saved(lab, table, suffix=".csv"):
    """Writes columns, an Arrow table or finished text."""
    path = lab.fresh("table", suffix)
    if suffix.lower() == ".parquet":
        pyarrow.parquet.write_table(pa.table(table), path)
    elif isinstance(table, str):
        path.write_bytes(table.encode())
    else:
        path.write_text(text_of(table, "\t" if suffix.lower() == ".tsv" else ","), "utf-8")
    return path


def tables(lab, vertices=VERTICES, edges=EDGES, suffix=".csv"):
    return [saved(lab, vertices, suffix), "--edges", saved(lab, edges, suffix)]


def import_with_ids(lab, prefix: str) -> None:
    """Makes `data`, whose arrays are the same whatever the `prefix` of its ids."""
    splits = ["train", "val", "test"]
    rows = [f"{prefix}{it},{it % 2},{splits[it % 3]},{it / 7}" for it in range(60)]
    edges = [f"{prefix}{it},{prefix}{it * 7 % 60}" for it in range(60)]
    (lab.folder / "nodes.csv").write_text("\n".join(["id,label,split,mass", *rows]))
    (lab.folder / "edges.csv").write_text("\n".join(["source,target", *edges]))
    lab.stratum("import", "nodes.csv", "data", "--edges", "edges.csv")
