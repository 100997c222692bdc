# K314, K186: No check asked whether a relapse is one

- **Found by.** A reading of the checks, by a model.
- **How it showed.** The simulator and the fault runs approved whatever the engine counted, so a needless hold passed, and so did a missed one.
- **Fix.** The simulator has `RelapsesAreCounted`, which goes by the values in an action's record.
- **Test.** The planted faults `relapse-is-not-counted` and `every-doubt-relapses`.
- **What remains.** It is two bounds, not an exact count. A doubt's record has the right values and not those of its kept run, so it cannot judge a step from one doubt to another, which K186 was. That needs the oracle's kept runs. Fault runs still approve any relapse.
