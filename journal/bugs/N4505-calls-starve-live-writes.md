# N4505: A queue of calls leaves live writes a twentieth of the thread

- **Found by** an outside check of limits, by a model. Behind 15,000 calls of some milliseconds each, writes waited 15 to 45 s.
- **Cause.** A slice of calls ended only after 2 s, and requests were then fed for 0.1 s at most.
- **Fix.** While anything else waits for the thread, the calls of one slice or message end after 33 ms, and so do lost postings (`Overtime.QUEUED`). Requests then have up to three times as long. No request is refused for that.
- **Cost.** Under a flood of requests, slow calls get about a quarter of the thread. A slice has at most 1,024 calls, so quick ones should seldom meet the limit. The peak rate was not measured.
- **Tests.** `MachineDriverTest.aSliceOfSlowCallsIsToldToEndWhileAWriteWaits` and `OvertimeTest`. The finder's script and its control pass.
