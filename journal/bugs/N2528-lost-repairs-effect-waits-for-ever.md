# N2528: A lost repair's effect waited for an approval that nobody could give

- **Found by** the simulator: seed 452704485459, at c6269269.
- **How it showed.** After a resume of the coordinator, a booking was "withheld until its repair is approved". That repair was `discarded`.
- **Cause.** The first partition to tell of a lost repair says whether it had ended. This one had not seen it end. Only a repair that has ended shows what it needs.
- **Fix.** A claim shows that it had published, so it becomes `done`, and then `needs-approval`.
- **Test.** `PermitsTest.whatALostRepairHasYetToSendCanBeApproved_whicheverPartitionTellsOfItFirst`, which failed before.
