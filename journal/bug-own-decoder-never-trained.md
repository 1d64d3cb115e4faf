# C1: A module's own link decoder was never trained

**How it showed.** The run reported a ROC-AUC of 0.95, and the module's decoder scored 0.52.

**Cause.** Only `forward` is traced, and what it does not reach was frozen in silence.

**Fix.** On a dataset of pairs, an unused part with weights is refused if it is evidently a decoder: by its name, or
because another of the module's methods uses it. Any other unused part, but for norms and graph layers, gets a warning,
since a spare layer trains rightly. Training such decoders was never promised.

**Test.** `tests/oracle/test_meanings.py::test_a_decoder_that_would_never_be_trained_is_refused`, seen to fail without
the fix.

**Cost.** A second head that another method uses must be frozen. A decoder with an unusual name and shape, such as
a square matrix that only the script applies, cannot be told from a spare layer, and is warned of.

**Tried again.** Decoders with other names were only warned of. One is now also known by its shape: it takes two tensors
or two embeddings side by side, makes one number of an embedding, or is a table with the embeddings' width.

**Open.** Refusing the square one would refuse spare layers that train rightly. `test_so_is_a_square_one_that_only_the_script_applies` is expected to fail.
