# N1513: Python's `operator.decide` silently answered part of a group

**Found** by an outside check of the clients, by a model. Of 26,000 decisions, 1,000 stayed open.

**Cause.** It dropped `remaining` and `refusal`.

**Fix.** It raises `PartlyDecided`, which has the repair and the rest.

**Test.** `test_an_answer_to_part_of_a_group_says_so`.
