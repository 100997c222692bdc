# N2143: A stop brings a held relapse back, if another repair touched its action meanwhile

- **Found by** an outside check of the fixes to relapses, by a model.
- **How it shows.** A sale is held at the right price. A reinstatement waits for approval, another revocation changes the sale's cap, and the reinstatement is stopped. The sale keeps the revoked price, and is asked about. No payment changed.
- **Cause,** by reading. The middle repair ran under the stopped order, so its revision has the revoked price. `Relapses.voidWith` does not name it, so `Relapse.heldRun` takes that price for what the sale had.
- **State.** Open, and not tried.
- **Test.** `RelapseTest.norDoesAStopAfterAnotherRepairHasTouchedTheAction`, expected to fail.
