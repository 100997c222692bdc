# After a resume, a revocation leaves the agent's price in what had read it

**Found by** an outside check of the core, by a model.

It is [N443](N443-look-ups-of-a-lost-write.md), found a second time, with a citation beside the look-up. The fix and the tests are the same.
Its script expects the look-up to be repaired unasked, which [N465](N465-honest-readers-are-repaired.md) showed to be wrong. An amended copy answers the question first.
