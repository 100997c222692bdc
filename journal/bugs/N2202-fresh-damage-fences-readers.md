# N2202: A hot row's readers are refused if its damage is fresh

Found on real nodes, when N2031's script was run again. Orders waited 16 s.

**Cause.** A cell counted as still being written if that had happened within 5 s before the fences widened. The revoked agent's own last write was enough.

**A wrong guess.** We first blamed the new seal. That showed two other ways in which it could come too early or too late, and both were changed.

**Fix.** Only writes since the approval count.

**Test.** `FenceTest.freshDamageDoesNotCountAsStillBeingWritten`.
