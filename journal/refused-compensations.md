# Compensations that a receiver refuses

Four faults had one thing in common: the outbox assumed that a compensation succeeds, or that a refusal is about the request alone.

## A stored error

Some providers keep their first answer to a key, even a 500. `lost` repeated the key, so 900 stayed charged for 300.

- *Always a new key after `lost`.* It deletes a branch, and `RandomResumesTest` failed at seed 1: a renewal in a lost history shifts the numbers from which keys are made.
- *Chosen:* a new key only where one can be spoilt, which is an outside receiver that deduplicates and has had an attempt. A handler stores no unknown outcome, so a posting keeps its key.

The cost: a `lost` that is untrue now doubles the step, where the old key would have saved it. `send` keeps the key, and the manual says to use that when unsure.

## Reversals through an empty account

An agent pays 500 in and 500 out. Reversed oldest first, the account is overdrawn and the handler refuses.

- *Newest first* (not built) orders one partition's queue. The two postings may come from different partitions, and up to 1,536 are in flight at once.
- *Chosen:* no order, and two rounds. Postings count among what corrections wait for, so the coordinator's release of an epoch says that all have been answered. A posting
  that was refused before the release is tried again after it. For a guard with one bound that is enough: all that moves away from the bound has gone in the first round.

A guard with two bounds can need more rounds, and goes to a person. Corrections now wait for their repair's postings.

## Statuses that were forecasts

`repair show` printed the tally from drafting. Once a repair is published it now prints the outbox's statuses.

An effect that passed to another action, to be replaced there, was `undone` at once, though its void could still be refused. To make its status follow the taker's needs a
message back, a queue for the wait, and a rule for each resume that loses either side. That was designed and not built. It is `re-executed` instead, which already meant
"something may stand", and the taker's listing has the outcome.

That left a refunded charge listed as `re-executed` for good, so it is now built (`ReplacedEffects`). A first version kept `re-executed` until the word came, which needs no queue and no rule for
losses. `RandomOutboxTest` refused it at seed 5: a closed status is final. So the giver's status follows its taker's, in the queue of what waits for a decision, and gives up when its history or a sibling's is lost.

The mail about a refused payment is in [Correcting once](correcting-once.md).
