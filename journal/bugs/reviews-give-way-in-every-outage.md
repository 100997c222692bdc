# Each review gave way to the next while services took turns to be down

**Found by** a model, when it built the [stored reviews](../stored-reviews.md). The second cause showed only in the test.

**How it showed.** An open decision led through two services, which were down in turn for 40 s each. A small repair ended in every turn. No refund of either service ever left.

**Causes.** A review that waits only for absent partitions gives way to a later epoch's, so that an outage holds no other service's refunds up. Each new search was thus dropped at the next outage.
And "waits only for the absent" is also true of a search that waits for nobody. So one that had just ended was dropped too, in the step that would have given its outcome.

**Fix.** A search that is over gets its outcome first. One that is not outwaits an absence of up to twice the longest that it, or one that gave way before it, has seen end. That length is stored, and forgotten when a search ends.

| Not chosen | |
|---|---|
| Never give way | One service that stays down would hold every later repair's refunds, in all services |
| Two searches at once | Each partition stores one. It would be three with the next outage |

**Cost.** If one outage follows another before a search has ended, a later repair's refunds in other services wait for up to twice the first one's length, and not 30 s.

**Test.** `RefundsAmidRestartsTest.evenIfTheirTurnsAreOutages_andARepairEndsInEach`. It was seen to fail without either part of the fix.
