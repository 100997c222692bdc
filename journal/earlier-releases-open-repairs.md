# What becomes of a repair that is open at an upgrade

**Problem.** Every visit to an action carried branches for the drafts of 0.3.0 and the overtakers of 0.5.0. The method that judged an action had 130 lines, and the plain case could not be read apart from them.
The aim was to stop continuing any earlier release's working state, and to draft its open repairs again from their orders, as a [redo](going-back-in-time.md) does.

**What stands in the way.** A redo starts from a history in which each row is the fold of its published writes. A partition gets there by ending its old attempt alone, and for that it needs the attempt's drafts.

| Open in | When it is stopped half published | So |
|---|---|---|
| 0.3.0 (54952cf) | It published an action at a time, with its rows. Rows and history agree | Its working state is dropped, and the repair is redone. `InheritedWork` and the conversion of drafts, queues and remote values went, 300 lines |
| Later releases | A large key's entries are ahead of its rows | The drafts must be read whether the repair is continued or redone. A redo would free no format |
| 0.5.0, with an overtaker | The two may have changed the same action, and a counter's step is a difference from what was published | The one ahead must look at those actions again before it publishes, also if it ends alone. `Rebaser` stays |

A redo also costs the operator something: its outside effects can no longer be counted, so one with a limit needs an approval. That is a second reason to continue the repairs of 0.5.0 and 0.6.0.

The coordinator redoes every open repair of 0.4.0 and earlier, since it cannot tell which of them 0.3.0 began. The dropped epoch has not ended alone, so the redo visits what it had published as it does what an overtaker has: every cell that such an action ever wrote may have moved.

The redo gives the repair's verdicts again. It took those that 0.3.0 had published for news, and revised 136 actions a second time in one upgrade. `VerdictLog.plus` now knows them. An undone refusal is still revised twice, since 0.3.0 did not mark it for those who cite it.

A second look kept `Rebaser` too. A redo could do the work of a third of it, but not the visits, and the coordinator would need as many lines to order that redo.

**Not tried:** rebuilding the rows and before-images of half-published keys from history alone. That would free every format, and replace ending alone.

**The split.** `VisitedAction` finds what is at a position. `Redraft` has it judged, and passes the changes on. `KeyReplay` keeps the loop.

**Checks.** All stored samples end right, unchanged. The planted fault `dropped-epoch-visits-no-readers` removes the new rule.
