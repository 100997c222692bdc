# Writes to a hot row waited about as long as its damage took to write

**Found.** A known issue, which an outside check by a model ran on real nodes. Writes waited 17 and 38 s.

**Cause.** Where two partitions work a row out from each other's, the replay costs a commit for each hop, as the writes did. It cannot gain
on them, so a wide fence stopped them all until it had caught up.

**Fix.** We had thought that letting writes in must make the repair endless. It does not, if the repair pays for them. `Trickle` lets one request through for every eight
that the partition has replayed, so all of them together add at most a seventh. Counting replayed actions was wrong on paper: a request that makes eight calls would pay for the next.
Nothing passes while the frontier stands still, since partitions that take turns need their keys left alone.

**Test.** `HotRowTest`. Its longest wait is 0.7 s of simulated time. In one run of the outside check's script, on a busy machine, a write waited 0.3 s in a repair of 48 s.
That script still fails for its [rejected request](K46-rejections-wait.md), which waited 27 s.

**Cost, and what is left.** Such a repair is up to a seventh longer. Passes go to whoever asks first. Writers that together offer more than an eighth of the replay's speed are
refused for the rest, and calls wait as before. Only a quicker replay of chains of look-ups would mend that.

**The script, reviewed.** In its latest run the repair took 48 s, the value was right, a write waited 0.3 s, and the rejected request 38 s. That request reads the hot cell itself, whose right value comes from the last hop of the replay.
Any answer within 5 s would be a guess. So the script's bound holds for the writes alone, and the request must only be answered once the cell has switched. `HotRowTest` and `unlessWhatItReadsHangsOnTheEndOfTheRepair` demand those two things.
