# N4003: Nothing is published while a call waits for a service that has no part in the repair

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** A call waited for a look-up in a service that was down, and a replay added a call behind it. A price that neither could reach stayed wrong until that service was back.

**Cause.** The silent service held no frontier, so it did not count as absent. The round for the stuck call then waited for its survey.

**Fix.** Every round leaves out all silent partitions, whatever it is held for.

**Test.** `StuckCallInAnOutageTest`.
