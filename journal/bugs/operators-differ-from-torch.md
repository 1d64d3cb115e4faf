# C23, C31: Operators meant something else than in torch

**How it showed.** Ten rare uses trained as another model, and the reentrant `checkpoint` was refused.

**Cause.** Formulas gave back their operand where torch copies; booleans were counted; `a / b` was `a * (1 / b)`;
indices lost their shape or type; an `autograd.Function` was noticed only if it ran an operator.

**Fix.** The recorder clones what any formula gives back unchanged, and hears every `autograd.Function`, running a
checkpoint's function itself. A comparison divides with the new `Op::Quotient`, up to four steps back; all other
quotients keep their bits. One edge dropout that goes both ways is refused. The rest were mended in their formulas.

**Test.** `tests/oracle/test_meanings.py::test_an_operator_means_what_it_does_in_torch` and
`::test_what_has_no_such_meaning_here_is_refused`, seen to fail without the fix.

**Cost.** Modules that compare a quotient have other operations.

**Tried again.** Thirteen activations on outliers, norms on offset features and some twenty losses gave torch's weights.
