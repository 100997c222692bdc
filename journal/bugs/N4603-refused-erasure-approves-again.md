# N4603: A refused erasure ran later, as a second approval

**Fixed:** the coordinator keeps its [first answer](../first-answers.md). Found in an outside check of the clients and connectors, by a model, on real nodes.

**How it showed.** Ann's erasure was refused for want of a second operator, and a copy waited in a paused node. Much later it counted as the second word on Bob's order to erase a new customer with that key.

**Cause.** Erasures kept only the keys of orders that were carried out.

**Test.** `FirstAnswersTest.aRefusedErasureIsNotTheSecondApprovalOfALaterOne`.
