# Does it learn, and do the bits last?

Short runs that equal the reference and PyG show neither. A mistake in dropout, initial weights or weight decay
passes both and costs accuracy, and a rare difference in the bits takes hundreds of steps to occur.

The job is `examples/cora/job.toml`: GCNII, 32 layers of 64, the paper's settings, on 2 partitions by 2 stages.
Nothing was tuned, and these are the only seeds that were run.

    python benchmarks/cora_accuracy.py cora.npz [--check-bits]

## Accuracy (commit eaa0753)

| seed | test accuracy | epoch of least validation loss | epochs trained |
|---|---|---|---|
| 0 | 85.4% | 879 | 979 |
| 1 | 84.3% | 991 | 1,091 |
| 2 | 85.4% | 562 | 662 |
| 3 | 84.5% | 978 | 1,078 |
| 4 | 85.8% | 544 | 644 |
| **mean** | **85.08%** | | |

The paper has 85.4%, and the target was 84.5%. With seeds 0.6 apart, five cannot tell 85.1 from 85.4.

The five were run again at 69d1ef6, after the engine's rewriting for speed, at de53155, with its further guards, and at
35e8be3 and d70ffac. Every figure in the table was the same each time.

## Bits (commit 439fa10)

For seed 0, all 979 saved epochs had the reference's `weights_sha256`, training loss and validation loss. Epoch 500
is `e3cd3aa87e6df54c…` and epoch 979 is `5e84fd16e9a177ad…`. The 32-core host had a load of 70 to 380 and ran out of
memory once meanwhile, so the run's timing was as irregular as it gets, and says nothing about speed.
