# What delay does to training, and weight prediction

A pipeline at staleness 7 makes up to 8 times as many steps. The question was how much less each is worth. The final
table is in [docs/staleness.md](../docs/staleness.md), and every seed in `benchmarks/staleness.json`. Epoch counts
are exact functions of the job, so the load on the host does not matter to them.

**Wrong guess: a few steps' delay is nearly free,** as PipeDream-2BW reports for one step on mini-batches. The first
run, 8-layer GCNII on Cora at staleness 7, peaked at 61% and stood at 18% after 300 epochs, where staleness 0 had 80%.

## Why

Take gradient descent with Adam's running mean (β = 0.9) on a quadratic of curvature λ, with a delay of *k* steps,
and weights extrapolated by *T* times their last step. It is stable while every root of

    (z - 1)(z - β) z^k + rate λ (1 - β) ((1 + T) z - T)

is inside the unit circle. The greatest stable rate × λ, found numerically:

| | k = 0 | 1 | 3 | 7 |
|---|---|---|---|---|
| as it comes | 38 | 0.99 | 0.34 | 0.16 |
| no momentum (β = 0) | 2.0 | 0.99 | 0.44 | 0.21 |
| predicted, T = k | | 2.7 | 0.71 | 0.23 |
| predicted, T = 2k | | 2.9 | 0.59 | 0.16 |
| predicted, T = k, β = 0.98 | | 6.5 | 1.7 | 0.53 |

Momentum lets an exact run take large steps across sharp valleys, and one step of delay takes all of that away.
Prediction wins back a factor of 1.4 to 2.7, and looking further ahead than the delay gains nothing. Adam's scaling
keeps an unstable run from blowing up, so it swings instead of failing. That fits what the curves show.

## Remedies tried

One seed each, 8 layers, rate 0.01 unless given. The mean is of the last 20 evaluations, and shows the swinging.

| | Cora, 500 epochs: best, mean | Pubmed, 400: best, mean | stand-in / 10, 100: best, mean |
|---|---|---|---|
| k = 0 | 0.826, 0.808 | 0.806, 0.770 | 0.848, 0.817 |
| k = 3 | 0.804, 0.709 | 0.818, 0.792 | 0.499, 0.410 |
| k = 3, predicted | 0.830, 0.792 | 0.806, 0.683 | 0.676, 0.603 |
| k = 7 | 0.734, 0.453 | 0.728, 0.238 | 0.339, 0.297 |
| k = 7, predicted | 0.748, 0.699 | 0.760, 0.518 | 0.438, 0.356 |
| k = 7, rate / 4 | 0.720, 0.609 | 0.760, 0.587 | 0.435, 0.412 |
| k = 7, rate / 8 | 0.716, 0.460 | 0.764, 0.603 | 0.352, 0.269 |
| k = 7, rate / 4, predicted | 0.788, 0.682 | 0.800, 0.732 | 0.493, 0.408 |

These gained little or nothing:

- **Less momentum**, the usual advice for asynchronous training. On Cora at k = 7 the best score in 300 epochs was
  0.61 with β = 0.9, 0.70 with 0.5 and 0.66 with 0, and none came near 0.82.
- **More momentum with prediction**, which the quadratic recommends. On a generated graph of 17,000 vertices at
  k = 7, epochs to 70% were 32 with β = 0.9, 38 with 0.97 and 44 with 0.99.
- **Half the horizon.** On Cora at k = 7 its best was 0.76 against 0.71, but it first reached 70% later (epoch 296
  against 248). One seed cannot tell them apart, so there is no setting for it.

## The decision

Prediction stays (commit 3218b14). In the final table it needs fewer epochs in 16 of the 18 comparisons at the same
rate, as many in one, and 7% more in one. It extrapolates the weights'
last step instead of reading the optimizer's moments, so one rule serves SGD, Adam and AdamW with any schedule,
decay or clipping.

The forecasts are made at the step, and stored and checksummed beside the versions. Making them at each pass would
save k copies of the weights, which are kilobytes to megabytes beside gigabytes of activations, but would give a
flipped bit one more unchecked place to hide.

It does not make staleness 7 cheap. Saved epochs an hour overstate such a run's progress 3 to 6 times, and the
documentation says so.
