# N6301: A refund that had been held up left past a newer decision

**Found by** an outside check of clients' records, by a model, on real nodes with no fault.

**How it showed.** A repair's refund was withheld. A second repair opened a decision about the same sale's discount. Once the first was approved, the refund left, and the answer then moved the money again.

**Cause.** Any review from the refund's own repair on could let it leave, and only effects that wait for a review asked for one. So it went by the review from before the decision.
The same held for one that a plan had held, and for one in a long queue behind its receiver's rate.

**Fix.** An effect that comes out of a long hold needs a review of the last repair that was done by then. It stores that epoch, so later repairs do not keep it waiting.
One that a repair holds stays so until that repair has ended, also where its own action is published sooner.
A partition with queued steps asks for a review after each repair, and each step is checked against the latest when its turn comes.

**In an outage.** A second outside check, by a model, had the later repair open its decision around an absent service. That repair was not done, so the old review still counted. A review that began while a repair was withheld now lets none of its steps leave.

**Not chosen.** Always demanding a review of the last repair. Under steady answers no refund would leave.

**What remains.** A queued step can leave in the moment between a repair's end and its review's, as it could have just before that repair. In an outage that moment lasts from the decision's opening until the repair is done.

**Cost.** One review at the approval of a withheld repair. One after each repair while steps are queued.

**Tests.** `LaterDecisionsTest`, whose five tests of the fix were seen to fail without it. `alsoIfItsTurnComesBeforeThatRepairHasEnded` shows what remains, in an outage, and is expected to fail. The customer's sum still ends right.
