# N2303: In an outage, a repair's changed charges left before its end, and were never listed

Found on real nodes in an outside check of [the outage's seal](N2032-live-work-and-a-third-value.md), by a model. That fix had caused it.

**Cause.** It let every waiting call run as amended, if the absent could not change it. Such a call is live work, whose outside effects need only to be within the limit.

**Fix.** Only a call that the first seal after it has turned away runs so, as under an ordinary seal. One that waits for an absent service runs as it was sent, and is replayed and listed.
And no claim of a repair is granted before that has ended, with or without an outage.

**What failed.** At first any seal counted. The script's charges then waited, but only four of ten were listed: the first calls to run brought another seal, which met the rest.

**Cost.** A corrected call's outside effects now wait for the end of its repair.

**Test.** `WaitingCallsInOutagesTest`. All three cases failed before.
