# Seeds 57243 and 87101: A second fault is told late

Of the simulation's seeds 30,000 to 129,999 at 8fdf604, these two fail. Neither loses an epoch or changes a bit.

| seed | what happens | what is wrong |
|---|---|---|
| 57243 | A disk hangs for 5.1 s, and a link is cut as it comes back. Four finished epochs are saved in the cut's first 1.4 s. | No stall is told within 10 s of the first fault. Probably those epochs start the count again, so it belongs with the known issue of a cut link. |
| 87101 | A machine loses power, and five seconds later a node of another is killed. | The stall is told in time, and no event names that node within 10 s. |

Both were only replayed then, and [were mended later](three-seeds-told-wrongly.md). Each is pinned in `crates/simulation/tests/schedules.rs`.
