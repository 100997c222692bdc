# Rejections and patches miss work done on a wrong value

**Open.** No fix was tried.

**Found.** A known issue, which an outside check by a model saw once.

**How it shows.** A bot sets a show's seats to 0, and a booking is rejected. Revoking the bot brings the seats back, but not the booking.
And a booking whose author cited a wrong value, and which was kept, still has the faulty code's bill after a patch: 2, where the mended code gives 200.

**Cause.** A rejection is final, since its caller has had the answer. An action whose author cited a wrong value keeps its recorded results, and a
patch does not run it. The manual says that `amend` with an empty input does.

**Tests.** `WhatRepairsLeaveTest.aRequestRejectedOnAWrongValueIsCarriedOut` and `aPatchReachesAKeptActionWhoseAuthorCitedAWrongValue`, which are expected to fail.
