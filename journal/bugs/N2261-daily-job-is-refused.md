# N2261: A daily job was refused for the reads of its last run

**Found** by a model that reviewed the fix of K205. A job that followed 0.5.0's manual needed `--forget-reads`.

**Cause.** An expired read stops writes, and the command line took all of a principal's commands for one session.

**No rule on the commands alone can do.** Take `get X` on Monday and `edit Y` on Tuesday. If Y comes from X, the write must be cited or refused. If not, it must be saved. Citing for longer does not help: once a repair has changed X, the first must be refused and the second still saved. History is also kept for only 25 hours behind an action that can be replayed.

**Fix.** Use one more fact, the process session. A variable lives no longer than its run, and schedulers start each run in a new session. So a command without a terminal leaves out the expired reads of other sessions. A person at any terminal is still refused, and so is a run that has itself lasted a day.

**Limits.** A value that a job carries over a day in a file is not cited, just as between two runs of a Java program. A shell loop that lasts for days, or a job on a system without `/proc`, must repeat its reads or give `--forget-reads`. Repeating a read drops its expired value with no refusal.

**Test.** `ReadLogTest.aJobsExpiredReadStopsItsOwnRunAndAPerson_butNotItsNextRun`.
