# N1606: A group of 5,000 refused mails could not be answered

**Found** by an outside check of size and load, by a model. Each try stopped its leader with a batch of 101 MB.

**Cause.** An order was bounded in effects, and not in bytes.

**Fix.** A partition takes 8 MiB of an order at a time, and the node sends it the rest.

**Test.** `BoundedMessagesTest.aGroupOfLargeEffectsIsAnsweredWhole_inBoundedBatches`.

**Cost.** Only the first page is checked beforehand. If a later one is refused, the answer says how many remain.
