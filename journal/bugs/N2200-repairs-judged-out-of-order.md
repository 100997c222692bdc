# N2200: The simulator judged a repair before the one that overtook it

Found by seed 79704966629 at 9c8dd124, as `CellsSwitchWhole`.

**Cause.** Both ended in one batch of the coordinator, and the checkers were told of them by number. So the overtaker's revisions counted as history from before the large repair. The engine's values were right.

**A wrong guess.** It was first recorded as a read that saw a third value.

**Fix.** They are told in the order of publishing. With only that change the seed passes. It has no other test.
