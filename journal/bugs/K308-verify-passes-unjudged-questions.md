# K308: verify signed VERIFIED for a repair that it judged by values only

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** No run showed it.
- **Cause:** The questions of a repair from 0.4.0 or before are not judged, even if today's engine finished it. No store says which engine made a revision.
- **Fix:** Such a repair is `incomplete`. A later one lists them as trusted.
- **Open:** The lab's upgrade check still judges the repairs of 0.6.0 and earlier by values. [Those of 0.7.0](../waiting-at-the-switch.md#the-check) are judged whole.
- **Test:** `RepairVerifierTest.aRepairThatRelease4HasBegunIsNotWhollyVerified`, seen to fail.
