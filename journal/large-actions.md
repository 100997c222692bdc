# Large actions behind calls and repairs

A batch of requests was already bounded by what its handlers write. Calls, effects and repairs were bounded only by count.

## What was run

Three nodes with the default 512 MB heap and three services, on six cores that up to four such clusters shared. So the times
only show that the work ends. A part is 250,000 ASCII characters, and 16 parts are nearly an action's limit.

| Work | Before | After |
|---|---|---|
| One request makes 1,024 calls that each write 1 part | out of memory, a node down, no leader | 10 s |
| 100 calls that each make 16 calls of a part | a node down | 63 s |
| 100 calls that each request 16 effects of a part | a node down | 53 s |
| Repair of 100 actions that each write 16 parts | out of memory, nothing repaired in 60 s | 14 s |
| The same, with 16 calls each | nothing repaired in 60 s | 44 s |
| The same, with 16 effects each, reversed and sent again | nothing repaired in 60 s | 31 s, and all 4,800 effects arrived |

In `LargeBacklogTest` the largest entry was 32 to 80 MB, where the log takes 64 MiB. It is now under 16 MiB.

## The choice

`state.Growth` is the requests' bound of 4 MiB a drain. Calls, each epoch and the outbox now have one each, so that none can
starve another or get a client refused. Calls and repairs count bytes that were encoded or loaded anyway, which covers
before-images and needs no second encoding. Work past the bound stays in its stored queue.

Four other things were bounded only by count, and now by size too: a link's window, a lane's attempts in flight, the head of
a repair's queue, and the decoded drafts and revisions. One correction stops gathering at 16 million characters.

`night --history 0` took 6.86 s before and 6.92 s after (medians of three; 6.84 to 8.24, and 6.81 to 7.58). Live p99 before
the repair was 40.4 ms in both. Of 3,000 fresh seeds one failed, 753390540221, and it fails without this change too.

## A limit on what an action replaces

A record keeps the old values. One call that deleted 300 parts ran replicas out of memory three times in 25 s, and never
committed. These are single runs on default nodes, with a higher limit or none:

| One call deletes | Live | Undone | Replayed | Replayed, if it read them first |
|---|---|---|---|---|
| 12 MiB: 50 parts | yes | not run | yes | awaits a decision, at the meter's 128 MB |
| 12 MiB: 16 parts of Chinese | yes | not run | not run | yes |
| 16 MiB: 67 parts | yes | yes | yes | out of memory |
| 16 MiB: 22 parts of Chinese | yes | yes | yes | not run |
| 32 MiB: 134 parts, or 44 of Chinese | yes | replicas stop | not run | not run |

So the limit is 12 MiB, which is also the most that one action can write. It counts UTF-8 bytes: in characters it would
have to be a third of that for everyone. Calls that delete 300 parts, or 100 of Chinese, now fail and their lanes go on.

The check runs when the handler has ended, and stops at the first row too many. A check at each write was built and dropped:
the meter would charge a replay's searches of history to the handler, and a handler could catch the failure.

The old values are not recorded as reads, which would be as large and would widen every closure. So a verdict stands until
the action runs again for another reason, and the oracle lets it stand too. A replay sees the values drafted so far. If they
shrink afterwards, it asks for a decision that the oracle would not. An undo checks nothing, so older and larger actions are
undone as before. The test kit's determinism check sees only the handler, and is not affected.

**Reads got the same limit.** A call that read and then deleted 300 parts failed, but its record kept all that it had read, and undoing it stopped a
replica. Reads are recorded, so this limit can be checked as they happen, and a replay always agrees. That case was tried again only in the test kit.

What this left open, and what became of it, is in [Bounds in bytes](byte-bounds.md).
