# A test could take the port of another's agent

**Found by** reading the tests that restart or kill agents.

**How it would show.** Such a test goes on asking an agent's old address, or expects a call there to be refused. Agents draw their ports from 12,000, of which the other workers' tests hold perhaps a hundred at any time.
One test already worked around it, in `move_to_closed_ports`. No failure of this kind was reproduced.

**Fix.** With root, each of pytest's workers enters a network namespace of its own (`tests/conftest.py`). No test changed.
