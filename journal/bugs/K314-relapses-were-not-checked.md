# K314, K186: No check asked whether a relapse is one

- **Found by.** A reading of the checks, by a model.
- **How it showed.** The simulator and the fault runs approved whatever the engine counted, so a needless hold passed, and so did a missed one.
- **Fix.** The simulator has `RelapsesAreCounted`, which goes by the oracle's kept runs. A fault run still approves what asks, and then fails if a held action had never been put right (`Relapses`).
  Both fail if a repair asks to be allowed more outside effects than history shows it to have caused (`CausedChanges`).
- **Test.** The planted faults `relapse-is-not-counted`, `every-doubt-relapses` and `move-is-overcharged`.
- **What remains.** These are bounds, not exact counts: 15 seeds missed a count that was only doubled. No check judges a step from one doubt to another, which K186 was. Fault runs do not look for missed relapses, or recount money.
