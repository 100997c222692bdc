# A resume takes a node that has just started for one that is down

**Found by** CI, in one of three runs: `LostCopiesTest.goneNodesOfTheSameMachineWaitForTheSurvivorsWord` was refused with "c is not running".

**Cause,** from reading. The order asks each node once. A link that has just failed to connect refuses all requests for 20 ms, and so does one whose old connection has yet to be seen closed.

**Fix.** The order asks again for up to a second while a node that is not named does not answer. A refusal for a node that is really down takes that much longer.

**Test.** That test, unchanged. No test forces the window.
