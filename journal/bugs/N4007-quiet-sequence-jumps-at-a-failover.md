# N4007: At a failover, a sequence that is not in use jumps

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** Invoices 1 to 3 were numbered. Seven seconds later another handler numbered 500 lines in a sequence named by an order's id, and the leader was killed. The next invoice was 501.

**Cause.** A name with an id in it is new in every run, so a leader sets numbers aside in *any* sequence. Every sequence could take those, so the next leader had to lift every sequence past them.

**Fix.** Only a sequence that has no count yet may take them, and only such a one is lifted. Its first count and its own ceiling are stored in one batch, so a new leader sees both or neither.

**What is left.** A sequence that first begins after such a failover starts above those numbers. Nothing tells it from one that the lost leader had begun.

**Test.** `MovingSequencesTest.aSequenceThatIsNotInUseSkipsNothingAtAFailoverAmidThem`.
