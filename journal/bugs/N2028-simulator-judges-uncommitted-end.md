# N2028: the simulator judged a repair before its end was committed

- **Found by** the simulator, with seed 659682002599.
- **How it showed:** After a resume of the coordinator, repair 7 overtook repair 6.
  `StateEqualsSerialReplay` then wanted the actions of the agent that repair 6 revoked to stand.
- **Cause:** The checker was wrong, not the engine. The simulator reads repairs through a spare
  coordinator that never commits. That one took a step and ended repair 6, 2 ms before the real one.
  After a loss the oracle takes its revocations from the store, which did not have repair 6's yet.
  Given that revocation, the oracle agreed with the state at the same moment.
- **Fix:** A repair is judged once its end is stored. The views that the simulator reads can still
  be a step ahead of the store.
- **Test:** `LossSeedsTest.aRepairIsJudgedOnlyOnceItsEndIsCommitted`.
