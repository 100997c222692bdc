# N2650: A plan lost its hold on a payment that was dropped and brought back

- **Found by.** The simulator, with seeds 7000542 and 7002136 of `--payments` on bf47a0bb.
- **How it showed.** `HoldsLast`. A plan held a wrong payment. A second repair dropped it, and a third brought it back. It left at the wrong price while the plan was still open, against R4.
- **Cause.** An effect forgot its plans once it was settled, and a dropped one is. It left before the plan had been drafted again.
- **Fix.** `Filing` keeps the plans of an effect that a repair has settled with nothing at its receiver.
- **Test.** `PermitsTest.aPlanStillHoldsAPaymentThatOtherRepairsDropAndBringBack`, which paid 200 without the fix.
- **Cost.** Such an effect waits until the plan ends, even if the plan would no longer change it. So do the others that a plan has held.
- **Elsewhere.** Nothing else clears an effect's plans. An effect that a plan has yet to find unsent can still leave, as the manual says.
