# The last checks: old bugs, odd jobs and old files

**Result.** None of these checks showed a loss or a wrong answer. One bug that costs only time is still open. All ran on a release build of a6e29535's source, on five cores of a busy host.

| check | result |
|---|---|
| the 201 scripts that showed earlier bugs, first run | 191 right, 2 showed their bug, 8 gave no verdict |
| the same, second run | 194 right, 2 showed their bug, 5 gave no verdict |
| the sweep of odd jobs, seeds 8110000 to 8110185 | 183 of 186 pass, and the tracer refused one of those. **3 ran out of time.** |
| the sweep with agents started by hand, seeds 8120000 to 8120020 | all 21 pass |
| the census of models | Of 184 models, 166 match torch and 18 are refused. None is wrong. |

The three seeds, 8110001, 8110006 and 8110142, drew `STRATUM_ISA=portable`, and were still saving epochs after the sweep's 90 s. Given 400 s, all three pass.

Some small fixes came later. On a quick build of 0ebdabec, the 29 scripts about losses were run again: 28 were right, and so was the changed copy of the other, `dropped_disk_gives_a_wrong_dataset`.

## The scripts that were not right

The first run was started under `nohup`, so SIGHUP and SIGINT were ignored, and it lacked a build of 075f0b3 for one script. That is why there was a second. Each ran four scripts at once, beside the census or the sweep.

| script | runs | why | what was tried then |
|---|---|---|---|
| `listing_for_1000_partitions_is_dropped` | both: bug | **It is real.** Planning took 66 to 80 core-seconds and listed no mirror, against 1 s with `hub_degree` given. | It has an expected failure and is a known issue. Two sparser graphs did get mirrors at 1,000 partitions. |
| `new_parent_folder_loses_the_import` | both: bug | It wants a worker to compute while the command with `--share` is away. Workers now wait for that command. | With the command back, the worker joins, the import resumes and nothing is left. |
| `dropped_disk_gives_a_wrong_dataset` | both: none | It waits for the step "reading v.parquet", which is now "reading vertices". | It is right with the new words. |
| `workers_scratch_is_readable_by_all` | both: none | It waits for such a step too, and then freezes the leader, which workers need. | It is right with the leader left running. |
| `one_reset_ends_the_import` | both: none | Tasks are no longer claimed in the bucket. | It is right with the reset aimed at the import's reservation, and at a listing. |
| `unreadable_shard_hides_its_good_neighbour` | both: none | It expects two holders for each shard, and there are three. | It is right when all three copies of one shard lie beside unreadable files. |
| `ray_local_shards_on_a_former_host_are_lost` | first: none | No host had only local shards after the power cut. A slow holder may have been given a third whole copy, but **that is a guess**, as the disks were not kept. | It was right twice. In nine more set-ups, two hosts had copies and the third had local shards. |
| `ray_collector_cuts_the_backup_short` | first: none | It was starved, and its upload was under way when its time ended. | It is right by itself. |
| `attaching_to_128_machines_floods_train` | second: none | It was starved, and did not reach the epoch at which it begins. | It is right by itself. |
| `stalled_seconds_go_back_and_leap` | first: none | It sends SIGHUP. | It is right without `nohup`. |
| `import_after_an_upgrade_strands_the_run` | first: none | It needs 075f0b3. | It is right with that build. |

The five changed scripts were copies, and were not tried on the builds that had their bugs.

## What earlier releases stored

`tests/released/test_stored.py` verifies, exports, predicts and resumes stored runs, with the bits of the release that made them. It had no files of 0.2.0 until this check.

| archive | made by | holds |
|---|---|---|
| `stored.tar.xz` | 075f0b3 | two datasets and seven runs |
| `backups.tar.xz` | f70ca5ab | two datasets, eight runs and five backups |
| `0.2.0.tar.xz` | b704d41e | the same |

By hand, 0.2.0 made a dataset and trained 3 partitions of 2 stages with a backup, and all its processes were killed after epoch 12. This build then resumed the run, went on `--from` the backup's epoch 9,
and trained anew on the dataset. All three had the weights of an unbroken run of 0.2.0 in each of 40 epochs, and the backup's predictions had that run's bytes.
