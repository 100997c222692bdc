# `why` ended at a redo, and named no order

In seed 190548550881, `why` ended with "$unpick : A resume or a restore may have lost earlier work". The check was right.

A partition had a repair's revocations from the lost time, and the coordinator had lost that the repair began to publish. So a redo undid the agent's actions, and the repair itself ran after it with nothing left to do. The redo cannot list such a repair as redone, since it is not done. The walk already followed those (`Tracing.redoneBy`), but the search for the order at its end had a list of its own without them. Both now use one.

Test: `LostRepairTest.alsoIfTheCoordinatorHasLostThatItBeganToPublish`, of which two cases failed.
