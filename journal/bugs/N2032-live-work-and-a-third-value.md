# N2032: Work after the approval lets money be spent that never was

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** Keys switched while live actions could still join the repair, and the replay of one can change any key. A first fix only waited for the backlog, which left the last 0.2 s, and more after a failover.

**Fix.** The repair has a commit point (`Sealing`). Each partition stores a seal, and refuses what reads a wrong value. Once all are at rest, by the same count of packets that ends a repair, the coordinator stores that the drafts are final. Only then do keys switch.
A key that an action waits for goes first, which replaced `AwaitedKeys`. The fence against calls that had piled up on a key below the whole frontier went too: such a key is now always sealed.

**A wrong guess.** We had thought that this would refuse writes until the last key had switched.

**Cost.** A repair takes two more round trips, so `ScenarioWorkTest` allows more rounds for each action: 0.014 for 0.011 in `exchange`, which took 0.0116, and 0.009 for 0.006 and 0.007 in `tpcc`, which took 0.0074. Writes that read wrong values wait for those, and for as long as the coordinator is down if it fails just then.
By reading, a draft that a waiting call brings after the commit point stays sealed through an outage that holds its key.

**Tests.** `FinalValuesTest.evenIfThatWorkCameJustBeforeTheSwitch`, and the next.

## In an outage

Fields still switched there with no seal, so the same story showed 100 between 0 and 20 while an unrelated service was down.

**Fix.** The present partitions have the same commit point. A clearance now only finds out whether anything is free. If so, a sealed round follows, and its clearance is stored (`OwedSwitches`) until each partition has switched its part.
So neither a new coordinator nor the end of the outage lifts a seal halfway. A key is open again once it has had its turn (`PartialSeal`), and until then no other partition may use its wrong cells.
A call that the seal has turned away runs as amended if the absent cannot reach it. The timed fences of `PartialProgress` went.

We found one more way past either seal by reading: a call for which an amendment waits makes work though it reads nothing wrong. It now waits too.

**A wrong guess.** We had thought that a seal which is lifted after the switch proves nothing. It proves that each value is final for all work so far.

**Cost.** Writes to held cells wait for a few round trips at each seal. Held keys are looked at twice more for each. A partition that goes down under such a seal finishes its part first when it is back.

**What we took for impossible.** It is now [fixed by refusing that write](../guarding-a-switch.md). After the switch, a write may rely on a held cell, and its replay may write a field that has switched. Take a discount that is given unless the bank has put the order on hold.
The shop has the same bytes whether or not the bank's replay lifts that hold, and cannot know beforehand whether the request will come. So it could only publish no price, or refuse every such write for the whole outage.
Each breaks a promise. The price that it shows was right until that request, which is new damage like any during a repair.

**Tests.** `OutageSealTest`, of which four cases of six failed before. It replaces `norIsAThirdValueSeenInAnOutage`, and also demands the final value during the outage.
