# Hidden state gave a wrong repair

- **Found by.** An outside check of the known issues, by a model.
- **How it showed.** A price that was cached before a look-up was never repaired. A `HashMap` of enums had another order after a change of leader.
- **Cause.** An attempt that had to wait was compared with nothing. Hashed collections did not count as outside state.
- **Fix.** Such an attempt is run again up to the same point, and must read as much. A repair compares a handler with its record if the jar uses hashed collections.
- **Test.** `JarHandlerTest.soIsOneThatIsFilledBeforeTheActionWaitsForALookUp`.
- **Costs and what failed.** In those jars a repair runs each action once more. In jars that can keep state, each attempt that waits runs twice.
