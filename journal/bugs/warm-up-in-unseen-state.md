# A warm-up in unseen state never ended

**Found by** the testing of tracing.

**How it showed.** A share that a generator gave with `yield from` stayed at its first value. So did counts in an integer parameter, a parameter's attribute or a very large array.

**Cause.** `state.py` did not read those.

**Fix.** It reads the iterators that a generator is in the middle of, and parameters with their attributes. Arrays of any size are summed piece by piece.

**Left.** A count in an object that only a library's call returns, and native code's state, cannot be reached. A function outside the module that scores its embeddings cannot be seen either.
Requiring `decoder` to be named would refuse every documented job that leaves it out, and would still not see the function.

**Cost.** Planning reads through every array that the module reaches, however large, and such modules are refused.

**Test.** `tests/oracle/test_trained_answers.py`.
