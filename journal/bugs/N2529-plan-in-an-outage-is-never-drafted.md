# N2529: In an outage a plan never counted as drafted

- **Found by** an outside check of the core, by a model, on real nodes.
- **How it showed.** A service was down, and its callers had new leaders. `revoke` and `repair apply` hung, and an approval over the API got no default limits.
- **Cause.** A leader holds its low mark until each peer that it has written to confirms its history. It did so for the absent peer too, so the frontier of the present partitions never moved.
- **Fix.** Only a repair that is being applied waits for that. A plan publishes nothing, and its unreported messages still keep it at `drafting`.
- **Test.** `CallsInAnOutageTest.aPlanIsDraftedAsFarAsItCanBe_thoughTheCalleeHasNotMetItsCallersLeader`, which failed before. The finder's script now passes.
