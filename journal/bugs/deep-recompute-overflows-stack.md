# E7: Planning a deep, recomputed model overflowed the stack

In `plans/deep_recompute_overflows_stack.py`, `Lister::get` called itself once for each operation back to the nearest saved value.
It now keeps that way in a list. A test in `plan/src/compile.rs` compiles 3,000 such layers on a stack of 256 kB. It was not run without the
fix; the script, which showed the bug, now passes. It costs nothing.
