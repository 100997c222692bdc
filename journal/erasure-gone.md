# When an erasure is gone

## The problem

0.7.0 said `gone` once a computed date had passed. The sum repeated the rules of slices, of rewriting and of the backup, and was wrong whenever one of those ran late: after an outage (N4311), with long slices (N4314), or with a raised `keepDays` (N5206). In the last case the coordinator also dropped the keys, and a restore served the customer again.

## The design

Each step waits for the word of whoever has the data. The date is only a forecast.

| Step | On whose word |
|---|---|
| A partition clears its marks | Its sweeps', and its store's that no history file is old enough |
| The coordinator deletes the keys | The backup's, that nothing in it is older than the order |
| A round of rewriting is asked for | All of the order's partitions', that they have cleared |
| The time is noted | Every node's, that each of its replicas has finished that round |
| `gone` | The backup's, that all its snapshots and logs are later than that time |

The node that leads the coordinator collects the words each minute (`node.backup.ErasureWitness`), and the coordinator stores how far each order has got (`ErasureEndings`).

| Option | Why not |
|---|---|
| Add terms to the sum | Each new cause of delay would be another bug |
| Ask the nodes whenever an erasure is shown | `gone` would come and go with every node that is down or refilled, and with each later round |
| Have each replica name its oldest file | RocksDB's files have no useful age. A finished round says more |

A round counts 24 hours, each with a log entry, so that idle groups take snapshots. It used to count by the date, and so skipped them after an outage. It now counts the hours in which the cluster runs.

## Wrong guess

A replica counted three snapshots, and took its log to be rid of the round's data. Once `gone` followed at once, and no longer a day later, one run of N4314's control on overloaded cores found her key in the coordinator's first log file. Six more did not.
The likely cause is a snapshot that had nothing new to save. A round now ends only when the log on disk begins after it.

## What it costs

An erasure that 0.7.0 had called `gone` is `erased` after the upgrade, until the replicas and the backup have vouched for it. That takes one round of rewriting, and `keepDays`.

## The search

A list of how each table forgets would prove nothing. `GoneIsGoneTest` plays a simulated run with erasures, erases every key in every service, lets the weeks pass, and searches all bytes of all stores.
Erasing every key makes handlers' copies fair game. The usual keys, such as `k1`, turn up in random bytes, so that run has longer ones. Revocations' key prefixes are the one exception that it allows.
It found nothing in 90 seeds. It catches the planted fault `erasure-is-gone-too-soon` in 10 of its 12. It missed a fault that skips the outbox's pass over the effects that it keeps for ever, so those seeds probably have none.

## Left

- The leader's store speaks for its followers' history files. Replicas cut slices at the same places, but one that is late in closing a slice may keep it a little longer.
- The search of the stores runs on the simulator's applications, which have no attached database. Those tables have only the tests of single stories.
