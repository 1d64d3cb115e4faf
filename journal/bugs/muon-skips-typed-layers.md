# C29: Muon passed over hidden matrices of typed layers

**Showed** in `typed/muon_selection.py`. **Cause:** only products outside messages were seen. **Fix:** messages are
unfolded into the graph of operations, and the matrix that an edge's type chooses counts as a product.

**Test:** `tests/oracle/test_muon_in_messages.py`. It fails without the fix. **Cost:** other bits for such models under
Muon.

**Tried again.** `RGCNConv` plain, with bases and with blocks, `FastRGCNConv` with 20 types and `GINEConv`. Muon took each hidden
tensor of two axes, and left the first and last matrices and `comp`. It held.
