# Releases as replicated state

## Problem

Which code ran an action depended on which replica led, and which code replayed it on what was loaded that day. On 0.3.0, all 13 tests of `DeploymentTest` fail:

- A call to a handler, or with a field, that the target's leader lacked was recorded as failed, and listed nowhere. So was an old caller's input once the new version had arrived.
- An old leader threw on a table or a service that it lacked, or left a charge at 120 where 1,200 was right.
- A call that existed only in the replay ran the newest version.
- An edit that showed only on repaired values charged an old order a new fee. [The check for edits](edited-handlers.md) can only compare runs on recorded values.

## Options

Only the last was built. The others were set aside on these arguments.

| Option | Why, or why not |
|---|---|
| Activate version numbers, and ask about every action from before a changed jar | Sound, but each deployment would turn all earlier history into questions |
| Hash what a version can reach, and refuse a jar that changes it | The reported edit is a setting that a lambda captures, so it needs the heap as well as the bytecode. Any refactor or library upgrade would be refused, and the manual allows those |
| Activate the highest version that all replicas share | One node that comes back with an old jar would roll the service back. A jar that drops version 1 shares none |
| Put the jars in the replicated store | Refills and backups would carry them, but each partition would store and ship every jar |
| **Keep each release on each node, and record which is active where** | An edit cannot reach an old action, so there is nothing to detect and no second run. It costs a copy of the jars for each deployment, and a class loader for each release that a repair reaches |

## Choices

- Each partition activates by itself. Its leader asks the group's replicas, through the survey that balances leaders, whether all have its fingerprint. A decision for the whole cluster would let one dead node, or the coordinator, hold up every service.
- So one service can be ahead of another, and calls wait. A call that waited for ever would hold its lane and any repair that amends it, so after 15 minutes it becomes a question. `CodeWatch` answers that with a follow-up repair when the code comes.
- That follow-up's verdict, `retry`, changes no order. A `keep` or a `replace` in its place could overrule what a person decided in the same moment.
- A failed call is listed with no revision, and its doubt is derived from its record (`Revised.standing`). A follow-up repair for each would have needed the coordinator, and outdated every open plan.
- A rejection is not listed: the handler meant it.
- Editing a version used to be the way to mend a handler that throws in a replay. The choice `run` replaces that, and names the activation whose code it runs, so later repairs use the same.
- For 0.3.0's history, the conversion reads the versions off the records: all of them up to 100,000, and an even sample beyond. A replay-only call between the last run of one version and the first of the next gets the older. Calls that failed under 0.3.0 are not listed, since finding them means reading all history.

## Why the checks missed it

The simulator's deployments changed versions that all took one input, added no handler, and edited nothing. A group had one replica's code at a time. The oracle shared the wrong rule, that a new call runs the highest
version, and accepted `handler-missing` whenever a deployment overlapped. A failed call agreed with its own replay, and nothing asked whether anybody was told. The fault runs changed no code.

Now the simulator rolls three releases out one replica at a time, with crashes. They add handlers, drop versions and edit others in place, and the copies of the first can be lost. The oracle holds each action to the release of its position.
`Rollout` checks each activation against what the replicas have, and `QuestionsAreListed` compares the listing with the records. The fault `deploy` edits a service again and again on real nodes.

## Measured

| Run | Result |
|---|---|
| `lab simulate`, seeds 1 to 4,000 | No failures, in 1,132,456 actions and 22,121 repairs |
| `lab faults --minutes 3 --rate 500 --only add-service,deploy,kill,wiped-disk`, seed 149371080750010 | Right, with two deployments among 20 faults |
| Planted in the simulator: `leader-activates-alone`, `new-call-runs-new-code`, `failed-call-unlisted`, `call-does-not-wait`, `code-comes-unnoticed` | Caught by seeds 2, 2, 2, 18 and 185 |
| Planted on real nodes: `replay-runs-loaded-code` | Caught, with 2,548 wrong cells |

The new simulator found one fault in the first version of this design, at seed 112. A request that waited for a look-up while a release was activated ran the old code at a new position. It is now refused as `unavailable`.
The cost of loading an old release in a repair, with cold code, was not measured.
