# One broken link between two leaders stopped calls, blocks and repairs

**Found by** an outside check of a cluster with 50 services, by a model.

**How it showed.** With the link between two leaders' nodes cut, every group kept its majority, and `status` exited 0. A call between the two did not
run, a repair published nothing, and a revoked agent went on writing, for as long as the cut lasted.

**Cause.** A sender asked a follower, was told the leader's name, and tried the broken link again. Each group was sound, so no leadership moved.

**Fix.** `Detours` carries messages and commands. When a request to a node fails, it pings that node directly, and through each node that it has heard
from in turn, four times a second. It uses a third node while only that way answers. A relay goes on directly or not at all, so nothing circles.
The failed request is not repeated, since a command may have arrived. Moving a leadership was the other option. It cannot work for all pairs of groups
at once when they are placed on different nodes.

**Test.** `BrokenLinkTest`.

**Cost.** One more hop while a link is broken, and eight pings a second for a node that is down and still wanted. Raft, snapshots and the exchange of jars take no detours.
