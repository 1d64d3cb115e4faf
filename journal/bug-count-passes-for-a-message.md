# N9, N10: A count of calls that decided the result passed for a message

**How it showed.** Two modules were accepted, and ended 0.07 and 0.25 from torch's weights. One did `if self.n > 10: self.warn()`, where its own `warn` changed a factor. The other
divided by its count inside a `try`. Both came with the fixes of [C24](bug-hidden-state.md), and c4cd5c8 had refused them.

**Causes.** A call counted as harmless by its last name alone. And the stand-in for a count refuses to be read by raising an error, which the module could catch.

**Fix.** A call is harmless only if its name leads, in the running frame, to the real `print`, a real logger or the like. A function that looks at `locals()` has no local that is
only for a message. Any error that reaches the user's code while a count is stood in for refuses the module, whether it is caught or not.

**Test.** Three more cases of `test_one_that_decides_the_result_is_refused` in `tests/oracle/test_hidden_state.py`.

**Cost.** A module that counts its calls and also catches some unrelated error in `forward` is refused.
