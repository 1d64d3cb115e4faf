"""Traces a `torch.nn.Module` into the engine's graph of operations. It needs torch.

Read from the bottom up:

- `operations.py` records the engine's operations, which give each vertex a row.
- `messages.py` keeps rows of edges as formulas, until they become sums over neighbours.
- `both_ends.py` computes them edge by edge where no cheaper form holds them.
- `tensors.py` gives all of those the shapes of tensors.
- `primitives.py` and `formulas.py` say what each of torch's operators does to those.
- `recorder.py` hears the operators from torch, and `module.py` makes the model call them.
- `inputs.py`, `kinds.py`, `pairs.py` and `draws.py` are what it can be given or draw, and
  `rewrites.py` is library code in a form that can be traced.
- `state.py` refuses what the user's code changes between calls, and `outside.py` what it asks of
  the system, unless `ignore_state` lists it. `lazy.py` lets both look at any object.
- `layers.py` cuts the result into layers, and `model.py` writes it down.
- `loss.py` and `optimizer.py` do the same for the rest of a training loop.
- `arguments.py` refuses a `forward` that would not get what it asks for.
- `decoders.py` looks for a link decoder of the module's own.
- `guard.py` holds the result against torch, on the small graph of `piece.py`.
- `callbacks.py` notices an `on_epoch` that changes what was traced, or with `weights.py` a weight.
- `copying.py` and `prepared.py` make a run's weights a module again, which `origins.py` marks.

What is not understood exactly is refused, and `refusal.py` finds the user's line.
"""
