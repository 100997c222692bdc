# N2003: The mirror says "caught up" over an unlogged table that a crash has emptied

**Found** by an outside check of the clients and connectors, by a model. It showed in two runs of two, and the control passed.

**Cause,** by reading. `Shapes` and `MirroredTable.prepare` ignore `relpersistence`.

**Open,** with no test yet.
