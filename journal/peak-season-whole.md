# Peak season at its whole size

## The question

At 2,000 partitions, [the only run that lost a zone](peak-season.md) left 66,929 writes unserved, and was not checked to the end. Its one sender was saturated.
The likely cause has been mended since, and [a quarter of the size](peak-season-by-node.md) now loses a zone and serves every write.

**Does that hold for ten million actions in 2,000 partitions, under 100,000 writes a second from four senders? And with no fault, what rate do four times the machines give?**

The quarter cannot say, since what broke grows with the partitions: each tariff row has 1,600 readers, and one coordinator hears from all. One machine cannot run it, since live traffic alone takes 64 cores.

The smallest cluster is 24 machines of 8 cores in three zones, as before, and four that send. The two that load and check the histories start first and stay last. The others are held only for the two runs.

The first run with the fault failed, as told below, and neither run could be checked. **So the same fault is run once more, on the build that mends what it found.** No smaller cluster showed that failure.

## The answer

**At the second try, every write was served through the lost zone, and the result was right. Its corrections needed help to leave, and every aim for time is missed.**

    unpick lab bench peak-season --warm-up 60 --node-memory 12g --senders 4 --hosts ... --zones a,b,c [--faults]

The machines were virtual, with TLS and no added delay. Their network goes through their own cores, and their hosts withheld up to half of some machines' time. Each column is **one run**, and the last had other machines.
So the columns show what holds, and their differences show little. The fault cut a zone off 10 s into the repair, took its power and unsynced writes 15 s later, and started it again after a minute.

| | Aim | d372036f, no fault | With the fault | e70701cf, with the fault |
|---|---|---|---|---|
| Actions repaired, in millions | | 10.26 | 10.30 | 10.27 |
| `repair_s` | 30 with no fault | 80 | 207 | 122 |
| `blocked_s` | 1 | 5.4 | 19.4 | 2.8 |
| `drained_s` | | 242 | 461 | **1,242, with help** |
| Live p99 before; during, ms | 150 | 303; 741 | 250; 76,000 | 198; 2,146 |
| The same while the zone was away; the longest write then | | | 87,600; 114,000 | 750; 5,600 |
| Least second | | 0.80 | 0.001 | 0.53 |
| Longest refusal, s | | 7.0 | 13.6 | 16.1 |
| Unserved writes | 0 | 0 | **69,316** | 0 |
| The zone had the coordinator's leader | | | No | Yes, half a minute before the order |
| The check | | **Not made** | **Not made** | Right: 44.5 million actions, 25.5 million acknowledged writes, 3.1 million outside effects |

Without a fault that is 128,000 actions a second, or 2.1 times [the quarter's](peak-season-by-node.md) 60,000. The aim was three times, and 945b6f96 had reached 161,000 with one sender. An unchecked run counts for nothing, but it shows no gain.

## The first run

Seven of the eight sets of three machines failed over in about 5 s. In the eighth, one machine was lost and another was starved by its host, and its 250 groups served almost nothing for a minute.
[A slow node gave up no leader once a fellow was down](failures-by-node.md). **So we had probably guessed wrong about the earlier 66,929 writes,** or mended only one of two causes: we had blamed look-ups, and no log of that run is left to tell.

The run with no fault also stopped six replicas. A busy leader whose disk hung stepped down, and in the same tick sent entries as if it still led. `SleepSimulationTest` now has that.

Neither run could be checked, by faults of the harness:

| What happened | Change |
|---|---|
| The check of 54 million actions ran out of 32 GB. Each partition had its own allowance of decoded rows, and could add 1,024 actions to a window | Both are shared out among the partitions. The next check also had 9 GB of swap |
| A group was moving between two machines of one zone when the nodes stopped. Its store was there, and the check did not look for it | It looks in every returned folder |
| Reading the final listings took minutes, for which all machines stood idle | Partitions are read side by side |

As before, RocksDB's files were compacted before a check, to stay within 20,000 open files.

## The second run

One surviving machine again lost half its time to its host, and this time its groups were served. The worst seconds came when the zone returned: a p99 of 7 s, and one write of 12.7 s.

**Then the corrections did not leave.** The new rule took the share of wanted time that a host withholds. On an idle machine that is mostly the delay of its wake-ups: 5 to 45% by the median, and up to 85%.
So once the traffic had ended, leaders moved about 2,500 times a minute. A partition that changes its leader forgets its part in the search for what open decisions could change, and the search begins anew. None ended in ten minutes.

We ran `repair release`, which sent what was no message, and then restarted the nodes zone by zone with one change: a machine counts as slow only if it is at most a quarter idle. Leaders then moved about 500 times a minute,
partly from those restarts, and everything had left after two and a half minutes more. Two machines still gave their leaders up and took them back every minute or so. **The final rule has had no run from the start.**

## Open

- The search should outlast a change of leader. It also keeps the coordinator's thread 97% busy, which goes through every partition at each step.
- In the first 30 s the coordinator's counts lag far behind the partitions, and it takes some of them for silent. With no fault, it published 5% of the repair as if in an outage.
- Publishing takes 25 s of the 80, and has the worst seconds.
- A slow machine gets its leaders back as soon as it looks well, however often it has lost them.
