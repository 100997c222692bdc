# K115: A repair leaves gaps in serial numbers

Found in a reading of the manual and the journal, by a model. **A limit, in the manual.** [K27](K27-deleted-rows-and-serial-gaps.md#the-gap-in-serial-numbers) has the cause, and a fix that was built and made it worse.

**Why gaps cannot be ruled out.** Let a sequence have issued 1 to the agent's invoice, and 2 to a sound one that shares nothing with it. The agent is revoked, so 1 goes.
The numbers in use are dense again only if the sound invoice becomes 1, or the next invoice gets 1. The first changes an action outside the closure, which the second promise forbids. The second issues 1 twice: the undone invoice has been seen, perhaps by a customer.
So no repair keeps numbers both dense and unique, and a program that works after a repair cannot rely on density. A gap from a passing draft is then no new kind of state.

**Why even that gap has no whole fix.** A draft holds the next number, and whether it needs one depends on work that is yet to be replayed. A live action now asks for a number.

| It gets | Then |
|---|---|
| The one after | There is a gap if the draft goes. Filling that later issues 2 after 7 |
| The draft's | The draft and all that depends on its number are made again. Under steady traffic the repair never ends |
| None yet | A write that read nothing wrong waits for the rest of the repair |

Those are all the cases while the draft holds a number. The other way is for no draft to hold one until its action is final.
That is exact, but an action is final only once all before it have their real numbers, since any of them may decide whether it needs one. So each new number costs a round of all partitions, one after another.
`app exchange` needs 18,400. Worse, live actions that read wrong values add to that chain. Once more than one of them a round needs a number, the frontier gains on the clock only while they are refused,
and they are refused for the whole chain. That breaks the promise that live writes continue, to spare a gap which any undone action leaves anyway.

**With no live action in between,** the last number could be handed back. That is not built. A waiting call runs with a draft's input, so a passing number can be in another service's record. Issuing it again would turn a gap into a double, and only uniqueness is promised.

**Test.** `WhatRepairsLeaveTest.norDoesOneThatIsAppliedAtOnce` is expected to fail.
