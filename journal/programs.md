# Compiling a stage, so that memory can be counted

**The problem.** The stand-in has 56 GB of activations and 88 GB of memory. At 11 x 4 a matrix of one partition is
158 MB, so a node has room for 11 of them with its graph and buffers, and 8 are its layers' stash. One careless
temporary decides whether the main job must recompute. And a user's own layer has to get the same guarantee.

## Options

1. *Hand-written forward and backward code for each layer, with a formula for its memory.* The formula and the code
   can drift apart, and a user's layer would need both.
2. *A run-time autograd that frees as it goes.* Its peak is known only by running it, and a plan must be refused
   before anything runs.
3. **Differentiate once, then compile each stage's part of the tape, and count the result.** The planner and the node
   call the same function, so they cannot disagree.

Only the third was built; the others fail a promise and not a benchmark.

## What it gives

Full-width matrices at the worst moment, for a 32-layer model (the tests in `compile.rs` pin these):

| stage | matrices | exchanges a batch |
|---|---|---|
| 8 GCNII layers, kept | 10 | 16 |
| 8 GCN layers, kept | 9 | 16 |
| all 32 GCNII layers, every fourth kept and the last four | 14 | 85 |
| all 32, spilled | 3 | 64 |

Three things got GCNII to a matrix a layer and two more:

- **ReLU saves a bit, not a float.** Its sign mask is a value of the graph, 1/32 of a matrix wide.
- **Save what the backward pass reads, and not the finished aggregate.** The design suggests the aggregate, which
  lets a layer be recomputed with no network. But the gradient reads the product's input, the aggregate mixed with
  the initial residual. Saving that, in the aggregate's place, frees the residual for the whole backward pass: 10
  matrices and not 11. With 11 the main job would not fit at 10 x 4.
- **Values that follow from the dataset alone** (degrees, scales, features with dropout) are made again in each pass.

Recomputation needed no mechanism of its own. Work is listed on demand, so a value that was not saved is listed
again from whatever was.

## What failed

The rule for "follows from the dataset alone" first let through a learned row added to such a value. A later stage
then made that value again without holding the parameter: a wrong answer, in silence. No built-in model does this.
Random operation graphs on random grids found it (fixed in ffed8e9).

Our first count of the recomputing case above was 13. The compiler's 14 was right: we had forgotten that the initial
residual is needed again while layers are recomputed.
