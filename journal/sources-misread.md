# Sources that were misread

**Decision.** Each of three silent mistakes is mended where all of its cases pass.

| at 075f0b3 | now | where |
|---|---|---|
| an output named `s3://...` went to a local folder `s3:`, with exit code 0 | refused | `require_local`, on every argument of type `PathBuf` and every path of a job; `_paths.py` |
| five of OGB's datasets had half their edges | the loader's graph | a table of `add_inverse_edge`, from `master.csv` in OGB's package |
| a `HeteroData` after `ToSparseTensor` had no edges | the same dataset as before the transform | `_edges.py`, shared with `Data` |

**URLs.** A parser on each argument would be forgotten on the next one, so the command walks all that it has parsed. `pathlib` makes `s3:/a` of
`s3://a`, so a scheme and one slash at the start count too. A colon further along does not. Python has to check before it makes a path absolute, which hides the scheme.

**OGB.** The flag is not in the download. Guessing from the edges cannot work, as a citation graph and an undirected graph listed once both have no reverses.
So datasets are recognised by name, or by a file that only they have. An unknown folder gets a warning and not a refusal, since such folders imported rightly before.
Turning on `--undirected` looked like enough, and is not: the loader doubles loops too, and never looks for reverses that are there. That option keeps its meaning, so that
runs which used it resume on a new import. For links, the loader reads `raw/`, not the training pairs, so that list is now used. Knowledge graphs keep their
reverse types, which the loader does not add. All of this follows the loader's source; no real download was at hand.

**PyG.** `adj`, dense and scipy matrices, and values that are rows are read too. A wrong guess: an `EdgeIndex` seemed to need care, as its `to_dense()` is the adjacency matrix, but `detach()` has made it a plain tensor by then.

**A second look**, with OGB 1.3.6's own loader on small folders in its layouts, under three names each. Nine datasets gave its fingerprint. `ogbl-wikikg2` has twice
its edges, by the reverse types; that default stays, since released runs were trained on it, and `undirected=False` now leaves them out. The loader reads a `split_dict.pt`
first, and now import does. In PyG's data, coalescing a COO matrix had sorted its entries away from `edge_attr` and merged repeats (186 edges of 200), and block matrices
gained their zeros (604 of 200). Entries are now taken as stored, as in `to_edge_index`. A `HeteroData` whose edges are turned round or out of place is refused.
