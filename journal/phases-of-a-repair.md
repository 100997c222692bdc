# Phases of a repair

In 0.4.0 the coordinator inferred nine states from four flags of the repair, four lists of ids, and zeros that meant something (`epoch`, `order`, `doneMicros`,
`takesBack`, `probesAfter`). Whether a repair was automatic was read from its author's name. Nothing checked a move. In a partition, `Epoch` had two flags for three states.

| Option (argued) | |
|---|---|
| One class for each state, with its own fields | Nearly all fields outlive every phase, so each move would copy them. |
| One enum for everything | Waiting effects and "this attempt has a frontier" each multiply the open phases. |
| A `Phase` with a table of moves, and beside it a `Kind`, a `Hold` and the `Attempt` | Chosen. |

`Books` keeps one set of ids, which `Docket.save` derives, so that a new leader need not read every repair.

Writing the table down showed three moves that no one place had named. A plan can become done, and a done repair withheld, when a partition shows that this happened in a history that the coordinator has lost.
And a repair that has its turn gives it back to a redo, as long as no frontier has been issued.

It made the coordinator larger, not smaller: the table, the enums and the conversion cost more lines than the conditions that they replace.

**Conversion.** `upgrade.RepairPhases` rewrites the records in batches of about 4 MiB, since they grow with history. A codec that read both forms would have needed the old lists for good.
`StoredPhasesTest` opens files that 0.4.0 wrote.

**For later work.** That one repair publishes at a time is a rule of `Scheduler` and `Docket.applying`, and of no stored form: several may be `PUBLISHING`. `lastDone`, `released` and `settled` still assume
that epochs end in order. An attempt's participants belong in `Repair.Attempt`, and a partition that has yet to join needs an `EpochPhase` of its own.

## A crash loop from an unnamed state

Simulator seed 88100795 applied an amendment of a call, revoked its author, and stopped it before it had published. The closed epoch was kept for its notes about ordered calls, and a kept epoch's
listing counted as published. So the take-back looked for a call that had only been drafted, and threw. The work was stored, so every new leader threw again.

An epoch that has only drafts is now dropped. Take-backs no longer read old listings, so a store that 0.4.0 left in that state recovers. 0.4.0 throws again on the file that `StoredPhasesTest` opens.
