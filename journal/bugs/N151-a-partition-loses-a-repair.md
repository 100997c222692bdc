# A partition that goes back to before a repair's end stays unrepaired

**Open.**

**Found by** a probe of the fixes for [going back in time](../going-back-in-time.md), by a model.

**How it shows.** One or more groups went back to a random point in the first 30 ms of a small revocation. In 109 of 300 runs the repair said `done`
while a partition kept the revoked agent's work. In one, the next repair did not start.

**Cause.** A partition that is told of a finished epoch closes its own, whatever it has done in it. Its peers have published their part, so they
would not send their amendments and notices again. An epoch's links are not realigned either.

**Tried.** Only on paper so far.

- Repeating the order does nothing where the other partitions are repaired, since nothing changes there that would cause a message.
- Taking the repair back and giving it again would work, but values and outside effects would go back and forth.
- What should work: `Witness` already tells a leader that it has lost repair messages, and the coordinator must keep such a stamp for reports too.
  The coordinator then ends the open epochs, and runs the lost repairs' rulings
  again. In that run every partition also repeats the amendments and notices for the revisions that those repairs published.

**Test.** `PartitionGoesBackTest.aPartitionThatWentBackToBeforeARepairIsRepairedAgain`, expected to fail.
