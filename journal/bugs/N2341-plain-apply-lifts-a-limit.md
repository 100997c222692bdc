# N2341: A plain `repair apply` lifted a limit to a total that nobody had seen

- **Found by.** An outside check of repairs, orders and money, by a model, on real nodes.
- **How it showed.** A queued repair had a limit of 5. The command, run again, raised it to 53.
- **Cause.** It waited for a draft, and named a limit from whatever that came to.
- **Fix.** It keeps a limit that stands. If the repair comes to need approval while it waits, it shows that and approves nothing.
- **Test.** `ShownPlansTest.aPlainApprovalRaisesNoLimitToATotalThatWasNotShown`, which fails with the fix taken out. The race itself was checked only on real nodes.
