# Peak season on many machines

## The question

Does the repair rate grow with machines, and does live traffic hold when a zone is lost in mid-repair?

The size is 100,000 writes a second, 200 services, 2,000 partitions, three zones 2 ms apart, and ten million actions to repair. The aims are a `repair_s` of 120,
a live p99 of 100 ms, and three times the rate from four times the machines.

One machine of 32 cores cannot answer it. There, [a quarter of that traffic on half of those partitions](many-partitions.md) already took 17 cores, and only 25
partitions had damage. It also has no zone to lose, and no power to cut. [The earlier curve](scaling-out.md) had 120 partitions at most, and no fault.

The plan is `lab bench peak-season` at a quarter of the size on six machines of 8 cores, and only when that works, the whole on 24. By the figure above, live
traffic alone needs about 70 cores, and two zones must carry it and the repair.
