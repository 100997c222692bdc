# After a key rotation the command line stopped citing its reads

**Found by** an outside check of the clients and connectors, by a model. A quote that rested on a revoked price was never asked about.

**Cause.** `ReadLog` filed reads under the token's key id, to tell a cluster from one that was made again with the same name. The command line signs with the newest key.

**Fix.** Reads are filed by cluster name and principal. The cluster judges a receipt, and refuses one that it cannot verify.

**Test.** `ReadLogTest.readsStayCitedWhenAnotherKeySignsTheToken`.

**Cost.** After reading from another cluster of the same name, a write is refused once as `stale-receipt`. Keeping only the reads of keys that are still in the ring
would avoid that, but would drop those of a retired key silently. Reads from before the upgrade are not cited.
