# N4205: A failed switch with one node down held every repair

- **Found by** an outside check of upgrades, by a model. The release started nowhere, two nodes of three came back on the earlier one, and the upgrade stayed in `switching`.
- **Cause.** Only a refusal of every member ended that stage.
- **Fix.** It also fails once all that answer refuse, lead every group and are its majority. See [the design](../an-upgrade-is-one-decision.md). The earlier release decides this, so 0.7.0 still needs every node started.
- **Test.** `UpgradePlannerTest.aMajorityOfEveryGroupTakesItBackWithoutANodeThatIsDown` and `aMinorityDoesNot_sinceTheOthersMayHaveConvertedTheData`.
