# A repair never ended while two damaged services took turns to be down

**Found.** A known issue, which an outside check by a model ran on real nodes. After ten turns the repair was still applying.

## Busy keys

**Cause.** The silent partition's last report bounds the frontier, so it is always a turn behind. A key that is written in every turn never
falls below it, and an outage lifted the fence that would have left the key alone.

**Fix.** After three outages with no steady progress in between, `FenceWidth` keeps fences wide through outages, for up to twice the longest
of them. Fences only delay, so the frontier's rule is as it was. Wrong cells are refused retryably for a few turns.

**Test.** `OutagesTest.aRepairEndsThoughTwoServicesWithBusyKeysAreNeverUpTogether`.

## Services that owe each other messages

We took the outside check's run for the case of busy keys, and it still failed. Its first service calls the second with each sale.

**Cause.** Packets went only from leader to leader.

**Fix.** [The coordinator passes them on](../never-up-together.md). That run's repair then ended after five turns, in 80 s.

**Tests.** `OutagesTest.aRepairEndsThoughServicesThatOweEachOtherMessagesAreNeverUpTogether`, `TakingTurnsTest`, and the simulator's `TURNS`.

## An amended call that cannot run

We found it by trying to break the relay. A call that looks up its caller's row runs only while both are up, with or without a repair. Its amendment was kept until then, which kept the repair open.

**Fix.** Once the amendment is final, `StuckCalls` writes it into the waiting call, which would have run in that form anyway. It looks once a second, a slice at a time.

**Test.** `OutagesTest.aRepairEndsThoughAnAmendedCallWaitsToLookUpItsCallersRow`, for a changed and a withdrawn call.

That is [still open](K145-repair-waits-for-a-call.md) for a fact, and for a new call that must follow the waiting one.

## A service that is down and was never touched

[Declarations mended that](../publishing-in-an-outage.md), as `OutagesTest.aServiceThatIsDownAndWasNeverTouchedHoldsUpNoRepair` shows. The rest of this section is about handlers that declare nothing.

**Why the frontier must wait.** West goes down. In east, the agent then sets a price, and is revoked. Take two histories.

1. West has nothing of the agent's.
2. Just before it went down, and after its last report, west took a write of the agent's that cleared a flag. A clerk's request then found the flag clear, and called nobody.
   With the flag set, it would have called east and set that price.

Every group that is up has the same bytes in both, and the right price differs. Publishing the first answer would show, in the second history, a value that
is neither the recorded nor the repaired one, and replay and compensate its readers twice. Nothing that east has seen rules this out, since the call was never made, and a handler
declares no callees. Nor would a question help: no person can see into a service that is down.

**How far that goes.** We checked the argument again. It holds for every revocation, since even a narrowed one undoes what a cut-off partition has taken after the order, and for a patch of the absent service.
It does not hold for amendments and decisions that name nothing there: such a partition gets work only through a message, which holds the frontier by itself. They wait all the same. Skipping it would
let a repair be done that a partition has never opened, which the checks for lost repairs after a resume would have to tell from a loss. That was not built.

**What could be done in part.** Reports could carry a filter of all principals that have acted in the partition. The frontier could then go as far as the last report of one that the agent had
never used. That is a new stored structure on the live path, which old stores lack. It would end no repair, and publish no key with an action after the outage began, so none that is in use. It was not built.
