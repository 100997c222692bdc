# Guards after an outage

## The problem

While a service is away, the others publish in *rounds* what it cannot change, and a *guard* in each refuses writes that could spoil that. The guard lasts until the whole repair is sealed, which may be hours after the service is back.
But only a round could give a partition a guard or widen it, and rounds ended with the silence. An outside check, by a model, found three bugs there:

| | |
|---|---|
| [N4001](bugs/N4001-new-service-spoils-a-switched-field.md) | A service that was deployed later had no guard |
| [N4004](bugs/N4004-guard-outlasts-a-short-outage.md) | A guard could not be widened, so it refused writes to undamaged keys |
| [N4003](bugs/N4003-round-waits-for-a-bystander.md) | A round waited for a silent partition |

## Whether to publish in outages at all

A model's study of the failing seeds proposed to stop. Three of eight came from it, as had eight earlier ones.

| Choice | Lines | Promises |
|---|---|---|
| Publish nothing while a needed service is away | 1,900 go | Wrong values are served for the whole outage: 70 s against 4 to 7, for one of a minute. With [two lines](patches/no-publishing-in-outages.patch) the three seeds passed, and 80 fresh ones |
| Publish only if the absent can reach nothing | 700 go | Measured earlier: 74 revisions for 1,012 |
| **Keep it** | About 200 come | All are kept |

## A new service

| Option | |
|---|---|
| The others distrust it, as if it had been absent. Each limit stores how many partitions there were | A trial of this passed N4001's script. It stops the live call, but not one that only the new service's replay adds, since no guard sees that. It changes two stored formats |
| **It inherits the guard** | A new partition records nothing before its first directive, and has no history. So it is exactly a partition that took part with nothing to survey. The coordinator keeps the cleared rounds, in the list that it already stored |

## Widening

| Option | |
|---|---|
| Rounds go on for as long as a returned partition is behind | The same trial passed N4004's script so. But no scout may run during a round, which would be for hours. And a returned partition sends amendments, so the others need never come to rest under a round's seal, which refuses more than the guard does |
| **A round when a guard asks, in which the packets of those that are behind wait** | Nothing is paid until a write is refused. The returned partition is then as good as absent for one round |
| Widen the reach in two steps with no seal (argued) | Nothing needs to rest. It is a second protocol beside the round, with its own proof |

The round holds up the partitions that are behind, so the next begins no sooner than a second after it, or than it has lasted.

## What was run

Two in five runs of `--outages` now end slowly: the absent come back and serve, draft nothing for three seconds, and a deployment may come then. In 500 fresh seeds, 362 rounds were begun for a guard, 241 of them with a partition behind.
Two seeds failed. One was a fault of the new check of counters, which is mended. The other is [a known wait](seeds-of-0.7.0.md). The simulator does not deploy a new service after a round: only the test kit does.

Without the waiting of packets, the write in `norWhileTheBankKeepsTheShopBusyWithAmendments` is still refused after three seconds.

## What is left

- A handler that relies on the returned service, and may make a call that this could not cause, waits until the repair is sealed. Its callee may have switched fields under any key, and a replay can add the call where no guard sees it.
- By reading: a partition that takes part in one round and is away in the next keeps the first reach. If the second has let a new field become changeable, it may look that field up unguarded.
- A service that was absent has no guard. If it is given code that calls more, a call that only its replay adds can change a switched field once more (`DeployedInAnOutageTest.norDoesOneThatOnlyItsReplayMakesLeaveASwitchedFieldWrong`).
  Giving it the guard on its return was worked through, and not built. No round has surveyed its fields, so any value that it reads may be wrong. Every request to a handler with a new callee would wait for its whole catch-up, though that deployment may be what ended the outage. Three tests of that class have such a request saved.
