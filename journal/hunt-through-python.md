# A hunt for wrong answers through the Python API

Each case trained four epochs with `Job.reference`. The change of its weights was held against torch's in float64, with torch's own float32 as the yardstick, and `to_pyg()` was called.

| cases | what they varied | found |
|---|---|---|
| 219, also with the build from before the check against torch | PyG's layers and aggregations, hubs, binary, offset and scaled features, positions, habits of modules, optimizers, schedulers, losses | [differences under a maximum or a weight](bug-relative-positions.md), [softmaxes of one column](bug-attention-large-features.md), [a refused copy](bug-copy-uses-the-original.md) |
| 44 | ways to write a difference, norms on offset features, activations on outliers | differences in and under attention lose digits, which is a known issue |
| 11, against scikit-learn | absent classes, tied scores, labels in other units | nothing. With two classes, average precision is the mean over both, as documented, and not scikit-learn's binary one |
| 3 earlier runs, resumed on a cluster | BatchNorm, GAT, `PointNetConv` | Python refuses the last, whose trace has changed. `stratum train` and `to_pyg()` take it |
| 1, in int8 | columns in other units | [they were zeroed](bug-int8-loses-small-columns.md) |

Two modules that once trained rightly were refused as state that changes from call to call, [until that was mended](bug-hidden-state.md): one formats a global counter into a log message, and one stores the time in a global.
Cases with dropout were only seen to run. Two GATs whose steps are chaotic (features near 1,000, and of 1e8) ended 40 to 50 times as far from float64 as torch did. Their first gradients were as near as torch's, so
we took that for chance, and did not prove it. Links, typed graphs and new graphs were not hunted.
