# Guessed scales, and other waits among many partitions

**Decision.** Where a link carries only a few frames, sums leave on a guess of their scale, windows hold a whole exchange, small frames share a packet, and passes run while the totals travel.
[The exchange](../docs/exchange.md#many-partitions) describes them. No bit changes.

| ms for an exchange, 32 emulated machines | with pauses | without |
|---|---|---|
| [before](sums-on-arrival.md) | 2,347 | |
| passes after the totals, alone | 2,261 | |
| shared packets, alone | 2,183 | |
| wider windows, alone | 2,131 | |
| those three | 2,001 | 1,579 |
| and guessed scales | | 1,421 |

These are single runs on a crowded host.
