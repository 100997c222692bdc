# A node that was declared gone came back and won

- **Found by.** An outside check of ageing, by a model.
- **How it showed.** Its higher term let it replace what a majority had saved since the resume.
- **Cause.** Nothing told the logs before and after a resume apart.
- **Fix.** Each resume begins a lineage: see [the design](../moves-resumes-and-disks.md), also for the case that cannot be mended.
- **Test.** `ResumeSimulationTest.nodesThatWereDeclaredGoneTakeNoPartWhenTheyReturn`.
- **Costs and what failed.** The first simulation of resumes failed 4 of 24 seeds through its own fault: it cut its history below what restarted survivors had applied.
- **Narrowed since.** A resume is refused while a named node of the same machine holds its data folder, frozen or cut off. `LostCopiesTest.aNodeOfTheSameMachineThatIsOnlyCutOffIsNotGone`.
- **What remains, and why no fix exists.** Take a, b and c. In one history c dies, and a and b restart. In the other a and b stop, c is resumed alone and is then cut off, and a and b restart. No message, file or mark differs for a and b. The first history must serve, since a majority survives, so the second does. Asking a person does not help: the resume is that question, and was answered wrongly. Refusing every resume of a minority would leave a group whose majority has really burnt halted for good. What they save then [waits for an operator](../forked-histories.md).
- **Looked at again.** The argument holds, and is stronger than stated: a and b need not even restart. If they are only cut off from c, they see a dead minority, and must go on. A lease would not help, since they renew it among themselves.
  A question on their side, whenever a majority runs without the rest, would halt a group at each dead node. Where other nodes reach both sides, those could pass the resume on. That would narrow it, not in a cluster of three, and was not built.

Both sides of such a fork now stop until somebody chooses, so the outside script got no answer to its reads. Its replacement makes the choice, and also demands that the loser's writes are written out. It was right in one run on c9a8163f3.

```diff
@@ -18,0 +19,4 @@
+        if not CONTROL:  # Both sides have acknowledged writes, so both stop until somebody chooses.
+            need(lambda: c.cli('replica', 'list').count('forked') == 9, 90, 'the fork'); c.must('replica', 'choose', '--winner', 'n2', '--reason', 'n1 was given up')
+            dropped = ''.join(open(f'{c.dir}/data/n1/dropped/{f}').read() for f in os.listdir(c.dir + '/data/n1/dropped'))
+            if not all(f'"old{i}"' in dropped for i in range(100)): say('the 100 writes that only n1 had are not all written out'); return False
```
