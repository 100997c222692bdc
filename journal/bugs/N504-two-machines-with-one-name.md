# A machine that had been replaced under the same name could lead

- **Found by.** An outside check of the operator's tools, by a model, from reading. The simulation then showed it.
- **How it showed.** The old machine can still dial the others. It won an election with one of them, while its replacement could form a majority with the other.
- **Cause.** A replica was known by its node's name alone.
- **Fix.** A request for votes carries [the serial number](../moves-resumes-and-disks.md#marks-have-serial-numbers) of the candidate's mark, and an outdated one is refused. A new number counts only once the node at the cluster file's address has shown it, so the old machine cannot take a higher one.
- **Test.** `MoveSimulationTest.aMachineThatWasReplacedUnderTheSameNameNeverLeads`.
- **Costs.** An unproven replica needs one more round of questions, about 100 ms.
