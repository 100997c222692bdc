# K401: A late head hides that the last log is missing

**Open.** Found by reading [the fix before it](../late-and-damaged-objects.md), by a model.

**How it shows.** An old upload of a node's head arrives after its last one, and that node's last log file is then lost from the store. `restore` ends a round or more earlier, and does not say that anything is missing.

**Cause.** The head is overwritten. With both faults, the store has exactly the objects that it had before that round.

**Not tried.** A third object would show it: an empty marker under a new name in each round, with the last one deleted. That is two more requests for each node and round.

**Test.** `LateUploadsTest.norIsAMissingOne`, which is expected to fail.
