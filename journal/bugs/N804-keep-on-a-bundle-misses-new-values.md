# A keep on a plan was not asked again when a bundled read got another value

**Found by** an outside check of the fixes, by a model. A reinstatement also asked again though no value differed.

**Cause.** A [bundle](N562-session-drops-old-rereads.md)'s answer had the repair's number in place of a digest of the values, so that a scoped token could not guess them.

**Fix.** It has a digest, which also covers the microsecond of each read. Only the holder of the receipts knows those.

**Test.** `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow`.
