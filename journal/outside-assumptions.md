# What the code assumes of others

An independent reading of the code against the libraries and protocols that it rests on, and of every stated caveat. It
was reading and directed tests, with no power cuts. Unless it says otherwise, each fix has a test that was seen to fail
without it.

## Faults found

| Assumed | In fact | Now |
|---|---|---|
| JRaft confirms a read with a majority | It adds one for the leader, also while that is removing itself. One follower out of three could then vouch for a stale read, or for a disk's floor, while the other two elect. | A leader outside its own configuration confirms nothing. |
| Checking `seen` before a resolution is enough | Two people who both say `send` could send a mail twice more, if the first resend ended unknown in between. | The outbox checks the question itself. |
| A retry repeats its bytes | A model writes its arguments afresh. Members in another order got `key-reused`, which invites a second write under a new key. | On a mismatch, inputs are compared as JSON. |
| Revoking stops an agent | It went on reading until its token expired. | Reads of rows are refused too. |
| Counters may wrap | One large add turned a debt into a credit, and passed every floor. | See below. |
| A trusted handler ends | `\s+$` on a user's run of blanks is quadratic, and heartbeats keep the stuck leader in office. | Patterns are [metered](metering-handlers.md), and sleeping throws. |
| An HTTP failure after connecting is unknown | With an expired certificate no request leaves, yet each effect could become a decision. | It is "not sent", and retried. |
| The MCP SDK checks `MCP-Protocol-Version` | Only its own transports do. The 2025 revisions require a 400. | We check it. |
| A renamed key file is durable | Not until its folder is synced, so a power cut could bring a retired key back. | Synced. No test shows it. |

**Counters.** Checking every add would make each one a read, and a hot counter a chain. Capping an add only raises the
number that it takes. So adds up to 10^8 stay blind, and larger ones ask a guard whether the sum stays within ±10^18.
Repair already replays guards. Wrapping now takes 80 billion blind adds to one counter, or a person who keeps several
huge adds that a repair has rejected. The oracle does not know the rule, and no workload comes near it.

## What held

| Source | Checked |
|---|---|
| SOFAJRaft 1.4.1: `NodeImpl`, `LogManagerImpl`, `LocalSnapshotStorage`, `LocalSnapshotCopier`, `CopySession` | A vote is saved before it is asked for or granted. A snapshot is renamed, and its folder synced, before the log is cut. The copier swallows a failed last write or sync, but every fetched byte is verified, and a reboot voids the mark. Joint reads are safe, since members change one at a time. |
| RocksDB: `checkpoint.h` | With no WAL, a checkpoint is whole only because it flushes by default. We sync its files ourselves. Iterators' status is read. |
| Angus Mail 2.0.5: `SMTPTransport`, `SocketFetcher` | Without chunking, only `finishData` writes the dot. A failed `RSET` after a refused dot hides the code, which errs towards unknown. The certificate's name is checked. `TlsTest` now tries STARTTLS, TLS, logins and bad certificates: they worked unchanged. |
| Vert.x 5.2.3: its options' defaults | Clients verify hosts, and neither HTTP/2 over TLS nor decompression is on. Peers skip the host name on purpose, and need the authority and the secret. |
| MCP, from its SDKs' trackers | `Origin` is compared with `Host`, which does not stop DNS rebinding. Every call needs a bearer token, which such a page lacks. |

SMTP's reply codes were judged from knowledge of RFC 5321, not reread. It suggests waiting ten minutes after the dot, to
avoid duplicates. We wait 20 s and then ask a person, which costs decisions with a slow server, but doubles nothing.

## The second reading

It covered the product's changes since 0.1.0, and read the connectors and the use of RocksDB again. Each fix has a test
that was seen to fail without it.

| Assumed | In fact | Now |
|---|---|---|
| A timeline's page that is overfull has just been changed | Pages were made smaller, so a branch from 0.1.0 is overfull at rest. It was split in memory only, and the next leader followed its stale half to deleted pages. It takes a list of over 2,000 items, and the stored sample has none. | Only a page that has grown is split. |
| An operator can keep repairs out of a rolling upgrade | Follow-ups start by themselves. A flag in the middle of a directive made each release misread the other, and an unknown hint stopped its receiver's machine. | New parts come last, where 0.1.0 does not look. |
| A new member of stored JSON is harmless | 0.1.0 refuses it, so an old coordinator could not lead after a new one. Found by reading, with no test. | The plans' turn has a key of its own. |
| A scout's step is small if its input is | With a text of 100,000 characters in the row, one signal was 9.7 MB, and a scout may hold 8,192 steps. | Steps and rows over 8 KiB are not scouted. |
| Time spent in `lock()` is waiting | A paused process failed a handler that was taking a free lock. | [Looks are counted](metering-handlers.md#waiting). |
| Jakarta Mail encodes any subject that needs it | It leaves ASCII alone, so `=?UTF-8?B?UGFpZA==?=` arrived as "Paid". A long word also passes SMTP's limit on lines. | We encode both. |

The first test of the timeline passed without the fix: it removed an item that no search reached through the stale half.

Two runs of `night` on three nodes were right by the oracle. One repaired 53,090 actions with the leaders split between
0.1.0 and the new code. The other began a repair of 70,614 on 0.1.0 alone, and upgraded each node in turn during it.

The fetching of snapshots held against `FileService`, `LocalDirReader`, `SnapshotExecutorImpl` and `LocalSnapshotStorage`.
A chunk is full unless it is the last, saving and fetching exclude each other, and a folder that cannot be committed
throws. We first thought that it was only logged, and wrote a guard that was not needed.

Still open: `CounterShifts` keeps up to one sum in memory for each changed add of a counter, so that cache is bounded in
cells and not in bytes.

## Caveats that stay

- **The 32-bit fingerprint** only tells a key's misuse from a retry. The key and principal are compared in full. A client
  that reuses a key gets the old answer once in four billion times, which is not worth four more bytes an action.
- **The token cache** is sound: expiry is checked on each use, and a changed key file replaces the whole cache.
- **An order without `seen`** answers whatever is asked when it arrives. The command line sends it only with `--seen`.
- **A revoked operator** could still give orders and export. That has [since been closed](revoked-operators.md).
- **A handler that waits** on a socket or a lock held its partition. That is [now bounded](metering-handlers.md#waiting).

## Tests that were changed after they failed

| Change | As strict? |
|---|---|
| `RandomOutboxTest` reread the list | No: it hid the race above. The stale list is back, and 2,000 seeds pass. |
| `aPlanHoldsSuspectEffectsAndForecastsTheRest` expects two partitions' tallies | Yes, as far as can be told: the first form was never committed. Both tallies are exact, and they are one correction and one right mail. |
| The simulator waits for faults to be mended | Yes. It waits for more, under the same deadline. |
| It waits out the retries of an unknown outcome | Yes. The final audit still demands each effect once, or a decision. |
| The oracle stops rulings at the horizon | Nearly. It takes the horizon from the engine, so the oracle cannot see one that drops too much. |
| The oracle drops a verdict that its plan overrules | Yes. A directed test states the value. |
| Links keep their order once healed | No, but it matches a connection. Safety is still tried under reordering in 60% of seeds. Ending under endless reordering is no longer claimed. |
| Hot rows fell from 6% of seeds to 2%, in the same commit | No, it is a lighter load. With 6% restored, seeds 1 to 600 passed. |
| The bound on handler steps leaves out refused retries | For the engine, yes: a refused try costs exactly the two steps that come off, and a planted endless redraft still trips it at seed 1. It no longer bounds refusals, which only the minute after healing does. Seeds 2 and 3 of that plant were still running after 75 s. The bound counts only handlers and is checked only at commits, as before. |
