# Starting one group empty undoes all of its calls in sound services

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A service lost its only disk, and the operator ran `replica resume --start-empty`. Within seconds another service had undone all twenty of its orders, and sent twenty refunds.

**Cause.** Calls whose caller is lost are [undone](../going-back-in-time.md#calls). That was meant for the last seconds before a resume. An empty partition has lost every caller.

**Fix.** If the loss begins at clock 0, its calls and postings stand, and a person is asked about them (`run-lost`). What had read it stands too.
A partition now saves at once that a peer has confirmed its first leader, or a young survivor would be taken for an empty one.

**Test.** `LostWorkTest.aPartitionThatStartsEmptyTakesNothingElseWithIt`.
