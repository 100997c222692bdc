# N1406

A failover lost an undo, and the adapter went on.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Outcomes were handed in ahead of the last reported entry, which alone was checked.
- **Fix.** Outcomes carry the journal's last entry, and an adapter that misses it stops and says so. First it looks up each undo that was confirmed since. One that is gone is reported as failed, and awaits a decision.
- **Test.** `LifecycleTest.anUndoThatIsLostBeforeItIsReportedIsMissed`, and `StatusTest.norIsOneThatTheDatabaseHasLost`.
- **Undos that 0.5.0 made** have no place on record, so after a loss [each of its repairs is asked about](../doubts-in-attached-databases.md#undos-of-release-050) (`StatusTest.soIsALostUndoThatRelease050Made`).
- **The outside script** waits with `repair watch --settled` for the undo, and needs the bulk load to be unreported then. That command now also waits until all before the undo is reported, so the script breaks at that step. With this line it reaches the failover, and the undo awaits a decision as `failed-later`:

```diff
-    assert s.settled(1) and s.admin.one("select price from items") == "10"
+    assert until(lambda: "250 -> 10" in s.unpick("repair", "show", 1)[1], 60) and s.admin.one("select price from items") == "10"
```
