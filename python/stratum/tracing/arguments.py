"""Refuses a `forward` that asks for something which the dataset has, and which it would not get.

Such an argument would stay at its default, and another model would train than the user's own loop
trains. See `journal/unfilled-arguments.md`.
"""

import contextlib
import dis
import inspect
import itertools
import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import CodeType
from typing import Any

from torch.nn import Module
from torch.utils._pytree import tree_leaves

from stratum._command import PathLike
from stratum._paths import is_url
from stratum.dataset import Dataset
from stratum.tracing import guard, pairs
from stratum.tracing.inputs import GraphShape
from stratum.tracing.kinds import DICTS, LABEL_DICTS, LABELS, NODE_ID, PAIRS
from stratum.tracing.loop import Offer
from stratum.tracing.module import Call, functions_entered, record, taken_by
from stratum.tracing.refusal import Unsupported

_LABELS = "and is not given it. Name `y` and `train_mask` in the outermost `forward` to get them"
_KINDS = (
    "and is not given it. Name `node_type`, or `x_dict` and `edge_index_dict`, in the outermost "
    "`forward`, and import the dataset anew if an earlier version did"
)
_PAIRS = (
    "and is not given it. Name `edge_label_index` in the outermost `forward` and return its "
    "scores, or return embeddings for `Job(decoder=...)`"
)
_APART = (
    "and takes the graph kind by kind. Name a dictionary in its place, such as `x_dict`, "
    "`edge_weight_dict` or `y_dict`"
)
_SEVERAL = (
    "and the dataset has pairs of several kinds or relations, or of one with no edges. Take one "
    "relation's as the argument `edge_label_index`, or remove that and use `Job(decoder=...)`"
)
_SPLIT = "(train|val|valid|test|label)"
_LABEL_NAMES = (
    rf"(({_SPLIT}|node|known)_)?(y|labels?)|(y|labels?)_({_SPLIT}|true)"
    rf"|{_SPLIT}_(mask|idx|index)|(mask|idx)_{_SPLIT}"
)
# What PyG's own layers and models take, and is no pairs.
_USUAL = re.compile(
    r"batch(_size)?|ptr|size|lambda_max|(num|return)_\w+|x|y|(edge|node)_(weight|attr|type)"
)


class Contents:
    """What a dataset has, under the names by which a `forward` may ask for it."""

    def __init__(
        self, dataset: PathLike, meta: Mapping[str, Any], for_to_hetero: bool = False
    ) -> None:
        self.dataset, graph = dataset, GraphShape.of(meta)
        has_pairs = graph.task == "links"
        # Beside labels, an earlier import kept only the names of the kinds, which a bucket may
        # have. One from before seals does not say.
        may_have_kinds = is_url(dataset) or not Dataset(dataset).seal
        has_kinds = (
            len(meta["pairs"]["kinds"]) > 1
            if has_pairs
            else may_have_kinds or Path(dataset, "node_types.txt").exists()
        )
        given = [
            ("x", "(node_)?feat(ure)?s?", graph.features),
            ("edge_index", r"edges|edge_idx|adj\w*|g|graph|data", True),
            ("edge_weight", "edge_weights|weights?", graph.weighted),
            ("edge_attr", "edge_(attrs|feat(ure)?s?)", graph.edge_features),
            ("edge_type", "edge_types|etypes?", graph.typed),
        ]
        withheld = [
            (f"({_LABEL_NAMES})(_dict)?", _LABELS, not has_pairs),
            (r"node_types?|ntypes?|(x|edge_\w+)_dict", _KINDS, has_kinds),
            (r"(\w+_)?edge_label\w*|(train|val|test|pos|neg)_\w*edge_\w+", _PAIRS, has_pairs),
        ]
        # Each with a pattern for its other usual names.
        self.given = {name: others for name, others, is_there in given if is_there}
        self.of_vertices = ["y", "train_mask"] * (not has_pairs) + ["node_type"] * has_kinds
        self.filled = {*(PAIRS if has_pairs else LABELS)}
        self.filled |= {*(DICTS if graph.kinds else ["node_type"] * graph.has_node_type)}
        if kinds := graph.kinds:
            withheld += [("node_id|n_id", NODE_ID, bool(kinds.renumbered))]
            withheld += [
                ("(node_id|n_id|num_nodes)_dict", "and is not given it. Take `data`", True)
            ]
            self.filled |= {*LABEL_DICTS}
            self.of_vertices += LABEL_DICTS[:2] * (not has_pairs)
            if len(kinds.paired) > 1:
                withheld.insert(0, (r"edge_label_\w+", _SEVERAL, True))
                self.filled -= {*PAIRS}
        # A pattern for the whole graph's arrays, if the module gets them only kind by kind.
        self.flat = ""
        if kinds and not for_to_hetero:
            unshared = LABELS if len(kinds.labelled) > 1 else ()
            self.flat = "|".join([*self.given, "adj_t", "node_type", *unshared])
            self.given.pop("edge_type", None)
            self.given = {f"{name}_dict": f"({it})(_dict)?" for name, it in self.given.items()}
        self._withheld = {names: why for names, why, is_there in withheld if is_there}

    def why_withheld(self, name: str, taken: set[str]) -> str:
        """Empty unless the dataset has it, and a module that is given the `taken` lacks it."""
        if name in self.filled & taken:
            return ""
        return next((why for it, why in self._withheld.items() if re.fullmatch(it, name)), "")


def check_named(module: Module, contents: Contents) -> None:
    """What the signature of `forward` shows."""
    parameters, taken = inspect.signature(module.forward).parameters, taken_by(module)
    for name, it in parameters.items():
        why = _APART if re.fullmatch(contents.flat, name) else contents.why_withheld(name, taken)
        # A flag or a number is no array, whatever its name.
        if why and not isinstance(it.default, int | float | str):
            raise Unsupported(f"its `forward` takes `{name}`, {why}")
    for name in _left_at_none(module):
        for usual, others in contents.given.items():
            if usual not in taken and re.fullmatch(others, name):
                raise Unsupported(
                    f"its `forward` takes `{name}`, which would stay `None`. Call it `{usual}` to "
                    "get the dataset's, or remove it"
                )


def check_unnamed(module: Module, graph: GraphShape, contents: Contents, call: Call) -> None:
    """What only a call shows: a look into `data` or `**kwargs`, or what `*args` are passed to."""
    takes_data = "data" in (taken := taken_by(module))
    if not (takes_data or _reads_variadics(module)):
        return
    # `data` has all pairs on each relation of their kinds, and none if there is no such relation.
    reads_pairs = graph.kinds and takes_data and graph.task == "links"
    if reads_pairs and call.score and graph.has_pair_types:
        steps = {it.kind for it in pairs.steps_of(call.score)}
        is_named = PAIRS[0] in inspect.signature(module.forward).parameters
        if not (is_named or steps & {"pair_type", "pair_table"}):
            raise Unsupported(f"it scores one relation's `{PAIRS[0]}`, {_SEVERAL}")
    for code, nones in functions_entered(module, graph).items():
        # `hasattr`, `get` and `in` take a string. A plain `data.name` fails by itself.
        asked = [it for it in code.co_consts if isinstance(it, str)]
        for name in asked + _passed_on(module, code, nones):
            if why := contents.why_withheld(name, taken):
                raise Unsupported(f"`{code.co_qualname}` asks for `{name}`, {why}")
            if name == PAIRS[0] and reads_pairs and not call.score:
                raise Unsupported(f"`{code.co_qualname}` asks for `{name}`, {_SEVERAL}")
            if name in contents.given and name not in taken:
                raise Unsupported(
                    f"`{code.co_qualname}` asks for `{name}`, which `*args` and `**kwargs` are not "
                    "given. Name it among the arguments of the outermost `forward`"
                )


def check_offered(module: Module, graph: GraphShape, contents: Contents) -> None:
    """What no name shows: that `forward` would compute otherwise, given one more of the arrays."""
    for offer in _offers(module, contents):
        # What fails with the array was not meant for it.
        given = plain = record(module, graph, set(), True)
        with contextlib.suppress(Exception, Unsupported):
            given = record(module, graph, set(), True, offer=offer)
        if given[0].outline() != plain[0].outline():
            is_unnamed = offer.keyword in (offer.array, "")
            where = "`*args` or `**kwargs`" if is_unnamed else f"`{offer.keyword}`"
            raise Unsupported(
                f"its `forward` would use the dataset's `{offer.array}` as {where}, and is not "
                f"given it there. Name `{offer.array}` among the arguments of the outermost "
                "`forward`, and pass it on if you mean to"
            )


def check_unlabelled(module: Module, meta: Mapping[str, Any], contents: Contents) -> None:
    """The same for labels, a mask and kinds, under any name."""
    names = unexplained(module, GraphShape.of(meta))
    for keyword, array in itertools.product(names, contents.of_vertices):
        if guard.would_use(module, contents.dataset, meta, Offer(array, keyword)):
            raise Unsupported(
                f"its `forward` takes `{keyword}`, which would stay `None`, and computes otherwise "
                f"if that is the dataset's `{array}`. Remove the argument, or call the module from "
                "a `forward` that lacks it"
            )


def _offers(module: Module, contents: Contents) -> Iterator[Offer]:
    kinds = {it.kind for it in inspect.signature(module.forward).parameters.values()}
    for array in sorted(contents.given.keys() - taken_by(module) - {"x", "edge_index", *DICTS[:2]}):
        if inspect.Parameter.VAR_KEYWORD in kinds:
            yield Offer(array, array)
        if inspect.Parameter.VAR_POSITIONAL in kinds:
            yield Offer(array, "")
        yield from (Offer(array, it) for it in _left_at_none(module) if not _USUAL.fullmatch(it))


def unexplained(module: Module, graph: GraphShape) -> list[str]:
    """The arguments that stay `None` and have a name of the user's own, so they may be anything."""
    names = _left_at_none(module)
    for code, nones in functions_entered(module, graph).items() if _reads_variadics(module) else ():
        names += _passed_on(module, code, nones)
    return [it for it in names if not _USUAL.fullmatch(it)]


def _left_at_none(module: Module) -> list[str]:
    parameters, taken = inspect.signature(module.forward).parameters, taken_by(module)
    return [name for name, it in parameters.items() if it.default is None and name not in taken]


def _passed_on(module: Module, code: CodeType, nones: list[str]) -> list[str]:
    """Those of an inner function's `nones` that the caller of `module` could have filled."""
    return nones if code.co_name == "forward" and _reads_variadics(module) else []


def _reads_variadics(module: Module) -> bool:
    """Whether `forward` does anything with `*args` or `**kwargs`."""
    code = getattr(inspect.unwrap(module.forward), "__code__", None)
    if code is None:
        return False
    *_, args, kwargs = inspect.getargs(code)
    loads = (it.argval for it in dis.get_instructions(code) if it.opname.startswith("LOAD_"))
    return any(it and it in (args, kwargs) for it in tree_leaves(list(loads)))
