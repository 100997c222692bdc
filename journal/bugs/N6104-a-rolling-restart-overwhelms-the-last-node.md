# N6104: A rolling restart overwhelmed the node that had just started

**Found** by [the peak season through a rolling restart](../limits-on-many-machines.md). Twice, a stopping node gave 95 leaders to one that was 6 s old, and writes then waited for 20 and 30 s.

**Cause.** The young node runs uncompiled code. And each of its 84 replicas that would lead again practised for 2 s, though they share one compiler. That was 35% of its replicas' time, mostly spent on opening a repair's drafts.

**Fix.** A node has 4 s of practice in all, for one replica at a time. While a fellow is under a minute old, a stopping node hands its busy leaders over one by one, within 8 s.

**Not chosen:** giving all to the older fellow. That one restarts next, and its 250 would then go to a node that has never led.

**Cost.** Such a stop takes up to 8 s longer. **Left:** at an eighth of the size, the worst write still waits for 4 to 6 s.

**Tests.** `LeaderWarmUpTest` and `PlannedStopTest` hold the two rules. They call new code, so neither could be run without the fix. The evidence is the runs.
