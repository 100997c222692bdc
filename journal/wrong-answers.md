# Declarations, past values and what fresh seeds found

## Fields by name

A field's number was its place in whichever `Table` the handler held. A service that declared only the second field of
another's table read the first, and a second declaration of its own table wrote to the wrong cell. An endpoint that was
declared with another key field ran its handler for the wrong key. The checks missed it because every generated and
example service shares one `Table` object, and the oracle had the same rule.

| Option | |
|---|---|
| Refuse it at deployment | Not possible: nothing lists the tables that a jar looks up, and one may be declared in a class that is loaded later. |
| Demand the owner's whole list | Each added field would break every reader, or readers would need the owner's jar. |
| Match by name and type when the field is used | Chosen. It costs one hash look-up. A missing field or another type fails the action, and names both. |

History from 0.3.0 must replay as it ran, also where a reader had other names in the right places. The upgrade stores its
clock value, and actions up to it still go by number. We first meant to use "its activation names no code" as the sign,
but jars that are kept through the upgrade do name theirs. A decision to run an old action on later code goes by name.

## A past value of neither history

One seed ended a trail without a ruling. The first guess was that a receipt from before one repair can be found out only
by the next, and trails were taught to look in earlier repairs. That hid the fault. A trace showed two checks of one receipt,
3 ms apart, with different answers. Between them a large key's entries had been published, and its rows had not. A past
value is what the next write found, or else the live value, so cancelling the last write exposed a live value that was still old.

Before the draft's first position no suspicion goes with the answer. So a right receipt was refused as stale, and a stale one
could pass. Workers already left such entries out. Now the partition's thread does too (`repair.Unswitched`), and the change
to trails is gone. Refusing to answer until the switch was the other option, but a large key stays half published for long.
No checker judges a check's answer itself. `ReceiptTest` has the case, and `ReportsAreExact` again sees its consequence.

That fix had a fault of its own, which one seed in 45,000 found. It left out every entry of the epoch from the draft's first position on.
But a key can switch twice in one repair, and its first switch also corrects the before-image of the next write, which may lie within
the second draft. Hiding that entry brought the revoked value back, so a stale receipt passed and its action was never listed.
Entries are now told apart by their addresses, which only rise, and not by their positions.

## Fresh seeds

The 150 seeds of the build passed throughout. Each of these failed one or two seeds of 75,000:

| Fault | Cause |
|---|---|
| A repair left wrong values (seed 7306165) | A key's next job waits until the postings of its drafts are committed, but only if they were new. An open plan had added the same ones a moment before, so a cursor missed a replayed call. It now waits for whoever added them. `MessageTest` has the case. Its first forms passed without the fix, since they never had two epochs drafting: the same order twice makes one plan. |
| A kept action was asked about again | A write that waits for its row and a run that creates the row had different hashes, though keeping either does the same. |
| A keep held on to citations that a replacement had dropped | Both came in one order, and the keep took a shortcut that did not compare them. |
| A replaced leader crashed (seed 7014506) | It took an acknowledgement or a handover that was meant for its successor. It joins a round of netting only if a new coordinator has lost its successor's report, and so names no later term. `MovedEffectsTest` arranges that. |
| An open decision expired unlisted | A report that pinned nothing stood for ever, so it also vouched for a call that failed after it. A report now pins all that follows it (`ExpiryTest`). |
| A question about a fix by hand stayed open, though an earlier keep held again | It recorded only the first counter that differed, so a change to another caused no visit. It now records all that the action adds to. |
| The oracle expected `handler-missing` or `fact-changed` where the engine asked about a fix by hand | It replayed every action that has a revision. But being paired takes no replay, and neither does keeping what was shown. The oracle was wrong. |
| A plan went on asking about a fact that it had been told to run | The order repeated an earlier repair's verdict, so the draft seemed to have been made under it (`RepeatedVerdictTest`). |
| A call had not run a second after all was quiet | Every repeated fetch counted as large, so a lost one was sent again only after 1.2 s. |
| The oracle expected a keep that no longer applied | An earlier repair had ended the question about a fix by hand, by a counter that its revision does not record. The oracle was wrong. |

That last one shows a limit. A question about a fix by hand ends if a repair brings the counter back to what its author
found, and it does not return if a later repair moves the counter again.

Seed 7308147 failed `OnlyTheClosureChanges`, by the checker's mistake. A live call wrote to a row that a reinstatement had just brought
back, and the same repair then cancelled that call. The history before the repair has no such row, and the one after it has no such
write, so the checker held the cell to be untouched. Its writer was in the closure, and the oracle agrees with the result.
The cells that such a write touches now count as affected, and no others do (`ComparisonTest`). Fault runs use the same checker.

`RevokedAgentsAreBlocked` failed one seed in 1,000, also by its own mistake. It demanded that writes after an unblocking lie beyond the
end that this gives to revocations, even where the block came from a discarded plan and there was no revocation to end.

`WorkIsLinear` fails about one seed in 5,000, and that is not mended. Seven were run at up to 32 times the length. In five, the
log bytes for each unit of the closure step up and level off. In two, the store reads keep growing, from 1.6 to 8.4 and from 3.5 to 24 a unit
(seeds 7009179 and 7016359). The largest share is `Sweep.walk`, as it is in 7204495 and 7206046. The likely cause is that each notice walks
every look-up of its row until a look-up's greatest age after its interval, and sweeps merge only while they are idle.

## What a handler's memory counts

The engine's work for a handler was already left out. Loading a class was not, and an initializer reset the count, so
the first run on a node could allocate twice what its replay might. Both are now left out exactly. The JSON
library's first look at a type, and what the compiler saves by not allocating, still vary between runs.
