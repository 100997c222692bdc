# N2002: The mirror takes over the tables of another cluster of the same name, and deletes their rows

**Found** by an outside check of the clients and connectors, by a model. It showed in two runs of two, and the control passed.

**Cause,** by reading. `Target.load` compares only the name.

**Open,** with no test yet.
