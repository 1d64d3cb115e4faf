"""Datasets: a graph imported once, from any of the forms that researchers keep them in."""

import contextlib
import copy
import functools
import hashlib
import json
import os
import sys
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Protocol, Self, TypedDict, Unpack, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stratum import _hetero, _ogb_links, _ogb_splits, _subgraphs
from stratum._command import PathLike, execute, flags, warn
from stratum._edges import with_edge_index
from stratum._hetero import array_of, check_unmasked
from stratum._paths import local, located
from stratum._progress import follow_import
from stratum._staging import staging_folder
from stratum.errors import BadInputError, StratumError

if TYPE_CHECKING:
    from torch_geometric.data import Data

_OF_SPLITS = ("mask", "edge_index", "edge_type", "edge_label")
_ARRAYS = (
    *("edge_index", "x", "num_nodes", "y", "edge_weight", "edge_type", "edge_attr", "node_type"),
    *(f"{split}_{it}" for it in _OF_SPLITS for split in _hetero.SPLITS),
)
_NAMES = ("ids", "classes", "edge_types", "node_types", "pair_types")
_PIECE_ENTRIES = 1 << 24

Task = Literal["classes", "multi-label", "regression"]
Role = Literal["vertices", "edges", "pairs"]


class Frame(Protocol):
    """A data frame of pandas, polars, DuckDB or Arrow."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Table = PathLike | Frame
Tables = Table | Mapping[str, Table] | Mapping[tuple[str, str, str], Table]


class ImportOptions(TypedDict, total=False):
    """What every `from_` method also takes."""

    normalize_features: bool
    """Divides each row of `x` by the sum of its absolute values, as is usual for Cora."""
    task: Task
    """What `y` means. By default its type and values decide, and import says what it decided."""
    undirected: bool
    """Adds the reverse of every edge but loops, or only those that lack if most edges have theirs.

    Left out, an OGB folder gets the reverses that OGB's loader adds. `False` keeps it as listed.
    """
    disjoint_train_ratio: float
    """Learns only this share of the training pairs, and keeps their edges out of the messages."""
    like: PathLike
    """An older dataset, whose numbers of ids, classes, kinds and types this one keeps.

    `train(from_run=...)` can then go on from a run on that dataset. With the same vertices and
    edges their order is kept too, which saves the clustering.
    """
    fold: tuple[int, int]
    """Draws the split as fold K of N, from 1. The N test sets are disjoint and cover all."""
    split_seed: int
    """Another seed draws other folds, or another `draw_split`."""
    keep_order: bool
    """Keeps the source's order of vertices instead of finding communities."""
    threads: int
    """The most threads to use."""
    memory: str
    """The most memory to use, such as `"2GB"`. A source that needs more is refused.

    One that may just fit is tried, with a warning, and is stopped once it nears the cap.
    """
    replace: bool
    """Replaces even a dataset that another version made, and that this one cannot make again."""


class Dataset:
    """An imported graph. `Dataset(path)` opens one, and the `from_` methods make one.

    It goes on describing the graph that it opened, even if another is imported to the same path.
    """

    def __init__(self, path: PathLike) -> None:
        self.path = local(path, "path").absolute()
        real = Path(os.path.realpath(path))
        if not real.exists() and real.with_name(f".{real.name}.importing").exists():
            # The command puts back a dataset that a killed import had set aside.
            with contextlib.suppress(BadInputError):
                execute("describe", self.path)
        try:
            self.meta: dict[str, Any] = json.loads((self.path / "meta.json").read_text())
        except (OSError, ValueError) as error:
            message = f"{path} is no dataset ({error}): make one with a `Dataset.from_` method"
            raise BadInputError(message) from None
        # Mapped, since a mapping outlives its file's name and costs nothing until it is read.
        files = {kind: self.path / f"{kind}.txt" for kind in _NAMES}
        found = {kind: it for kind, it in files.items() if it.exists() and it.stat().st_size}
        self._name_files = {kind: np.memmap(it, mode="r") for kind, it in found.items()}
        self._name_list: dict[str, Any] = {}
        # Those of the files of names that a run began with, in its predictions.
        self._run_digests: dict[str, str] | None = None
        with contextlib.suppress(OSError, ValueError):
            self._name_list = json.loads((self.path / "names.json").read_text())
        self._run_classes: list[str] | None = None

    @classmethod
    def _import(
        cls, sources: Sequence[PathLike], path: PathLike, options: Mapping[str, object]
    ) -> Self:
        """Runs the import, and shows what it decided."""
        options = {**options, "directed": options.get("undirected") is False}
        if isinstance(fold := options.get("fold"), list | tuple):
            options["fold"] = "/".join(map(str, fold))
        if isinstance(like := options.get("like"), str | os.PathLike):
            options["like"] = located(like)
        decided = follow_import(*sources, local(path, "path"), *flags(options))
        print(decided, end="", file=sys.stderr)
        return cls(path)

    @classmethod
    def from_files(cls, source: PathLike, path: PathLike, **options: Unpack[ImportOptions]) -> Self:
        """Imports a folder of `.npy` files or one `.npz`, streaming it."""
        return cls._import([source], path, options)

    @classmethod
    def from_arrays(
        cls,
        path: PathLike,
        *,
        edge_index: ArrayLike,
        x: ArrayLike | None = None,
        num_nodes: int | None = None,
        y: ArrayLike | None = None,
        train_mask: ArrayLike | None = None,
        val_mask: ArrayLike | None = None,
        test_mask: ArrayLike | None = None,
        edge_weight: ArrayLike | None = None,
        edge_type: ArrayLike | None = None,
        edge_attr: ArrayLike | None = None,
        node_type: ArrayLike | None = None,
        train_edge_index: ArrayLike | None = None,
        val_edge_index: ArrayLike | None = None,
        test_edge_index: ArrayLike | None = None,
        train_edge_type: ArrayLike | None = None,
        val_edge_type: ArrayLike | None = None,
        test_edge_type: ArrayLike | None = None,
        train_edge_label: ArrayLike | None = None,
        val_edge_label: ArrayLike | None = None,
        test_edge_label: ArrayLike | None = None,
        **options: Unpack[ImportOptions],
    ) -> Self:
        """Imports arrays that have PyG's names and shapes.

        They may be memory-mapped, torch's tensors of any type, or sparse in torch or scipy. A graph
        has `x` or `num_nodes`. Without `y` and masks, or pairs, it can only be predicted on.
        A pair whose `train_edge_label` or the like is 0 is a measured negative, and is left out.
        """
        arrays = {name: value for name, value in locals().items() if name in _ARRAYS}
        return cls._import_arrays(path, arrays, {}, options)

    @classmethod
    def _import_arrays(
        cls,
        path: PathLike,
        arrays: Mapping[str, Any],
        names: Mapping[str, Any],
        options: ImportOptions,
    ) -> Self:
        with staging_folder(local(path, "path")) as source:
            for name, array in arrays.items():
                if array is not None:
                    _save(Path(source, f"{name}.npy"), array)
            # Import takes them from here, so that they appear together with the dataset.
            (folder := Path(source, ".names")).mkdir()
            for kind, given in names.items():
                if kind == "columns":
                    (folder / "columns.json").write_text(json.dumps(given))
                else:
                    (folder / f"{kind}.txt").write_text("".join(f"{it}\n" for it in given), "utf-8")
            return cls.from_files(source, path, **options)

    @classmethod
    def from_pyg(cls, data: Any, path: PathLike, **options: Unpack[ImportOptions]) -> Self:
        """Imports a `Data` whose attributes are named as `from_arrays`' are, or a `HeteroData`."""
        if hasattr(data, "node_types"):
            return cls._import_arrays(path, *_hetero.flatten(data), options)
        found = with_edge_index(data, "the Data")
        arrays: dict[str, Any] = {name: found[name] for name in _ARRAYS if name in found}
        needed = ["edge_index", "num_nodes" if "num_nodes" in arrays else "x"]
        if missing := [name for name in needed if name not in arrays]:
            raise BadInputError(f"the Data has no {', '.join(missing)}: set it before importing")
        tensors = {name for name, it in found.items() if hasattr(it, "shape")}
        for split in _hetero.SPLITS:
            arrays |= _hetero.of_each_pair(found, split, _ARRAYS)
        if others := tensors - {*arrays}:
            ignored, read = ", ".join(sorted(others)), ", ".join(_ARRAYS)
            warn(f"import ignores {ignored} in the Data; it reads {read}")
        return cls._import_arrays(path, arrays, {}, options)

    @classmethod
    def from_ogb(
        cls,
        folder: PathLike,
        path: PathLike,
        *,
        split: str | None = None,
        **options: Unpack[ImportOptions],
    ) -> Self:
        """Imports a downloaded `ogbn-*` folder, streaming it, or an `ogbl-*` one in memory."""
        if _ogb_links.splits_of(folder := local(folder, "folder")):
            read = _ogb_links.read(folder, split, options.get("undirected"))
            return cls._import_arrays(path, *read, options)
        if splits := _ogb_splits.in_torch_files(folder, split):
            with staging_folder(local(path, "path")) as scratch:
                source = _ogb_splits.with_lists(folder, splits, scratch)
                return cls._import([source], path, {"split": split, **options})
        return cls._import([folder], path, {"split": split, **options})

    @classmethod
    def from_tables(
        cls,
        vertices: Tables | None,
        edges: Tables,
        path: PathLike,
        *,
        id_column: str = "id",
        label_column: str | Sequence[str] = "label",
        split_column: str = "split",
        feature_column: str | Sequence[str] = (),
        source_column: str = "source",
        target_column: str = "target",
        weight_column: str | None = None,
        type_column: str | None = None,
        edge_feature_column: str | Sequence[str] = (),
        pairs: Tables | None = None,
        kind_column: str | None = None,
        unknown_ends: Literal["add", "skip"] | None = None,
        draw_split: tuple[float, float, float] | None = None,
        ignore_column: str | Sequence[str] = (),
        label_separator: str | None = None,
        missing_label: str | Sequence[str] = (),
        class_name: str | Sequence[str] = (),
        similar_names: Literal["merge", "keep"] | None = None,
        no_header: Role | Sequence[Role] = (),
        header: Role | Sequence[Role] = (),
        separator: str | None = None,
        comment: str | None = None,
        quotes: Literal["enclosing", "escaped", "escaped-backslashes", "literal"] | None = None,
        decimal_comma: bool = False,
        **options: Unpack[ImportOptions],
    ) -> Self:
        """Imports Parquet or CSV tables, streaming them. Ids may be strings.

        A table is a file, a folder of parts, a pattern, the `s3://` URL of one of those, or a data
        frame, which needs pyarrow. Without `vertices`, the ends of the edges are the vertices.

        The split column says `train`, `val`, `test` or nothing. Several label columns are
        multi-label. The features are all the vertices' other columns, unless some are named.

        For link prediction, `pairs` is a third table with a source, a target, a split and perhaps
        a type. Its rows whose label is 0 are measured negatives, and are left out. The vertices
        then need no labels or features, and `kind_column` gives their kinds.

        `vertices` may instead have a table for each kind, as `{"drug": path}`, whose vertices are
        then called `drug:id`. The keys of `edges` and `pairs` are then as in a `HeteroData`, such
        as `("drug", "targets", "protein")`.

        The options from `unknown_ends` on are those of `stratum import`, and settle what a file
        leaves in doubt. With `no_header="edges"`, those tables' columns are called "0", "1" and so
        on. With `label_separator="|"`, a label such as `GO:1|GO:2` lists several.
        """
        given = dict(locals())
        flagged = given.keys() - {"cls", "vertices", "path", "options"}
        columns = {name: given[name] for name in sorted(flagged)}
        columns["draw_split"] = draw_split and ",".join(map(str, draw_split))
        with contextlib.ExitStack() as stack:
            named = _TableNames(local(path, "path"), stack)
            tables = {"edges": named(edges, "edges"), "pairs": named(pairs, "pairs")}
            return cls._import(named(vertices, "vertices"), path, {**columns, **tables, **options})

    @property
    def num_nodes(self) -> int:
        """How many vertices there are."""
        return int(self.meta["vertices"])

    @property
    def num_edges(self) -> int:
        """How many directed edges there are."""
        return int(self.meta["edges"])

    @property
    def num_features(self) -> int:
        """The width of `x`."""
        return int(self.meta["features"])

    @property
    def num_outputs(self) -> int:
        """How many classes, labels or regression targets there are. For links, 0."""
        if self.task == "links":
            return 0
        (count,) = self.meta["labels"].values()
        return int(count)

    @property
    def task(self) -> Task | Literal["links"]:
        """What import took `y` to mean, or that there are pairs instead."""
        if "pairs" in self.meta:
            return "links"
        (kind,) = self.meta["labels"]
        return cast(Task, kind.replace("_", "-"))

    @property
    def fingerprint(self) -> str:
        """The SHA-256 of the content, which a run records."""
        return str(self.meta["fingerprint"])

    @property
    def seal(self) -> str | None:
        """What a job's `dataset_seal` pins, as the folder says. An early dataset has none."""
        return self._name_list.get("seal")

    def ids(self) -> NDArray[Any]:
        """The user's id of each vertex: the tables' strings, or else 0, 1, 2 and so on."""
        names = self._names("ids")
        return np.array(names, object) if names else np.arange(self.num_nodes)

    def classes(self) -> list[str]:
        """The class of each column of the logits, if a table named its classes."""
        return self._names("classes") if self._run_classes is None else self._run_classes

    def _with_classes(self, classes: list[str]) -> Self:
        """The same as a new graph, whose logits have the columns of the run that predicts on it."""
        other = copy.copy(self)
        other._run_classes = classes
        return other

    def edge_types(self) -> list[str]:
        """The name of each `edge_type`, from 0, if a table named them."""
        return self._names("edge_types")

    def node_types(self) -> list[str]:
        """The name of each `node_type`, from 0, if the source named them."""
        return self._names("node_types")

    def pair_types(self) -> list[str]:
        """The name of each type of pair, from 0, if the source named them."""
        return self._names("pair_types")

    def subgraphs(self, steps: int, rows: int = 2048, seed: int = 0) -> Iterator["Data"]:
        """The subgraphs that a job's `sampled_steps` train on, with its `sampled_rows` and `seed`.

        The first `batch_size` vertices of each are those that it was drawn for. `train_mask` marks
        the ones whose loss counts, and `n_id` has each vertex's number in the dataset. Only
        training vertices have labels: the others' `y` is -1 for classes, and else NaN.
        """
        return _subgraphs.of_steps(self, steps, rows, seed)

    def neighbourhood(
        self, vertices: ArrayLike, num_neighbors: Sequence[int] = (10, 5), seed: int = 0
    ) -> "Data":
        """Some vertices, hops of so many random in-neighbours each, and all edges among them.

        As with PyG's `NeighborLoader`, -1 takes every neighbour, the given vertices come first, and
        `n_id` has each vertex's number in the dataset. The masks mark only the given vertices.
        """
        return _subgraphs.around(self, vertices, num_neighbors, seed)

    def _names(self, kind: str) -> list[str]:
        text, name = bytes(self._name_files.get(kind, b"")), f"{kind}.txt"
        listed = self._name_list.get("sha256", {}).get(name)
        digest = hashlib.sha256(text).hexdigest()
        if self.meta.get("lists_names") and (
            self._name_list.get("fingerprint") != self.fingerprint
            or (self.meta.get("needs_seal") and not self.seal)
            or (listed != digest if listed else text and "seal" in self._name_list)
        ):
            raise BadInputError(
                f"the {name} or the names.json that belongs to the dataset at {self.path} is "
                "missing or has changed; import or copy it again"
            )
        began = self._run_digests
        if began is not None and began.get(name, hashlib.sha256().hexdigest()) != digest:
            raise BadInputError(
                f"the dataset at {self.path} has another {name} than the run began with; import or "
                "copy it again. If the new names are meant, ask a `Dataset` of your own for them"
            )
        return text.decode().removesuffix("\n").split("\n") if text else []

    def __fspath__(self) -> str:
        return os.fspath(self.path)

    def __repr__(self) -> str:
        return (
            f"Dataset('{self.path}', {self.num_nodes:,} vertices, {self.num_edges:,} edges, "
            f"{self.num_features} features, {self.num_outputs} outputs, task={self.task!r})"
        )


def hidden_pairs(location: PathLike, meta: Mapping[str, Any]) -> dict[str, Any]:
    """Under this name, the pairs whose edges `disjoint_train_ratio` left out of a run's dataset.

    The `edge_digest` stands for the edges that stayed. If the pairs cannot be had there are none,
    and `why_unknown` says why.
    """
    # An older dataset shows it only by having pairs that are in no split.
    has_spare_pairs = meta["pairs"]["ends"] > 2 * (meta["train"] + meta["val"] + meta["test"])
    if not (has_spare_pairs or meta["pairs"].get("disjoint")):
        return {}
    with tempfile.TemporaryDirectory() as folder:
        try:
            said = execute("describe", location, "--learned-pairs", out := Path(folder, "pairs"))
            if (found := json.loads(said))["fingerprint"] == meta["fingerprint"]:
                pairs = np.fromfile(out, "<u4").reshape(-1, 2).T.astype(np.int64)
                return {"hidden_pairs": pairs, "edge_digest": found["edge_digest"]}
            why = f"{location} holds another dataset now"
        except StratumError as error:
            why = str(error)
    warn(
        "without the run's dataset, the module cannot leave out the edges that "
        f"`disjoint_train_ratio` did, and so needs `hide_pairs=False`: {why}"
    )
    return {"hidden_pairs": np.zeros((2, 0), np.int64), "why_unknown": why}


def may_have_unlike_repeats(location: str, fingerprint: str) -> bool:
    """Whether a run's dataset repeats an edge with another type, weight or features, or is gone.

    Only then can those have decided which reverses `undirected` added.
    """
    with contextlib.suppress(StratumError):
        return _has_unlike_repeats(location, fingerprint)
    return True


@functools.cache
def _has_unlike_repeats(location: str, fingerprint: str) -> bool:
    found = json.loads(execute("describe", location, "--unlike-repeats"))
    if found["fingerprint"] != fingerprint:
        raise BadInputError(f"{location} holds another dataset now")
    return bool(found["has_some"])


class _TableNames:
    """Names tables as the command line does. Frames are saved by `dataset` until `stack` closes."""

    def __init__(self, dataset: Path, stack: contextlib.ExitStack) -> None:
        self._dataset, self._stack = dataset, stack
        # A frame that is both edges and pairs must be one file, for import to hold edges out.
        # Each is kept, since a later frame could otherwise get its `id`.
        self._saved: dict[int, tuple[Path, Frame]] = {}

    def __call__(self, tables: Tables | None, role: str) -> list[str]:
        if not isinstance(tables, Mapping):
            return [] if tables is None else [os.fspath(self._file(tables, role))]
        names = (key if isinstance(key, str) else ":".join(key) for key in tables)
        files = (located(self._file(it, role)) for it in tables.values())
        return [f"{name}={file}" for name, file in zip(names, files, strict=True)]

    def _file(self, table: Table, role: str) -> PathLike:
        if isinstance(table, str | os.PathLike):
            return table
        if id(table) not in self._saved:
            folder = self._stack.enter_context(staging_folder(self._dataset))
            self._saved[id(table)] = folder / f"{role}.parquet", table
            _save_frame(*self._saved[id(table)])
        return self._saved[id(table)][0]


def _save_frame(path: Path, frame: Frame) -> None:
    try:
        import pyarrow.parquet
    except ImportError:
        raise BadInputError("data frames are read with pyarrow: `pip install pyarrow`") from None
    try:
        pyarrow.parquet.write_table(pyarrow.table(frame), path, row_group_size=1 << 17)
    except (pyarrow.ArrowException, TypeError, ValueError) as error:
        raise BadInputError(
            f"`{path.stem}` is no table that Arrow can hold ({error}): give a path, or a data "
            "frame with one type in each column"
        ) from None


def _save(path: Path, array: Any) -> None:
    """Writes a `.npy` file. A sparse matrix is made dense only a few rows at a time."""
    check_unmasked(array, path.stem)
    if hasattr(array, "detach") and "sparse" in str(array.layout) and array.dim() == 2:
        entries = array.detach().cpu().to_sparse_coo().coalesce()
        if entries.dense_dim():
            return _save(path, entries.to_dense())
        rows, columns = entries.indices().numpy()
        _save_sparse(path, array.shape, rows, columns, array_of(entries.values()))
    elif hasattr(array, "tocsr"):
        entries = array.tocsr().tocoo()
        _save_sparse(path, array.shape, entries.row, entries.col, entries.data)
    else:
        np.save(path, array_of(array))


def _save_sparse(path: Path, shape: Sequence[int], rows: Any, columns: Any, values: Any) -> None:
    """`rows` are in order. Entries in the same place add up."""
    count, width = map(int, shape)
    header = {"descr": values.dtype.str, "fortran_order": False, "shape": (count, width)}
    with path.open("wb") as file:
        np.lib.format.write_array_header_1_0(file, header)
        for first in range(0, count, step := max(_PIECE_ENTRIES // max(width, 1), 1)):
            piece = np.zeros((min(step, count - first), width), values.dtype)
            some = slice(*np.searchsorted(rows, [first, first + step]))
            np.add.at(piece, (rows[some] - first, columns[some]), values[some])
            piece.tofile(file)
