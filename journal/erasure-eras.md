# What is from before an erasure

## The problem

A request's calls, results and postings can run long after it: a partition is down, a carrier takes weeks, or a repair adds a call. If its key was erased meanwhile, they must not bring her back. And what she does after signing up again must stay.

0.7.0 compared the direct caller's clock with the order's stamp, and if that was earlier, it erased the whole key again. An outside check, by a model, broke that both ways. New rows were deleted by a late result, a fast clock and a restore (N4301 to N4303), and old ones came back by a posting and a chain of calls (N4306, N4307). A second check found that a restored partition ran new calls before its erasures (N5209).

## The rule

**A request is from before an order if its partition had not heard of that order when it ran.** Every partition already stored the last stamp that it had heard of. That stamp is the request's *era*, and all that the request leads to has the same.

| An action whose era is | Meets | And |
|---|---|---|
| Before the order | The erasure, still to come | Runs as usual, and is deleted with the rest |
| Before the order | The erasure, done | Is recorded as erased. It finds its key empty, and its writes are dropped, also in every replay. Its calls go on, so others' totals come out right. One that [closes a loop](bugs/N6004-an-erased-keys-loop-never-ends.md) leads to nothing |
| After the order | A partition that has yet to delete the key | Waits. So does a call that a repair adds, which is [placed behind the erasure](bugs/N5407-added-call-of-a-new-life-is-erased.md) |
| After the order | A partition that has not heard of it | Waits if its request's own key had been erased, or that partition has just lost history |
| After the order | The erasure, done | Is ordinary |

So one order erases a key once. The state is `erased` only when every running partition has heard, so a request that is sent after that is in the new era.

## The options

| Option | Why not |
|---|---|
| The root request's position against the erasure's | It was the first plan. Positions in two partitions are ordered only where one has heard from the other, so a slow clock would still lose a new write. And if billing is down while she is erased and signs up again, both her requests are before its erasure |
| Move every clock past the stamp | A request that a fast clock has dated ahead is still on the wrong side |
| Do not run a late action | Its calls to other keys would be lost, such as to the day's takings |
| Let it read what its key has now | It was built first, since recorded reads then match history. But late calls passed their guards on her new balance and were never debited, so 100 were paid out three times (N5408). It now finds its key empty, and records no reads there |
| Store an era only where it differs from the partition's | It saves bytes, but a call that only a draft has would need a table of its own |

## What 0.7.0 began

Its records have no era. The earliest known action's clock stands in, and is compared with the lesser of the stamp and the erasure's clock, which errs towards keeping a write. A key that it had queued a second time leaves the queue with its rows.

## After a loss

A client's request is its own root, so it is never late. But after a restore a client may send again what ran before the erasure, as when an import is repeated. Only a dated idempotency key proves that a request is new.
Running the others could bring her back unseen, and erasing them loses an acknowledged write. They are refused, for that key alone, during the day in which a request may be a repeat.

## What it costs

- Nothing in a record, and a byte in a call, until the cluster's first erasure. After that 11 bytes in each, and up to 18 while a partition is out of touch. These are counted from the encodings.
- An erased key's new call waits while its receiver has not heard of the order, which takes the coordinator.
- A posting or a result reads its sender's record.

## A partition that is out of touch

`erased` does not wait for a silent partition that no order names, or every erasure would stay open while any service is down. The first design took that one to hear on its return, and held every call with a later era at a receiver that had not heard. A third check, by a model, broke both with the coordinator away: a returning partition's new calls lost their writes (N5401), and all keys' calls to another waited (N5403).

Without word from the coordinator, nothing can order a request against an erasure that it has not heard of. So a partition that has had none for 2.5 s, or has just had such a gap, adds its clock value to the era, and `erased` waits that long for one that has just fallen silent. The request is then earlier only if that clock says so too.

## Left

- Out of touch *and* with a wrong clock, a request within that error of an order can land on the wrong side.
- If a key is erased only in a service that is down, a new call that runs there before the order arrives is deleted by it. The state is still `erasing` then.

## The check

The simulator's `LaterWritesStand` reads each partition's log to tell earlier requests from later ones, and uses no era. Four planted faults, `erasure-*`, are each caught by `--erasures`.
