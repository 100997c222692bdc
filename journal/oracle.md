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

The first oracle was serial, with decoding on other threads, because that is plainly the definition, and because an error then spreads
to the cells that it makes wrong elsewhere. On 2 million actions in memory it took 2 µs an action, and we extrapolated to three or four minutes
for 100 million. It took 465 s. On 20 million (ace7a37, a busy machine) the check took 148 s, and over half of the serial thread's samples were
cache misses on rows. It also kept every version of every row that a receipt had ever cited: by estimate 25 GB at 540 million.

Three ways to use more threads were argued, and the last was built:

- Hand plain actions to a thread for each partition, and drain it when the serial thread needs its rows. One action in six reads at an earlier
  point, so the threads would meet every few actions.
- Let each partition wait for the others whenever it needs something. A call that exists only in the replay can land directly after its parent,
  so no partition could ever run ahead.
- **Trust, then check.** In a window of 200,000 actions, each partition takes from the record what a call was offered, and what an action that was never
  revised saw elsewhere. Revised actions wait for the true past. After the window, the trusted reads are compared with the replayed past, and
  the actions with calls, effects or serial numbers go through the serial code, which checks each offer and places each new call.

The judge, the audit and the calls are the same classes either way. The parallel pass can only say "right": at its first finding the serial replay
runs and does the counting. To test that, both were run at each of the simulator's checks, with four faults planted in core. They agreed on all 6,912, of
which 30 were wrong, and on the clean ones gave the same counts and the same effects in the same order.

The first pass, which finds the rows that are read at an earlier point, now also notes how far back later actions look, and older versions are dropped.
What still grows with the history is the current rows, and the outside effects with the receivers' logs.
