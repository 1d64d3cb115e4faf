# A scale for each column, where a sum needs one

**Decision.** The tape gives a sum over neighbours one scale for each column, unless it can tell that the terms come from
a matrix product and that nothing magnifies a small column afterwards (`model/src/balance.rs`). Built-in models are all of
the second kind, and keep their bits.

| way | `aggregate(w * x) / aggregate(w)`, with `w = exp(5x)` | cost |
|---|---|---|
| one scale a row, as before | off by 2.6, and its gradient by 1e18 times (as reported) | none |
| a scale for each column, always | as near float64 as torch's float32 | 16 more bits a value on the links, a second gather, and other bits for every model |
| **a scale for each column, where the graph does not rule out the need** | the same | only in such layers |

The second and third rows' accuracy is the oracle's: `UnshiftedSoftmax` and a power mean in `tests/oracle/modules.py` are
held to four times the error of torch's float32, in every layer's gradient. The power mean was seen to fail without
column scales.

## The problem

A destination's terms were all rounded to 25 bits below the largest entry of any of them. A column that is e^25 times
smaller than its neighbour is then zero. That is harmless if a product mixes the columns next, and ruinous if the sum
is divided by. The reference rounded alike, so equal hashes said nothing.

## Why a rule on the graph, and not a test on the data

We first wanted to try one scale, and to fall back when a column had lost its digits. No cheap test tells that. A small
total may be a true zero after a ReLU, or a cancellation that float32 suffers too. A source row with entries twelve powers
of two apart is normal after any ReLU. Stopping with an error has the same trouble.

The graph does tell. A product's every column is a sum over the whole input row, so in float32 each already has an error
of about 2^-24 of the row's size. Rounding such a row on one scale loses nothing that torch had. Biases, gains, gates,
dropout, sums and a factor for the whole row keep that so. Everything else, `exp` and the dataset's own features
included, is taken not to. The gradient's sums are judged by the same rule, so the layer above gets column scales both ways.
An operation that the rule does not know takes the slow way, so forgetting one costs time and never accuracy.

## Not built

- *One scale for each column of the whole matrix.* It does not help: in the layer above each vertex has its own large columns.
- *Bins as in ReproBLAS.* They need no agreement on scales, but send 64 bits or more for each value, against 16 + 26.
- *Wider terms.* No fixed width holds e^50.

## What is left to doubt

A user's own weights can make a product's columns unequal, by scaling one row of the matrix down a million times.
torch then keeps that column's digits, and a sum with one scale does not. It matters only if something magnifies the
column again, and the rule sees `log`, division and BatchNorm but not a second matrix that undoes the first.
