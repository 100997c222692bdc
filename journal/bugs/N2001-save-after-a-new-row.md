# N2001: An acknowledged `save` writes nothing, if its session saw the row deleted and then inserted it anew

**Found** by an outside check of the clients and connectors, by a model. It showed in two runs of two, and the control passed.

**Cause,** by reading. Both clients keep the old `RowCopy` when a read finds no row, and send it as `left`.

**Open,** with no test yet.
