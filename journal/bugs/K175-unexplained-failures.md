# K175, K182: Failed checks that were never explained

Found in a reading of the manual and the journal, by a model.

**K175.** A record check missed four decisions, each on the values of the first of two keeps. That is the rule: a keep holds for the values that were shown. The check's model now remembers every keep, and outside checks by a model have since run it on new records.
The old record was not judged again. `KeptRunTest.theFirstOfTwoKeepsHoldsWhenItsValuesComeBack` holds the rule, and passed at once.

**K182** is a list of seeds whose failures went away. A seed repeats only on its own commit.

| Seed | |
|---|---|
| 97933032588, 1019, 1168, 1271 | No commit is noted for the first, and the others failed on uncommitted code. They cannot be repeated |
| 70003749 | It repeats at c2d50f27. With the bounds on work and time lifted, its last two repairs, of hundreds of amendments under endless traffic, ended after about 140 simulated seconds and 4.0 million steps, where at most one million are allowed. So it was slow, and no hang. We stopped that run before its final checks |
| 143002230 | The simulator ran out of patience. There is nothing in the engine to test |
| 150002171 | `DecisionsTest.orIfARepairPutsAnotherQuestionMeanwhile` fails without its fix |
