# After two resumes, a backlog of calls pays twice

**Found by** an outside check of the fixes, by a model.

**How it showed.** A callee was down for eight seconds, came back and paid for eight calls. It and its caller were both resumed to before that. Two payments awaited a decision, and six left again.

**Cause.** The fix of [N444](N444-fetched-call-pays-twice-downstream.md) doubted only the first two seconds of unacknowledged calls, since a caller that runs on saves its acknowledgements. One that has gone back has not.

**Fix.** A partition that was resumed says when, with each packet of calls. A callee that was resumed too doubts all from before then.

**Test.** `LostWorkTest.butAllOfABacklogIsIfTheCallerHasGoneBackToo`.
