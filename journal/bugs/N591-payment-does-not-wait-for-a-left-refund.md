# A payment that came back did not wait for a refund in doubt

**Found by** following a lead of an outside check of the clients and connectors, by a model.

**How it showed.** A refund bounced, was sent again, fell into doubt and was left. A reinstatement then paid again at once, so the customer could have paid twice until the question was answered.

**Cause.** Netting kept whatever a person is asked about from a twin that would take it back. That included what was already being taken back.

**Fix.** A step that is under way passes to the twin, which waits for it.

**Test.** `LeftRefundsTest.aPaymentThatComesBackWaitsForAResentRefundThatWasLeftInDoubt`.
