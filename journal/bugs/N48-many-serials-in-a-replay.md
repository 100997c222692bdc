# A replay that took many new serial numbers practically never ended

**Found.** An outside check of the engine, by a model. 10,000 numbers were not done after 180 s.

**Cause.** The replay was paused and run again for each number, and each run searched a list for each.

**Fix.** `SerialDraw` lets a replay run on with guesses, to find as many more names as it has been granted. So the runs are the logarithm of
the numbers. A run with a guess in it is always thrown away.

**Test.** `RepairsEndTest.aReplayTakesManySerialNumbersInFewRuns`.

**Cost, and what is left.** A handler that takes more than two new numbers, and whose names depend on the numbers that it drew, can leave a
gap if live actions draw in between. No number is issued twice.
