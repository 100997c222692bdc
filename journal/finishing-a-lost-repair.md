# A lost repair that had begun to publish is finished

## The problem

In seed 76 of `lab simulate --losses` the coordinator ended a revocation, and lost its log 3 ms later. No partition had heard of the end. So no copy of the revocation log had the revocation in force, and the redo brought
the agent's actions back while it stayed blocked. An operator could have seen `done`.

The same root gave four more seeds (309348495241, 761319726067, 761319726323, 761319727126). There the lost repair was still a plan at the resumed coordinator. The redo took its values back, the operator applied it again, and
its effects already had a closed listing under its number. The new step was then counted for the redo, whose status changed from `re-executed` to `compensated`.

Partitions publish at the commit point, and the revocation log changed only at the end. Between the two, the only record of why values had changed was the coordinator's.

## Options

All but the last were argued, and not built.

| Option | |
|---|---|
| Show `done` only once a partition has heard of the end | It adds a round trip to every repair, and values that everybody has seen still flip back |
| Put the revocation in force at the commit point | Partitions judge plans and overtakers by that log, and those must not see the repair ahead |
| Take the revocation from the partitions' briefs | A brief has only its own partition's cuts |
| Copy the repair's record to the partitions, and run it again | One partition may know only that, and another that the agent was since reinstated. The log already orders such news |
| **Write ahead in the revocation log** | Chosen |

## The rule

In the commit that lets a repair publish, each principal whose revocations it changes gets a *pending* state in the log. A partition obeys no directive before it has the log up to there, so whoever has published a value has that state.
A coordinator that merges a pending state of a repair which it is not publishing itself puts it in force, and counts the repair as ended. The redo does the rest, as it does for a partition that has lost its part.

- A repair with nothing to publish would end in that same commit. It now waits until one partition has the change.
- A lost reinstatement brings the work back. Its agent stays blocked, unless a partition had heard that too.
- A patch, and the end of one, is [written ahead too](#patches).
- Verdicts needed nothing: each stays in its action's log.

It costs one more change in the log for each revocation. That travels in the directive which carries the commit point.

## Patches

At first a patch was in no log, and was only shown as `done` once every partition had confirmed it. But a partition keeps a patch when it hears of the end, and the others need never hear.
`LostPatchesTest` showed two results: right values with no patch for later repairs to replay by, and a service with one partition patched and one not, if that one had been resumed too.

We could have asked each partition for its patches after a loss. That would still have taken back values that everybody had seen, and kept the wait for confirmations. So patches use the same log, and that wait is deleted.
The log only gains them, so a merge is a union. A redo's brief lists them all, and each partition runs those that it lacks.

A partition used to know a patch by its repair's number, so it would have ignored a new one that took a lost one's. It now compares the patches too.

The simulator had left patches out whenever it resumed the coordinator. It now draws them. Where a lost patch may or may not have got out, the log says which, and every partition must agree with it.

## Checks

`LostEndsTest` loses the coordinator at a repair's first value, and at the moment when it is first shown as done.

`OrdersInForce` used to take the stores' word for every principal of a repair that was cut short, or that any partition might have lost. It now demands the whole order if any partition has a revision of that repair.
Otherwise it bounds the stores' word from both sides, so no other repair's revocation can be dropped or revived.

`why` ended at "a resume may have lost earlier work" for an action that a redo had cancelled (seeds 219, 761319726065 and 761319728931). If the repair that was publishing carried the redo, it named that one's order, which was about somebody else.
A repair's view now lists what it has redone, and `why` names the last of those orders that is about the action.
It missed an order that revoked a label, since an action's record lists its labels apart from those who delegated to it (seed 190548545702). The check was right: `why` named the follow-up that had carried the redo. It now matches labels too.

If the order's own record was lost too, `why` said only that a redo had done earlier work again, or named the order that carried the redo (seed 544489618614 of `--losses`). It now ends at the lost record, and says so.

## A plan that takes a lost number

A resumed coordinator takes orders before any partition has reported, so a new plan can get the number of a lost repair. Found by reading, and then shown by `aPlanThatTakesItsNumberNeitherPaysForItNorIsApproved`:

- If a partition reported that number as withheld, the plan was approved in its place, and published though nobody had applied it. Now only a plan that both histories share is.
- Otherwise the lost repair's claims were granted on the plan, which has no limit yet. Now they wait until it is applied or discarded.

## A number that publishes twice

In seed 803864251363 the coordinator went back into the middle of repair 2. That repair then carried the redo, and changed an effect which it had listed before. The old listing was dropped for a new one, so its status fell to `pending`.

| Option | |
|---|---|
| Never let a number publish twice: a redo always gets its own | Argued. It leaves the plan that is applied again, and the new plan that takes a lost number. The coordinator cannot know of either in time |
| Close no listing while its repair is open | Argued. One may have closed before the loss |
| **A listing is one change** | Chosen. One that has not been acted on is carried over with its status. One that has ended stays, and the second change is listed below it |

The same seed then showed a worse fault. The lost stretch had a whole leader in it, so nothing said which repairs the two histories shared, and repair 2 was not counted as ended. It put its revocation in force again, over a lost reinstatement
that had unblocked the agent. That agent's later actions were revoked and never undone. The merged log has the proof, with the repair's time of creation: a pending state that has come into force. Such a repair now counts as ended.

`why` stopped at "the earlier steps have expired" in seed 500042984146. A redo revises only what was lost, so the caller had only its first revision. The walk now goes on in the repairs that the redo has done again or finished.

## Orders around a resume, drawn at random

The simulator seldom gives orders about one plan before, during and after the lost time. So a one-off test drew 10,000 such sequences, some of them after the fixes, for a revocation, an amendment and a reinstatement, and compared each plan's state with the books.

| It found | Now |
|---|---|
| A withheld reinstatement ended as `done` with its revocation still in force. Both histories had written it ahead, which the merge took for a conflict | That is no conflict |
| A decision joined a kept plan that then turned out to be done, and was never carried out | After a resume nothing joins a kept plan until every partition has reported. The order can be given without that plan. Moving the decision to a new plan would have needed to know which orders came after the parting |
| A kept plan had begun to publish. Its revocation was finished, and its decisions were not | It is published again whole, and its outside effects wait for an approval |
| A kept plan had been done, and a partition had lost its verdicts too. It was `done` with nothing changed. This took 4,000 more sequences, with second losses | The same |
| A reinstatement of a side that was given up is overruled, as designed, but its record could say `done` | The `history-lost` question names each principal that stays blocked or revoked |
| A kept plan of verdicts alone had begun to publish, and was shown as a plan, or could be discarded | A `history-lost` question says so. Nothing proves which plan it was. Writing each decision ahead would, at about 200 bytes of heap in every partition's leader, for good |

After a second loss that takes a whole leader, nothing says which repairs the histories share. A plan that was done then stays a plan, and the `history-lost` question names it.
One that was done there, discarded here, and whose verdicts its partition has lost too, is `done` with the order `lost`, no verdicts and no effect.

## A stop that is lost

In seed 190548545654 a waiting revocation was stopped, and the coordinator lost the stop. Partitions report only that a repair is no longer open, so it was counted as ended, with its revocation taken to be in the log.
It was not. The repair was shown as `done`, and had undone nothing. The check was right.

The root is that "closed there" was read as "ended there", with two guesses from the last done epoch as exceptions. `LostStopsTest` found five more forms of it, such as a discarded plan
that was shown as `done` because another repair had followed it, and a plan that was applied again and then ended without doing anything.

| Option | |
|---|---|
| Infer it from the lack of a write-ahead | Built, and taken back. It also discarded a plan that had been applied again, and says nothing about a repair that changes no revocation |
| Write every repair ahead | Argued. The log would grow with each follow-up, and a repair of verdicts that had only begun to publish would count as whole |
| List the discarded repairs in each directive | Argued. It needs no merge, but every directive and report would grow with a month's discards |
| Let the repair go on | Argued. It would send the outside effects of an order that somebody had stopped |
| **Note each discarding in the revocation log** | Chosen. About 20 bytes, once, as for the plan's block. Both guesses are deleted |

A repair that is closed there has ended, unless the log says that it was discarded. Then it is discarded here too, unless it has had a later order, has published, or the note is from a side of a fork that was given up.
Those go on whole. The two orders are compared by their clocks. A wrong clock only picks the other outcome, and the state that is shown is true in both.

The reverse also happened: a plan that had been done in the lost time, and was discarded before any partition reported, stayed `discarded`. It is now `done` if its write-ahead is in the log, or if it is closed in a partition whose log had no note of it then.
Its decisions were dropped with the plan, so it lists none, as a lost record does.
