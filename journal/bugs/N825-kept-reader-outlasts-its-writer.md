# A kept reader of a lost write is out of reach when its writer is revoked

**Found by** an outside check of the fixes, by a model.

**How it shows.** A call sets a fee, a sale looks it up, and a resume loses the call. It is fetched again, and the sale is rightly kept. Later the call's author is revoked. The sale stays at that fee, and nobody is asked.

**Cause.** The call has run again after the sale, so no change to it reaches the sale's read point.

**Not tried.** A kept `read-lost` could be asked again on any later change to its cell, at whatever position. Notices would have to reach back for that, below the frontier.

**Test.** `LostWorkTest.alsoOneThatRevokesTheWriteAfterItHasRunAgain`, expected to fail.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
