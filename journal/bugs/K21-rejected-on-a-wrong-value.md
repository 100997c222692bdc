# A request that was rejected on a wrong value stays rejected

- **Found by:** A known issue, which an outside check by a model saw once.
- **How it shows:** A bot sets a show's seats to 0, and a booking is rejected. Revoking the bot brings the seats back, but not the booking.
- **Why that is right:** Its client was told no. One client books elsewhere, another books again once the seats are back, and a third still waits. The rejected request's record is the same for all three, and running it charges the first two twice. A retry under its key must also get its first answer.
- **Why nobody is asked:** The operator knows no more than the record, and the client who does can send the request again. A bad row with 200,000 readers would leave as many open questions, which hold back expiry. The repair lists each such request, with its input, as one that would now succeed.
- **Test:** The expected-failure test demanded that the booking is carried out. `WhatRepairsLeaveTest.aRequestRejectedOnAWrongValueIsReported_andNotCarriedOutASecondTime` replaces it.
