# A move that a question interrupted was charged twice

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** The question ended its claim.

**Fix.** A claim that has begun lasts.

**Test.** `PermitsTest.aMoveThatAQuestionInterruptsIsChargedOnce`.
