# When every carrier is pinned

**Problem.** A node once hung at its first start, after opening its links and before it listened. No stacks were taken, and about 250 further starts did not repeat it.
So the cause is not proven. Two suspects were looked at.

**A cycle of class initialisers: ruled out for Unpick's classes.** A throwaway program followed each static initialiser through its calls, superclasses and default methods.
It found three cycles, each of an interface and its own anonymous class, which no second thread can enter from the other end. It did not follow virtual calls or reflection.

**Pinned carriers: possible.** A [restarted node](outside-check.md#what-it-found) had hung in this way before, and replicas then got platform threads. But surveys, forwarded commands and
topology polls still run on virtual threads, and load their classes in just that stretch of a start. A program of 15 lines hangs JDK 25.0.3 with two carriers:

1. A virtual thread waits for a monitor, such as that of the JDK's list of cleaners.
2. A platform thread that holds a second one, such as a jar's, waits behind it.
3. Two virtual threads want the second while they initialise a class, and so keep both carriers.
4. The first monitor is released to the virtual thread, which has no carrier. Nobody wakes the platform thread.

| Option | |
|---|---|
| Platform threads for all that runs early | Requests and connectors load classes at any time, as after a deployment |
| Many carriers from the start | It only makes this rarer, and changes how requests share the cores |
| **Add carriers while no virtual thread can run** | Chosen. A third carrier ended that program's hang. `CarrierWatch` starts an empty thread every two seconds, and takes the carriers back afterwards |

An overloaded node can get one too, which does no harm.
