# What an approval covers

One operator undid 9 of an agent's 10 edits by amendment. Another revoked the agent, and was shown 1 action and 2 outside effects. The first reopened the amendments.
The approval was accepted, and undid 10 actions with 20 effects. It had checked only the plan's own orders, and the limit on effects leaves room for 20 more.

A plan also grows with live traffic, which an approval must allow. And another repair can change it after the approval, while it waits for its turn.

| Option (argued) | |
|---|---|
| Refuse once any repair has published since | Two unrelated plans could not be applied one after the other. A stream of small repairs would keep a plan from ever being approved. |
| A limit on actions, with room as for effects | 1 to 10 is inside any room that live traffic needs. |
| A hash of the draft | Live traffic changes it, and a plan that only shrank would be refused. |
| Compare counts, but only if another repair has published since | Chosen at first. |

Counts missed a swap, and took traffic for growth. Drafts are now [compared by hashes](bugs/K119-approval-covers-another-payee.md) that end before the traffic. A repair that others have passed is drafted to the end before it may start, which costs it its chance to publish while it drafts.

## Statuses after a stop

A reinstatement that was stopped made an earlier repair list 207 bookings as `undone`, though they still awaited decisions. For a moment each booking was what the reinstatement wanted, so all its statuses
closed, and a status never falls. The stopped repair listed the same bookings as `re-executed`.

| Option (argued) | |
|---|---|
| Open the statuses again in the take-back | It breaks the promise that they only move forward. |
| List the effects in neither repair | It breaks the promise that every changed effect is listed. |
| Close nothing while a withheld repair is the only reason that an effect is right | Chosen. |

A change that only changes such an unsent one back ends it as `undone`, which is what a dropped effect is called. It is `undone` itself too, with a note, unless an earlier step or question remains.
