# N2344: A lower limit after `done` was refused, though nothing had left

- **Found by.** An outside check of repairs, orders and money, by a model, on real nodes.
- **How it showed.** Ten adjustments waited for decisions. `--max EUR=5` was refused, and they left later.
- **Cause.** The limit was compared with the plan and with the grants, and an effect was granted before it was held.
- **Fix.** An effect claims only once nothing holds it, and such a limit is compared with the grants alone.
- **Cost.** The review and the grant now follow each other. That was not measured.
- **Test.** `CorrectOnceTest.aLowerLimitHoldsForWhatWaitsForADecision`, seen to fail on the refusal.
