# N2523: A new coordinator forgot what an approval had spent

- **Found by** the simulator: seed 876204659651, at c6269269.
- **How it showed.** A repair's total fell from EUR 225 to 75 at a change of leader. An operator approved the 75, and payments left that two had not allowed. In the test, EUR 352 leave on a limit of 320.
- **Cause.** The coordinator stores some reports, for outages. A new leader took the claim in one for the latest, and granted it over a later, larger one.
- **Fix.** Each grant also stores the reports that it rests on, without their claims. Older ones are then refused by their version.
- **What failed.** Storing them whole made the coordinator's steps grow with a repair, which `StoppedOrdersTest` caught. We did not compare the claims' numbers, since a resume uses them again.
- **Cost.** One more stored report for each partition in a grant.
- **Test.** `PermitsTest.aNewCoordinatorForgetsNothingThatWasGranted`, which failed before.
