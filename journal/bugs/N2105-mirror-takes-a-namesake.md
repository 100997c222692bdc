# N2105: The mirror deletes the rows of a cluster of the same name, if that lists its services in another order or 0.5.0 made the tables

**Found** by an outside check of the fixes to the mirror, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `Target.requireSameOrigins` compares origins only under the same partition number, and 0.5.0 stored none. It is the rest of N2002.

**Open,** with no test yet.
