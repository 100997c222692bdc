# N4201: After an upgrade, the earlier release cannot restore the backup

- **Found by** an outside check of upgrades, by a model. A restore to before the switch ended in "This store's values have format 7".
- **Cause.** A restore reads the coordinator to the end of the backup, for later revocations and erasures, and refused that store's marker.
- **Fix.** The records of orders are frozen, and a coordinator's conversion leaves the marker that a restore checks. See [the plan](../format-changes.md).
- **Test.** `ValueFormatTest.aConvertedCoordinatorKeepsTheMarkerThatTheRestoreOf070Checks` and `aCoordinatorThatALaterReleaseHasConvertedIsReadButNotLed`, and `FrozenRecordsTest`.
