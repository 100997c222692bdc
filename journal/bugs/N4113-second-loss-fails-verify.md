# N4113: After a second loss, `verify` failed a right repair

**Fixed:** in the oracle. A question that is raised again word for word is the same question. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A call's `run-lost` decision was answered, and its partition was resumed a second time. `verify` reported a missing decision, and there was none to answer.

**Cause.** The second redo raises the question again, since the caller still remembers the lost order. The engine drops it, and the oracle took it for a new one.
The engine is right by the manual: that run had been ruled on, and an answer holds through another redo. The oracle still demands a decision for any other question.

**Test.** `RepeatedQuestionTest`.
