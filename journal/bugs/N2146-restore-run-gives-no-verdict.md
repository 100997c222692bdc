# N2146: A run of restores could end with no verdict

- **Found by** `lab faults --restores`, on seed 185001739849746.
- **Cause.** Its last check verified the newest repair. That can be the discarded one which stands for lost orders, if the restore found another repair open to do the redo. The cluster's list of repairs was right.
- **Fix.** It verifies the newest repair that is done. The oracle judges all of history either way.
- **Test.** None but the run itself.
