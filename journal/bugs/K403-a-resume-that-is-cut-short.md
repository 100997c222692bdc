# K403: A resume that was cut short could fork its group

**Fixed.** Found by reading [the fix before it](repeated-resume-forks-a-group.md), by a model. It was shown in the Raft simulation, and not on real nodes.

**How it showed.** Of five replicas, four are resumed. The first survivor obeys, and then goes away before the others have the order. After 7 s they elect a leader in the old lineage, beside the first one's new lineage. That happened in 6 of 12 seeds.

**Cause.** The others had promised to elect nobody, but only in memory, and only for 7 s. Silence from the first was taken for a refusal.

**Fix.** The promise is in the vote's sector, which can be written on a full disk. It ends when the first answers, when a later resume leaves the first out, or when the replica follows a leader anyway.

**What failed.** At first any order that a replica obeyed ended all its promises. `norDoesOneThatOvertakesTheFirst` then failed: the promise may be for a later order, which has overtaken that one.

**Cost.** If the first survivor dies in that moment, the group stays halted even when most voters are back. The operator must start it, or resume again without it. Each replica logs that every 7 s.

**Left.** Only the latest of several promises outlasts a restart. A voter that was down when the order came has promised nothing, and enough of those are [a majority that a resume has left out](../what-replicas-cannot-know.md#k102-a-resume-beside-a-living-majority).

**Test.** `ResumeSimulationTest.norDoesOneThatIsCutShortWhileItsFirstSurvivorIsAway`.
