# `why` found no ruling behind a question about a fix by hand

**Found by** the simulator, in one of 2,000 fresh seeds (644896632052).

**How it showed.** `why` ended with "The earlier steps have expired, or are being redrafted".

**Cause.** A suspect stands for all later adds. When a repair puts it in another doubt, the question passes to the next add. The suspect's write stays as it was, and `why` looked only for a write that the repair had changed.

**Fix.** From a suspect, the path also leads to an action that the repair has stopped suspecting (`Trails`).

**Test.** `FixByHandTest.whyLeadsToTheRulingThatHasPassedAQuestionOn`, which fails without it. The seed passes too. Its expected-failure test is gone, since a seed's history changes with the simulator.
