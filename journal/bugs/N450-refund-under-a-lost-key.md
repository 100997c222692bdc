# A refund goes under a key that a lost repair had used

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A resume lost a revocation and its reinstatement, whose refund and new charge had both arrived. The next revocation's refund had the lost refund's key, so the provider dropped it. It was listed as `compensated`.

**Cause and fix.** Those of [N325](N325-a-redo-nets-a-sent-refund-away.md). The answers to the probe's questions count the lost steps, so later keys are new.

**Test.** `LostRepairEffectsTest.aLaterRevocationVoidsTheBookingThatALostReinstatementHadMade`.
