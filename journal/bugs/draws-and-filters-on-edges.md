# Draws and filters on edges went wrong

**Found by** the testing of tracing, and the following of leads.

**How it showed.** Reverses that `forward` added were dropped together with their edges. Attention after `dropout_edge` ended in NaN, and so did logistic noise on edges.

**Cause.** All parts of joined edges drew by one key. Messages were computed on edges that were left out, where an infinity met a gradient of 0. An edge's number had 16 bits, and could be 0.

**Fix.** Edges that come again get another key. What goes into an unbounded function is 1 on edges that are left out. A number is 23 tosses plus half a step.

**Cost.** An edge's draw takes 23 tosses for 16, and such functions one more selection. Earlier runs resume with their own draws, by `editions.py`.

**Test.** `tests/oracle/test_chosen_edges.py`.
