# C29: Muon passed over hidden matrices of typed layers

**Showed** in `typed/muon_selection.py`. **Cause:** only products outside messages were seen. **Fix:** messages are
unfolded into the graph of operations, and the matrix that an edge's type chooses counts as a product.

**Test:** `tests/oracle/test_muon_in_messages.py`. It fails without the fix. **Cost:** other bits for such models under
Muon.
