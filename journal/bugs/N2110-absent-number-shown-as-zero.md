# N2110: The `history` of one attached field shows an absent row's number as 0

**Found** by an outside check of the fixes to attached databases, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `DatabaseNames` probably needs the row's change of existence, which the field's filter drops. It is the rest of N1422.

**Open,** with no test yet.
