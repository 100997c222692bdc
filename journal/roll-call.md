# A resumed coordinator hears every partition first

## The problem

A coordinator that is resumed from a replica that lags has lost its latest orders. It learnt of them from the partitions, one report at a time, and took new orders meanwhile.
Three releases added cases to `LostOrders` for the ways in which those two can interleave. An outside check of 0.7.0, by a model, then found ten more bugs there.
The coordinator obeyed a revoked operator (N4102), gave a lost repair's number away (N4108), and paid EUR 9,000 under a limit of EUR 5 (N4101).

## The options

| Option | |
|---|---|
| More cases | Each release that did so had more such bugs than the one before |
| Copy each batch of the coordinator's books to partitions before anybody hears of it, and read the copies back | The right end: a resume is then only a failover. With the copies put back by hand, 184 of 184 random sequences of orders ended as after a failover. The resume of 0.7.0 differed in 129, and in 27 in its values. A tiny repair makes 8 such pages, of 8 KB. It was [built later](pages.md), and the roll call now follows it |
| Let repair numbers jump at a resume | Listings and restores walk dense numbers, and it does nothing for revoked authors |
| **Hear every partition before acting** | Chosen. The copies need it too |

## The rule

A resume, a restore to uneven times, or a partition that proves to be ahead opens a **roll call**. It closes when each partition has reported once with nothing that the coordinator lacks.
Who has been heard is stored, so restarts lose nothing and no two partitions need be up together. Until then:

- No order is taken but a block. Orders about replicas and the topology never needed the coordinator, and pass.
- No repair is made or moved on, not even the redo. It would take a number that an absent partition may know.
- Directives name no leader, so partitions take only the revocation log from them. What a partition knows of the lost history thus stays as it was until it has been read.
- For those orders the coordinator vouches for nobody, so the node asks the partitions, as when the coordinator is halted.
  At first it refused reads too. `RevokedOperatorTest` showed that an operator who had resumed only the coordinator could then not even read the audit trail.

When it closes, one redo begins. The redo and every approved repair get a limit of 0, since no partition keeps limits, and a lost order may have lowered one without any trace.

## Blocks

| Option | |
|---|---|
| Let a revocation take the next number, as before | That is N4108 |
| Carry the names beside the revocation log | Gossip, attached databases and a node's own check all read that log. Each would need a second path |
| **Store the order, and block in the log with no repair's number** | Chosen |

Such a block has `Long.MAX_VALUE` in place of its repair. The log's format is the same, and 0.7.0 reads it as a block.
A merge of logs looks through it. Otherwise it would count as a rival order, and the stricter state would overrule a lost reinstatement.
If a partition shows that its author was revoked, it is lifted. If a second loss takes the order, the block stays, and a question says so.

The answer is `unavailable`, since there is no repair to show. It says that the order is saved, and a retry under the same key gets the repair once there is one.

At first a retry had its author checked again. If he had been blocked since, that refusal was stored under his key, and then ended the order that had been saved. An outside check of this change, by a model, found that on real nodes.

## Stops

A take-back of a reinstatement needs the revocations that it had ended, and an agent that is still blocked. The first are only in the coordinator's books, and a lost approval undoes the second (N4103, N4106).
Both could be rebuilt from the merged log, as two more cases. Instead the stop is refused if the lost history had changed that agent at all. Revoking it again gives the same values.

A repair that waits for its turn here, and has published in the lost time, cannot be dropped either. Once it is applying, a stop takes it back like any other.

## Plans that were applied in the lost time

Verdicts are in no log that partitions copy. So a kept plan of amendments could be half published and still be discarded (N4110). If it was known to have ended, it was published again, behind later orders (N4104).

| Option | |
|---|---|
| Ask each partition under which numbers it has published | It needs no memory, but cannot tell a plan from a namesake in a replaced leader's log. That would publish a plan that nobody had applied |
| Never publish a plan again | The service that was out would lack its part for good (N4105) |
| Write the verdicts ahead | A plan can have a million |
| **Write ahead only that the repair has begun to publish** | Chosen |

The mark is the log's entry for a repair's patches, with none in it. So the format and the merge are as they were, and it has the repair's time of creation. A kept plan with a mark is published again whole.
A verdict that an action's log already has keeps its place there. The warning that a plan "may have published some of its decisions" is deleted.

Every leader keeps the log in memory, which is about 200 bytes for each mark, by estimate. So a decision about one action, which is never a plan and can be given thousands of times, gets none.

## What it costs

After a resume, repairs and orders wait until every partition has been up once. So does a partition that was resumed with the coordinator, since it cannot be told who is revoked. Before, only the redo waited so.
Every repair that was approved at the resume needs another approval for its outside effects. Nothing changes for live writes, or while no roll call is open.

## What is left

[Pages](pages.md) have since closed these for a resume that gets all of them back.

- A loss that nobody announces, as from a disk's snapshot with no backup, opens the roll call only at the first report that shows it. `LostOrders` keeps its cases for the orders before that, and their tests now lose the log so.
- A repair of verdicts whose whole record is lost, and which had published only a part, cannot be finished. It is shown as `done` with the order `lost`, or as `discarded` if it was one decision. The question says to give it again.
- A kept plan that was applied and then taken back in the lost time is shown as `done`, with the values of the take-back.
- While the only partition that knows of a revocation is away, that operator can still read from the coordinator, and give orders about replicas.
