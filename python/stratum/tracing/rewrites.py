"""Library code that sorts, renumbers or pads vertices only to be fast in torch, written plainly.

Each function here computes the same from the same parameters. The check against torch still runs
the library's own.
"""

import functools
import math
import types
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from stratum.tracing import relational
from stratum.tracing.editions import Edition
from stratum.tracing.kinds import is_made_by_to_hetero
from stratum.tracing.messages import EdgeSet
from stratum.tracing.refusal import Unsupported, is_users_module


def rewrite(part: Any, for_signature: bool) -> None:
    """Gives a module its plain `forward`, until its attributes are put back."""
    if hasattr(part, "propagate"):
        relational.rewrite(part, for_signature)
    bases = {it.__name__ for it in type(part).__mro__ if not is_users_module(it.__module__)}
    # The planner decides what to recompute, and fuses by itself.
    if "InvertibleModule" in bases:
        part.disable = True
    if "TransformerEncoderLayer" in bases:
        part.activation_relu_or_gelu = 0
    own = getattr(part.forward, "__func__", None)
    if own is None or (is_users_module(str(own.__module__)) and not is_made_by_to_hetero(part)):
        return
    if own.__qualname__ in _PLAIN:
        if not for_signature and (step := relational.altered_step(part)):
            raise Unsupported(
                f"its {type(part).__name__} has a `{step}` of your own, or a hook on that, and "
                f"`{own.__qualname__}` can only be traced as it is. Use the plain layer"
            )
        part.forward = types.MethodType(_PLAIN[own.__qualname__], part)
        return
    called = {it: getattr(own.__globals__.get(it), "__name__", "") for it in own.__code__.co_names}
    if helpers := {name: _PLAIN[it] for name, it in called.items() if it in _PLAIN}:
        names = own.__globals__ | helpers
        plain = types.FunctionType(own.__code__, names, None, own.__defaults__, own.__closure__)
        part.forward = types.MethodType(plain, part)


def _as_one_graph(x: Tensor, batch: Any = None) -> tuple[Tensor, Tensor]:
    if batch is not None and not (
        hasattr(batch, "traced") and batch.recorder.tensors.is_one_graph(batch.traced)
    ):
        raise Unsupported("it takes the graph for a `batch` of several. Pass `None`, or zeros")
    return x.unsqueeze(0), torch.ones(1, x.size(0), dtype=torch.bool)


def _all_vertices(x_dict: dict[str, Any], kinds: dict[str, int]) -> Tensor:
    """For `to_hetero_with_bases`, which joins the kinds into one graph, as the engine has them."""
    first = x_dict[next(iter(kinds))]
    whole = first.new_zeros(first.recorder.tensors.vertices, first.size(1))
    for kind in kinds:
        whole = whole.index_copy(0, torch.arange(len(x_dict[kind])), x_dict[kind])
    return whole


def _counts(x_dict: dict[str, Tensor], kinds: dict[str, int]) -> dict[str, int]:
    return {kind: len(x_dict[kind]) for kind in kinds}


def _by_kind(whole: Tensor, counts: dict[str, int]) -> dict[str, Tensor]:
    return {kind: whole[torch.arange(count)] for kind, count in counts.items()}


def _of_all_edges(
    name: str, given: dict[Any, Any], relations: dict[Any, int], _: Any = None
) -> Any:
    recorder = next(iter(given.values())).recorder
    types = [[edges for edges, _ in given[it].traced.parts] for it in relations]
    is_whole = types == [[EdgeSet(edge_type=it)] for it in range(len(recorder.tensors.relations))]
    if not is_whole or any(it.is_floating_point() for it in given.values()):
        raise Unsupported(
            "give `to_hetero_with_bases` the dataset's own `metadata()`, and only edges"
        )
    return recorder.inputs[name]


def _hetero_linear(linear: Any, x: Tensor, type_vec: Tensor) -> Tensor:
    chosen = functional.one_hot(type_vec, linear.num_types).float()
    out = (chosen.unsqueeze(2) * x.unsqueeze(1)).flatten(1) @ linear.weight.flatten(0, 1)
    return relational.applied(out if linear.bias is None else out + chosen @ linear.bias, x)


def _hgt(conv: Any, x_dict: dict[str, Tensor], edge_index_dict: Any) -> dict[str, Tensor]:
    from torch_geometric.utils import softmax

    heads, channels = conv.heads, conv.out_channels // conv.heads
    kqv = {
        kind: it.view(-1, 3, heads, channels).unbind(1) for kind, it in conv.kqv_lin(x_dict).items()
    }

    def by_head(x: Tensor, linear: Any, relation: Any) -> Tensor:
        weights = linear.weight[conv.edge_types_map[relation] :: len(conv.edge_types)]
        return (x.transpose(0, 1) @ weights).transpose(0, 1)

    def messages(relation: Any) -> tuple[Tensor, Tensor, Tensor]:
        (source, target), (k, _, v) = edge_index_dict[relation], kqv[relation[0]]
        prior = conv.p_rel["__".join(relation)].view(heads, 1) / math.sqrt(channels)
        k, v = by_head(k, conv.k_rel, relation) * prior, by_head(v, conv.v_rel, relation)
        return (kqv[relation[2]][1][target] * k[source]).sum(-1), v[source], target

    out_dict = {}
    for kind, (_, q, _) in kqv.items():
        if kind not in conv.dst_node_types:
            continue
        out: Any = torch.zeros_like(q)
        if each := [messages(it) for it in edge_index_dict if it[2] == kind]:
            scores, values, target = (torch.cat(it) for it in zip(*each, strict=True))
            weights = softmax(scores, target, num_nodes=len(q))
            out = out.index_add(0, target, values * weights.unsqueeze(-1))
        # PyG joins all kinds and relations, so each of these gets a gradient, if only of zeros.
        joined = [*(it[0] for it in kqv.values()), conv.k_rel.weight, conv.v_rel.weight]
        for it in (*joined, *(conv.p_rel["__".join(it)] for it in edge_index_dict)):
            if torch.is_grad_enabled() and it.recorder.tensors.ops.edition >= Edition.NEWEST:
                out.reaches |= it.reaches
        out = conv.out_lin({kind: functional.gelu(out.flatten(1))})[kind]
        if out.size(-1) == x_dict[kind].size(-1):
            share = conv.skip[kind].sigmoid()
            out = share * out + (1 - share) * x_dict[kind]
        out_dict[kind] = out
    return out_dict


def _multihead_attention(
    attention: Any,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    key_padding_mask: Any = None,
    need_weights: bool = True,
    attn_mask: Any = None,
    average_attn_weights: bool = True,
    is_causal: bool = False,
) -> tuple[Tensor, Tensor | None]:
    is_masked = key_padding_mask is not None or attn_mask is not None or is_causal
    has_more_keys = attention.bias_k is not None or attention.add_zero_attn
    if is_masked or has_more_keys or attention.in_proj_weight is None:
        raise Unsupported(
            "its `MultiheadAttention` has a mask, `kdim` or added keys. Write it with `softmax`"
        )
    order = (0, 1, 2) if attention.batch_first else (1, 0, 2)
    q, k, v = (
        functional.linear(x.permute(order), attention.in_proj_weight, attention.in_proj_bias)
        .unflatten(-1, (3, attention.num_heads, -1))[:, :, at]
        .transpose(1, 2)
        for at, x in enumerate((query, key, value))
    )
    weights = (q @ k.mT / math.sqrt(q.size(-1))).softmax(-1)
    weights = functional.dropout(weights, attention.dropout, attention.training)
    out = attention.out_proj((weights @ v).transpose(1, 2).flatten(2)).permute(order)
    return out, (weights.mean(1) if average_attn_weights else weights) if need_weights else None


_PLAIN: dict[str, Callable[..., Any]] = {
    "HeteroLinear.forward": _hetero_linear,
    "HGTConv.forward": _hgt,
    "MultiheadAttention.forward": _multihead_attention,
    "to_dense_batch": _as_one_graph,
    "group_node_placeholder": _all_vertices,
    "get_node_offset_dict": _counts,
    "split_output": _by_kind,
    "group_edge_placeholder": functools.partial(_of_all_edges, "edge_index"),
    "get_edge_type": functools.partial(_of_all_edges, "edge_type"),
}
