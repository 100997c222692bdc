# Three replays that hung held their repair, and failed every replica

**Found by** an outside check of the fixes, by a model. `status` said that the serving partition had no leader, and `restart` refused every node.

**Cause.** The fix for [K37](K37-unmetered-patterns.md) failed a replica for good when one of its jobs was stuck. And it went by input, though a hang that a repaired value causes meets every reader.

**Fix.** A stuck job is only a problem of the leader that started it, which hands over and is then fit again. Once three replays of one handler are stuck anywhere, its other replays go to a person without running.

**Test.** `CulpritsTest`.

**Cost.** Sound replays of that handler are asked about too, until its nodes have been restarted or it is mended. With a single replica, the repair waits for a restart.
