# A stopped revocation of a decider left its runs void

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** An amended charge of 300 was 30 after the stop, and the withheld effects went out.
- **Cause:** Nothing ever made a void run count again.
- **Fix:** What a revision made void counts again when that revision is taken back, or the verdict is back in force.
- **Test:** `TakenBackOrdersTest.anAuthorsRunsCountAgainOnceItsRevocationEnds`.
