# A log of rulings for each action

An action used to have one verdict, which held the choice, a whole merged input and the code together. Each order overwrote the last, and a stop
had to invent an inverse from what was left. A review predicted fourteen wrong sequences from that, and all fourteen happened.

## The design

- A revision has its action's whole `VerdictLog`. Each entry names its repair and order. `Ruled` folds the entries that hold into independent parts.
- An amendment or a `replace` is stored as its changes, and applied at replay time to what the action is offered. An object whose names are places in a list
  changes those items, so a CSV's `lines.0.price` needs no second format.
- Entries are marked, never removed, since a reopening can itself be stopped, and a revocation of their author can be reinstated.
- The coordinator keeps every order's verdicts in a page. A take-back has one `Recall` for each page, and derives its verdicts when it briefs a partition.
- A rebooking is an entry of its own kind, under the people's.
- A revocation that a withheld reinstatement ended waits in `Reinstated`, with the reinstatements that ended it. It comes back under its own repair's id.

## Which run a doubt keeps

A take-back is an ordinary replay, and may put an action in doubt. It then keeps its last run, and the taken-back repair's run is void (`Revision.voids`).
What about a run that a later repair made meanwhile? The run that there would have been without the stopped repair was never computed.

- Voiding all later runs is exact if one repair came between. With more, it can bring back a value that a standing revocation had removed, and charge it again.
- Voiding none leaves a stopped amendment's value in place.

The first version voided later runs if there was only one, or if the stopped repair had let the action succeed at all. Testers found four ways round those rules.
Now a later run is *reworked* (`Rework`): its handler runs again on what
that run saw, under the orders that still hold. `EarlierWorld` swaps the values that came from the taken-back repair:

- A value that the published revision still has is as it is now, since a take-back changes nothing else. That also finds a run which only read the repair's values.
- A value that the repair's own revision brought is as it was before that revision.

A repair of which only some rulings end is *shaken*: its own run is reworked too. A fact is reworked only for a repair that gave it an input.

If the run would not have succeeded, the one before it is next. The result is stored in the take-back's revision, so it lapses if that is stopped in turn.
A patch uses the same means, with no value swapped, to reach an action that is in doubt.

The one thing that cannot be made up for is a run that never took place. If the stopped repair had cancelled the action, later repairs recorded no reads for it. It then keeps its last real run.

At first a take-back visited only the actions whose reads or orders it changed. If a later repair had put an action in doubt on the very values that the stop brings back,
it went on keeping the stopped repair's run. `OrderLawsTest` met that once in 40,000 seeds (2009540). A take-back now visits every action that the repair re-executed.

## Stored data

Nothing is rewritten. A verdict of value format 2 is read as an entry that replaces all before it, and `Revised.verdicts` finds its repair from the revision in which it first
appears. Such an input stays whole, so no unrelated repair changes a value. What the old rules had lost stays lost. The upgrade indexes who gave which orders.

## Checks

The oracle voids the runs of every repair that is taken back by itself. Which later runs were passed over or reworked it reads from the record, and `FallbackAudit`
holds that to the promise: nothing earlier is touched, and no taken-back order or value is in the kept run. It runs a reworked run again with its own interpreter.

It has its own fold (`oracle.Orders`), and takes from a stop or a reopening only which repair it names. `OrderLawsTest` compares random sequences with a model
written from the manual, and a cluster in which a repair is taken back with one in which it was never ordered. Both fail on the old rules. A third property does the latter for an amendment that had joined a plan.

## What the first version got wrong

- Reopening counted decisions about expired actions as taken back, and partitions dropped them. The simulator found that in 2 of 2,500 seeds.
- A question that came back was in another group, since a cancelled revision has no subject.
- A take-back named the position that a call had when it was amended. An order now reaches every position that a replay has moved the call to.
- It voided every run after an amendment that was taken back, since each had the amended input. That charged a revoked price again.
- It voided a revoked decider's runs for every action, whatever the filter, and nothing ever made a run count again.
- It let a reopening be ordered while the stop of an earlier one was still to be carried out, which then undid it.

## Costs

- Each revision repeats its action's log. An amendment's entry is smaller than the whole input was.
- Each decision and amendment is indexed when it is ordered (`Answers`), with one read and one write in the coordinator.
- A repair that needs approval holds expiry.
