# The only copy was deleted over one byte

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** After a restore from one folder with a damaged vote, the group started empty.
- **Cause.** Empty replicas counted as a running majority.
- **Fix.** Damaged files are deleted only under a leader with a healthy majority. A majority that only has logs lets the replica start again, and the files are kept. Otherwise they stay in place.
- **Test.** `LostCopiesTest.theOnlyCopyStaysAlthoughItIsDamaged_andNoResumePassesItOver`.
- **Costs and what failed.** Asking for a leader in every case would halt a group after a reboot of all machines, since the others wait for the damaged replica. Hence the middle case.
