# A hash that differs between processes changed a replay, and nobody was asked

**Found by** an outside check of the core, by a model.

**How it showed.** A handler picked a dock by the `hashCode` of a record with an enum. After a restart, a repair of the cost moved the parcel to another dock.

**Cause.** A repair checked that a handler still reproduces its record only if the jar named something on a list, such as `HashMap` or `Enum.hashCode`. This call names the record.

**Fix.** The list is gone, and a repair checks the record of every jar's handler.

**Not chosen.** A longer list. `String.format`, `toLowerCase`, an object in a concatenation and a decoded input all bring the process in, and the next one would again be a silent wrong value.

**Test.** `JarHandlerTest.aRepairChecksTheRecordOfAJarThatShowsNoSignOfItsProcess`, seen to fail.

**Cost.** A replay runs the handler twice in a jar that had nothing on the list. Any jar with a `HashMap` paid that already.
It is [about 8% of the night](../spare-time.md#the-night-and-the-check-of-records). Before that was known, `lab bench half --shape compact --scale 0.2 --rate 500` took 83 and 92 CPU seconds to repair before the change, and 62 and 68 after, in alternate runs on 8 cores.
But the machine was overloaded, and the later build had other changes too. So that shows no gain.
