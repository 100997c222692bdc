# A leader that may have missed something sends nothing

## The problem

Six bugs had one root: a leader acted on its store, though the store could not show what had happened meanwhile.

| Bug | What it had missed |
|---|---|
| [N2530](bugs/N2530-returning-service-runs-withdrawn-calls.md) | That a plan had withdrawn its waiting calls. 430 and 470 of 1,000 effects left after a pause |
| [N2522](bugs/N2522-resumed-partition-serves-a-blocked-agent.md) | A block, after a second loss and an election |
| N1008 | A deployment, so it could pay through a replaced connector |
| N1309 | Its own loss. A due effect left again before any peer had spoken |
| [K105, K210](bugs/K101-rollbacks-that-nobody-sees.md) | The backup, which got ten seconds to show a rollback |
| [K127](bugs/K127-clock-hides-an-outage.md) | The time |

Each earlier fix had added a wait with a time limit, and then gone on without proof.

## The rule

**Effects** (`EffectGate`). A leader that is new, was paused for two seconds, or has found a loss starts no attempt until the coordinator has answered a report that it made afterwards.
The directive returns that report's clock value, so one that had waited in a socket proves nothing. It also names the last deployment, which the node must know. The restore's hold goes through the same gate.

**Plans.** Hearing of a plan is not enough, since its withdrawals are a job behind. So an effect from before the leader had caught up waits until each plan that was news to it is drafted past that action. The effects of a call that has waited
for two seconds wait for all open plans, and so do those of its own calls.

**Blocks.** While a loss is open, each new leader serves nobody until it is directed. That deleted the comparing of standings.

**Reboots** (`Doubts`, `RebootCheck`). Replicas note the last term before most of them, or all, came up without marks. The note is saved with the vote, so a second restart does not clear it. Until a leader has saved a later batch:

- if most rebooted, no machine opens before the backup has answered, or an operator has said `replica skip-backup`;
- if all did, no earlier key is repeated. It is looked up, or a person is asked.

**Clocks.** A new leader stops repeating ten minutes sooner, which is how far linked clocks can differ. The leader that first sent the key keeps its one minute.

## Options

| Option | Verdict |
|---|---|
| A new leader takes no calls until it has heard | Failed before: the effect still left |
| The spike `late-calls`: mark late effects as held by any plan, until any directive | Passed the one test. It trusted an old directive, missed the calls of late calls, and left the mark on for good, so that a withheld repair would have held later compensations |
| Hold every call's effects while any plan is drafted | Not built. One large repair would stop all unaffected payments |
| Hold every effect that is older than two seconds | Not built. A rate-limited backlog would stand still for each repair |
| Wait for the directive that comes each second anyway | Built first. 24 tests failed, since a paused leader's effects were up to 1.5 s late. A report now asks for an answer |
| Take writes while the backup is away, and hold only effects | Rejected. Those writes would repeat serial numbers, and a retried request would get a new key before the loss was known. The loss would also have to be dated back across leaders |
| Ask the backup at every start, as before, with no limit | Rejected. A restart would halt on a backup that is down, though marks prove the disks. Now a restart asks it nothing |
| Repeat a key that a look-up has not found after a reboot: either the outage was short, or the search has caught up | Rejected. Nothing says that a search outlives the key |
| Go by the kernel's boot id or uptime | Not built. Marks already say it, and the survivor of a group proves the time to the rest by linking with them |

On real nodes, one that had been dead through a deployment started without its coordinator and took a payment. The payment waited, `status` said why, and it then went to the deployed address.

## Costs

- Effects wait if a leader changes or is paused while the coordinator is down. Writes go on.
- A group that has mostly rebooted is down while its backup is. Before, it was down for ten seconds, and so was every node that merely restarted.
- After a power cut of a whole group, each effect in flight that no look-up finds awaits a decision. One `send` answers a group of them.
- A receiver that remembers keys for under eleven minutes gets no repeat from a new leader.

## Absent partitions

At first "drafted past" meant the frontier of the partitions that the coordinator hears. A caller that was down while a plan was made could then reach its callee before the coordinator, and the effect left.

| Option | Verdict |
|---|---|
| The late mark names the first sender, and the directive names the absent | Sketched as the exact fix, and it is not. A request at A calls B promptly, B's call to C is late, and A stays down: only A knows whose request it was (`norOneWhoseFirstCallerStaysDown`). A value that B has looked up at A is the same |
| Wait if the absent partitions' declared calls can lead here | Not built. It misses look-ups too, and code that declares nothing calls everything |
| A returning leader sends no old calls until it has heard | Not built. Calls would then need the coordinator |
| **Wait for the frontier of all partitions, or for an outage's clearance** | Chosen. Both are proofs that the engine has anyway, and nothing is stored |

So a late call's payment waits out an unrelated outage while a plan is open that the absent partition has not drafted. Applying the plan frees it, if the declarations put it out of reach, and so does discarding it.

## What stays

- A leader that runs on, cut off from the coordinator alone, sends its own prompt effects. That looks like a coordinator that is down, and one outage would otherwise stop all payments.
- A rollback of a partition and of the coordinator to snapshots, with no backup, is found only when a third group speaks.

## Facts behind a corrected call

[N2532](bugs/N2532-fact-behind-a-waiting-call.md): a call that a repair had corrected while it waited could record a fact with the new value, unasked. Holding the call back kept repairs from ending.
So a fact that a repair has caused is now listed in that repair's question `facts-recorded`. The fact has the repaired value meanwhile.
