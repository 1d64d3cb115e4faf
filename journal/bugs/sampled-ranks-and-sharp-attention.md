# C19: Sampled ranks were called "mrr", and int8 attention had a wrong gradient

**Showed** in `known/limits_not_told.py`. Above `eval_negatives`, ranks within a sample kept the names of ranks among
all. They are now `sampled_mrr` and `sampled_hits@k`, in the log and on the page, and the run says how to get the true
ones.

In int8, large attention scores magnified the rounding of every row before them. All that scores depend on now stays
float32 on the way forward. The worst layer's error in `sharp_gat` fell from about 105% to 6%.

**Tests:** `test_a_rank_within_a_sample_has_another_name`, and `sharp_gat` is now held to the same bound as every other
model in `tests/oracle/test_int8.py`. Both fail without the fixes. **Cost:** int8 attention has other bits. For 4 layers
of GAT on 4 partitions, the planner's memory went from 94% of float32's to 100%, and its time rose by 4%.

**Tried again.** With `eval_negatives` one below the kind's size and equal to it, the log, `best` and the page had the right names. The
gradient in int8 was not tried.
