# Rejections and patches miss work done on a wrong value

**Found.** A known issue, which an outside check by a model saw once.

**How it shows.** A bot sets a show's seats to 0, and a booking is rejected. Revoking the bot brings the seats back, but not the booking.
And a booking whose author cited a wrong value, and which was kept, still has the faulty code's bill after a patch: 2, where the mended code gives 200.

**Cause.** A rejection is final, since its caller has had the answer. An action whose author cited a wrong value kept its recorded results, and a
patch did not run it.

**Fix of the patch.** The run that a doubt keeps is made again with the mended code, on what it had seen ([the log of rulings](../log-of-rulings.md)). Today's values would have
answered the question in the decider's place. A `keep` was of other results, so it is asked for again.

**Tests.** `WhatRepairsLeaveTest.aPatchReachesAKeptActionWhoseAuthorCitedAWrongValue`, and `aRequestRejectedOnAWrongValueIsCarriedOut`, which is expected to fail.

**Closed by 0.5.0.** Such a rejection is reported, and stays final (`aRequestRejectedOnAWrongValueIsReported_andNotCarriedOutASecondTime`).
