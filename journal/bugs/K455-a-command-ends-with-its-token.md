# K455: A command that followed a repair ended with its ID token

- **Found by** a reading of the journal, by a model.
- **Cause.** A command renewed only as it began. It also did not renew a token that the nodes had stopped taking, as after `secrets retire-key`.
- **Fix.** `LastingToken` renews at half of each token's life, and every request takes the latest. It stops once the person has signed off or another has signed on. A command waits for a renewal that is under way before it exits. A token that is refused at the start is renewed once.
- **Tests.** `SavedLoginTest.aCommandThatOutlastsItsTokenGoesOnWithTheNext`, `butNotAfterALogout_norAsWhoeverHasSignedOnSince` and `aTokenThatTheNodesNoLongerTakeIsRenewedAtOnce`.
