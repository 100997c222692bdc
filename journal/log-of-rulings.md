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

So later runs are void if there is only one, or if the stopped repair let the action succeed at all.
In the remaining case the action keeps a run that may have the stopped repair's values in it. It is asked about, but its effects go out.

`VoidRunsTest` has that as an expected failure.

At first a take-back visited only the actions whose reads or orders it changed. If a later repair had put an action in doubt on the very values that the stop brings back,
it went on keeping the stopped repair's run. `OrderLawsTest` met that once in 40,000 seeds (2009540). A take-back now visits every action that the repair re-executed.

## Stored data

Nothing is rewritten. A verdict of value format 2 is read as an entry that replaces all before it, and `Revised.verdicts` finds its repair from the revision in which it first
appears. Such an input stays whole, so no unrelated repair changes a value. What the old rules had lost stays lost. The upgrade indexes who gave which orders.

## Checks

The oracle has its own fold (`oracle.Orders`), and takes from a stop or a reopening only which repair it names. `OrderLawsTest` compares random sequences with a model
written from the manual, and a cluster in which a repair is taken back with one in which it was never ordered. Both fail on the old rules.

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
