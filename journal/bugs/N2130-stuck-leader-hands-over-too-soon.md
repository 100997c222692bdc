# N2130: A call that had stuck one leader could stick the next

- **Found by.** CI, where `StuckCallTest` timed out once. Two nodes were stuck, four seconds apart.
- **Cause.** By reading: a leader that was already about to hand back to its preferred node did so in the round that found it stuck, before it had told the others of the culprit. The wait of N2119 made such leaders more common just after a start.
- **Fix.** It hands over a round later at the earliest.
- **Test.** `StuckCallTest`, which meets the race only by chance.
