# N2507: A finished repair said that its relapses need a second approval

- **Found by** reading a finished repair's summary.
- **Cause.** The command line went by the count of relapses alone, which stays. The console left out stopped and discarded repairs, but not those that are done.
- **Fix.** Both say it only while the repair can be approved.
- **Tests.** `TerminalTest.aSummaryAsksToApproveRelapsesOnlyWhileThatCanBeDone`, seen to fail, and a line in `ConsoleRelapseTest`.
