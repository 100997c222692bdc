# Upgrading by one coordinated restart

## The problem

Up to 0.6.0 an upgrade was a full stop by hand. Nobody knew beforehand whether the new release would start, and clients failed for as long as the operator took.
The target: under 25,000 writes a second no write fails, and none waits over 10 s.

## Not built: two releases side by side

A study of 0.6.0 listed what keeps two releases apart: the handshake, about 30 strict JSON codecs, reports and directives that have no version and are partly stored, and stores that the first new leader converts.
Drafts and replay rules have no version either, so two leaders could judge one repair by different rules. It put a cluster version with gated writes at 1,200 lines, and from then on every change to the live path, the outbox or a report
would need two forms for a release. What that buys is a pause of some seconds, a few times a year, which clients already retry through. FoundationDB and TigerBeetle also switch together.

## Not built: splitting a partition

A partition's number is in positions, receipts, remote reads, index terms, serial numbers and the order of calls. Every repair would have to follow history across a split, and it would not help a hot key.
So a leader whose thread is 70% busy for five minutes says so, and says whether one key has half of its last actions (`Saturation`). It reads those from the store, so the live path pays only two readings of the clock a turn.
And on several machines a new service must name its count.

## Decisions

| Question | Chosen | Against the others |
|---|---|---|
| Who says what runs | The order has a name. The machine's owner fills `builds/`, beside the cluster file | A path or an upload would let an operator's token run any program. Installing in place would make every crash before the order an upgrade of one node |
| How a node changes builds | `execv`, with the command that the new build's check has printed | An exit needs a service manager, and `unpick up` has none. A child process would outlive systemd's idea of the node |
| What a later start runs | The earlier build finds `upgraded.json`, and hands over | Otherwise a crash before the owner's last step brings back a node that cannot link. It names the builds that it replaces, so a still later one is not sent back |
| Where the state is | In the topology, which is stored by the coordinator and gossiped | Each step is then a compare-and-set, so a cancellation and the decision exclude each other, and a new coordinator needs no memory |
| Plans' drafts | They stay, and approved repairs are only drafted while it rests | The study dropped them, and then had to keep their holds. Every release must open drafts anyway, since nodes can be killed with one |
| How a node stops | As in a crash, after a snapshot | A planned stop hands leaderships to nodes that are stopping too |
| Outside effects | No leader starts one after the decision. Nodes wait for each other's last outcomes, and serve writes meanwhile | Any attempt that is open at the switch is `outcome-unknown`. Closing the connectors is not enough: the outbox would go on committing attempts |
| A node that misses the decision | It asks its peers' `/health/live` | It may be unable to link with them, and nothing can decide while it is known to be away |
| A node that is down earlier | The upgrade waits, and lets repairs go on | A time limit would fail upgrades behind a long repair. Switching without it would leave its stores unchecked |

The check converts and opens hard-linked checkpoints of the node's stores. It does not read the Raft logs, or the jars of earlier deployments.

On the way we found that the machine which converts a store passed only some of its host's words on. The first leader after any upgrade checked no deployments, and activated no jars.

## Commands that start during the switch

| Option | |
|---|---|
| Wait if `upgraded.json` beside the command is under a minute old | Built first. It did nothing for a command on another machine, or for any other restart of all nodes |
| Keep the port open through `execv`, so that a client can tell a start from a stop | Not built. It covers no crash, and the next build would have to adopt a socket |
| **Wait 20 s for any cluster that does not answer, unless it is known to be down** | Chosen. It is known only of a cluster on this machine for which no process runs. A certificate that is refused also ends the wait. So a mistyped address costs 20 s |

## Under faults

`lab simulate --upgrades` rests, cancels and switches amid every kind of run. 330 seeds passed, with about three switches each.
`lab faults --only upgrade,...` switches real nodes to a build that cannot link, and kills one at some stage. Its first run (seed 275723529641503) killed a node in mid-switch, amid a repair and its compensations, and was right.

## Measured

`lab/upgrade/run --switch` has run at 500 writes a second only, on a machine that other work had overloaded about threefold. The builds differed in the link's version and the value format.
It met an open plan, a repair and a killed coordinator. The oracle found no wrong value, lost write or repeated effect in 230,000 actions.
But the run failed both limits: one write waited 13.5 s, and two ended as `unavailable`. The nodes had leaders again 5.5 s after they stopped, and the rest of the wait was not traced.
A second run, which printed each refusal, waited at most 7.9 s, was as clean in 193,000 actions, and failed for one `unavailable`. That was a revoked agent's write.
An attempt had been cut off, and a block says nothing of an earlier attempt, so the client rightly reports that the write may have been saved. `switch_unserved` counted it as a failure, and [now counts it apart](replaced-tests.md#a-revoked-agents-write-at-the-switch).

`lab bench upgrade` now measures it in one command. It has run twice, with `--shape compact --scale 0.1`, on eight cores that other work also filled.

| Writes a second | The check took | Leaders again after | Longest write at the switch | Unserved |
|---|---|---|---|---|
| 8,000 | 63 s | 3.3 s | 8.5 s | None |
| 25,000, about all that those cores could serve warm | 157 s | 4.7 s | 55 s | **12, so it failed** |

In the second the check itself overloaded the cores for 100 s, although it runs at `nice 4`. The twelve were given up then, after 90 s, while the median was a second. Why those were passed over for so long was not traced. By reading, a client puts a request that is refused again behind all others that wait, and sends new ones first.
After the switch, cold nodes served under 5,000 a second for six more seconds, and had nothing to spare for the backlog. So an upgrade needs idle cores, and the manual says so. The oracle found nothing wrong in either.

With the default shape and scale, 25,000 writes a second and 32 cores, one run each:

| Commit | The host | The upgrade took | Longest write | Unserved |
|---|---|---|---|---|
| 6ae8ab9bd | Crowded: its cores waited for over a quarter of the time | 100 s | **22.4 s** | None |
| 78c04c3da | Quiet | 40 s | 3.7 s | None |

So the target is met where cores are free. We did not change the order of a client's retries. Sending the oldest first would bound the longest wait in an overload, but many refusals are about one row or one principal, and those would then take every probe.

`lab/upgrade/run --switch` ran twice more, with its defaults, on eight cores that other work overloaded. **Neither passed.** The oracle found nothing wrong in 1.4 and 1.6 million actions.

| Seed | Longest write | Failed for |
|---|---|---|
| 400511698 | 8.0 s | One `unavailable` that came long before its deadline, so presumably a revoked agent's again. That led to counting those apart |
| 998611612 | 24.8 s | That wait. None was unserved, and 36 were revoked in doubt. The machine's load was about 200 on 32 cores, and we did not trace the wait |
