# A move could leave old releases behind

- **Found by.** An outside check of the operator's tools, by a model, as a lead that it had no time for.
- **How it showed.** In a test: a group moves to two new nodes and one that is dead. The newcomers never got the releases that its history ran on, which repairs need.
- **Cause.** A node compared its kept code only with the nodes of its groups' placements.
- **Fix.** It also does with the members that their logs name, and with their leaders. A newcomer finds the leader before it is added.
- **Test.** `CodeExchangeTest.aNewcomerGetsThemThoughTheNodeThatItsMoveKeepsIsDead`.
- **Beside it.** The cache for quick starts is now synced before it gets its name. That came from reading, and has no test.
