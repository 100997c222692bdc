# A repeated order for a group decided effects that came later

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** A refused payment that nobody had seen became `happened`.

**Cause.** An earlier try was looked for only if the group was empty.

**Fix.** Every partition of the service notes the order, with members or without. A retry acts only where it has not been.

**Test.** `PostingsTest.anOrderForAGroupThatIsRepeatedTakesNoneThatCameLater`.
