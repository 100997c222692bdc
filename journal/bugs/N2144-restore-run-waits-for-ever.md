# N2144: `lab faults --restores` could wait for ever

- **Found by** a model that made its audit stricter, with seed 274631922373741.
- **Cause.** It waited until every repair was done. The stores of that run had one, for orders that a restore had lost, which was `discarded`.
- **Fix.** That counts as ended too.
- **Test.** None but the run itself.
