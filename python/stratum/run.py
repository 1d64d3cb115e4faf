"""A run's folder: its history, its saved weights, and its predictions."""

import contextlib
import hashlib
import html
import json
import os
import tempfile
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from stratum._command import PathLike, execute, flags
from stratum._origins import remember
from stratum._paths import is_url, local, located
from stratum._progress import follow_search
from stratum.dataset import Dataset, hidden_pairs
from stratum.errors import BadInputError, StratumError
from stratum.events import Epoch, Event, EventLog
from stratum.links import TAB, Link, read_links
from stratum.models import built_in
from stratum.parts import Parts

_ATTEMPTS = 20

Which = int | Literal["latest", "best"]
# Each is told of the run and the file, whenever weights are exported.
export_listeners: list[Callable[["Run", PathLike], None]] = []


def _unsealed(content: bytes, may_be_old: bool) -> Any:
    """JSON whose last line is 64 bits of its SHA-256 as tabs and spaces. An old file has none."""
    text = content.rstrip()
    bits = (byte >> bit & 1 for byte in hashlib.sha256(text).digest()[:8] for bit in range(8))
    endings = [b"\n" + bytes(b" \t"[bit] for bit in bits) + b"\n", *[b"", b"\n"] * may_be_old]
    if content[len(text) :] not in endings:
        raise ValueError("it fails its checksum")
    return json.loads(text)


def _plain(value: Any) -> Any:
    """An array or a number of numpy's or torch's, as Python's."""
    return value.tolist() if hasattr(value, "tolist") else value


def _fields(question: Any) -> list[Any]:
    """The ids and type in one question. The command would skip an empty one, and shift the rest."""
    given = _plain(question)
    fields = [given] if isinstance(given, str | int) else [_plain(it) for it in given]
    if not fields or any(not str(it) or {*"\n\r"} & {*str(it)} for it in fields):
        raise BadInputError(f"{question!r} is no question: an id or a type is one line of text")
    return fields


def _asked(folder: str, questions: Iterable[Sequence[str | int]]) -> str:
    """Writes a file of questions, and returns its path."""
    rows = map(_fields, [questions] if isinstance(questions, str) else _plain(questions))
    fields = ([str(it).replace("\t", TAB) for it in row] for row in rows)
    path = Path(folder, "asked.tsv")
    path.write_text("".join("\t".join(row) + "\n" for row in fields), "utf-8")
    return str(path)


def kinds_of(operations: dict[str, Any]) -> dict[str, Any]:
    """What a traced module's `operations` add to the description of its dataset."""
    return {name: it for name, it in operations.items() if name == "kinds"}


@dataclass(frozen=True)
class Predictions:
    """A row of `values` for each vertex, in the order of `ids`: the source's, but for `like`."""

    dataset: Dataset | None
    """The dataset as it was when they were made. There is none for one in a bucket."""
    values: NDArray[np.float32]

    @cached_property
    def ids(self) -> NDArray[Any]:
        """The user's id for each row."""
        if self.dataset is None:
            raise BadInputError("the ids are in the bucket's `ids.txt`: index `values` by position")
        return self.dataset.ids()

    def __getitem__(self, vertex: str | int) -> NDArray[np.float32]:
        """One vertex's row, by a scan of the ids. For many, use `dict(zip(ids, values))`."""
        (rows,) = np.nonzero(self.ids == vertex)
        if not len(rows):
            raise KeyError(vertex)
        return np.asarray(self.values[rows[0]])


@dataclass(frozen=True)
class Run:
    """What `Job.train` returns. `Job.open` gives the same without training."""

    path: Path
    dataset: PathLike
    model: Any
    """The job's model."""

    def __post_init__(self) -> None:
        local(self.path, "path")

    def events(self) -> list[Event]:
        """Every line of `events.jsonl` so far."""
        return list(EventLog(self.path).new_events())

    @property
    def history(self) -> list[Epoch]:
        """Every saved epoch, in order. `pandas.DataFrame(run.history)` makes a table of it.

        It is the log's, which catches up with machines that went on alone once `train` is back.
        """
        return [Epoch.from_event(e) for e in self.events() if e["event"] == "epoch_saved"]

    @property
    def best(self) -> Epoch:
        """The best of the evaluated epochs, by the job's `best_by`. Its weights are always kept."""
        status = self._known_status()
        if not status["is_best_known"]:
            raise StratumError(f"the records of {self.path} cannot be read: see `stratum verify`")
        if (best := status["best"]) is None:
            raise BadInputError(f"{self.path} has no evaluated epoch: set `eval_every` above 0")
        return Epoch.from_event(best)

    def status(self) -> dict[str, Any]:
        """The run's `state`, its latest `epoch`, its `best`, and who is `unreachable`.

        It raises `StratumError` if machines that cannot be reached may be saving later epochs.
        """
        return dict(json.loads(execute("status", self.path, "--json")))

    def _known_status(self) -> dict[str, Any]:
        return dict(json.loads(execute("status", self.path, "--json", "--saved")))

    def verify(self, recompute: int | None = None) -> None:
        """Checks every stored copy of every kept epoch, and raises `CorruptError` if one is bad.

        With `recompute`, it instead trains that epoch again on another plan, and compares.
        """
        dataset = None if recompute is None else os.fspath(self.dataset)
        execute("verify", self.path, *flags({"recompute": recompute, "dataset": dataset}))

    def export(self, out: PathLike, epoch: Which = "latest") -> None:
        """Writes an epoch's `state_dict` as safetensors. Epoch 0 precedes all exact epochs."""
        self._export(epoch, out)
        for listener in list(export_listeners):
            listener(self, out)

    def export_parts(self, location: PathLike, epoch: Which = "latest") -> Parts:
        """Has each machine write its learned embeddings to a new folder or prefix of a bucket.

        The other parameters go to `weights.safetensors` there.
        """
        options = flags({"parts": os.fspath(location), "dataset": located(self.dataset)})
        self._export(epoch, *options)
        return Parts(location)

    def weights(self, epoch: Which = "latest") -> dict[str, NDArray[np.float32]]:
        """An epoch's `state_dict`, as numpy arrays."""
        return self._exported(epoch)[0]

    def _exported(self, epoch: Which) -> tuple[dict[str, NDArray[np.float32]], str]:
        """The same, and which names the weights were made for."""
        with tempfile.TemporaryDirectory() as folder:
            self.export(out := Path(folder, "weights.safetensors"), epoch)
            with safetensors.safe_open(out, "np") as file:
                weights, origin = safetensors.numpy.load_file(out), file.metadata()["stratum"]
        # A seed draws untrained weights again for any dataset.
        if epoch != 0 or self._recorded("job")["training"].get("sampled_steps"):
            remember(weights, origin)
        return weights, origin

    def to_pyg(
        self,
        module: Any = None,
        epoch: Which = "latest",
        *,
        hide_pairs: bool | None = None,
        reverses: Literal["all", "lacking"] | None = None,
    ) -> Any:
        """The trained model as a torch module, in evaluation mode.

        It is a copy of the job's module, or of `module`; a built-in model is made of PyG's layers.
        Give it the arrays as import got them: it repeats `normalize_features` and `undirected`.
        For link prediction it gives the embeddings; DistMult's `decoder.weight` is in `weights()`.

        After `disjoint_train_ratio`, `hide_pairs=True` leaves the edges of the learned pairs out of
        any graph, by their vertices' numbers, and `False` out of none. Left unsaid, they are left
        out of the run's own graph, and any other that has such edges is refused. `reverses` says
        which edges `undirected` gives one, for a module that refuses a graph as it cannot tell.
        """
        if hide_pairs not in (None, True, False) or reverses not in (None, "all", "lacking"):
            raise BadInputError('`hide_pairs` is True or False, and `reverses` "all" or "lacking"')
        import torch

        from stratum import pyg
        from stratum.tracing import copying, origins

        epoch, (weights, origin) = self._read(epoch, self._exported)
        state = {name: torch.tensor(array) for name, array in weights.items()}
        dataset, job = self._recorded("dataset"), self._recorded("job")
        dataset |= kinds_of(self._operations(job))
        if "pairs" in dataset:
            own = self._operations(job).get("parameters", ())
            if all(it["name"] != "decoder.weight" for it in own):
                state.pop("decoder.weight", None)
            dataset |= hidden_pairs(self.dataset, dataset) if hide_pairs in (None, True) else {}
        hides = None if hide_pairs is None or "why_unknown" in dataset else bool(hide_pairs)
        dataset["location"] = located(self.dataset)
        dataset["choices"] = {"hide_pairs": hides, "reverses": reverses}
        if module is None and (model := built_in(job["model"])):
            if model.embeddings == "random":
                raise BadInputError("torch cannot draw the run's random embeddings: use `predict`")
            sizes = (
                dataset["features"],
                len(state["head.bias"]),
                len(state.get("embedding.weight", ())),
            )
            module = pyg.Network(
                model, *sizes, weighted=dataset["weighted"], links="pairs" in dataset
            )
        steps = epoch * job["training"]["batches_per_epoch"]
        program = self._operations(job)
        if module is not None:
            trained = copying.of_given(module, dataset, state, steps, program)
        elif hasattr(self.model, "named_parameters"):
            trained = copying.of_own(self.model, dataset, state, steps, program, self.path)
        else:
            raise BadInputError(f"{self.path} {copying.ANOTHER_MODULE}")
        origins.mark(trained, origin)
        return trained

    def predict(
        self,
        out: PathLike | None = None,
        *,
        embeddings: bool = False,
        epoch: Which = "latest",
        new_graph: PathLike | None = None,
    ) -> Predictions:
        """Every vertex's logits, or its `embeddings`: what the model's last matrix is applied to.

        For link prediction, both are the model's output, which is what its decoder scores.
        They are computed on the cluster. Name a `.npy` file as `out` to keep them, mapped from
        there instead of held in memory. A `new_graph` is another dataset to predict on, which needs
        the same features and no labels.
        """
        location = located(new_graph or self.dataset)
        dataset = None if is_url(location) else Dataset(location)
        options = self._question(embeddings, epoch, new_graph)

        with self._scratch() as folder:
            path = out or Path(folder, "rows.npy")
            execute("predict", self.path, path, *options)
            values = np.load(path, mmap_mode="r" if out else None)
        if new_graph and dataset and (classes := self._classes()):
            dataset = dataset._with_classes(classes)
        if dataset and not new_graph:
            dataset._run_digests = self._names().get("sha256")
        return Predictions(dataset, values)

    def predict_parts(
        self,
        location: PathLike,
        *,
        embeddings: bool = False,
        epoch: Which = "latest",
        new_graph: PathLike | None = None,
    ) -> Parts:
        """Like `predict`, but each machine writes its rows to a new folder or a bucket's prefix."""
        options = self._question(embeddings, epoch, new_graph)
        execute("predict", self.path, *flags({"parts": os.fspath(location)}), *options)
        return Parts(location)

    def _question(self, embeddings: bool, epoch: Which, new_graph: PathLike | None) -> list[str]:
        location = located(new_graph or self.dataset)
        options = {"embeddings": embeddings, "new_graph" if new_graph else "dataset": location}
        signature = self._signature_on(location) if new_graph else None
        return [*flags(options | {"signature": signature}), *self._choose(epoch)]

    def _signature_on(self, location: str) -> str | None:
        """That of the job's module on another graph, which may have other sizes or arrays."""
        program = self._trained_operations()
        if not (program and hasattr(self.model, "named_parameters")):
            return None
        from stratum.tracing import copying

        meta = self._recorded("dataset") | kinds_of(program)
        return copying.signature_on(self.model, meta, program, location)

    def _classes(self) -> list[str]:
        """The names of the classes that it was trained on, if it has recorded any."""
        return str(self._names().get("classes") or "").split("\n")[:-1]

    def _names(self) -> dict[str, Any]:
        return self._recorded("names") if (self.path / "names.json").exists() else {}

    def score_pairs(
        self, pairs: Iterable[Sequence[str | int]], epoch: Which = "latest"
    ) -> NDArray[np.float32]:
        """The score of each `(source, target)` or `(source, target, type)`, by the user's ids."""
        with self._scratch() as folder:
            given = {"pairs": _asked(folder, pairs), "dataset": located(self.dataset)}
            out = Path(folder, "answers.tsv")
            execute("predict", self.path, out, *self._choose(epoch), *flags(given))
            return np.array([it.score for it in read_links(out)], np.float32)

    def partners(
        self,
        queries: Iterable[Sequence[str | int]] | None = None,
        top: int = 10,
        epoch: Which = "latest",
        *,
        of: str | int | None = None,
        among: str | int | None = None,
        new_graph: PathLike | None = None,
        progress: bool = True,
    ) -> list[Link]:
        """For each `(vertex,)` or `(vertex, type)`, the best pairs that the dataset lacks.

        In place of `queries`, `of` asks about every vertex of one kind, for each type that the kind
        has. `among` lists only partners of that kind. They are scored on the cluster, in the run's
        dataset or in a `new_graph`.
        """
        with self._scratch() as folder:
            options = self._wanted(folder, queries, top, epoch, of, among, new_graph)
            follow_search(self.path, out := Path(folder, "answers.tsv"), *options, show=progress)
            return read_links(out)

    def partners_parts(
        self,
        location: PathLike,
        queries: Iterable[Sequence[str | int]] | None = None,
        top: int = 10,
        epoch: Which = "latest",
        *,
        of: str | int | None = None,
        among: str | int | None = None,
        new_graph: PathLike | None = None,
        progress: bool = True,
    ) -> Parts:
        """Like `partners`, but writes the lists in parts to a new folder or a bucket's prefix."""
        with self._scratch() as folder:
            options = self._wanted(folder, queries, top, epoch, of, among, new_graph)
            options += flags({"parts": os.fspath(location)})
            follow_search(self.path, *options, show=progress)
        return Parts(location)

    def _wanted(
        self,
        folder: str,
        queries: Iterable[Sequence[str | int]] | None,
        top: int,
        epoch: Which,
        of: str | int | None,
        among: str | int | None,
        new_graph: PathLike | None,
    ) -> list[str]:
        if (queries is None) == (of is None):
            raise BadInputError("give either `queries`, or a kind of vertex as `of`")
        asked = None if queries is None else _asked(folder, queries)
        options = {"partners": asked, "partners_of": of, "among": among, "top": top}
        # The run's own dataset names the decoder's types.
        options["dataset"] = located(self.dataset) if new_graph else None
        return [*flags(options), *self._question(False, epoch, new_graph)]

    def _scratch(self) -> tempfile.TemporaryDirectory[str]:
        """Beside the run's other files: this host's temporary folder may be small, or in memory."""
        place = self.path if os.access(self.path, os.W_OK) else None
        return tempfile.TemporaryDirectory(prefix=".predict-", dir=place)

    def report(self, compare: Iterable["Run"] = ()) -> Path:
        """Writes a self-contained page about the run, and returns where.

        It also draws the curves of the runs to `compare`.
        In a notebook, a cell that ends with the run itself shows the same page.
        """
        execute("report", self.path, *(f"--compare={it.path}" for it in compare))
        return self.path / "report.html"

    def _repr_html_(self) -> str:
        """The page is embedded, because a notebook's server need not reach the run's folder."""
        page = html.escape(self.report().read_text(encoding="utf-8"))
        style = "width: 100%; height: 900px; border: 0"
        return f'<iframe sandbox="allow-scripts" style="{style}" srcdoc="{page}"></iframe>'

    def _operations(self, job: dict[str, Any]) -> dict[str, Any]:
        """What was traced from the run's module, if it had one and the file is still there."""
        graph = job["model"].get("graph")
        graphs = [self.path / "job/job.model.json", Path(graph)] if graph else []
        return next((json.loads(it.read_text()) for it in graphs if it.is_file()), {})

    def _trained_operations(self) -> dict[str, Any]:
        """The same, or nothing if there is no such run or that cannot be read."""
        with contextlib.suppress(BadInputError, OSError, ValueError):
            return self._operations(self._recorded("job"))
        return {}

    def _recorded(self, name: str) -> dict[str, Any]:
        """What the run itself says of its `job` or `dataset`, whatever the caller's say now."""
        # The spare is written first, so it is never the older, and it has always had a checksum.
        spare = self.path / f".{name}.json.spare"
        for path in (spare, self.path / f"{name}.json"):
            try:
                return dict(_unsealed(path.read_bytes(), may_be_old=not spare.exists()))
            except (OSError, ValueError) as error:
                why = str(error)
        raise BadInputError(
            f"{self.path} has no record of its {name} ({why}): `train` writes it again"
        )

    def _number(self, epoch: Which) -> int:
        if epoch == "latest":
            return int(self._known_status()["epoch"])
        return self.best.epoch if epoch == "best" else epoch

    def _read(self, epoch: Which, read: Callable[[int], Any]) -> tuple[int, Any]:
        """An epoch's number and what `read` gives for it, anew if the run moves on meanwhile."""
        number = self._number(epoch)
        for _ in range(_ATTEMPTS):
            try:
                return number, read(number)
            except BadInputError:
                if number == (number := self._number(epoch)):
                    raise
        raise StratumError("the run removes epochs faster than they are read: raise `keep_epochs`")

    def _export(self, epoch: Which, *arguments: PathLike) -> None:
        def export(epoch: Which) -> None:
            execute("export", self.path, *arguments, *self._choose(epoch))

        if epoch == "best":
            self._read(epoch, export)
        else:
            export(epoch)

    def _choose(self, epoch: Which) -> list[str]:
        if epoch == "latest":
            return []
        return ["--epoch", str(self._number(epoch))]
