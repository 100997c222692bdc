# N2267: A stale answer could not be asked for again

**Found** by an outside check of the clients' fixes, by a model. With 4 MiB of reads, the query itself was `stale-receipt`.

**Cause.** A client cannot tell a query from a write, and gave up when a bundle was refused. Sessions did so too.

**Fix.** It sends the request with a receipt that no node accepts. So a query is answered, a saved write gets its first answer, and any other is refused.

**Test.** `NoReadIsLostTest.aStaleAnswerThatFitsNoBundleCanBeAskedForAgain`.
