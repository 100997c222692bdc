# A narrowed revocation cancelled a session's bundle

**Found by** an outside check of the fixes, by a model. Five sound writes were asked about for nothing. Once they had been kept, revoking the author of what they had read asked nothing.

**Cause.** The [bundle](N562-session-drops-old-rereads.md) was an ordinary request, under the key of the one write that was undone. We had seen the needless questions coming, and missed that a cancelled action cites nothing any more.

**Fix.** It changes nothing, so no revocation covers it, and an amendment of it is refused.

**Test.** `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow`.
