# A cgroup's limit killed the planner, where it should have refused

**Found by** the review of the known issues.

**Cause.** The planner refused when it was denied memory. A cgroup denies none, and kills.

**Fix.** Under a cgroup's limit the planner starts fewer threads, and one more reads the process's size every 10 ms. At 90% of the limit the job is refused (`planner/src/pool.rs`).
Other processes of the cgroup are not counted, as a run's own nodes may rightly fill it.
Counting them was tried (6b4ede47): once the group was full, the next move of tiles or lost machine ended `stratum train` in the middle of its run. They only lower the number of threads.

**Cost.** Planning is slower under a tight limit, and a job that needed between 90% and all of it is refused.

**Test.** `test_it_is_refused_before_a_cgroup_would_kill_it` in `tests/test_deep_plans.py`, and a full group in `tests/test_coming_and_going.py`. The limit is stated and not enforced, so no real cgroup has been tried.
