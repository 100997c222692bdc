# K150: Stalls that were each seen in a run or two

**Found** by a model that read the journal: writes that stall after a restart on a saturated machine (K150), a repair that was slow under a kill a second (K177), writes refused for 90 s in `tpcc` (K179), and blocks that took a minute (K183).

**Cause.** None was traced. For K150, `Balancer` already waits a minute before a pressed leader hands back. For K179, [fenced writers now take turns](K147-wide-fence-starves-writers.md).

**One try to show them again,** on four cores of an overloaded machine:

| For | Run | Result |
|---|---|---|
| K150, K183 | `lab faults --minutes 0.75 --seed 228738262514557 --only long-outage,restart,kill --rate 500` | Right, with five faults. No write waited over 1.5 s, and the first block took 1.3 s |

The runs of K177 and K179 were not repeated.

**Test.** None, since no way is known to show them.
