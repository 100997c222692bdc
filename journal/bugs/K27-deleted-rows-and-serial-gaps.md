# `why` misses a deleted row, and a repair skips a serial number

**Open.** No fix was tried.

**Found.** A known issue, which an outside check by a model saw once.

**How it shows.** A bot deletes a guest, and a handler counts the guests. `why` on the count does not name the bot.
And after a repair that issued no ticket, the first ticket has the number 2.

**Cause.** A scan leads only to the rows that it found. A draft that has one input right and another still wrong can take a number, which is not
handed back when a later draft needs none.

**Tests.** `WhatRepairsLeaveTest.whyLeadsFromAScanToWhoDeletedARow` and `anAppliedRepairLeavesNoGapInSerialNumbers`, which are expected to fail.
