# A mirrored column that was dropped and added again stayed empty

**Found** as a lead, by reading, by an outside check of the clients and connectors, by a model.

**Cause.** The layout knew a column only by its name.

**Fix.** It also has the column's number, and another number starts a copy.

**Test.** `MirrorTest.whatWasMissedOrDroppedIsCopiedAgainAndWhatIsGoneIsDeleted`.
