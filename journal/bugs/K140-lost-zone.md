# K140: Writes went unserved when a zone was lost

**Found** by the [run of the peak season](../peak-season.md), at 2,000 partitions.

**Cause.** Not confirmed. That entry has the likely one, and its change.

**Run again, far smaller.** `lab bench peak-season --faults --regions 4 --partitions 3 --scale 0.1 --rate 300` had 60 partitions on three nodes, each standing for a zone, on four shared cores. One was killed as the repair began, and started 15 s later. The run was right, with 14,208 acknowledged writes checked and none unserved. The p99 was 971 ms. That is one run, and says little about 2,000 partitions.

**Test.** None can show it on one machine.
