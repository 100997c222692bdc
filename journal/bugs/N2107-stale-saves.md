# N2107: In an attached database, a stale save passes unasked if its value came from later adds to a wrong one, or from an undone insert

**Found** by an outside check of the fixes to attached databases, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `Traces.undoing` notes only the undone updates. It is the rest of N1414.

**Open,** with no test yet.
