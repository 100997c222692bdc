# N6303: One rejected request during a repair barred a sound handler

**Found by** an outside check of clients' records, by a model, on real nodes with no fault. It came with [N4010's fix](N4010-rejected-on-half-a-draft.md).

**How it showed.** A purchase passed a guard on a wrong counter, and was rejected for another reason. From then on that handler failed for every key, with "The handler keeps what it has read", until its node restarted.

**Cause.** A handler whose jar may keep state is run twice on one source, and must read the same. `Retrial` gave its made-up answers in a row, so the second run got the next ones, and took another branch.

**Fix.** An answer belongs to its question, so it is the same throughout a trial. The other sources answer from stored or fetched values.

**Test.** `RetrialTest.aHandlerIsNotTakenForACacheBecauseOfTheAnswersThatAreTried`, which was seen to fail.
