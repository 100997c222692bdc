# An add to a restored counter wiped it

**Found.** An outside check of the engine, by a model. A bot deleted a row whose counter was 100, and a fact did `upsert().add(1)`. After
the revocation the counter was 1.

**Cause.** An add after an insert was folded into the whole row. When the kept insert met the restored row, all its values became sets.

**Fix.** An insert now records which counters it only added to, and `KeptWrites` keeps those as adds. Taking every counter for an add was
rejected: a clerk who recreates a row with its old stock would then double it.

**Test.** `RepairsEndTest.anAddToARowThatComesBackStaysAnAdd`, and the one after it for the set.

**Cost, and what is left.** A record that an earlier release wrote does not tell the two apart, so there the counter is still set. The
action is asked about either way.
