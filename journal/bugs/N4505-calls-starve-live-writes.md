# N4505: A queue of calls leaves live writes a twentieth of the thread

- **Found by** an outside check of limits, by a model. Behind 15,000 calls of some milliseconds each, writes waited 15 to 45 s.
- **Cause.** A slice of calls ends only after 2 s, and requests are then fed for 0.1 s at most.
- **Open.** Not tried yet. Ending a slice once a request waits would also change how calls keep up at the peak rate, so it needs that measurement.
- **Test.** `MachineDriverTest.aSliceOfSlowCallsIsToldToEndWhileAWriteWaits` is expected to fail.
