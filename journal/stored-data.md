# A data folder that later releases must read

**Problem.** Round-trip tests pass when a codec's writer and reader change together, which is exactly
the change that strands a user's disk. Only old bytes catch it.

**Versions.** Files, log entries, history records and outbox entries had versions. Keyed values and
the coordinator's JSON had none. A version in each value would cost a byte in every row and could not
cover a renumbered space or tag, so each store has one marker. It joins the store's first batch and
causes no log entry of its own.

**The folder.**

- A planned stop takes a snapshot, and leaves nothing to replay. So the writer stops once, starts
  again, works on, and halts. The last order and statement exist only in the Raft log.
- It is a zip of 293 KB. Unpacked it is 9.1 MB, nearly all zeros written ahead of the logs.
- Keys are not part of a data folder, and Raft members are names, so the test makes new keys and
  picks free ports.
- Retention and the carrier's deduplication are a century, so that the test does not age. It follows
  that expiry, and the retry of a request under its 24-hour key, are not covered.
- The rows and history were printed from the folder and checked against the story. The rows after
  the further repairs were worked out by hand.

**What failed.** The first folder passed with the clock 1,000 days ahead, and hung with it 800 days
behind. A pending effect's next attempt is stored as a wall time, and the outbox waited for it. The
folder was written again with the clock 1,000 days back. The same holds in production: a retry that a
leader with a fast clock scheduled is late by that clock's error.

**The second folder** is the same story written by 0.2.0, with an audit entry. Its expected values were printed, and equal the first's but for ids.

**The third folder**, by 0.3.0, adds a chain of 35 calls that exists only in a replay, the decision to run it on, and its dated claims of serial numbers. The
rest of its expected values equal the second's but for ids. The test undoes the chain and brings it back, and the numbers must be the same. It was written by `1c836e4`, so it
also has the record of uptime and the mark of the loaded code.

**What the folders missed.** We made timelines' pages smaller, and judged that compatible because the encoding was unchanged. A review showed that an old,
larger page was then split in memory and never stored, so a later leader followed it to deleted pages. It needs a list of about 2,000 items, and the folders have none.
`TimelinesTest` now builds such a page. A change of a size limit is a change of format.

**The data of 0.6.0** (`44460707`) is the stories of 0.5.0 again, with stored drafts and a loss of known card payments. Its rows equal those of 0.5.0 but for random tokens.
No overtaker is among them: that story ended without one on all 20 seeds that we tried. Its backup has logs and no snapshot.
Under `faketime` the backup's folder needs `NO_FAKE_STAT=1`, or every draft looks abandoned.

**The data of 0.7.0** is written by one script, `lab/upgrade/store`, since the steps for 0.6.0's database had not been kept. Its rows and history equal those of 0.6.0 but for ids and random tokens.
New are erasures, a database with rules, and a backup with bases.
To get a closed slice we first ran the site's story at dates five years apart. The manifests showed that none had closed: keys age by the leaders' uptime, and not by the date.
Its first part now has the slices of seconds that fault runs use. So its closed runs still have their idempotency keys.
The loss in its stores leads to a `holding-unknown`, which earlier releases did not have. The test allows that question for this data alone.

## The upgrade check

The folders are small, and no check ran two releases together. `lab/upgrade/run` does both.

**Who judges.** The earlier release's own `lab faults` would have needed no new code, but its oracle could not read a store whose format had rightly changed, and
0.1.0's loads no long history. So the earlier release only loads the history and runs nodes, and the later one's harness copies that folder (`--loaded-in`).

**Planted changes.** Each changes a writer and its reader together, and was run against 0.2.0.

| Change | Course | Result |
|---|---|---|
| Another hash for a row's index term | `at-once` | 1,541 wrong cells |
| A notice's cell number with its lowest bit flipped | `rolling` | No wrong cell; 15 wrong records, found by replaying earlier repairs |
| The same | `halfway`, first three tries | Missed |
| The same | `halfway`, mended | 1,014 wrong cells, 2,387 unlisted effects |

We first blamed the misses on which nodes led, and tried four. Then we blamed later repairs for covering the mistake, and mixed the cluster before the first repair, which it still
does. The cause was the check's own: the harness counted the night back from its own start, some 20 s after the loader's. The bad tariff is the night's first action, so
it was never revoked, and no look-up was repaired. The harness now takes the time from the loaded folder. The first two rows are from before that.

**Found.** A node of 0.1.0 cannot read a later leader's list of open decisions, to which 0.2.0 added a member. A decision was retried for a minute and refused as
`unavailable`. Nothing went wrong, but the operator waits meanwhile, so `halfway` from 0.1.0 makes few repairs. The changelog now says so.

**Who gives the orders.** Up to 0.4.0 the later harness did, with a shim that read a repair's new lists as empty. By 0.5.0 that no longer held: a status and a grant had new members, and the client
sent `principals` to nodes that knew only `principal`. More shims would grow with each release. The earlier release's `lab faults` could give the orders, but its acknowledgements would end with it.
So the earlier release's commands give a fixed list of orders, and `--upgrade` keeps the harness to writes, reads, grants and the feed until the nodes have changed. Requests in flight still cross the upgrade.
The list has each kind of order that the random operator gave, but for discards and decisions on a plan, and its stop can come too late.

### The runs before 0.7.0

All had the defaults: 1.2 million actions of history and 1,000 writes a second, on a busy machine. The last five ran side by side. 0.7.0's stored data is of that commit too.

| From | To | Seed | Verdict |
|---|---|---|---|
| 54952cf; c61fad5d; eb0069d9 | d3679966e | 1217225719; 1276184; 1633910118 | Right |
| 44460707 | 3427ca631 | 1551526197 | Right, for the first time. The script had hung on a lapsed approval |
| 54952cf; 63cfa9c3; 44460707 | d372036f2 | 833121804; 2878916941; 2088918976 | Right |
| eb0069d9 | d372036f2 | 1863529830 | None. [A repair ended before its stop](replaced-tests.md#two-races-in-the-upgrade-checks-orders) |
| eb0069d9 | 56d1598df | 1793614826 | Right, with that race lost on purpose |
| **54952cf; c61fad5d; eb0069d9; 63cfa9c3; 44460707** | **71b920592** | 3144222314; 238716809; 1896829224; 1235714630; 436125623 | **Right**, in 1.3 to 1.8 million actions each |
