# A restore from one node's folder lost calls

**Found by** an outside check of the operator's procedures, by a model.

**How it showed.** Sales and postings differed in 5 of 15 restores, for old keys and for new ones.

**Cause.** One node's replicas stop at different points of their logs, so its folder is no consistent cut. The rest is [as after a
resume](N12-calls-after-a-resume.md).

**Fix.** See [going back in time](../going-back-in-time.md). A callee fetches the calls that it lacks, and undoes those whose caller is missing.

**Test.** `PartitionGoesBackTest.bothGoBackToAnyPoints_andLeadersChangeWhileTheyRecover`.

**The script, reviewed.** It now stops at `unpick up`. One copied folder beside two empty ones looks like a majority that has lost its disks, so the groups wait for an operator, as the runbook says.
A copy of the script gives `up --no-wait` and `replica resume` there, and demands the same sums. All of its six restores were right.
