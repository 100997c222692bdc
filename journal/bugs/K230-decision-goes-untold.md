# K230: Nobody was told of some decisions

**Found** by a model that read the manual. One about an outside effect was missed if another closed within 10 s.

**Cause.** Only the number that is open was compared.

**Fix.** Each partition also counts how often it has put an effect or a live action to a person.

**Test.** `EventFinderTest.anEffectsDecisionIsTold_alsoIfAnotherClosesMeanwhile`, `soIsAFailedCalls`.
