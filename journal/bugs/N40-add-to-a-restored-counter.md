# An add to a restored counter wiped it

**Found.** An outside check of the engine, by a model. A bot deleted a row whose counter was 100, and a fact did `upsert().add(1)`. After
the revocation the counter was 1.

**Cause.** An add after an insert was folded into the whole row. When the kept insert met the restored row, all its values became sets.

**Fix.** An insert now records which counters it only added to, and `KeptWrites` keeps those as adds. Taking every counter for an add was
rejected: a clerk who recreates a row with its old stock would then double it.

**Test.** `RepairsEndTest.anAddToARowThatComesBackStaysAnAdd`, and the one after it for the set.

**Old history.** A record that an earlier release wrote does not tell the two apart, but its code does. When such an insert meets a restored row, the action is run on
its recorded reads, and today's notes are taken if it makes the same writes again (`StoredInsertsTest`). If its code is missing, the counter is set, and the action is asked about as before.
