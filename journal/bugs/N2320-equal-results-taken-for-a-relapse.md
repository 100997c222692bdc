# N2320: The simulator took equal results for a relapse

Found by seed 532105205715, at 9059a1d5.

**How it showed.** A handler counts the rows of a scan. It first found `k0/2`, then none, and in doubt it had its first results again. `RelapsesAreCounted` said that `k0/2` had come back.

**Cause.** The check guessed a kept run's values from its results. That run had taken the right scan, which now found `k0/1`: one row again. The engine was right.

**Fix.** The oracle hands the check each kept run, with its reads. So it also finds a relapse whose results are not the first ones, and one of an action with earlier orders.

**Test.** That seed, and the planted fault `relapse-is-not-counted`.
