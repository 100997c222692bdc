# An amendment on a plan counted places in the old list

**Found by** an outside check of the fixes, by a model.

**How it showed.** The plan brought a line back. An amendment of the second line that the plan showed changed the third.

**Cause.** The fix of [N265](N265-an-amended-line-moves.md) kept the published list, unless the plan asked about the action.

**Fix.** An action that the plan offers another input is taken as the plan has it.

**Test.** `OrdersAddUpTest.anAmendmentOnAPlanCountsPlacesInTheListThatThePlanShows`.
