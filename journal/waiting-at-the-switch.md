# What writes wait for in an upgrade

## The problem (K439)

`lab/upgrade/run --switch` allows a write 10 s. It had seen 8 to 25 s, always on crowded cores, and nobody had profiled that.

## Measured

All runs had the defaults, on ten cores that other work also used. The machine's load was 60 to 140 on 32 cores. The kernel's counts for each thread say how long it ran, and how long it waited for a core.

| From | Seed | Leaders again after | Longest write | Waited for a core, for each second that it ran | Verdict |
|---|---|---|---|---|---|
| 4ce618cff, before these changes | 1966327891 | 3.3 s | 7.9 s | 2.3 s | Right |
| The same, with a profiler | 2130319344 | 3.0 s | 5.8 s | 2.1 s | Not judged |
| 4ce618cff, with a backup and the way back | 1666112902 | 3.0 s | 6.6 s | Not read | Right |
| This release | 2800124518 | 6.8 s | **25.6 s** | Not measured. A build and a simulator also ran on those cores | **Failed** for that wait |
| This release | 724027722 | 3.0 s | 6.3 s | 2.3 s | Right |
| 4ce618cff, to 937de495b | 13483657 | 2.7 s | 6.6 s | Not read | Right |

No write was unserved in any, and the oracle found nothing. The profiled run went like this:

| Seconds after the stop | What happens |
|---|---|
| 0 to 2.3 | The JVMs start, and read the cluster file and the jars. That takes 0.6 s of each main thread |
| 2.3 to 3 | The replicas open, and elect. Reading their logs took an eighth of all the CPU time so far |
| 3 to 3.7 | The stores are converted, and the machines open |
| 3.7 to 8 | Cold leaders serve 1,400 to 2,500 writes a second, while 1,000 arrive. The compilers take 2.7 of the 6 cores that the nodes get |

So no timer or lock holds a write up. The wait is CPU time, and two thirds of it was spent waiting for a core. A task that reads first passes the backlog twice, and so waits longest.

## What was changed

| Found | Change |
|---|---|
| Opening a log made four system calls for each record | It reads through a buffer: 10,000 records had taken 40,012 reads. The gain is within the runs' noise |
| The check gave the [start cache](start-cache.md) up after three minutes, for good, and passed. It runs at `nice 4`, and took 149 s in one of these runs. So on a slightly fuller machine the nodes switched without it | An upgrade's rehearsal may take 20 minutes, and an earlier failure does not count. One run with no cache, at a load of 130, had its leaders only after 12 s |

That may be what the earlier runs at a load of 140 to 200 met. Their files are gone.

**A wrong guess** was that the client's retries or the first elections were to blame. All groups were led within 0.3 s of each other, and writes flowed again within a second of that.

## What it leaves

An upgrade still needs cores. With under half of what these runs had, cold leaders barely keep up with the load, and the backlog lasts. Only two releases side by side would remove the cold start.

## The check

- **The way back** is now part of it. After the verdict the later release changes a row, revokes an agent and erases a key. The real 4ce618cff then restored a time before the switch from the same backup, with the old row, the block and the erasure.
- **It could miss the switch.** Waits were measured from after the orders that follow the upgrade's. In the run with no cache the nodes had switched by then. They are now measured from before that order. Each run in the table had measured its switch.
- **K308.** It held every repair from before the upgrade to its values only. From 0.7.0 on they are judged by today's rules, open plans and holds too. That was right for `lab/upgrade/run 4ce618cff` with 600,000 actions (seed 1853114819), and for the last three runs above. `lab/upgrade/run 44460707` was right too, by values (seed 2740925057).
