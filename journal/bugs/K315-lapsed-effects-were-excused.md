# K315: A check excused any effect that had lapsed

- **Found by.** A reading of the journal, by a model.
- **How it showed.** Its receiver could hold anything.
- **Cause.** The engine forgot such effects.
- **Fix.** Nothing [lapses](N91-decisions-expire.md) while it waits, and the excuse is deleted.
- **Test.** `EffectsHappenOnce`, `LapsedStepsTest`.
- **What failed.** A decision can still lapse after a resume, which `CorrectOnceTest` has. That test passes with the old planted fault `review-sees-lapsing-decision` too, even with 600 decisions and ticks of 0.4 s, so the fault stays deleted and nothing tests that guard.
