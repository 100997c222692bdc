# The targets for a repair's speed, and what bounds each

The aims were ten million actions four times as quickly as 44460707, the other repairs twice as quickly, and half the live p99. **None of those is met.** This page gathers, for each, the roofline, what was measured and what was tried.

A roofline here is [the rig](tuning-repairs.md#rooflines), warm, with free cores and no followers, Raft or ordinary traffic, or the [offline prototype](drafting-in-bulk.md#the-roofline). Both are from before most of the changes. Times are medians on 32 cores, in seconds.

| | 44460707 | Target | Roofline: rig; prototype | Measured since | The bound | Tried |
|---|---|---|---|---|---|---|
| `night` | 4.4 | 2.2 | 1.2; 2.0 | 3.9 | The threads of `orders`, shared with live writes, and cold code, which costs the rig 0.7 s | [Cheaper merges](cheaper-merges.md), four collectors |
| `night --scale 4` | 19.5 | | | 13.7 | Drafting keeps 140,000 actions a second | [Large repairs](large-repairs.md) |
| `night --scale 10`; `30` | 64; 199 | 16; 45 | At 45 s, 28 µs an action on an `orders` thread, and 102 on the machine | 44.8, in one run of `together`; not timed | The machine: an action took 193 µs in all | The same. Leaving out all logged bookkeeping, which is unsafe, saved a sixth of the thread |
| `tpcc` | Not timed beside it | Half | | 33.8, one run | Reads of rows, and the thread while rows switch | [One hot key](hot-keys.md) |
| `app exchange` | 8.0 | 4.0 | 3.8; 1.8 | 7.9 | 2.8 visits an action, of which half change nothing | Narrower and wider fronts, and [serial numbers on workers](drafting-in-bulk.md#serial-numbers) |
| `app insurer` | 7.2 | 3.6 | 4.2; 2.6 | 8.2, one run | The two threads of `claims` | Scans from their records |
| `app arena` | 27.7 | 14 | 14, cold; 4.0 | 19.0 | 100,000 visits of one key. No design for that key could gain over 1.6 times | [One hot key](hot-keys.md) |
| `fan-in` | 6.5 | 3.2 | 3.5; 3.4 | 6.1, and 6.8 in one later run | Three partitions' threads | [The front](hot-keys.md#the-front) |
| `look-ups` | 5.1 | 2.5 | 3.9; 1.2 | 5.0, one run | Six partitions' threads, and 1.5 executions an action | [Less speculation](drafting-in-bulk.md#what-did-not) |
| `queue` | 11.7 | 5.8 | 4.8; 1.8 | 9.1, one run | One key's visits, at 65 µs each | [One hot key](hot-keys.md) |

So for `insurer`, `fan-in` and `look-ups` the target lies below what this engine reaches with nothing else on the machine. Their partitions' threads would have to stop handling single visits.

| Live writes | 44460707 | Target | Measured since | The bound | Tried |
|---|---|---|---|---|---|
| p99 during the night, ms | 131 | 45 | 91 | A pause of G1 is 30 to 50 ms, and a write that reads first passes two leaders' queues | [Pacers](tails-of-live-writes.md), low priority, [collectors](cheaper-merges.md#collectors) |
| The longest refusal in `arena`, s | 23 | 5 | 15 | [The repair's own length](bugs/K46-rejections-wait.md) | An early switch, which let a request spend money that never was |

Three figures are worse, and were not traced, since wrong answers came first. In single runs, `insurer` had a p99 of 242 ms against 133, and `tpcc` refused a new order for 11 s, or 23 s if it ended rejected.
In `outage --down billing`, 2,900 to 3,900 writes away from the damage were refused for a moment, against 420 to 510.
`tpcc --scale 0.15 --rate 1500` on eight busy cores, one run of 18 s, refused an accepted order for 0.6 s at most, so it does not show the 11 s. It held a rejected one for 14 s, which is probably [the known wait](bugs/K46-rejections-wait.md): TPC-C rejects one order in a hundred, after it has looked up prices.

`ScenarioWorkTest` counts that the thread's reads and log bytes for an action are the same at two sizes, eight times apart.
