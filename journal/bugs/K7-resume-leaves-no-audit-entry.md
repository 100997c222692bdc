# A resume was missing from the audit trail

- **Found by.** An outside check of ageing, by a model.
- **How it showed.** The node that took the order was restarted before the coordinator was back.
- **Cause.** It held the note only in memory.
- **Fix.** It saves the note in its data folder before it carries out the order, and records it after any restart.
- **Test.** `RevokedOperatorTest.aLoneSurvivorRefusesWhomItKnowsAsRevoked_andAnOrderOutlivesItsRestart`.
- **Costs and what failed.** A node that cannot save the note refuses the order. The entry bears the time of its recording.

From 0.6.0 on, the outside script broke: it waited for the resumed partition to serve while the coordinator was down, and a partition that has lost history now serves nobody until it has heard the coordinator.
Its replacement waits for a leader there, and demands the service afterwards. It is right on 44460707.

```diff
@@ -4 +4,2 @@
-Right: `unpick audit` lists the resume. CONTROL=1: that node is not restarted."""
+A partition that has lost history serves nobody until it has heard the coordinator.
+Right: it has a leader meanwhile, then serves, and `unpick audit` lists the resume. CONTROL=1: that node is not restarted."""
@@ -13 +14 @@
-        need(lambda: c.req('get', dict(service='a', table='menu', key='tea'), node=2, patience=5)[0] == 200, 40, 'the resumed partition')
+        need(lambda: any(x.split()[:3] == ['a/0', 'n3', 'leader'] for x in c.cli('replica', 'list').splitlines()), 40, 'the resumed leader')
@@ -15,0 +17 @@
+        need(lambda: c.req('get', dict(service='a', table='menu', key='tea'), node=2, patience=5)[0] == 200, 40, 'the resumed partition')
```
