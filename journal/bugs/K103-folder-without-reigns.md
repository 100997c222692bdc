# K103: A folder from before 0.4.0 passes for any history

- **Found by.** A model's reading of the journal and the manual.
- **State.** Open, and not tried. Setting such a folder aside when its leader has reigns would also empty every follower that is late to an upgrade.
- **Cause.** Histories are compared by their reigns, and it has none.
- **Test.** `UnseenRollbacksTest.aLogWithNoReignsDoesNotPassForOneWhoseTermItHas`, expected to fail.
