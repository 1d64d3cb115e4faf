# S5: the tracer crashed on lazy objects

**Showed** in `weekly/tracer_crashes_on_lazy_objects.py`. **Cause:** `getattr`, `hasattr`, `vars` and even `isinstance` run an object's own code, and pass on all but an `AttributeError`.

**Fix:** `tracing/lazy.py` reads an object's `__dict__` and slots without asking it. Passing over such objects would have been shorter, but would hide a counter within one.
`to_pyg()` shares with its copy what `deepcopy` cannot ask. **Test:** `tests/oracle/test_lazy_objects.py`, with six sorts of object in seven places.
