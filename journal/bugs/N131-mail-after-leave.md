# A mail went out after `leave`

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** A leader was paused while a slow server had its mail. Its successor asked at once, and the old leader finished the mail after the answer.

**Cause.** The connector went on for 70 s, as if nobody were asked before then.

**Fix.** A sender that has lost the lead starts no request and finishes no mail. It reports that, which ends the question.

**Test.** `SmtpConnectorTest.aMailIsNotFinishedOnceItsSenderHasLostTheLead`.

**The record.** The woken sender reports what it did, and that came out wrong in three ways. After `leave`, a correction that had arrived stayed `re-executed`, as did a wrong mail that never went. A wrong payment that had arrived was
refunded unasked. After `lost`, the report of a step that had been dropped was ignored. Now the status is chosen again, `leave` holds, and a dropped step is kept aside (`WriteOffs`), so that its arrival asks a person (`not-lost`). `LateNewsTest` has each case.

**Left.** A node that is paused between its last check and the final dot still sends the mail when it wakes. No sender can rule that out: the check and the write are two steps, a pause has no bound, and SMTP has no token that a server could refuse.
To the recipient it is the same as a mail that the server had accepted and queued, which is what `outcome-unknown` warns of.

**Checked again,** and [filed as impossible](../what-replicas-cannot-know.md). A deadline in the kernel would close the gap for a paused process, but not for a paused machine, or for a dot that TCP delivers late. In one history the dot is held up on its way, and in the other it was never written.
Unpick's record is the same in both, for any length of time, and only the server could tell them apart. So a person is asked, and is asked again if the mail arrives after `lost`.
