# N2508: The oracle failed a keep of results that were worked out without the code

- **Found by** the simulator, seed 442846561030 at c6269269.
- **How it showed.** A citation changed while the action's code was missing, so it kept its recorded run. Somebody kept that after the code was back, and the oracle wanted the question asked again.
- **Cause.** The engine was right: a keep is for the results that were shown. The oracle allowed that only for `handler-missing` and for patches.
- **Fix.** It also allows it for a changed citation, if a repair that revised the action may have lacked the code.
- **Test.** `RareRulesTest.aKeepOfResultsThatWereWorkedOutWhileTheCodeWasMissing` and the seed, seen to fail.
