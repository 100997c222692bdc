# A restart stranded effects that had never been sent

**Found by** an outside check of the connectors, by a model.

**How it showed.** After one SIGTERM, 192 of 300 searchable effects were only looked up, again and again.

**Cause.** The old leader's "not sent" counted only if the entry was waiting for a person, and a late refusal never did.

**Fix.** A late report of the only attempt in doubt counts in every stage (`Dispatcher.hearLate`).

**Test.** `DeliveryTest.anOldLeadersWordThatItNeverSentCountsWhileTheKeyIsLookedUp` and `aRefusalThatComesLateEndsTheDoubt`.
