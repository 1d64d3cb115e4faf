# N9, N10: A count of calls that decided the result passed for a message

**How it showed.** Two modules were accepted, and ended 0.07 and 0.25 from torch's weights. One did `if self.n > 10: self.warn()`, where its own `warn` changed a factor. The other
divided by its count inside a `try`. Both came with the fixes of [C24](hidden-state.md), and c4cd5c8 had refused them.

**Causes.** A call counted as harmless by its last name alone. And the stand-in for a count refuses to be read by raising an error, which the module could catch.

**Fix.** A call is harmless only if its name leads, in the running frame, to the real `print`, a real logger or the like. A function that looks at `locals()` has no local that is
only for a message. Any error that reaches the user's code while a count is stood in for refuses the module, whether it is caught or not.

**Test.** Three more cases of `test_one_that_decides_the_result_is_refused` in `tests/oracle/test_hidden_state.py`.

**Cost.** A module that counts its calls and also catches some unrelated error in `forward` is refused.

**Replaced.** That list still refused a count that went to a logger of the user's own. `tracing/counts.py` now judges by behaviour, and `logs.py` is gone. The real module and loss run in torch on the piece, with each count, log and
the clock moved ahead, and must give the same outputs, loss and gradients. A moved number is a real `int` or `float` that also knows its future, so each comparison tells which step would turn it, and that is tried too.
What changes and cannot be moved, such as dice, is refused. `tests/oracle/test_counts.py` has the cases, and all of its harmless ones were refused before. Such a module's trace takes a second or two longer, and a logging service hears made-up steps.

**Not seen.** A result that depends on a count only beyond a million calls and by no comparison, or only in a call that also fails; a string or a large array as the state; `os.urandom`, `datetime` and files. Two of these have a test that is expected to fail.

**Tried again.** Judging by behaviour accepted modules that had been refused, and trained them wrongly: a count that thaws a layer, lowers the learning rate or changes a weight after its use, a window
such as `0.3 * epochs <= n < 0.4 * epochs` or `int(n / 7) == 9`, and any global of a module that is installed as a package. A count that froze a layer left it frozen. Now the results include all that a call leaves for the optimizer,
the job's first 300 steps are all taken and 40 more are spread over the rest, and a walk from the module and the loss enters the packages of both.
The made-up steps also reached open files, TensorBoard, services and other programs, and `safetensors` overwrote a real checkpoint. `tracing/hush.py` silences the usual ones, and stops and refuses any other use of the network or of a program.
`tests/oracle/test_count_trials.py` has these, each seen to fail without the fix, and scipy's dice. It costs up to 400 more runs on the piece, only for a module that counts.
A narrow window after step 300 that no comparison shows is still missed, and an unknown library that writes from C or from its own thread is still heard.

**Narrowed again.** Each of the job's steps is now taken, and more kinds of state lead to that: see [H4](state-that-is-no-count.md).
