# K115: A repair leaves gaps in serial numbers

Found in a reading of the manual and the journal, by a model. **Open.** [K27](K27-deleted-rows-and-serial-gaps.md#the-gap-in-serial-numbers) has the cause, and a fix that was built and made it worse.

**Why no fix is whole.** A draft holds the next number, and whether it needs one depends on work that is yet to be replayed. A live action now asks for a number.

| It gets | Then |
|---|---|
| The one after | There is a gap if the draft goes. Filling that later issues 2 after 7 |
| The draft's | The draft and all that depends on its number are made again. Under steady traffic the repair never ends |
| None yet | A write that read nothing wrong waits for the rest of the repair |

**With no live action in between,** the last number could be handed back. That is not built. A waiting call runs with a draft's input, so a passing number can be in another service's record. Issuing it again would turn a gap into a double, and only uniqueness is promised.

**Test.** `WhatRepairsLeaveTest.norDoesOneThatIsAppliedAtOnce` is expected to fail.
