# N2504: The oracle failed a take-back that took a hold over

- **Found by** the simulator: seed 2500133, and 74136061031 with `--outages`.
- **How it showed.** A repair with a relapse was stopped, and another order called for the same. The take-back held the action again, and the oracle called that revision needless. `verify` uses the same check.
- **Cause.** The oracle forbade both: a hold that stays with a stopped repair, which nobody could accept, and a revision that changes only its holder.
- **Fix.** A take-back may revise the relapses of the repair that it takes back.
- **Test.** `RareRulesTest.aTakeBackThatOnlyTakesAHoldOver` and both seeds, seen to fail.
