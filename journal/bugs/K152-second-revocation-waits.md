# K152: In an outage, a second revocation publishes nothing

Found in a reading of the manual and the journal, by a model. K220 is the same, and adds that the first one's outside effects wait.

**Cause.** The absent service may have the second agent's requests, so that repair cannot end. Only one repair can be open and have published.

**An attempt that failed.** We let an overtaking revocation treat the absent as bystanders. It published at once, but the agent's write in the absent service then stood for good: 999, where 30 was right.
A follow-up could find that write. But its replay can change what was published, the limits and a second approval would be judged on a part, and `verify` would fail the repair in between.

**What it would take.** Two open repairs that have both published. Each can then grow into the other's cells when the service returns, and neither can give way. That is [the rebasing](../side-by-side.md) which gave wrong answers, and which we removed.
Outside effects wait because a limit is judged on the whole count, and the absent service's changes may net against them.

**State.** Open. The agent is blocked at once.

**Test.** `HeldValuesTest.aSecondRevocationPublishesInAnOutage` is expected to fail.
