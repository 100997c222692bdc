# N4106: A stopped reinstatement stayed in force

**Fixed:** the stop is [refused](../roll-call.md#stops), and names the way forward. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A reinstatement ended at `needs-approval` in the lost time. After the resume it was stopped, and was shown as `stopped` with the agent's wrong price in force.

**Cause.** Only the coordinator keeps the revocations that a withheld reinstatement has ended. It had lost them, so the take-back had nothing to restore.

**Test.** `ResumedCoordinatorTest.aReinstatementThatWentOnInTheLostTimeCannotBeStopped`.
