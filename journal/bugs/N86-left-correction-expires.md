# A correction that was left stopped its partition when its oldest effect expired

**Found by** an outside check of a cluster that ages, by a model.

**How it showed.** Every leader failed with "A queued effect has no entry".

**Cause.** Left entries hold no history, but went on naming each other.

**Fix.** A group leaves out its expired members. A share whose carrier has expired stands alone, with the outcome that `leave` copied into it. One from an earlier release has none, and counts as in doubt.

**Test.** `PeoplesWordsTest.aCorrectionThatWasLeftOutlivesItsOldestEffect`, and the test after it.
