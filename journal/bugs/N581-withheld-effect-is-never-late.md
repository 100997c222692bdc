# A new effect that was withheld for days left unasked

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** It went out on approval, though it was far over an hour late.

**Cause.** Lateness was judged only when its repair published.

**Fix.** It is judged again when the effect is no longer withheld.

**Test.** `PatienceTest.aNewEffectThatWasWithheldForDaysIsLate`.

**Left.** A repair that an earlier release withheld has no time on record for this.
