# N2322: The simulator forgot the fixes that were listed before a loss

Found by seed 755448855615 with `--losses`, at 3dd405a5: a repair did not list two adds.

**Cause.** They had found a value that the first repair mended, and that one had listed them. `FixesByHandAreListed` starts anew after a loss, and read only the lists of repairs that it had seen end. The engine was right.

**Fix.** It reads the lists of all earlier repairs. That seed then passes on the same engine.
