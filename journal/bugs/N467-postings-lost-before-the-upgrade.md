# Postings that a replica missed before the upgrade are lost at a resume after it

**Found by** an outside check of the fixes, by a model.

**How it shows.** Under the earlier release, a replica was down during ten postings. After the upgrade the ledger was resumed from it, and lacked them. A revocation then reversed them all the same.

**Cause.** Senders have [copies](../going-back-in-time.md#what-others-have-built-on-lost-work) only of what this release has sent.

**Not tried.** History has each action's first posting, but not when it ran, and its key has to be made again. The sender could offer all since some time before the loss, and the ledger would skip those that it has.
That still misses reversals, and a backlog from before that time.

**Test.** `LostWorkTest.alsoThoseThatAnEarlierReleaseHadSent`, expected to fail.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
