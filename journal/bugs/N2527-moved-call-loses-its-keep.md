# N2527: A call that had moved was asked about again after its keep

- **Found by** the simulator: seed 74136061205, at c6269269.
- **How it showed.** A fact that exists only in a replay was kept without results. It moved, was withdrawn and came back, and awaited the same decision.
- **Cause.** A keep names a hash, which has the points of the look-ups. `EarlierAnswers` otherwise compares results, but a run with none is stored in another form than it is worked out in.
- **Fix.** Two runs of one input that both have no results are the same.
- **Test.** `MovedKeepsTest`, which failed before.
