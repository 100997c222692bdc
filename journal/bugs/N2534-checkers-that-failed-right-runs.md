# N2534: Checkers that failed right runs

Each seed failed at c6269269, or at the commit named, and passes on that engine with the corrected checker. None has a test of its own.

| Seed | Checker | Why the engine was right | Now |
|---|---|---|---|
| 1032 of `--losses` | `CompensationsWait` | The check had seen no repair end, since they ended during a recovery, and so had no state to excuse a step by | It is told of those too |
| 512470294138 | `LossesAreTold` | The redo had brought the lost write's values about without it. A later repair changed them | A lost write that changed nothing then needs no question |
| 476956109549 | `EffectsOutliveDeployments` | `replaces-left` followed a person's `leave`, and no deployment | It needs that `leave`, as `left-before` does |
| 476956109500 | `MovesArePermitted` | A person had said `send`, and a later repair wanted the same payment. The check charged that repair | Any of those who ask for the very same payment may pay |
| 476956109472 | `LimitsHold` | An earlier repair owed the correction, and was charged for it | The same compensation in an earlier repair's list does not count |
| 657665121959 | `FixesByHandAreListed` | A later repair had made the add an insert again | That need not stay listed |
| 538458298280 | `ReportsAreExact` | `why` led to a repair whose orders the coordinator had lost, and said so | That is an explanation |
| 521443078778, at e3e8580e | `LiveWritesContinue` | A receipt from the lost time was stale before any repair had been applied | That is a reason |
