# One log of revocations, copied from anybody

Two faults had one root: who is revoked was a list that only the coordinator could hand out, and only whole.

**Cost.** Each revocation rewrote the coordinator's books, every partition's list and every brief.

| Revoking one unused name | First | After 10,000 others |
|---|---|---|
| Bytes logged and sent in the test kit, 0.3.0 | 4,431 | 8,715,538 |
| The same now | 4,780 | 4,629 |
| MB that three real nodes wrote, 0.3.0, seven runs | | 58 to 84 |
| The same now, by the log's and the network's threads, eight runs | | 0.03, and once 0.72 |

All that the processes write is a poor measure: it gave 3 to 23 MB with the fix. Counted by thread in another run, the rest came from the store's
background threads, as much with no revocation as with one, and had ended 35 s later.

Now each change is one numbered entry, and a brief names only its own principals. Replays ask an immutable trie, so a new state shares all
but one path with the last. A new leader still reads the whole log once.

**A partition that comes back.** Every copy is a prefix of one log, so any peer can supply what is missing. On nine real nodes, with the
service down at the order and the coordinator down at its return, 0.3.0 took 50 of the agent's 50 writes. Now it takes none.

| When a new leader serves (argued) | |
|---|---|
| At once, and learns meanwhile | The agent's retries are already waiting, so they win, and their mails go out. |
| Only on the coordinator's word | The coordinator would be on the live path of every failover. |
| On the first peer's word | That peer may have been down too. |
| On the coordinator's word, or every peer's, or after half a second | Chosen. A failover normally waits one round trip. |

**What slips in** was undone only if the range happened to cover it. A revocation now also covers everything from the order on. The cut is a
time, and the partition's last reported position was rejected for it: a report can be half a second old, so good work just before the order would
be undone. The price is that a partition which reaches nobody, and whose clock is behind by more than the time since the order, dates a slip before it.
The simulator found that the coordinator's own clock can go back between two orders, so the earlier of the two times counts.
A clock that is ahead [made slips of sound work](outside-check.md#what-it-found), so an order is now [dated by the fastest](dating-a-revocation.md).

**Why the checks missed it.** `RevokedAgentsAreBlocked` began only once a revocation was reported complete, and the oracle followed the
documented range. It now requires every request after the order to be undone, and catches the planted `slip-stands` at seed 8.
No test revoked more than a few names. `RevocationCostTest` counts bytes after 10,000.
