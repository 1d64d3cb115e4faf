"""Refuses a module for links that has its own way to score pairs, which the run would not take.

A decoder that is to be learned gets no gradient, and is refused for that. This finds the others.
A job that names its decoder has said how it scores, and is not asked.
"""

import contextlib
import functools
import inspect
import re
import types
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.nn import Module

from stratum._command import warn
from stratum.tracing import arguments, outside
from stratum.tracing.inputs import GraphShape
from stratum.tracing.layers import needed
from stratum.tracing.lazy import asked, is_a, is_routine
from stratum.tracing.module import Call, functions_entered, same_draws, taken_by
from stratum.tracing.refusal import Unsupported, is_users_module
from stratum.tracing.state import borrowed, kept

Named = tuple[str, Callable[..., Any]]

_NAMED_AS_A_DECODER = re.compile(r"decod|predict|scor|link|(^|[._])rel(s|ations?)?([._]|$)")
_NAMED_AS_PAIRS = re.compile(r"pair|edge_label|(^|_)(src|dst|tails?)($|_)")
_NAMED_AS_SCORING = re.compile("decod|scor|energy|similarity|distance")
_READY_MADE = re.compile("Decoder$|Similarity|Distance|Bilinear")
_TAKES_PAIRS = re.compile(f"edge|link|ind(ex|ices)|pos|neg|{_NAMED_AS_PAIRS.pattern}")
# These should give the dot product itself. Any other method may give any function of it.
_ONLY_SCORES = re.compile(
    r"_?((link|edge|pair)_)?(forward|decoder?|scores?|logits|pred(ict)?|distance|similarity)"
    r"(_(link|edge|pair|score)s?)?"
)


def check_has_none(module: Module, graph: GraphShape, training: Call, is_typed: bool) -> None:
    """Where pairs have types, the run scores by DistMult, and otherwise by the dot product."""
    kind, title = ("distmult", "DistMult") if is_typed else ("dot", "the dot product")
    advice = f'The run scores pairs by {title}. If that is meant, say `Job(decoder="{kind}")`'
    for name in arguments.unexplained(module, graph):
        raise Unsupported(
            f"its `forward` takes `{name}`, which may be pairs, and gets none. {advice}"
        )
    used = {name for it in needed([training.output]) for name in it.parameters}
    doubted = [
        name
        for name, it in module.named_parameters()
        if it.numel() and name not in used and _NAMED_AS_A_DECODER.search(name.lower())
    ]
    for name, scorer in _unused(module, graph, list(_scorers(module))):
        may_call, name = _ONLY_SCORES.fullmatch(name.split(".")[-1]), name.removesuffix(".forward")
        with kept(module):
            module.eval()
            are_products = list(_tried(scorer, training.output.width)) if may_call else []
        if not are_products:
            doubted.append(name)
        elif is_typed or not any(are_products):
            raise Unsupported(f"`{name}` scores pairs in a way that the run would not. {advice}")
    for name, method in _unused(module, graph, list(_losses(module))):
        if _reads_more_than_products(module, method, training.output.width, is_typed):
            raise Unsupported(f"`{name}` scores pairs in a way that the run would not. {advice}")
    for name in doubted[:1]:
        warn(f"`forward` does not use `{name}`, which may be a decoder. {advice}")


def takes_embeddings(part: Module, name: str, width: int, graph: GraphShape) -> bool:
    """Whether a method that calls its arguments `x` and `edge_index` scores those as pairs."""
    words = (_NAMED_AS_A_DECODER, _NAMED_AS_SCORING, _TAKES_PAIRS, _ONLY_SCORES)
    if name == "forward" or not any(it.search(name) for it in words):
        return False
    with (
        contextlib.suppress(Exception, Unsupported),
        same_draws(),
        kept(part),
        borrowed(part, torch.clone),
        outside.refused(part.eval(), None, ()),
        outside.watched(),
    ):
        pairs = torch.tensor([[0, 1, 2], [3, 4, 0]])
        return len(getattr(part, name)(torch.ones(5, width), pairs)) == pairs.size(1)
    return graph.task == "links" and bool(_NAMED_AS_SCORING.search(name))


def _unused(module: Module, graph: GraphShape, scorers: list[Named]) -> list[Named]:
    """Those of the parts and methods that `forward` does not call."""
    entered = functions_entered(module, graph, only_users=False) if scorers else {}
    named = {name for code in entered if code.co_name == "forward" for name in code.co_names}
    # A native function is not seen to be entered.
    return [
        (name, it)
        for name, it in scorers
        if (code := getattr(inspect.unwrap(it), "__code__", None)) not in entered
        if code or name.rpartition(".")[2] not in named
    ]


def _scorers(module: Module) -> Iterator[Named]:
    """Each under its part's name and its own."""
    given = taken_by(module)
    for path, part in module.named_modules():
        kind = type(part)
        if path and (hasattr(part, "propagate") or "Loss" in kind.__name__):
            continue
        for name, held in vars(part).items():
            is_function = is_routine(held) or is_a(held, functools.partial)
            if is_function and name != "forward" and _may_score(name, []):
                yield f"{path}.{name}".lstrip("."), held
        for name, function in inspect.getmembers(kind, _is_written_in_python):
            is_own = is_users_module(function.__module__) and not re.search("^__|loss", name)
            is_ready_made = name == "forward" and _READY_MADE.search(kind.__name__)
            if not (is_own or is_ready_made) or (name, path) == ("forward", ""):
                continue
            needs = _required(method := inspect.getattr_static(kind, name).__get__(part, kind))
            encodes = (
                "x" in needs and given.issuperset(needs) and not _NAMED_AS_SCORING.search(name)
            )
            if len(needs) >= 2 and not encodes and _may_score(name, needs):
                yield f"{path}.{name}".lstrip("."), method


def _losses(module: Module) -> Iterator[Named]:
    """The user's own methods that may take embeddings and pairs, whatever they return."""
    for path, part in module.named_modules():
        for name, function in inspect.getmembers(type(part), _is_written_in_python):
            is_a_step = name.startswith("__") or (name, path) == ("forward", "")
            if is_users_module(function.__module__) and not is_a_step:
                needs = _required(method := getattr(part, name))[1:]
                if needs and ("loss" in name or any(map(_TAKES_PAIRS.search, needs))):
                    yield f"{path}.{name}".lstrip("."), method


def _reads_more_than_products(
    module: Module, method: Callable[..., Any], width: int, is_typed: bool
) -> bool:
    """Whether it scores pairs, and tells apart embeddings whose dot products are the same.

    The call is stopped before it reaches outside the module.
    """
    count, others = min(width, 5), len(_required(method)) - 1
    pairs = torch.combinations(torch.arange(count)).T
    shared = torch.rand(count, count, generator=torch.Generator().manual_seed(0)) / count

    def tried(lengths: float, given: list[torch.Tensor]) -> tuple[torch.Tensor, torch.Tensor]:
        z = torch.linalg.cholesky(shared + shared.T + lengths * torch.eye(count))
        z = torch.nn.functional.pad(z, (0, width - count)).requires_grad_()
        with same_draws(), kept(module), borrowed(module, torch.clone), torch.enable_grad():
            with outside.refused(module.eval(), None, ()), outside.watched():
                result = method(z.clone(), *given)
            if result.numel() not in (1, given[0].shape[-1]):
                raise ValueError("it gives no scores")
            return result, torch.autograd.grad(result.sum(), z)[0]

    ways = [lambda it: [it] * others, lambda it: [*it, *it][:others]]
    for way in ways:
        with contextlib.suppress(Exception):
            (usual, slope), (longer, _) = tried(2, way(pairs)), tried(5, way(pairs))
            if not torch.allclose(slope, tried(2, way(pairs[:, :1].expand_as(pairs)))[1]):
                return is_typed or not torch.allclose(usual, longer, atol=1e-4)
    return False


def _is_written_in_python(member: Any) -> bool:
    return is_a(asked(member, "__func__", member), types.FunctionType)


def _may_score(name: str, needs: list[str]) -> bool:
    is_named_so = _ONLY_SCORES.fullmatch(name) or _NAMED_AS_SCORING.search(name)
    return bool(is_named_so) or any(map(_NAMED_AS_PAIRS.search, needs))


def _required(method: Callable[..., Any]) -> list[str]:
    """Its arguments that have no default, or that are pairs whatever their default."""
    taken = inspect.signature(method).parameters.values()
    return [
        it.name
        for it in taken
        if it.kind <= it.POSITIONAL_OR_KEYWORD
        if it.default is it.empty or _NAMED_AS_PAIRS.search(it.name)
    ]


def _tried(scorer: Callable[..., Any], width: int) -> Iterator[bool]:
    """For each usual way to call it that scores pairs, whether that is by the dot product."""
    z = torch.randn(7, width, generator=torch.Generator().manual_seed(0)) / width**0.25
    pairs = torch.tensor([[0, 1, 2, 3, 6], [4, 5, 0, 3, 1]])
    heads, tails = z[pairs]
    products = (heads * tails).sum(1)
    for given in (z, pairs), (z, pairs.T), (heads, tails), (z, *pairs), (z, *pairs.split(3, 1)):
        with contextlib.suppress(Exception), torch.no_grad():
            scores = scorer(*(it.clone() for it in given)).reshape(len(products)).float()
            yield any(
                torch.allclose(scores, it, atol=1e-4) for it in (products, products.sigmoid())
            )
