# A call that was withdrawn during a reopening came back with the reopened amendment's results

- **Found by:** An outside check of the core, by a model.
- **How it showed:** Only an amendment had let a call succeed. Its agent was revoked, the amendment reopened, and the agent reinstated. The bin was at -1, and the parcel was shipped.
- **Cause:** A take-back reworked the later runs of a cancelled action, but not of a withdrawn call.
- **Fix:** It does so for both, on the input that each run was offered.
- **That was not enough** for the case that was found. The later run had checked the bin against another floor, so its record could not say how that guard stood before the amendment. Where the taken-back repair had flipped a guard of the counter, today's value now decides.
- **Test:** `TakenBackOrdersTest.aCallThatIsWithdrawnDuringAReopeningComesBackWithoutItsRuns`, and `alsoIfALaterRunHadCheckedTheCounterAgainstAnotherFloor`.
