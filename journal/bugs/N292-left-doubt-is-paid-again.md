# A payment in doubt that was set aside and left was made again

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** The receiver had it twice, and nobody was asked.

**Cause.** A later repair passed over offshoots that held nothing for certain.

**Fix.** One with an open operation takes part too, so the effect inherits its doubt.

**Test.** `PeoplesWordsTest.aPaymentInDoubtThatWasSetAsideAndLeftIsNotMadeAgain`.
