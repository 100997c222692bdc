# A quicker peak season

[The table of 0.7.0](where-the-time-goes.md) shows machines that mostly wait. This is the account of what was changed, and of the runs on many machines.

## The questions for many machines

1. **What does a live write wait for during the switch, and what fills the check's memory?** Both show only with 250 replicas and 4,000 writes a second on each machine, and with a real network between them.
   One machine of 32 cores cannot carry three such nodes beside other work. The smallest cluster is a quarter of the peak season: six machines of 8 cores, and one that loads, sends and checks.
2. **Are the refusals of the brief's night through restarts the design's, or those of one crowded machine?** The same six machines can carry its 153 processes.
3. **Do the changes bring the whole peak season within twice its limit, with no fault and with a lost zone, and what is the next bottleneck?** The coordinator's lag showed only at 2,000 partitions.
   That takes 24 machines and four senders, which are held only for the runs. The release and the new build take turns on them.
