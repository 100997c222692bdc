# The oracle

It has to judge up to 100 million actions, after any number of repairs, with handler versions that come and go.

## One replay, or one for each repair

What a doubt keeps depends on earlier repairs, so the obvious oracle replays the world once for each. That was dropped
before it was built, for two reasons. It needs to know which actions ran before each repair ended, and with skewed clocks
that is not one position. And it cannot rerun an early repair whose handler version has since been unloaded.

So it replays once, under all the rulings, and judges each action's latest revision given the earlier ones. If no later
repair revised an action, its input and reads are still those of that revision, so the judgement is the same. The price
is that earlier revisions are trusted. The simulator pays it back by running the oracle at the commit that ends each repair.

## Serial, or by partition

Each partition could be checked on its own thread against what it claims about the others, and the claims matched
afterwards. That gives the same verdict, but an error would not spread to the cells that it makes wrong elsewhere, and
the check would no longer be plainly the definition. It was not built. The replay is serial, with decoding on other threads.

Memory is the current rows, as bytes in a flat table, and the past of only those rows that were read at an earlier point.
Finding those costs a first pass. Handlers run only where reads have changed.

On 2 million actions in 8 in-memory stores, 29,984 of them changed, three runs took 7.7, 4.9 and 4.5 s, of which the serial
thread used 4.7, 4.1 and 3.8 s. The machine was heavily loaded. By extrapolation, 100 million would take three to four minutes.
