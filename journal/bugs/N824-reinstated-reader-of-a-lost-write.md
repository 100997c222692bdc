# A reinstated reader of a lost write comes back with the old value

**Found by** an outside check of the fixes, by a model.

Its sale of 7 came back as 5, unasked, though it had been kept. The cause, the fix and the test are those of [N823](N823-later-repair-replays-a-lost-read.md).
