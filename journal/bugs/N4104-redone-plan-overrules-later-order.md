# N4104: A plan that was published again overruled a later order

**Fixed:** a verdict enters its action's log once. See [kept plans](../roll-call.md#plans-that-were-applied-in-the-lost-time). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** An amendment to 999 was applied, and a second corrected it to 501. The coordinator went back to the first as a plan. The price was 999 again, with both `done`.

**Cause.** The plan was published again, in case a partition lacked it. Its verdict was then appended a second time, behind the later one.

**Test.** `KeptPlansTest.itDoesNotOverruleALaterAmendment` and `norItsReopening`.
