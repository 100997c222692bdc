# A limit missed doubts that were settled after the draft

**Found** by an outside check of orders and outside effects, by a model. 60 reversals left under a limit of 5.

**Cause.** The forecast left out effects that awaited a decision, and was made once.

**Fix.** Each needs a [permit](N1205-stop-sends-withheld-effects.md) as it leaves. A plan [counts again](../one-source-for-figures.md#a-forecast-follows-the-outbox) when the doubt is settled.

**Test.** `PermitsTest.aLimitCountsEffectsWhoseDoubtWasSettledAfterTheDraft`, and `...AfterTheApproval`.
