# A question about a void named another effect's reference

**Found by** the simulator, in one of 2,000 fresh seeds.

**How it showed.** `./unpick lab simulate --seeds 1 --seed 644896633089` failed `EffectsOutliveDeployments`: a row kept the result of a booking that was voided, and no question was open about that booking.

**Cause.** The void's answer was lost, so the result rightly stood and a person was asked. A later repair gave the action an effect of the same name with another reference. The question took its kind and reference from that repair's listing,
so it sent the person to check the wrong booking. The first guess, that it was [N525](N525-late-void-keeps-its-result.md), was wrong.

**Fix.** A question has the kind and reference of the step that it is about. The checker is unchanged.

**Tests.** `LateNewsTest.aQuestionNamesTheReferenceOfItsStep_whateverLaterRepairsWant`, and the seed in `SimulationTest.noResultStandsForABookingThatWasVoided`.
