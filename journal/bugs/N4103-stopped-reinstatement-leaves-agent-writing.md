# N4103: A stopped reinstatement left its agent writing

**Fixed:** a reinstatement whose agent the lost history had changed [cannot be stopped](../roll-call.md#stops). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A withheld reinstatement was approved, and the coordinator lost that. It was stopped. The agent wrote on under a revocation with no end, and a later repair dropped those writes.

**Cause.** The merge took over the unblocking, and left the repair withheld. A take-back restores revocations and blocks nobody, since a withheld reinstatement has let nobody in.

**Test.** `ResumedCoordinatorTest.aReinstatementThatWentOnInTheLostTimeCannotBeStopped`. `butOneThatOnlyWaitedCan` holds the rule to those.
