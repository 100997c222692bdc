# Writes to a hot row wait about as long as its damage took to write

**Found.** A known issue, which an outside check by a model ran on real nodes. Writes waited 17 and 38 s.

**Cause.** Where two partitions work a row out from each other's, the replay costs a commit for each hop, as the writes did. It cannot gain
on them, so a wide fence must stop them until it has caught up.

**Fix.** None, and none was tried. Letting the writes in would make the repair endless. Only a faster replay of chains of look-ups would
mend it, as scouts do for chains of calls, and that is speed work.

**Test.** `HotRowTest`, which is expected to fail.
