# A take-back ended with a gross above its approval

**Found by** an outside check of resumes, by a model, in one run under load and faults.

**How it showed.** A take-back was approved for EUR 32.38, and then for EUR 38.54. It ended `done`, and its cost showed EUR 38.60 gross.

**Probably no bug.** The two figures count different things. A take-back is approved for what its partitions have claimed, on the stopped repair's account, and an effect claims only when nothing else holds it.
Its gross is what is right, less what the receivers held when it was published. That includes what awaits a decision, and what a person has left wrong. The check compared the gross with the limit.

**What was tried.** `TakeBackLimitsTest` has a take-back end `done` at EUR 4 gross on an approval of EUR 2, with no fault. Exactly EUR 2 leave, and the rest awaits a decision.
When an answer (`happened` or `send`) calls for more money, none leaves until a further approval. The engine was not changed, and the manual now says that the gross can be higher.

**Not shown.** The run's record was not kept, so its six cents were not traced to an effect. The tests have no resume, which that run had before the stop.
