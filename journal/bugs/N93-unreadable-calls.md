# A call with an ordinary record was acknowledged and never ran

**Found by** an outside check of suspected faults, by a model.

**How it showed.** A call whose record had a method such as `isRefund()`, or a null member, waited 15 minutes for code that would never come.

**Cause.** Jackson writes a member for such a method, and leaves a null out. The reader refused both, and the inbox took that for a release that was yet to come.

**Fix.** A record reads past the members that its own methods add (`DerivedMembers`), so calls that are already waiting run. `exec.Inputs` checks each call and `into` payload against its receiver. It leaves the added members out if the receiver has a record of its own, and fails the sender if not even its own declaration can read the input.

**Test.** `OddValuesTest.aRecordWithAHelperMethodIsDeliveredAndReversed` and `aNullThatItsReceiverCouldNotReadFailsTheSender`.

**Not taken.** Never writing the added members would have changed payloads in replays, so a repair would have compensated sound effects.

**Cost.** The sender decodes each call once.
