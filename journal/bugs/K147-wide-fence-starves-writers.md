# K147: A wide fence could refuse one writer for a whole repair

**Found** by a model that read the journal and the manual (K228).

**Cause.** Each pass went to whoever asked next, so eager writers took them all.

**Fix.** Writers that come back after a refusal stand in line, by principal and key. One that has been refused only once holds no pass, and one that stays away for 1.5 s loses its place.

**Test.** `FenceAdmissionTest`.

**What no rule removes.** Each write that is let in must be replayed. If writers offer more than the replay's speed, either some wait or the repair never ends. Calls still wait for the fence.
