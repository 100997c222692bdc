# N2103: one missing object made the whole oldest hour unrestorable

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** `restore` refused earlier times of that hour, even once the object was back. It came with the fix of K107.
- **Cause:** The sweep stored a gap over the whole hour, and a gap's times were tried only between two listed windows.
- **Fix:** Every time that is not pruned is tried (`Incarnation.span`). The gap begins where the chain was last seen whole.
- **Test:** `UntrustedPlaceTest.aLostLogOfTheOldestHourCostsNoEarlierTime_andNoneOnceItIsBack` and `aGapAtTheBeginningIsTriedLikeAnyOther`.
