# The console could not say where an effect had gone, or what its receiver had answered

**Found** by reading, from an outside check's lead, by a model.

**How it showed.** For `receiver-unknown`, *Send* promised "the receiver that you name", had no box for one, and so always took the first. *Mark as done* could not give a result's handler its answer.

**Fix.** Each dialog has its box. `maybe-sent` needed nothing: questions and choices come from the cluster.

**Test.** `ConsoleTest.anOrderHasJustWhatWasTypedForIt`, against posed decisions.
