# An order on a plan missed a new call that a later draft had put elsewhere

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A charge that only a plan made was undone on that plan. Another repair made its parent call one more before it. The plan was applied, and the card was charged, unasked.
- **Cause:** A new call's position has its place among its parent's calls, and the verdict was stored by position. Only published places are remembered.
- **Fix:** A verdict about a call that history lacks is stored by the call's *name* (`Position.name`): its path without the places. Each replay-only call is indexed by its name, so a verdict that comes after the draft, or a take-back, finds it. The oracle goes by names too.
- **Test:** `CallOrderTest.andItsNewCallWhenThatGetsAnotherPlace`, and `PositionTest`.
- **Not taken:** Places that do not depend on the other calls, since those to one key must stay in order. And a search of the drafts beside the old place, which misses a call that has been published.
- **Cost:** One more index entry for each replay-only call, and one more probe for it in a repair that has verdicts. Not measured.
