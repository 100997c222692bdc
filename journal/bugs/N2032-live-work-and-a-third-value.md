# N2032: Work after the approval lets money be spent that never was

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** Keys switched while live actions could still join the repair, and the replay of one can change any key. A first fix only waited for the backlog, which left the last 0.2 s, and more after a failover.

**Fix.** The repair has a commit point (`Sealing`). Each partition stores a seal, and refuses what reads a wrong value. Once all are at rest, by the same count of packets that ends a repair, the coordinator stores that the drafts are final. Only then do keys switch.
A key that an action waits for goes first, which replaced `AwaitedKeys`. The fence against calls that had piled up on a key below the whole frontier went too: such a key is now always sealed. One that an outage clears has its own fence (`PartialProgress`), as before.

**A wrong guess.** We had thought that this would refuse writes until the last key had switched.

**Cost.** A repair takes two more round trips, so `ScenarioWorkTest` allows more rounds for each action: 0.014 for 0.011 in `exchange`, which took 0.0116, and 0.009 for 0.006 and 0.007 in `tpcc`, which took 0.0074. Writes that read wrong values wait for those, and for as long as the coordinator is down if it fails just then.

**Open, in an outage.** Fields switch there with no seal. One that was lifted after the switch would prove nothing, since the held cells stay wrong and their next reader may write a switched field. One that stayed would refuse those cells for the whole outage, and still miss those that only the absent service knows to be wrong.
So it needs either no publishing in an outage, or declared reads. Neither was built.

**Tests.** `FinalValuesTest.evenIfThatWorkCameJustBeforeTheSwitch`, and the next. `norIsAThirdValueSeenInAnOutage` is expected to fail.
