# A rejected call of a fact is asked about, though the right values reject it too

**Open.**

**Found by** an outside check of the fixes, by a model.

**How it showed.** One needless question for each such call, which says that it would record a fact.

**Cause.** The rule against inventing facts asks before it has run the handler.

**Tried.** Nothing yet. The fix that caused it stays, since without it a repair records facts that never happened.

**Test.** `RejectedFactTest`, expected to fail.
