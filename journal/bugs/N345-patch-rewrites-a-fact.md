# A patch rewrote the facts that were in doubt

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** "999 was received" became 10, also after a `keep`, and no question was left.
- **Cause:** A patch let a fact run on today's input and reads.
- **Fix:** One that is in doubt runs only on what it saw. It gets the mended code through the reworking of its last run.
- **Test:** `TakenBackOrdersTest.aPatchRunsAFactThatIsInDoubtOnWhatItSaw`.
- **Also:** Holding every fact to what it saw was tried first. Facts that read a total which the faulty handler keeps would then all be asked about.
- **Without the fix:** Without the condition, the test finds 73 owed for 1002.
