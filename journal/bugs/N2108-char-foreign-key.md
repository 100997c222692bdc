# N2108: Work in an attached database stands unasked if a `char` column refers to a wrong row's `varchar` key

**Found** by an outside check of the fixes to attached databases, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `unpick.describe` looks only at the parent's type. It is another form of K208.

**Open,** with no test yet.
