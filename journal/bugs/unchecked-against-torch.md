# Nothing held a trace against torch

**How it showed.** Every hunt found modules that trained as another model, with hashes equal to the reference's.

**Cause.** The tracer refused by a list, and no list is complete.

**Fix.** `tracing/guard.py`. `stratum sample` reads about 16 tiles, from which a graph of 509 vertices is made (up to 1,024
are all taken, or 8,192 with an embedding table). `stratum rehearse` takes three steps on it. Before each, the user's real
module gets the engine's weights, and their optimizer the engine's gradient, so Adam and ReLU cannot magnify a rounding.
A result differs if it is off by 1e-4 of its norm plus ten times what torch's own moves when weights and inputs are shaken by
1e-6. A job is refused if most steps have one, and a trace at the piece's size has the job's operations.

Torch's float64 is not the measure of rounding, because a module with a float32 constant or a `.float()` does not run in it.
`to_pyg()` is checked on a made-up graph, since the dataset may be gone by then.

**Test.** `tests/oracle/test_guard.py` breaks the tracer in ten ways, and each is refused. 400 random modules (200 programs,
and 200 of PyG's models with up to 12 layers of 128) agreed in every step, as did the models in `tests/oracle` and the examples
that they train.

**Cost.** 0.2 to 0.6 s on a busy machine, the same for 400 vertices and for a million; 11 s for 200 layers.

**What it does not see.** Dropout, which is off on both sides; what happens only after three steps, or in only one of them; a
link's decoder, int8, missing labels and Stratum's own optimizers, which have no twin of the user's; a module that fails on the
piece, of which the user is warned if their graph is larger.

Tried on the numerical bugs before they were mended, it refused C20 and passed C21 and C22. A norm hides small columns beside
large ones, and shaking the features loses the same digits as multiplying a difference out.
