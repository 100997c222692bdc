# A large field that nobody read filled the heap

**Found.** An outside check of the engine, by a model. With a plan open, 2,500 small orders looked up a price in a row that also had a
photo. Two nodes exited, and again after each restart.

**Cause.** Each order asked the source for the price, and each answer was widened to all the row's plain cells. Every copy was kept until
the epoch closed, and a new leader loaded them all.

**Fix.** An answer has no value over 256 characters that was not asked for. Those that are asked for stay in memory only within the epoch's
allotment, and otherwise go to its blocks. A new leader takes a logged value for which it has no room as unknown, so whoever needs it asks
again.

**Test.** `LargeDraftsTest.answersAboutARowWithALargeFieldAreNotKeptWhole`.

**Cost, and what is left.** A partition still keeps a small entry in memory for each remote cell that a repair changes and that it has read.
