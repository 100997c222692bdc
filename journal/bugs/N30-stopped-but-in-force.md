# A stopped repair stayed in force

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** Of two stopped amendments of one action, the first still held. A revocation outlived its stop, if its reinstatement had been stopped too.
- **Cause:** A take-back gave the overruled ruling again, under its own id.
- **Fix:** Rulings keep the id of the repair that gave them. See [the log of rulings](../log-of-rulings.md).
- **Test:** `StoppedOrdersTest.twoAmendmentsOfOneActionAreBothStopped` and `aRevocationAndItsReinstatementAreBothStopped`.
