# N2033: A repair that has read many cells bars overtaking

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** A set of over two million fingerprints claims to have every one, and each cell that was read took one.

**Fix.** A use of more than eight cells of a row takes one for the row. Such a use now collides with any other of that row. A repair that uses two million rows or single cells of one partition still bars overtaking there.

**Test.** `UsedCellsTest`.
