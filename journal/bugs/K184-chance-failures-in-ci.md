# K184: CI can fail by chance

Found in a reading of the journal, by a model. This covers K184 to K187, K189 and K190.

| Bug | State |
|---|---|
| K184, K187 | `lab faults`, the demo and the property tests still draw fresh seeds, since a fixed one would only hide a bug. The one chance failure that refused a change since 0.5.0 was a real bug, N2115, and is fixed |
| K185 | Unchanged. The fault run's operator answers no question about a contractor |
| K186 | Fixed with [K314](K314-relapses-were-not-checked.md) |
| K189 | Open. On overloaded cores, the scripts of N30, N33, N1204, K33, K41 and K148 each lost a race or ran out of time once. All passed when they were run again with fewer beside them |
| K190 | Open. That expected failure still rests on its seed. It fails every time or never, so it cannot refuse a change that has passed |
