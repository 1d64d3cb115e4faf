# U1 to U12: The documents claimed more than was measured

| claim | what was wrong | now |
|---|---|---|
| U1, U2, U3: int8 takes 17 s on 11 machines, 22 s on one, and is twice as fast with VNNI | All were measured with five-bit gradients, which f50592f removed. | Taken out of the README and the table in `docs/precision.md`. One host was measured again, on a smaller job. |
| U4: 1,000 nodes had the reference's bits | The linked page never ran the reference. An earlier build had, in [pauses](../pauses.md). | The README links that, and gives its size. |
| U5, U6: 1.07 times after a move, and predictions within 15% | One run with its worst epoch left out, and an earlier model. | `docs/planning.md` gives the whole range. |
| U7: capped links give a stall of a second | There were several stalls a job. | The claim is gone with its bug (D27). |
| U8: 2 of 1,800 flips are saved | It was an old build. | [Measured again](flipped-bit-in-hand.md). |
| U9: the audit covers int8 | Its one long int8 run was of the five-bit build. | [The checks](../promise-checks.md) say which runs were made on which commit. |
| U10: only sums cross | [They do not](raw-rows-cross.md). | `docs/architecture.md` lists what does. |
| U11: saved epochs are never lost | Not if all copies go at once. | `docs/halvard.md` speaks of one lost machine. |
| U12: Ray's autoscaler, and glibc 2.17 | Neither was tried. | `docs/operations.md` says so. |

**Tried again.** The pages on scaling, the tenth of 12B edges, time to a score, staleness and int8's accuracy still gave figures of earlier builds as if they were this one's. Each now says so.
None was measured again. The model of time is still up to 25% short on real machines, which were not at hand to fit it on. That is in the README's known issues, and
`test_docs.py::test_the_times_measured_on_real_machines_were_predicted_within_15_percent` is expected to fail. It reads the recorded runs, so only new ones can make it pass.

No code changed, and no test can show the others.
