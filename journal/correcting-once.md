# Correcting once

A customer who was owed 2,000 saw +20,000, -20,000, +11,000, -11,000 and +2,000, and two corrections: the repair compensated at once, and the decision did so again.
Another was mailed "refunded 500" while the provider had refused the reversal. Both need one answer: which changed effects hang on something that is still open?

| Option | |
|---|---|
| Hold all of a repair's effects while it has any open decision (argued) | One refusal would hold 14,000 mails. |
| Mark revisions as provisional while drafting (argued) | An action in doubt keeps its writes, so the repair never visits what follows from them. Marks would need messages of their own, a stored format, unmarking, and a rule for each loss. |
| Search backwards from each effect (argued) | It passes every unchanged ancestor, once for each effect, and cannot say what money a decision hides. |
| Search forwards from what is open, and store nothing (**chosen**) | The work follows the open decisions, and is none without them. To the engine it is a query. A new leader, a resume or a restore only causes another search. |

The search is [stored now](stored-reviews.md), and its leads go from partition to partition (`core.dependents`). It searches from actions in doubt when a repair is done, and from unfinished steps when its corrections are due or a step ends.

## What had to be added

- A decision's action is published before the payment that follows from it. A search in between would free the old amount, so settled actions stay sources until their repair is done.
- A payment and its mail are often two calls of one request, so a step's search first climbs to the callers. It stops at one that calls the same handler for several keys, or a nightly run would join all its customers.
- At first a correction waited only for its own parts. When both of a customer's approvals were in doubt, the payout's mail had not changed yet, and got a second correction. Any message to the recipient now counts.
- A step that was left freed its customer's other corrections, so `send` to the question that followed mailed a second one. They now wait for that answer. Asking about them all (argued) would have put a question to each of that customer's corrections for thirty days.
- A guard counts if all the adds in doubt, with what repairs have changed, could flip it by its recorded margin.
- Voiding at once and holding only the rebooking would undo the booking's result in between, and put the parcel's scans in doubt. So both wait.

A void that took over ten minutes used to lead to two corrections. Its own customer's mail now waits for as long as it takes.

## A partition that is down

A search gave up on a partition after 30 s, and effects that were not waiting yet left. With the approval's partition down just as the repair ended, the customer got
+20,000, -20,000 and +11,000 again. Now such a search holds the effects of every service that the absent partition may lead to, by the flows that outages use. Holding all services was built first, but a decision can be applied in an outage, and its reversals then waited for any open decision there. A partition that is down holds nothing if it had no source and no lead goes there.
That rested on its last report, of which a new coordinator had a copy from before the repair. So a report is now stored whenever it says otherwise about its sources.

## What it costs

In `unpick demo`, 175 actions and 206 bookings await decisions, and 332 of about 4,700 compensations wait for them. A repair counts as settled without those, so times to settle are not comparable with earlier ones.

## A review is for one epoch

In 0.7.0 a waiting effect needed a review of the *latest* epoch, and a search of steps was dropped for a later one. Under steady repairs no review was ever the latest ([N4507, N4508](bugs/N4507-reviews-are-always-outdated.md)).

Now a review frees each effect that last changed up to its epoch, and the next begins only when all who wait have its outcome. An answered refund so waits for two searches at most.
A later repair may have raised a decision that it hangs on. The effect then leaves as it would have a moment before that repair.

Messages need more. At first a customer then got two corrections (`RerunTest`): the mails that an answer had freed left before the one that it had changed. So for a message, a review of decisions counts only once the review of steps has reached its epoch.

A review must also see the decisions as they were at its epoch. A later answer may close one decision and raise another where the search has already been, and money would then move twice. A trial of eight lines passed the scripts, and had that hole.
So a partition keeps each answer until the coordinator says that no earlier review is under way.

| Who says when an answer may be forgotten | |
|---|---|
| The partition, when the next review begins there (argued) | With no effects there is no review. And a kept answer makes an absent partition hold everybody's refunds |
| The partition at once, refusing a review that comes too late (argued) | Steady answers could refuse every review |
| **The coordinator, in each directive** | One number |

The same list of answers mends [N4801](bugs/N4801-money-leaves-after-a-stop.md).
