# Reviews from the docs

Three reviews, each made by a model that had not written any of Unpick: first from the docs alone, and then in the code.

## An auction house

Two services of two partitions each ran on three processes. `auction.close` scans a lot's bids and charges the highest
bidder the second price. `wallet.charge` checks a floor, posts to a reversible ledger, and calls back with "paid" or
"defaulted". The damage is unlike any scenario's, because hardly a value is wrong: a moderator **deleted** the top bid of every
third lot, and **inserted** a shill's bid in every fourth, 3,500 requests over 6,000 lots. So the repair has to change who is
called, in which partition, and whether the floor holds. Half of those lots were still open, and their closing began with the
revocation, at 174 a second beside 430 unrelated writes a second. The machine was busy, so the times are only a guide.

A short Python model worked out every lot, bid, purse and ledger total from what the clients were told.

| Step | Actions changed | Against the model |
|---|---|---|
| Before any repair | | Equal |
| Revoke, read the plan, apply; undo one close that now has no bid, and replace 30 notes | 16,200, about a second after approval | Not compared: the script tripped on `export` refusing to overwrite |
| Reinstate under load; undo three closes whose only bid is deleted again | 18,383 | One lot and one purse differ: the close undone above |
| Revoke again | | Three lots and three purses differ: the three closes undone above |
| Reopen those three decisions | | Equal, on 9,773 closed lots |

No value was wrong. The model's first guess was that reinstating also takes back the decisions that the revocation had forced.
It does not, rightly, since a person made them, but nothing said so. Of 17,870 unrelated writes that spanned the first repair,
none timed out, the p99 was 44 ms, and the slowest took 281 ms.

## What was fixed

| Found | Now |
|---|---|
| Scans, calls, field types, facts and independent fields could not be written from the docs. It took `javap`. | The tutorial ends with the rest of the SDK. |
| A whole-row save counted 99.9 against 99.90 as a write. A JavaScript client that edited a note became the author of the wrong price beside it. | Numbers are compared by value. |
| The same trip through a double also turns 9007199254740993 into 9007199254740992. Ignoring that could lose a real write, and taking it launders. | The save is refused, and says why. |
| A revoked operator could discard its own repair, reinstate itself, or decide. | The coordinator and the outboxes refuse it. The price: an operator who revokes their own name needs another. |
| `reinstate` did not say that decisions stand. | It does. |
| `why` said that no repair had changed a ledger's total, just after one had reversed its entries. | It says that compensations are new writes, and points to the history. |
| `CommandsTest` failed once, because `status` exited 3 with a group unled and every node up. Polling a cluster showed such a gap, of 140 ms, as leadership returned to a preferred node. | `status` asks again for two seconds before it says so. The test is unchanged. |
| `core` had two classes named `Requests` and two named `Inbox`, with unrelated jobs. | One of each is renamed. |

## The code

Tests aside, no source file had 400 lines, and a search by name found no unused method. Of the 60 longest repeated runs, nearly all are
option declarations and constructors, and the longest real one is the oracle's, which is deliberate.

## A test that was changed after it failed

`ApiTest`'s check that a replica's leader gauge is 1 failed once, and `ShopCluster.start` was then made to wait for healthy
replicas, where it had waited for a read from each. No assertion changed, the wait has a deadline, and a cluster that never
reports itself healthy now fails every test. So it is as strict. It no longer notices a replica that serves before it reports
that it leads, which by a reading of the code is what had happened: a group of one elects itself with no vote, before its disk
is marked as proven. With no other disk to ask, that loses nothing. Larger groups cannot ask for votes until then.

## Weak after the auction house

- A revoked operator's token can still read history, and move or resume replicas, until its key is retired.
  [Since fixed](revoked-operators.md).
- `why` does not follow a compensation into the handler that received it.
- An exception that holds a problem and a detail is written five times.
- `repair.Desk` and `partition.Parts` hand everything to everyone, so a class's needs cannot be read from its constructor.

## A build farm

The second review used three services in seven partitions, on three nodes of 512 MB.

- `pkgs.build` looks up its team's compiler flags, scans its dependents and calls each, 50 deep. It charges a counter of
  credits, and publishes two packages of each chain to an HTTP registry, whose answer comes back as a URL.
- `pkgs.link` looks up a package of another team, which was linked from a third, and so on. It gets a second version by a
  rolling restart between the damage and the repair.
- `quota.submit` calls `pool.enqueue` only if a floor holds, and `pool.dispatch` scans for the first job and deletes it.

A janitor hit three teams in four. It deleted an edge in mid-chain and zeroed the credits, or changed the flags and granted
credits, or deleted a queued job. So the repair has to make 24 calls in a row appear, flip guards both ways, shift whole queues,
and void and repeat publications. The live load went on linking and metering the damaged packages, so all of it spread the damage.
A Python model replayed the clients' own log, and was compared with every row and with what the registry held.

The service compiled and ran from the docs at the first try. Each time below is a single run of the whole command, at 473f474
for the large farm and a little earlier for the small one. The machine was shared, and the small farm ran at idle priority.

| Step | 8 teams, 200 to 300 live writes/s | 1,000 teams, 3,500 to 4,000 | Against the model |
|---|---|---|---|
| Revoke, up to the printed plan | 2.7 s, 1,652 actions | 20.7 s, 178,801 | |
| Apply | 1.5 s, 3,242 | 7.8 s, 255,177 | Equal |
| Undo a group of decisions, and keep another | 1.6 s and 1.4 s | 1.6 s and 1.3 s | Equal |
| Reinstate | 10.7 s, 7,709 | 24.0 s, 376,798 | Equal |

On the small farm, a decision on the plan, approval over HTTP and replacements from Python also matched the model.
During the large repair, one batch of live writes waited 4.8 s on `under-repair` refusals. An earlier large run at idle priority,
under a load average of up to 214, lost leaders and took 71 s, 50 s and over 8 minutes for the plan, the repair and the
reinstatement. It too ended equal to the model.

| Found | Now |
|---|---|
| A handler's bad input was explained in the decoder's words: "Missing required creator property", "enabled using `CoercionConfig`". | It shares the cluster file's wording: "quantity is missing", "quantity must be a whole number". |
| The docs did not give what `scan` returns, `Mail`'s members, or the shape of a correction. The first was guessed, and the others took the source. | They do. |
| Python's `decisions()` gave an operator nothing, while one was open. It took the source to see why. | The docs say that it lists the caller's own. |
| The API's inspection routes were on the console's page, and `audit` was on none. The drill was undocumented. | Moved, and added. |
| With an edge deleted near the head of a chain, 47 calls should appear. The replay stops at 32, as stated, but `keep` left the other 15 packages stale, and nothing said that it would. | The docs say so. **No choice finishes such a chain.** |

Of 111 variants of a CSV file, a JSON Lines file and the cluster file, none crashed or was misread. A key in another Unicode
normal form is another key, which the docs now say.

What stays slow is damage that travels by look-ups: 9,000 to 16,000 actions a second on the large farm. In the starved run each
`pkgs` partition sent about ten repair messages for each action that it published, evenly to the five partitions that read its
table. That points at notices which nobody needed, but no profile confirms it.

## A chess ladder, and the rest of the docs

The third review ran what the first two had not: the distribution, a Maven project outside the checkout, `demo --keep`, the
console, the runbook and the systemd unit's command.

`arena.play` scans a league for the nearest rating, draws the winner with `random`, looks up the league's stake in another
service, moves decimal points, gives a title a serial number, and answers its client. The damage came through **one of two
grants with the same name**, which played matches and changed stakes in 150 leagues of 200. Without those matches, everyone
later meets other opponents. Live play went on in all leagues, through the Java client. A model replayed the clients' log, and
was compared with every rating, title and count of wins. It demanded unique titles, and the first number for each that the
same match still awards. The decisions were not modelled.

| Step, as a whole command | First run, load average about 100 | Second, at 743dc71, about 20 | Against the model |
|---|---|---|---|
| Revoke the grant, up to the plan | 2.9 s | 2.3 s | |
| Apply | 2.9 s, 43,346 actions | 1.8 s, 45,364 | Equal |
| Reinstate, with a node killed and started | 9.9 s, 52,818 | 6.7 s, 52,129 | Equal |
| Revoke and apply again | 20.4 s, 68,765 | 5.4 s, 59,051 | Equal |

Live writes ran at 620 to 1,070 a second meanwhile. The slowest took 751 ms in the first run, and 484 in the second.
A third run, at 2ddd48c under a load average of 33, took 4.5, 2.7, 9.0 and 9.4 s, and was equal too.
The same model agreed with the test kit after a revocation, a reinstatement and a revocation of the delegator.

No value was wrong. The faults were all around the engine:

| Found | Now |
|---|---|
| After `replica resume` on one survivor, the runbook said that replacements of the same name need no command. That left **every group with one copy**, while `status` exited 0. The console's banner ignored replicas' troubles altogether. | Both report a group that is not where the cluster file says, and the runbook has the `replica move`. |
| The docs said to depend on `dev.unpick:unpick-testkit`, which no repository held. Nor did they say where the client was. | The distribution has a Maven repository, and CI builds the tutorial against it. `mvn install` was the other choice, but needs a checkout. |
| A project that used the client got `jackson-core` 2.21 beside `jackson-databind` 2.23. The distribution had Jackson 3 only if Maven itself ran on a new JDK. | One version, whoever builds. Nothing had failed yet. |
| The distribution lacked the Python client, and eight of its docs' links were broken. | It has them, and CI checks the links there. |
| `demo --keep` gave no console address, said `./unpick` in any folder, and ended in an unquoted `rm -r`. Its deleted cluster then hid the folder's own `cluster.yaml`. | Fixed, and CI runs all that it prints. |
| Started with `unpick up`, a node that awaited its replicas failed after a minute, with no reason. | The runbook gives `--no-wait`, and the error points to `status`. It still waits. |
| There was no word on backups. | The runbook has a cold backup. Restoring all three nodes, and one with two left empty, gave the backup's rows. With one or two restored, the newer won. |
| A certificate that was not trusted read as "Is the cluster up?". The console broke repairs' titles at each word. | Fixed. |

The unit's command ran as an unprivileged user with no home and an empty environment, over TLS, and stopped with 143 in under
0.4 s. It has still never run under systemd. The docs did not get shorter: what stood twice was less than what was missing.

Still weak:

- A backup needs the whole cluster stopped.
- A decision about a write that cited a handler's answer shows neither answer, since the receipt holds only a hash.
- Adding one node means pinning every other group first.
