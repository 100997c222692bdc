# `amend` from a pipe made an empty plan and exited 0

**Found by** an outside check of the clients and connectors, by a model.

**Cause.** The file is read twice, and only `import` refused what cannot be.

**Fix.** That check is now where both open their files.

**Test.** `AmendmentFileTest.whatCannotBeReadTwiceIsRefused`.
