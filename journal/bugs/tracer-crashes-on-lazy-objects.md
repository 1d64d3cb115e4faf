# S5: the tracer crashed on lazy objects

**Showed** in `weekly/tracer_crashes_on_lazy_objects.py`. **Cause:** `getattr`, `hasattr`, `vars` and even `isinstance` run an object's own code, and pass on all but an `AttributeError`.

**Fix:** `tracing/lazy.py` reads an object's `__dict__` and slots without asking it. Passing over such objects would have been shorter, but would hide a counter within one.
`to_pyg()` shares with its copy what `deepcopy` cannot ask. **Test:** `tests/oracle/test_lazy_objects.py`, with six sorts of object in seven places.

A subclass of `list` or `dict` that loads itself was still made to load. Containers are now read through their built-in class's methods, which show what they hold at the moment.
So a count within one is still found. `to_pyg()` shares a container that has its own `__iter__`, unless that holds a part of the module.
