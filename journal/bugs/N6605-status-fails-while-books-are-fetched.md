# N6605: `status` and sign-ons failed while a resumed coordinator waited

**Fixed.** Found in an outside check of resumes, by a model: `status` on real nodes, and the sign-on by reading.

**How it showed.** With a partition down, `unpick status` waited for 35 s and exited with 1. An operator who had to sign on could not revoke.

**Cause.** The coordinator had a leader, which showed nothing of its books.

**Fix.** `status` asks for the repairs only if the coordinator has answered its first question. An account that the old books know gets its name, since that never changes. A first sign-on still waits.

**Test.** `ResumedCoordinatorTest.anOperatorWhomItKnowsCanSignOnMeanwhile` failed before. `status` was only checked with the finder's script.
