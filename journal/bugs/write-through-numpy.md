# A write through NumPy that changes no number raises no error

**This is still open.** Both ways that were built miss most such writes, and break code that is right.

**Found by** reading; it was a known issue.

**How it shows.** `on_epoch` clips a weight through NumPy. The module still holds its first weights, which lie within the bounds, so nothing changes and nothing is raised. The run's own weights are never clipped.

**Cause.** A write is seen by torch's operators, or by its numbers. This one has neither.

**Attempts.** A function mode changed what `Tensor.numpy` gives for a weight. Here `a` is that array.

| `on_epoch` | a read-only array | a subclass that tells of writes |
|---|---|---|
| `np.clip(a, -1, 1, out=a)`, `a[a > 1] = 1` | caught | caught |
| `a[:] = a.clip(-1, 1)` | caught | missed |
| `p.data = torch.from_numpy(a.clip(-1, 1))`, or the same by `copy_` | missed | missed |
| a write to `np.asarray(p.data)` | missed | missed |
| loads the run's weights with `a[...] = ...`, as the manual allows | **raises** | passes |
| only reads, through `torch.from_numpy` or a writable buffer | **warns, or raises** | passes |
| looks up `type(a)` | passes | **raises** |

**Why the rest cannot be seen.** Numbers that have left torch and come back equal are also how weights are put back after an evaluation. The two calls read the same, and write the same bytes to the same place.

**Test.** `test_so_is_one_through_numpy` in `tests/oracle/test_written_weights.py`, which is expected to fail.
