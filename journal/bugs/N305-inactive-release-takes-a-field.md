# A release that never became active took its new field's place for good

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** After a rollback, the jar with the mended name was refused.

**Cause.** A leader stored its own jar's layout as soon as it led.

**Fix.** The layout also says how much of it an active release has had. The rest holds no data, and another jar may replace it.

**Test.** `EffectsThroughDeploymentsTest.aReleaseThatWasNeverActiveTakesNoPlaceForItsFieldsAndTables_butOneThatWasDoes`.

**Considered.** Storing the layout only at activation would let it shrink from one leader to the next, under readers and drafts that name its tables. A layout that an earlier release stored counts as used in full.
