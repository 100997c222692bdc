# A POST that had arrived was repeated

**Found by** an outside check of the fixes, by a model.

**Cause.** The fix for failed handshakes trusted a type of exception that the JDK also uses after the request has left.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** None in the project: the JDK's server sends no session ticket that triggers it.
