# What the simulator could not see in the engine that works by key

**Problem.** The simulator runs one release, on one thread, with histories that are short and busy. So it says nothing
about a repair that another release began, about data races, or about memory. We checked each by other means.

## Planted faults

Of 26 patches on the engine's rules, 21 were caught within 170 seeds. Five survived 300:

| Patch | In 1,500 more seeds | Failed repetitions of `SlowJobsTest` |
|---|---|---|
| `sweep-before-index` | caught at seed 1,747 | 10 of 100 |
| `look-up-unchecked-at-merge` | survived | 2 of 100 |
| `late-reader-not-told` | survived | 3 of 30 |
| `late-preview-stands` | not run | 5 of 30 |
| `previewed-serial-stands` | not run | 25 of 30 |

Four of them need an event between a job's start, its merge and the commit. Our guess at why seeds miss them is that in
a busy history another notice or cursor soon queues the same action anyway. So the test has histories of two to four
actions, where nothing else can, and draws delays of about 10 ms for jobs, turns and commits. We did not try such delays
in the simulator. `gap-outlives-write` went with the cache that it broke, and `draft-outlives-switch` stands in its place.

## A repair that 0.3.0 left open

The only stored data had a plan open, and nothing half published. We stopped 0.3.0's simulator at random commits in 599
seeds, and finished the 2,801 clusters on the new engine, under traffic and failovers. 1,635 were half published, and 17
had a scout's guesses. The oracle found three faults in the conversion:

1. **The old frontier stood.** Drafts below it are made again, and tell their readers again, so for a while they are not
   final. A key switched while one of its actions waited for an answer. The frontier is now dropped and found anew, and
   the check that nothing is queued below it no longer has an exception. The other way was to take final drafts as they
   are. We did not build it: their steps and before-images have to be worked out by a visit in any case.
2. **The coordinator found the old frontier again**, in the reports that it had stored, if a partition was slow to
   convert. Seven clusters showed it, and only because that check had become strict.
3. **A draft that came out otherwise told only of the cells that differed from the old draft.** An earlier notice, sent
   again, had overwritten what readers knew of its other cells. One cluster in 2,801 ended with wrong values.

Two more were found by reading, and have no test. A plan kept drafts that 0.3.0's rules had made, and its cancelled adds
were not paired with fixes by hand. A plan is now judged afresh. An approved repair keeps its drafts where their reads
hold, since others may have been published on top of them.

**Noise.** Today's oracle also faults what 0.3.0 itself did wrong. So for this search we gave 0.3.0 today's rule for kept
writes. About 50 clusters still failed the audit of outside effects, all from seeds that also fail it when 0.3.0 runs to
the end. The five files of `StoredRepairTest` are from the unchanged release, with services that meet neither fault and
that do not change when the simulator's generator does. Taking out any of the three fixes fails one of them. The agent
of `draft-about-to-change` also acts in the shop.

With the later rules for fixes by hand and for failed calls, 91 of the 2,202 open clusters differ from the oracle. In 77
the first error is a fix by hand, in one it asks about a later request instead, and in 13 it is a failed call that awaits no
decision. [New rules on old history](new-rules-on-old-history.md) has what we did about them.

## Races and memory

- **A concurrent skip list is not an atomic step function.** A worker finds the step before its read point, the partition
  ends that step earlier and gives it another value, and the worker reads the new value. Nobody visits that reader again.
  Two threads showed it 1,400 to 2,900 times in a million assignments. Each function now has a lock.
- **The revision index evicted only on a miss**, and a repair in rising order never misses: all its pages come from
  splits. After 100,000 revisions it held all 3,125 pages, and now fewer than 600.
- Readers on other threads found nothing wrong in the store (`SharedReadersTest`). That test has no clears or expiry.

**Still unbounded.** An open epoch keeps its segments, row marks and remote values in the heap, and a new leader loads
them in one step. A key's last step of switching passes over all its segments' rows.
