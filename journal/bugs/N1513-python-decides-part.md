# N1513: Python's `operator.decide` silently answered part of a group

**Found** by an outside check of the clients, by a model. Of 26,000 decisions, 1,000 stayed open.

**Cause.** It dropped `remaining` and `refusal`.

**Fix.** It raises `PartlyDecided`, which has the repair and the rest.

**Test.** `test_an_answer_to_part_of_a_group_says_so`.

**Again, on busy cores.** The script failed once more when the client's first try timed out, and its repeat came after that had published. The group was then no longer as it was shown, so the node chose no members, and said that none remained.
A repeat now counts those of the shown members that are still open. While its first try is half published that can be too many, but never too few (`DecisionsTest.aRepeatSaysWhatDidNotFit_alsoOnceTheFirstTryIsPublished`).
