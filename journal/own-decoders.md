# A decoder that the user wrote

**Decision.** `forward` gets a stand-in for `edge_label_index`. What it reads at a pair's ends becomes the model's output, and what it computes from there becomes a list of row-wise operations,
which the last stage runs on strips of 64 pairs. Negatives, losses, ranks and the fetching of partners stay as they are for DistMult.

| option | an MLP | ComplEx, RotatE | new traffic | outcome |
|---|---|---|---|---|
| more named decoders | one shape | yes | none | not built: Decagon's would be next |
| only decoders that are a product of a query and a row | no | with algebra | none | not built |
| a negative of its own for each pair, as in PyG | yes | yes | a row and its gradient for each | not built |
| any function of one pair, against the shared pool | yes | yes | none | chosen |

Each end's owner scores a true pair, and gets the same bits, since a row's result does not depend on its strip. Each takes its own embedding's gradient, and half of the weights'. Dropout is keyed by the pair.

The price is that a query no longer meets the pool in one product: it pays for the whole decoder at each negative. So such a job draws 64 negatives and ranks among 1,000, unless it says otherwise. Neither number was tuned.

The check against torch makes every vertex of its small graph a negative of four pairs. The loss then depends on no draw, and the scores, the loss and all gradients are compared.

## What failed

- With cross-entropy, the usual loss, an MLP's last bias was never learned: a softmax does not see a shift. PyG's examples train such scores as logits, so the default here is binary cross-entropy.
- A result was first taken for scores if it had as many entries as there are made-up pairs. Logits of 5 classes on a graph with 3 edges a vertex have just as many.
