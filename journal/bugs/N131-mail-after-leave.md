# A mail went out after `leave`

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** A leader was paused while a slow server had its mail. Its successor asked at once, and the old leader finished the mail after the answer.

**Cause.** The connector went on for 70 s, as if nobody were asked before then.

**Fix.** A sender that has lost the lead starts no request and finishes no mail. It reports that, which ends the question.

**Test.** `SmtpConnectorTest.aMailIsNotFinishedOnceItsSenderHasLostTheLead`.

**Left.** A node that is paused between that check and the final dot still sends the mail when it wakes. No sender can rule that out.
