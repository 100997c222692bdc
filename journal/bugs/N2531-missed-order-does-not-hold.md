# N2531: A missed order does not hold when a later repair makes its call

**Fixed.** Found by the simulator: seed 512470294239, at c6269269.

**How it shows.** An order names a call that only a plan makes. Another repair takes the caller away, so the order is listed as `missed-order`. A reinstatement then makes the call, and it runs as if there were no order.
In another sequence the order would hold. The oracle applies it, so `verify` should differ too.

**Cause.** An order is stored in its action's revision, and a call that nobody makes has none ([N1113](N1113-undo-is-dropped.md)).

**Fix.** Nothing is built on a draft. The coordinator refuses an answer or an amendment that would join a plan and names a call which only a replay makes, and a cascade leaves such calls alone.
The way forward is to apply the plan with `--limit 0`, and give the order then. The call then has a record, which keeps the order while the call is withdrawn.

| Also considered | Why not |
|---|---|
| Store such orders by the call's name | A new table, which stops, reopenings and expiry would all have to reach |
| Refuse only the calls that no repair has published | The coordinator cannot tell those from the others. An order about a published one can always be given without the plan |

**Deleted.** New calls get no aliases, and a missed order no longer follows them. Five tests of that in `CallOrderTest` went, one in `SlowJobsTest`, and the planted faults `new-call-has-no-aliases` and `order-misses-a-moving-call`.
The code that finds a call by its name, or by aliases that are stored, stays: plans and published orders of 0.6.0 name calls that way, and can still be applied or reopened.

**Cost.** An operator who wants to answer such a call before any value is published cannot. A group with one such member is refused whole on a plan, so its other members have to be named by their ids.

**Tests.** `MissedOrdersTest`, which was expected to fail, and `CallOrderTest.anOrderAboutANewCallIsGivenOnceThatIsPublished…`. The planted fault is `order-joins-a-draft`.
The script of N1113 gave its answer on the plan. [This change](../patches/n1113-script-answers-after-applying.patch) has it take the way forward.
