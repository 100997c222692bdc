# N2100: A second restore blocks a reinstated agent, and advises a revocation that undoes its sound work

**Found** by an outside check of the fixes to the backup, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. An earlier restore went to between the revocation and the reinstatement. `OrderedRevocations.lostOf` takes what that incarnation only inherited for later orders. The block is new, and 0.5.0 gave the same advice.

**Open,** with no test yet.
