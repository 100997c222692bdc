# N1020: The start cache crashed a node on a lesser processor

- **Found by.** An outside check of what the project assumes of its dependencies, by a model.
- **How it showed.** A cache that was made with AVX ended a node with SIGILL under an emulated processor without it.
- **Cause.** JDK 25 puts machine code into the cache, and does not check the processor when it loads that.
- **Fix.** The cache is made without machine code.
- **Test.** `LocalClusterTest.theStartCacheHoldsNoMachineCode` checks only the flags, since the crash needs an emulator.
