# Sampled steps make epoch 0

**Decision.** With `sampled_steps`, the command trains the reference on small subgraphs, and the cluster starts from the result. The exchange, the protocol and the four promises know nothing of it.
